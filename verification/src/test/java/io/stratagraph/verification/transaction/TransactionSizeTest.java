package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits count what a write expands to, and never keep a stored element from being restored or removed. */
@Tag("slow")
class TransactionSizeTest {
    private static final ElementId LONG_ID = ElementId.of("a".repeat(1000));
    private static final String MEGABYTE = "x".repeat(1_000_000);
    private static final WriteOptions WITHOUT_BYTE_LIMITS = WriteOptions.DEFAULT.withoutByteLimits();

    private final ScriptRunner runner = new ScriptRunner(2);

    @Test
    void refusesEdgesWhoseIdsExceedTheCommitLimit() {
        runner.commitWrites(transaction -> transaction.addVertex(new VertexRecord(LONG_ID, "page", Map.of()), false));

        assertRefused(
                "maxCommitBytes",
                transaction -> LongStream.range(0, 25_000)
                        .forEach(id -> transaction.addEdge(new EdgeRecord(
                                new EdgeKey(LONG_ID, "links", LONG_ID, ElementId.of(id), false), Map.of()))));
    }

    @Test
    void refusesTextWhosePostingsWouldRepeatALongIdTooOften() {
        runner.front.applySchema(Front.createIndex("body", IndexType.TEXT, false));
        Map<String, List<PropertyValue>> properties = Map.of("body", Front.toProperties(MEGABYTE, MEGABYTE, MEGABYTE));

        assertRefused(
                "maxPostingBytes",
                transaction -> transaction.addVertex(new VertexRecord(LONG_ID, "card", properties), false));
        assertRefused(
                "maxPostingBytes",
                WITHOUT_BYTE_LIMITS,
                transaction -> transaction.addVertex(new VertexRecord(LONG_ID, "card", properties), false));
        GraphTransaction restore = runner.front.beginTransaction(WriteOptions.DEFAULT.withoutPostingLimit());
        assertThatNoException()
                .isThrownBy(() -> restore.addVertex(new VertexRecord(LONG_ID, "card", properties), false));
        runner.commitWrites(
                transaction -> transaction.addVertex(new VertexRecord(ElementId.of(5), "card", properties), false));
    }

    @Test
    void repeatedReadsOfAllPropertiesAddOneCondition() {
        runner.simulation.await(runner.front.startTransaction(transaction -> {
            CompletableFuture<?> reads = CompletableFuture.completedFuture(null);
            for (int count = 0; count < 500; count++) {
                String key = "k".repeat(1000) + count;
                reads = reads.thenCompose(_ -> {
                    transaction.setProperty(ElementId.of(0), key, Front.toProperties(1));
                    return transaction.getReader().readVertices(List.of(ElementId.of(0)), VertexQuery.WHOLE);
                });
            }
            return reads;
        }));

        assertThat(readVertex(ElementId.of(0)).properties()).hasSize(501);
    }

    static Stream<Map<String, List<PropertyValue>>> listOversizedProperties() {
        return Stream.of(
                Map.of("large", Front.toProperties(List.of(MEGABYTE, MEGABYTE))),
                Map.of("many", Collections.nCopies(20, PropertyValue.of(MEGABYTE))),
                Map.of("multibyte", Collections.nCopies(6_000, PropertyValue.of("€".repeat(1000)))));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listOversizedProperties")
    void restoresAndDropsAVertexThatAClientCannotCreate(Map<String, List<PropertyValue>> properties) {
        VertexRecord vertex = new VertexRecord(ElementId.of(5), "document", properties);
        assertRefused("Bytes=", transaction -> transaction.addVertex(vertex, false));

        runner.front.write(WITHOUT_BYTE_LIMITS, transaction -> transaction.addVertex(vertex, false));
        assertThat(readVertex(vertex.id()).equals(vertex)).isTrue();

        runner.commitWrites(transaction -> transaction.dropVertex(vertex.id()));
        assertThat(readVertex(vertex.id())).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removesAStoredEdgeAboveTheLimits(boolean dropsVertex) {
        EdgeRecord edge = new EdgeRecord(
                ScriptRunner.createEdge(0, 1, 1).key(), Map.of("notes", Collections.nCopies(17, MEGABYTE)));
        runner.front.write(WITHOUT_BYTE_LIMITS, transaction -> transaction.addEdge(edge));

        runner.commitWrites(
                dropsVertex
                        ? transaction -> transaction.dropVertex(ElementId.of(0))
                        : transaction -> transaction.removeEdge(edge));

        assertThat(runner.runScript("g.V(1).inE().count()").results()).containsExactly(0L);
    }

    @Test
    void updatesALargeEdgeRepeatedly() {
        Map<String, Object> properties = new HashMap<>();
        IntStream.range(0, 9).forEach(index -> properties.put("body" + index, MEGABYTE));
        EdgeRecord edge = new EdgeRecord(ScriptRunner.createEdge(0, 1, 1).key(), properties);
        runner.commitWrites(transaction -> transaction.addEdge(edge));

        runner.commitWrites(transaction -> IntStream.range(0, 3).forEach(version -> {
            Map<String, Object> changed = new HashMap<>(properties);
            changed.put("version", version);
            transaction.updateEdge(edge, changed);
        }));

        assertThat(runner.runScript("g.V(1).inE().has('version', 2).count()").results())
                .containsExactly(1L);
    }

    private VertexRecord readVertex(ElementId id) {
        return runner.front
                .read(transaction -> transaction.getReader().readVertices(List.of(id), VertexQuery.WHOLE))
                .getFirst();
    }

    private void assertRefused(String limitName, Consumer<GraphTransaction> body) {
        assertRefused(limitName, WriteOptions.DEFAULT, body);
    }

    private void assertRefused(String limitName, WriteOptions options, Consumer<GraphTransaction> body) {
        assertThatThrownBy(() -> runner.front.write(options, body))
                .hasMessageStartingWith("INVALID_REQUEST")
                .hasMessageContaining(limitName);
    }
}
