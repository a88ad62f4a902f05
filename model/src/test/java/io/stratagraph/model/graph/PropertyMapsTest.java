package io.stratagraph.model.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PropertyMapsTest {
    @Test
    void decodedMapEqualsTheEncodedOneAndKeepsItsOrder() {
        Random random = new Random(1);
        for (int run = 0; run < 500; run++) {
            Map<String, Object> expected = new LinkedHashMap<>();
            random.ints(random.nextInt(14), 0, 30).forEach(key -> expected.put("key" + key, random.nextLong()));
            byte[] encoded = PropertyMaps.CODEC.toBytes(expected);

            Map<String, Object> decoded = PropertyMaps.CODEC.fromBytes(encoded);

            assertThat(decoded).isEqualTo(expected).hasSameHashCodeAs(expected).doesNotContainKey("absent");
            assertThat(expected).isEqualTo(decoded);
            assertThat(PropertyMaps.CODEC.toBytes(decoded)).isEqualTo(encoded);
        }
    }
}
