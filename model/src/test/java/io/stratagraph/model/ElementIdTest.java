package io.stratagraph.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.codec.ByteReader;
import java.math.BigInteger;
import java.util.Arrays;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class ElementIdTest {
    @Provide
    Arbitrary<ElementId> generateIds() {
        return Arbitraries.oneOf(
                Arbitraries.longs().map(ElementId::of),
                Arbitraries.strings().ofMaxLength(200).map(ElementId::of));
    }

    @Property(seed = "1")
    void decodesAndSkipsWhatItEncoded(@ForAll("generateIds") ElementId id) {
        byte[] bytes = ElementId.CODEC.toBytes(id);
        ByteReader reader = new ByteReader(bytes);
        ElementId.skip(reader);

        assertThat(reader.hasRemaining()).isFalse();
        assertThat(ElementId.CODEC.fromBytes(bytes)).isEqualTo(id).hasSameHashCodeAs(id);
    }

    @Property(seed = "2")
    void ordersLikeItsEncoding(@ForAll("generateIds") ElementId left, @ForAll("generateIds") ElementId right) {
        int byteOrder = Arrays.compareUnsigned(ElementId.CODEC.toBytes(left), ElementId.CODEC.toBytes(right));

        assertThat(Integer.signum(left.compareTo(right))).isEqualTo(Integer.signum(byteOrder));
    }

    @Test
    void treatsEqualNumbersAsOneIdAndTheirTextAsAnother() {
        assertThat(ElementId.tryConvert(1)).isEqualTo(ElementId.of(1L)).isNotEqualTo(ElementId.of("1"));
        assertThat(ElementId.tryConvert(1.0)).isEqualTo(ElementId.of(1L));
        assertThat(ElementId.tryConvert(-0.0))
                .isEqualTo(ElementId.tryConvert(-0.0f))
                .isEqualTo(ElementId.of(0L));
        assertThat(ElementId.tryConvert(Double.NaN)).isNull();
        assertThat(ElementId.tryConvert(1.5)).isNull();
        assertThat(ElementId.tryConvert(BigInteger.ONE.shiftLeft(64))).isNull();
    }

    @Test
    void spreadsConsecutiveIdsEvenlyOverPartitions() {
        int[] counts = new int[12];
        for (long id = 0; id < 120_000; id++) {
            counts[Slots.getPartition(ElementId.of(id << 8).getSlot(), counts.length)]++;
        }

        assertThat(Arrays.stream(counts)).allMatch(count -> Math.abs(count - 10_000) < 500);
    }
}
