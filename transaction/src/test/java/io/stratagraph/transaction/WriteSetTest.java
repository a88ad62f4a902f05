package io.stratagraph.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WriteSetTest {
    private static final ElementId FIRST = ElementId.of(1);
    private static final ElementId SECOND = ElementId.of(2);
    private static final EdgeRecord EDGE =
            new EdgeRecord(new EdgeKey(FIRST, "paid", SECOND, ElementId.of("e"), true), Map.of());

    private final WriteSet writes = new WriteSet(Schema.EMPTY, WriteOptions.DEFAULT);

    @Property(tries = 300, seed = "1")
    void netChangeEqualsTheWritesInOrder(@ForAll long seed, @ForAll boolean isStored) {
        Random random = new Random(seed);
        WriteSet buffered = new WriteSet(Schema.EMPTY, WriteOptions.DEFAULT);
        VertexRecord stored =
                isStored ? new VertexRecord(FIRST, "stored", Map.of("a", List.of(PropertyValue.of(-1)))) : null;
        VertexRecord expected = stored;
        for (int step = 0; step < 12; step++) {
            if (expected == null) {
                expected = new VertexRecord(FIRST, "label" + step, Map.of("b", List.of(PropertyValue.of(step))));
                buffered.addVertex(expected, false);
            } else if (random.nextInt(4) == 0) {
                expected = null;
                buffered.dropVertex(FIRST);
            } else {
                String key = random.nextBoolean() ? "a" : "b";
                List<PropertyValue> values = random.nextBoolean() ? List.of() : List.of(PropertyValue.of(step));
                Map<String, List<PropertyValue>> properties = new HashMap<>(expected.properties());
                properties.compute(key, (_, _) -> values.isEmpty() ? null : values);
                expected = new VertexRecord(FIRST, expected.label(), properties);
                buffered.setProperty(FIRST, key, values);
            }

            VertexChange change = buffered.findVertexChange(FIRST);
            assertThat(change == null ? stored : change.applyTo(stored)).isEqualTo(expected);
        }
    }

    @Test
    void stillChecksTheSuppliedIdOfAVertexThatItDroppedAgain() {
        writes.addVertex(new VertexRecord(FIRST, "card", Map.of()), false);
        writes.addVertex(new VertexRecord(SECOND, "card", Map.of()), true);
        writes.dropVertex(FIRST);
        writes.dropVertex(SECOND);

        assertThat(writes.getVertexChanges()).isEmpty();
        assertThat(writes.getCancelledVertexIds()).containsExactly(FIRST);
    }

    @Test
    void removesTheEdgesOfADroppedVertexAndRefusesFurtherOnes() {
        writes.addEdge(EDGE);

        writes.dropVertex(SECOND);

        assertThat(writes.findEdgeBySuppliedId(EDGE.key().localId())).isNull();
        assertThatThrownBy(() -> writes.addEdge(EDGE)).hasMessageStartingWith("INVALID_REQUEST");
    }

    @Test
    void reusesASuppliedEdgeIdOnlyAfterItsRemoval() {
        EdgeRecord reversed =
                new EdgeRecord(new EdgeKey(SECOND, "paid", FIRST, EDGE.key().localId(), true), Map.of());
        writes.addEdge(EDGE);
        assertThatThrownBy(() -> writes.addEdge(reversed)).hasMessageStartingWith("CONSTRAINT_VIOLATION");

        writes.replaceEdge(EDGE, null);
        writes.addEdge(reversed);

        assertThat(writes.findEdgeBySuppliedId(EDGE.key().localId())).isEqualTo(reversed);
    }

    @Test
    void chargesEachAppendedValueOnce() {
        List<PropertyValue> values = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            values.add(PropertyValue.of("x".repeat(1_000)));
            writes.setProperty(FIRST, "notes", List.copyOf(values));
        }

        assertThat(writes.getSize().getByteCount()).isBetween(100_000L, 110_000L);
        assertThat(writes.getSize().getWriteCount()).isEqualTo(1);
    }
}
