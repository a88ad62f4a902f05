package io.stratagraph.model.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSizesTest {
    private static final class CountingMap extends AbstractMap<String, Object> {
        int accessCount;

        @Override
        public Set<Entry<String, Object>> entrySet() {
            accessCount++;
            return Set.of(Map.entry("since", 1));
        }
    }

    @Test
    void repeatedEstimateVisitsNoValueOfALongList() {
        CountingMap metaProperties = new CountingMap();
        PropertyValue[] values = new PropertyValue[10_000];
        Arrays.setAll(values, index -> new PropertyValue(index, null, metaProperties));
        VertexRecord vertex = createVertex(new SizedValueList(values));
        long expectedBytes = RecordSizes.estimateVertexBytes(vertex);
        assertThat(metaProperties.accessCount).isGreaterThanOrEqualTo(values.length);
        metaProperties.accessCount = 0;

        assertThat(RecordSizes.estimateVertexBytes(vertex)).isEqualTo(expectedBytes);

        assertThat(metaProperties.accessCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SizedValueList.MIN_VALUE_COUNT - 1, SizedValueList.MIN_VALUE_COUNT, 1_000})
    void decodedListHasTheValuesAndTheEstimateOfTheEncodedOne(int valueCount) {
        List<PropertyValue> expected = IntStream.range(0, valueCount)
                .mapToObj(index -> new PropertyValue("tag" + index, null, Map.of("since", index)))
                .toList();

        List<PropertyValue> decoded = PropertyValue.readList(
                new ByteReader(Codecs.forList(PropertyValue.CODEC).toBytes(expected)));

        assertThat(decoded).isEqualTo(expected).hasSameHashCodeAs(expected);
        assertThatThrownBy(decoded::removeFirst).isInstanceOf(UnsupportedOperationException.class);
        assertThat(decoded instanceof SizedValueList).isEqualTo(valueCount >= SizedValueList.MIN_VALUE_COUNT);
        assertThat(RecordSizes.estimateVertexBytes(createVertex(decoded)))
                .isEqualTo(RecordSizes.estimateVertexBytes(createVertex(expected)));
    }

    private static VertexRecord createVertex(List<PropertyValue> values) {
        return new VertexRecord(ElementId.of("hub"), "hub", Map.of("tag", values));
    }
}
