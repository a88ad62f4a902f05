package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.graph.PropertyValue;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VertexPropertyIdsTest {
    private static final String KEY = "k";

    private final Random random = new Random(1);

    @Test
    void shortensDerivedIdsWhetherOrNotTheFirstReleaseStoredThem() {
        for (int round = 0; round < 10_000; round++) {
            ElementId vertex = ElementId.of(random.nextLong());
            int index = random.nextInt(1 << random.nextInt(24));
            long wideId = Slots.hash(vertex.getHash() + Slots.hash(new byte[] {'k'}, 0, 1) + index) >>> 1;
            assertThat(VertexPropertyIds.getId(vertex, KEY, index, PropertyValue.of(1)))
                    .isEqualTo(wideId >> 10);
            assertThat(getIdOfStored(vertex, wideId)).isEqualTo(wideId < 1L << 53 ? wideId : wideId >> 10);
        }
    }

    @Test
    void derivesTheIdsOfEarlierReleasesForAnyStringId() {
        for (String id : List.of("a", "k", "account-1")) {
            ElementId vertex = ElementId.of(id);
            assertThat(VertexPropertyIds.listIds(vertex, KEY, List.of(PropertyValue.of(1))))
                    .containsExactly(Slots.hash(vertex.getHash() + Slots.hash(new byte[] {'k'}, 0, 1)) >>> 11);
        }
    }

    @Test
    void keepsSuppliedIds() {
        random.longs(10_000)
                .forEach(id -> assertThat(getIdOfStored(ElementId.of("v"), id)).isEqualTo(id));
    }

    private static Object getIdOfStored(ElementId vertex, long storedId) {
        return VertexPropertyIds.getId(vertex, KEY, 0, new PropertyValue(1, storedId, Map.of()));
    }
}
