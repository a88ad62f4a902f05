package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.SearchRefreshPolicy;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The writes and builds of composite and edge indexes, in a simulated cluster. Vertex n has the value n. */
class CompositeAndEdgeIndexTest {
    private static final String BANK = "bank";
    private static final String PAID = "paid";
    private static final String REFERENCE = "reference";
    private static final SchemaSpec.Index EDGE_INDEX = new SchemaSpec.Index(
            new IndexScope(ElementType.EDGE, PAID, List.of(REFERENCE)), List.of(IndexType.LONG), false);

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Front front = cluster.addFront(false, LoopConditions.DEFAULT, SearchRefreshPolicy.ALWAYS);

    private static SchemaSpec.Index createComposite(IndexType bankType, boolean unique) {
        return new SchemaSpec.Index(
                new IndexScope(ElementType.VERTEX, Front.LABEL, List.of(BANK, Front.KEY)),
                List.of(bankType, IndexType.LONG),
                unique);
    }

    @BeforeEach
    void addVertices() {
        front.addVertices(4, id -> id);
    }

    @Test
    void writesOfDifferentComponentsConflict() {
        front.applySchema(createComposite(IndexType.LONG, false));
        GraphTransaction transaction = front.beginTransaction();
        transaction.setProperty(ElementId.of(0), BANK, Front.toProperties(1L));

        front.set(0, 9L);

        assertThat(front.tryCommit(transaction)).isFalse();
    }

    @Test
    void writesOfOtherKeysAndLabelsStayBlind() {
        front.applySchema(createComposite(IndexType.LONG, false));
        front.write(writer -> writer.addVertex(new VertexRecord(ElementId.of(9), "device", Map.of()), false));
        Consumer<GraphTransaction> write = writer -> {
            writer.setProperty(ElementId.of(0), "note", Front.toProperties(1L));
            writer.setProperty(ElementId.of(9), BANK, Front.toProperties("any"));
        };
        GraphTransaction transaction = front.beginTransaction();
        write.accept(transaction);

        front.write(write);
        front.set(0, 9L);

        assertThat(front.tryCommit(transaction)).isTrue();
    }

    @Test
    void refusesValuesThatDoNotFit() {
        front.applySchema(createComposite(IndexType.LONG, false), EDGE_INDEX);

        assertThatThrownBy(() -> setBank(0, "one"))
                .hasMessageContaining("type=String does not fit property=bank of index=card.(bank, value)");
        assertThatThrownBy(() -> front.set(0, 1L, 2L)).hasMessageContaining("property=value would have valueCount=2");
        assertThatThrownBy(() -> front.write(writer -> writer.addEdge(createPayment(1, "one"))))
                .hasMessageContaining("does not fit index=edge paid.reference");
    }

    @Test
    void namesTheStoredElementsThatDoNotFit() {
        front.set(2, 1L, 2L);
        front.write(writer -> writer.addEdge(createPayment(77, "one")));

        assertThat(front.applySchema(createComposite(IndexType.LONG, false), EDGE_INDEX))
                .satisfiesExactly(
                        failure -> assertThat(failure)
                                .contains("index=card.(bank, value) was not added", "several values", "[2]"),
                        failure -> assertThat(failure)
                                .contains("index=edge paid.reference was not added: 1 edges", "[77]"));
    }

    @Test
    void makesOnlyCompleteValuesUnique() {
        front.setAll(3, 5L);
        setBank(0, 1L);
        front.write(writer -> writer.setProperty(ElementId.of(3), Front.KEY, List.of()));
        setBank(3, 1L);

        assertThat(front.applySchema(createComposite(IndexType.LONG, true))).isEmpty();

        assertThatThrownBy(() -> setBank(1, 1.0)).hasMessageContaining("CONSTRAINT_VIOLATION");
        assertThatThrownBy(() -> front.set(3, 5)).hasMessageContaining("CONSTRAINT_VIOLATION");
        front.set(0);
        setBank(1, 1L);
        front.write(writer -> writer.dropVertex(ElementId.of(1)));
        setBank(2, 1L);
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
        front.assertAllReplicasExact();
    }

    static Stream<Arguments> listEqualComponents() {
        return Stream.of(
                Arguments.of(IndexType.LONG, 1, 1L),
                Arguments.of(IndexType.IP, "2001:db8::1", "2001:DB8:0::1"),
                Arguments.of(IndexType.DOUBLE, 19.99f, new BigDecimal("19.99")));
    }

    @ParameterizedTest
    @MethodSource("listEqualComponents")
    void findsDuplicatesInAnySpelling(IndexType type, Object value, Object equalValue) {
        front.setAll(2, 5L);
        setBank(0, value);
        setBank(1, equalValue);

        assertThat(front.applySchema(createComposite(type, true)))
                .singleElement()
                .asString()
                .contains("it has 1 duplicates", ", 5)' on vertices");

        front.set(1, 6L);
        assertThat(front.applySchema(createComposite(type, true))).isEmpty();
        assertThatThrownBy(() -> front.set(1, 5L)).hasMessageContaining("CONSTRAINT_VIOLATION");
    }

    @Test
    void findsAUniqueValueThatTheTransactionHasCompleted() {
        front.applySchema(createComposite(IndexType.LONG, true));
        GraphTransaction transaction = front.beginTransaction();
        transaction.setProperty(ElementId.of(2), BANK, Front.toProperties(1L));
        VertexQuery query = Front.createQuery(
                PropertyFilter.of(BANK, Operator.EQ, 1L), PropertyFilter.of(Front.KEY, Operator.EQ, 2L));

        assertThat(Front.getIds(front.run(() -> Front.search(transaction, reader -> reader.planSearch(query), 9))))
                .containsExactly(2L);
    }

    @Test
    void needsTheFinalizedUpgrade() {
        Front previous = IndexCluster.startPreviousRelease().addFront(false);

        for (SchemaSpec.Index index : List.of(createComposite(IndexType.LONG, false), EDGE_INDEX)) {
            assertThatThrownBy(() -> previous.applySchema(index)).hasMessageContaining("cluster upgrade finalize");
        }
    }

    /** Vertex 0 has more edges than a page of the scan, and the edge order moves them. */
    @Test
    void buildsAnEdgeIndexWhileTheEdgeOrderChanges() {
        int edgeCount = 9_000;
        for (long start = 0; start < edgeCount; start += 1_000) {
            LongStream ids = LongStream.range(start, start + 1_000);
            List<EdgeRecord> edges =
                    ids.mapToObj(id -> createPayment(id, id % 3_000)).toList();
            front.write(writer -> edges.forEach(writer::addEdge));
        }

        assertThat(front.applySchema(new SchemaSpec(List.of(EDGE_INDEX), List.of(new EdgeOrder(PAID, REFERENCE)))))
                .isEmpty();

        front.assertAllReplicasExact();
        List<EdgeRecord> found = front.read(transaction -> findPayments(transaction, 2_999));
        assertThat(found)
                .extracting(edge -> edge.key().localId().getLong())
                .containsExactlyInAnyOrder(2_999L, 5_999L, 8_999L);
    }

    @ParameterizedTest
    @CsvSource({"7, false, phantom", "8, true, unchanged"})
    void repeatsASearchForEdgesAtTheCommitTimestamp(long concurrentReference, boolean commits, String outcome) {
        IndexCluster largeCluster = new IndexCluster(1, 12, 1);
        Front writer = largeCluster.addFront(false, LoopConditions.DEFAULT, SearchRefreshPolicy.ALWAYS);
        writer.addVertices(4, id -> id);
        writer.applySchema(EDGE_INDEX);
        GraphTransaction transaction = writer.beginTransaction();
        List<EdgeRecord> found = writer.run(() -> findPayments(transaction, 7));
        assertThat(found).isEmpty();
        transaction.addEdge(new EdgeRecord(
                new EdgeKey(ElementId.of(2), PAID, ElementId.of(3), ElementId.of(1), false), Map.of(REFERENCE, 7L)));

        writer.write(other -> other.addEdge(createPayment(2, concurrentReference)));

        assertThat(writer.tryCommit(transaction)).isEqualTo(commits);
        assertThat(writer.runtime
                        .getMeterRegistry()
                        .counter("stratagraph.front.search.refreshes", "outcome", outcome)
                        .count())
                .isOne();
    }

    private static CompletableFuture<List<EdgeRecord>> findPayments(GraphTransaction transaction, long reference) {
        return transaction
                .getReader()
                .findEdges(List.of(PAID), List.of(PropertyFilter.of(REFERENCE, Operator.EQ, reference)))
                .thenCompose(page -> page.collectItems(Integer.MAX_VALUE));
    }

    private static EdgeRecord createPayment(long id, Object reference) {
        return new EdgeRecord(
                new EdgeKey(ElementId.of(0), PAID, ElementId.of(1), ElementId.of(id), true),
                Map.of(REFERENCE, reference));
    }

    private void setBank(long id, Object value) {
        front.write(writer -> writer.setProperty(ElementId.of(id), BANK, Front.toProperties(value)));
    }
}
