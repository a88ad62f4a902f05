package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.ResultDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit with many mutations costs a bounded number of history bytes and undo log steps for each. */
class LargeCommitTest {
    private static final int COUNT = 5_000;
    private static final int MAX_STEPS_PER_MUTATION = 80;
    private static final ElementId HUB = ElementId.of("hub");

    private final StoreFixture fixture = new StoreFixture(1, 16 << 20);

    @BeforeEach
    void createHub() {
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        fixture.commit(1, new Mutation.CreateVertex(new VertexRecord(HUB, "account", Map.of())));
    }

    @Test
    void logsRowOnceForManyProperties() {
        commitAll(2, index -> setProperty(index, 2));
        commitAll(3, index -> setProperty(index, 3));

        assertThat(fixture.graph.getDirtyBytes()).isLessThan(COUNT * 250L);
        assertThat(readHub(1).properties()).isEmpty();
        assertThat(readHub(2).properties().values()).hasSize(COUNT).containsOnly(List.of(PropertyValue.of(2L)));
        assertThat(readHub(3).properties().keySet())
                .containsExactlyElementsOf(IntStream.range(0, COUNT)
                        .mapToObj(index -> "key" + index)
                        .toList());
    }

    @Test
    void decidesEachPropertyOfLateCommitByItsOwnVersion() {
        fixture.commit(7, setProperty(1, 7), setProperty(2, 7));
        fixture.commit(5, setProperty(3, 5), setProperty(2, 4), setProperty(0, 5), setProperty(2, 5));

        List<PropertyValue> older = List.of(PropertyValue.of(5L));
        List<PropertyValue> newer = List.of(PropertyValue.of(7L));
        assertThat(readHub(6).properties()).isEqualTo(Map.of("key0", older, "key2", older, "key3", older));
        assertThat(readHub(7).properties())
                .isEqualTo(Map.of("key0", older, "key1", newer, "key2", newer, "key3", older));
        assertThat(fixture.hasChangedSince(new ReadCondition.Property(HUB, "key2"), 6))
                .isTrue();
        assertThat(fixture.hasChangedSince(new ReadCondition.Property(HUB, "key3"), 6))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesManyEdgesOfOneVertex(boolean isMigrating) {
        commitAll(2, index -> new Mutation.AddEdge(Direction.OUT, createEdge(index, index)));
        EdgeRecord parallelEdge = createEdge(COUNT - 1, COUNT);
        fixture.commit(2, new Mutation.AddEdge(Direction.OUT, parallelEdge));
        if (isMigrating) {
            fixture.setSchema(List.of(), List.of());
        }

        assertLinear(() -> commitAll(3, index -> new Mutation.RemoveEdge(Direction.OUT, createEdge(index, index))));

        assertThat(findEdges(null, 3)).containsExactly(parallelEdge);
        assertThat(findEdges(ElementId.of(COUNT - 1), 3)).containsExactly(parallelEdge);
        assertThat(findEdges(ElementId.of(100), 2)).containsExactly(createEdge(100, 100));
    }

    @Test
    void addsManyEdgesToCachedVertex() {
        assertThat(findEdges(null, 1)).isEmpty();

        assertLinear(() -> commitAll(2, index -> new Mutation.AddEdge(Direction.OUT, createEdge(index, index))));
    }

    @Test
    void validatesManyEdgesOfVertexThatGainedOthers() {
        commitAll(2, index -> new Mutation.AddEdge(Direction.OUT, createEdge(index, index)));
        List<ReadCondition> conditions = IntStream.range(0, COUNT)
                .<ReadCondition>mapToObj(index ->
                        new ReadCondition.Adjacency(HUB, Direction.OUT, "paid", ElementId.of(index - COUNT + 1)))
                .toList();

        assertLinear(() ->
                assertThat(fixture.graph.findChangedCondition(conditions, 1)).isEqualTo(conditions.getLast()));
    }

    @Test
    void replacesAndRemovesManyClaims() {
        IntFunction<ClaimKey> getKey = index -> ClaimKey.forIdempotencyKey("key" + index);
        IntFunction<Mutation> put = index -> new Mutation.PutClaim(getKey.apply(index), new byte[] {1}, 10);

        assertLinear(() -> commitAll(2, put));
        assertLinear(() -> commitAll(3, put));
        assertLinear(() -> commitAll(4, index -> new Mutation.RemoveClaim(getKey.apply(index))));
    }

    @Test
    void dropsManyVertices() {
        commitAll(2, index -> new Mutation.CreateVertex(new VertexRecord(ElementId.of(index), "card", Map.of())));

        assertLinear(() -> commitAll(3, index -> new Mutation.DropVertex(ElementId.of(index))));
    }

    private void assertLinear(Runnable action) {
        VersionedStore store = fixture.graph.getVersionedStore();
        long stepCount = store.getTraversedChangeCount();
        long dirtyBytes = store.getDirtyBytes();
        assertThat(fixture.disk.countAccesses(action)).isLessThanOrEqualTo(3L * COUNT);
        assertThat(store.getTraversedChangeCount() - stepCount).isLessThan((long) MAX_STEPS_PER_MUTATION * COUNT);
        assertThat(store.getDirtyBytes() - dirtyBytes).isLessThan(COUNT * 300L);
    }

    private void commitAll(long timestamp, IntFunction<Mutation> createMutation) {
        fixture.commit(
                timestamp, IntStream.range(0, COUNT).mapToObj(createMutation).toArray(Mutation[]::new));
    }

    private VertexRecord readHub(long timestamp) {
        ReadResult result = fixture.read(new ReadOperation.Vertices(VertexQuery.WHOLE, List.of(HUB)), timestamp);
        return ResultDecoder.decodeVertices(result, List.of(HUB)).getFirst();
    }

    private List<EdgeRecord> findEdges(ElementId neighbor, long timestamp) {
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT, List.of("paid"), neighbor, List.of(), null, 10, AdjacencyQuery.Output.EDGES, null);
        return fixture.readAllPages(query, HUB, timestamp, () -> {}).edges();
    }

    private static Mutation setProperty(int keyIndex, long value) {
        return new Mutation.SetProperty(HUB, "key" + keyIndex, List.of(PropertyValue.of(value)));
    }

    private static EdgeRecord createEdge(long target, long localId) {
        return new EdgeRecord(
                new EdgeKey(HUB, "paid", ElementId.of(target), ElementId.of(localId), false), Map.of("time", target));
    }
}
