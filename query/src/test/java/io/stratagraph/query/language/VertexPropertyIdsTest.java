package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.graph.PropertyValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VertexPropertyIdsTest {
    private static final String KEY = "k";

    private final Random random = new Random(1);

    @Test
    void derivesDistinctIdsForPartsThatAreSwappedOrJoinAlike() {
        List<String> names = List.of("1", "11", "a", "aa", "a~1", "~", "EUR", "USD");
        List<ElementId> vertices = new ArrayList<>(List.of(ElementId.of(1), ElementId.of(11), ElementId.of(-1)));
        names.forEach(name -> vertices.add(ElementId.of(name)));
        List<Object> ids = new ArrayList<>();
        for (ElementId vertex : vertices) {
            names.forEach(key -> ids.addAll(listDerivedIds(vertex, key, 12)));
        }

        assertThat(ids).hasSize(11 * 8 * 12).doesNotHaveDuplicates();
    }

    /** Clients save ids, and values store them. */
    @Test
    void keepsTheFormOfADerivedId() {
        assertThat(listDerivedIds(ElementId.of("EUR"), "USD", 2))
                .containsExactly("p~CgNFVVIDVVNE~0", "p~CgNFVVIDVVNE~1");
    }

    @Test
    void convertsBetweenDerivedIdsAndTheHashedIdsOfEarlierReleases() {
        for (int round = 0; round < 1_000; round++) {
            ElementId vertex = round % 2 == 0 ? ElementId.of(random.nextLong()) : ElementId.of("v" + round);
            int formerIndex = random.nextInt(256);
            long hash = Slots.hash(vertex.getHash() + Slots.hash(new byte[] {'k'}, 0, 1) + formerIndex);
            Object derivedId = listDerivedIds(vertex, KEY, formerIndex + 1).getLast();

            assertThat(getIdOfStored(vertex, hash >>> 11)).isEqualTo(derivedId);
            assertThat(getIdOfStored(vertex, hash >>> 1)).isEqualTo(derivedId);
            assertThat(new VertexPropertyIds(vertex, KEY).findHashedId(derivedId))
                    .isEqualTo(hash >>> 11);
        }
    }

    @Test
    void keepsSuppliedAndGeneratedIds() {
        ElementId vertex = ElementId.of("v");
        for (long round = 0; round < 10_000; round++) {
            for (Object id : List.of(
                    round, random.nextLong(), random.nextLong() >>> 11, VertexPropertyIds.generateId(random, vertex))) {
                assertThat(getIdOfStored(vertex, id)).isEqualTo(id);
                assertThat(new VertexPropertyIds(vertex, KEY).findHashedId(id)).isNull();
            }
        }
    }

    @Test
    void derivesAnotherIdOnlyForAValueThatFollowsAStoredId() {
        PropertyValue moved = new PropertyValue(1, "p~CgNFVVIDVVNE~1", Map.of());
        List<PropertyValue> values = List.of(moved, PropertyValue.of(2));

        assertThat(VertexPropertyIds.mayRepeatId(values)).isTrue();
        assertThat(VertexPropertyIds.mayRepeatId(values.reversed())).isFalse();
        assertThat(VertexPropertyIds.listIds(ElementId.of("EUR"), "USD", values))
                .doesNotHaveDuplicates();
    }

    private static List<Object> listDerivedIds(ElementId vertex, String key, int count) {
        return VertexPropertyIds.listIds(vertex, key, Collections.nCopies(count, PropertyValue.of(1)));
    }

    private static Object getIdOfStored(ElementId vertex, Object storedId) {
        return new VertexPropertyIds(vertex, KEY).getId(0, new PropertyValue(1, storedId, Map.of()));
    }
}
