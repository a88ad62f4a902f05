package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static io.stratagraph.verification.index.Front.LABEL;
import static io.stratagraph.verification.index.Front.toProperties;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.transaction.GraphTransaction;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A search in {@code g.tx()} that tests one key that the transaction wrote, and one that another transaction wrote. */
class WrittenElementSearchTest {
    private static final String CHANGED_RESULT = "The result of a search has changed";
    private static final ElementId VERTEX = ElementId.of(0);
    private static final PropertyFilter[] FILTERS = {
        PropertyFilter.of(KEY, Operator.EQ, "flagged"), PropertyFilter.of("analyst", Operator.EQ, "ann")
    };

    private final Front front = new IndexCluster(1, 3, 1).addFront(false);

    @ParameterizedTest
    @CsvSource({
        "scan, open, flagged",
        "scan, flagged, open",
        "index, open, flagged",
        "index, flagged, open",
        "unique, open, flagged",
        "unique, flagged, open"
    })
    void failsIfAWrittenVertexEntersOrLeavesTheResult(String access, String oldValue, String newValue) {
        if (!access.equals("scan")) {
            front.applySchema(Front.createIndex(KEY, IndexType.STRING, access.equals("unique")));
        }
        GraphTransaction transaction = beginWithWrittenVertex(oldValue);
        assertThat(findIds(transaction)).hasSize(oldValue.equals("flagged") ? 1 : 0);
        front.set(0, newValue);

        assertThatThrownBy(() -> findIds(transaction)).hasMessageContaining(CHANGED_RESULT);
    }

    @ParameterizedTest
    @CsvSource({"flagged, analyst, 1", "flagged, note, 1", "open, " + KEY + ", 0"})
    void acceptsAChangeThatLeavesTheResultAsItWas(String value, String changedKey, int expectedCount) {
        GraphTransaction transaction = beginWithWrittenVertex(value);
        front.write(other -> other.setProperty(VERTEX, changedKey, toProperties("other")));

        assertThat(findIds(transaction)).hasSize(expectedCount);
    }

    @Test
    void failsIfALaterStepReadsAChangedKeyOfAWrittenHit() {
        GraphTransaction transaction = beginWithWrittenVertex("flagged");
        front.write(other -> other.setProperty(VERTEX, "note", toProperties("other")));
        findIds(transaction);

        assertThatThrownBy(() ->
                        front.run(() -> transaction.getReader().readVertices(List.of(VERTEX), Front.createQuery())))
                .hasMessageContaining(CHANGED_RESULT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failsIfAWrittenEdgeEntersOrLeavesTheResult(boolean enters) {
        front.addVertices(1, _ -> "open");
        EdgeRecord edge = new EdgeRecord(
                new EdgeKey(VERTEX, LABEL, VERTEX, ElementId.of(1), false), Map.of(KEY, enters ? "open" : "flagged"));
        front.write(other -> other.addEdge(edge));
        GraphTransaction transaction = front.beginTransaction();
        transaction.updateEdge(edge, Map.of(KEY, enters ? "open" : "flagged", "analyst", "ann"));
        assertThat(findEdges(transaction)).hasSize(enters ? 0 : 1);
        front.write(other -> other.updateEdge(edge, Map.of(KEY, enters ? "flagged" : "open")));

        assertThatThrownBy(() -> findEdges(transaction)).hasMessageContaining(CHANGED_RESULT);
    }

    @Test
    void readsWrittenParallelEdgesOnce() {
        front.addVertices(1, _ -> "open");
        List<EdgeRecord> edges = LongStream.rangeClosed(1, 100)
                .mapToObj(id -> new EdgeRecord(
                        new EdgeKey(VERTEX, LABEL, VERTEX, ElementId.of(id), false), Map.of(KEY, "open")))
                .toList();
        front.write(other -> edges.forEach(other::addEdge));
        GraphTransaction transaction = front.beginTransaction();
        edges.forEach(edge -> transaction.updateEdge(edge, Map.of(KEY, "open", "analyst", "ann")));

        assertThat(findEdges(transaction)).isEmpty();
        assertThat(transaction.getCounters().getRoundTripCount()).isLessThan(edges.size() / 2);
        front.write(other -> other.updateEdge(edges.getLast(), Map.of(KEY, "flagged")));
        assertThatThrownBy(() -> findEdges(transaction)).hasMessageContaining(CHANGED_RESULT);
    }

    private GraphTransaction beginWithWrittenVertex(String value) {
        front.addVertices(1, _ -> value);
        GraphTransaction transaction = front.beginTransaction();
        transaction.setProperty(VERTEX, "analyst", toProperties("ann"));
        return transaction;
    }

    private List<Long> findIds(GraphTransaction transaction) {
        VertexQuery query = new VertexQuery(List.of(LABEL), List.of(FILTERS), true, List.of());
        return Front.getIds(front.run(() -> Front.search(transaction, reader -> reader.planSearch(query), 10)));
    }

    private List<EdgeRecord> findEdges(GraphTransaction transaction) {
        return front.run(() -> transaction
                .getReader()
                .findEdges(List.of(LABEL), List.of(FILTERS))
                .thenCompose(page -> page.collectItems(10)));
    }
}
