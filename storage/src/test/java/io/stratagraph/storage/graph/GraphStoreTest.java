package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.storage.ResultDecoder;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GraphStoreTest {
    private static final ElementId CARD = ElementId.of(1);
    private static final IndexDefinition STATUS_INDEX =
            new IndexDefinition(0, "card", "status", IndexType.STRING, false, 0);
    private static final AdjacencyQuery NEWEST_PAYMENT = new AdjacencyQuery(
            Direction.OUT,
            List.of(),
            null,
            List.of(),
            new PropertyOrder("time", true),
            1,
            AdjacencyQuery.Output.EDGES,
            null);

    private static final AdjacencyQuery OLDEST_PARALLEL_PAYMENTS = new AdjacencyQuery(
            Direction.OUT,
            List.of(),
            ElementId.of(0),
            List.of(),
            new PropertyOrder("time", false),
            AdjacencyQuery.NO_LIMIT,
            AdjacencyQuery.Output.EDGES,
            List.of("time"));
    private static final List<EdgeOrder> ORDER_BY_TIME = List.of(new EdgeOrder("paid", "time"));

    private final StoreFixture fixture = new StoreFixture(1, 16 << 20);

    @Test
    void lateBlindWriteIsVisibleOnlyBelowNewerWriteAndRetiresItsValue() {
        fixture.setSchema(List.of(STATUS_INDEX), List.of());
        fixture.commit(1, createCard(CARD));
        fixture.commit(7, setStatus("blocked"));

        assertThat(fixture.commit(5, setStatus("flagged")))
                .extracting(IntentRecord::key, IntentRecord::live, IntentRecord::timestamp)
                .containsExactly(tuple(IndexType.STRING.encodeKey("flagged"), false, 7L));
        assertThat(readStatus(4)).isEmpty();
        assertThat(readStatus(6)).containsExactly(PropertyValue.of("flagged"));
        assertThat(readStatus(7)).containsExactly(PropertyValue.of("blocked"));
    }

    @Test
    void derivesPendingPostingsForVertexCreatedInSameTransaction() {
        fixture.setSchema(List.of(STATUS_INDEX), List.of());
        List<IntentRecord> postings = new ArrayList<>();
        fixture.graph.derivePendingPostings(List.of(createCard(CARD), setStatus("flagged")), postings::add);

        assertThat(postings).extracting(IntentRecord::key).containsExactly(IndexType.STRING.encodeKey("flagged"));
    }

    @Test
    void refusesSnapshotsOlderThanStateAfterRestart() {
        fixture.commit(5, createCard(CARD));
        fixture.reopen();

        assertThatThrownBy(() -> readStatus(4)).hasMessageStartingWith("RETRYABLE: The snapshot at timestamp=4");
        assertThat(fixture.hasChangedSince(new ReadCondition.VertexExistence(CARD), 4))
                .isTrue();
        assertThat(readStatus(5)).isEmpty();
    }

    @Test
    void edgeLoadThatExceedsHistoryBudgetKeepsVertexSnapshotsValid() {
        fixture.commit(1, createCard(CARD));
        addPayments(2, 100_000);

        assertThat(fixture.hasChangedSince(new ReadCondition.VertexExistence(CARD), 1))
                .isFalse();
        assertThat(readStatus(1)).isEmpty();
        assertThatThrownBy(() -> fixture.readPage(NEWEST_PAYMENT, CARD, null, 1))
                .hasMessageStartingWith("RETRYABLE");
    }

    @Test
    void expiresOnlyClaimsWhoseCurrentExpiryHasPassed() {
        List<ClaimKey> keys = List.of("expired", "extended", "permanent").stream()
                .map(ClaimKey::forIdempotencyKey)
                .toList();
        keys.forEach(key -> fixture.commit(1, new Mutation.PutClaim(key, new byte[] {1}, 10)));
        fixture.commit(2, new Mutation.PutClaim(keys.get(1), new byte[] {1}, 30));
        fixture.commit(2, new Mutation.PutClaim(keys.get(2), new byte[] {1}, 0));

        fixture.graph.expireClaims(20);
        assertThat(keys).map(fixture::containsClaim).containsExactly(false, true, true);
        fixture.reopen();
        fixture.graph.expireClaims(40);
        assertThat(keys).map(fixture::containsClaim).containsExactly(false, false, true);
    }

    @Test
    void refusesAndThenRemovesClaimsOfDroppedIndex() {
        fixture.setSchema(
                List.of(STATUS_INDEX, new IndexDefinition(1, "card", "number", IndexType.LONG, true, 0)), List.of());
        List<ClaimKey> keys = List.of(
                ClaimKey.forUniqueValue(0, new byte[1]),
                ClaimKey.forUniqueValue(1, new byte[1]),
                ClaimKey.forEdgeId(CARD));
        keys.forEach(key -> fixture.commit(1, new Mutation.PutClaim(key, new byte[] {1}, 0)));
        fixture.setSchema(List.of(STATUS_INDEX), List.of());

        assertThatThrownBy(() -> fixture.read(new ReadOperation.Claims(keys), 1))
                .hasMessageStartingWith("RETRYABLE: The unique index with id=1");
        fixture.reopen();
        fixture.simulation.runFor(Duration.ofSeconds(6));
        assertThat(keys).map(fixture::containsClaim).containsExactly(true, false, true);
    }

    @Test
    void servesEarlierSnapshotsAfterAnIndexIsDropped() {
        fixture.setSchema(
                List.of(STATUS_INDEX, new IndexDefinition(1, "card", "number", IndexType.LONG, true, 0)), List.of());
        ClaimKey key = ClaimKey.forEdgeId(CARD);
        fixture.commit(1, new Mutation.PutClaim(key, new byte[] {1}, 0));
        ReadOperation read = new ReadOperation.Claims(List.of(key));
        Object expected = fixture.read(read, 1);
        fixture.commit(2, new Mutation.RemoveClaim(key));

        fixture.setSchema(List.of(STATUS_INDEX), List.of());
        fixture.simulation.runFor(Duration.ofSeconds(6));

        assertThat(fixture.read(read, 1)).usingRecursiveComparison().isEqualTo(expected);
    }

    @Test
    void migratesExistingEdgesToNewOrderAcrossRestart() {
        addPayments(1, 5000);
        fixture.setSchema(List.of(), ORDER_BY_TIME);
        AdjacencyPage firstPage = fixture.readPage(NEWEST_PAYMENT, CARD, null, 1);
        assertThat(firstPage.cursor()).isNotNull();
        fixture.simulation.runUntil(() -> fixture.graph.getDirtyBytes() > 10_000);
        assertThatThrownBy(() -> fixture.readPage(NEWEST_PAYMENT, CARD, firstPage.cursor(), 1))
                .hasMessageStartingWith("RETRYABLE: The edge order changed");

        fixture.reopen();
        assertThat(fixture.engine.describeMigration())
                .singleElement()
                .asString()
                .contains("0% done");
        fixture.simulation.runUntil(() -> !fixture.graph.isMigratingEdgeOrder());

        assertThat(fixture.readPage(NEWEST_PAYMENT, CARD, null, 1))
                .isEqualTo(new AdjacencyPage(1, List.of(), List.of(createPayment(4999)), null));
    }

    @Test
    void refusesSnapshotThatPredatesMigratedEdge() {
        addPayments(5, 1);
        fixture.setSchema(List.of(), ORDER_BY_TIME);
        assertThat(fixture.readPage(NEWEST_PAYMENT, CARD, null, 4).count()).isZero();
        fixture.simulation.runUntil(() -> !fixture.graph.isMigratingEdgeOrder());

        assertThatThrownBy(() -> fixture.readPage(NEWEST_PAYMENT, CARD, null, 4))
                .hasMessageStartingWith("RETRYABLE");
    }

    @Test
    void findsParallelEdgeWhoseRemovalWasAppliedBeforeOlderRemoval() {
        fixture.setSchema(List.of(), ORDER_BY_TIME);
        addPayments(1, 500);
        fixture.commit(1, new Mutation.AddEdge(Direction.OUT, createParallelPayment(2)));
        fixture.commit(9, new Mutation.RemoveEdge(Direction.OUT, createParallelPayment(2)));
        fixture.commit(5, new Mutation.RemoveEdge(Direction.OUT, createPayment(0)));

        assertThat(fixture.readPage(OLDEST_PARALLEL_PAYMENTS, CARD, null, 7).edges())
                .containsExactly(createParallelPayment(2));
    }

    @Test
    void pagesBackwardThroughParallelEdgesWithOneOrderValue() {
        fixture.setSchema(List.of(), ORDER_BY_TIME);
        // Large values end a page before its batch is full.
        for (int localId = 0; localId < 600; localId++) {
            EdgeRecord edge =
                    new EdgeRecord(createParallelPayment(localId).key(), Map.of("time", 0L, "note", "x".repeat(2000)));
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edge));
        }

        assertThat(fixture.readAllPages(OLDEST_PARALLEL_PAYMENTS, CARD, 1, () -> {})
                        .edges())
                .map(EdgeRecord::key)
                .hasSize(600)
                .doesNotHaveDuplicates();
    }

    @Test
    void backgroundLoadIncludesCommitWrittenBackWhileItRan() {
        fixture.commit(1, createCard(CARD));
        fixture.reopen();
        VersionedStore store = fixture.graph.getVersionedStore();
        byte[] key = new KeyLayout(StoreFixture.PREFIX).getUnitKey(KeySpace.VERTEX, CARD);
        long loadAddress = store.getWrittenAddress();
        byte[] staleRow = fixture.disk.get(key);
        store.write(key, 2, staleRow, null, null);
        fixture.writeBack();

        store.offerLoadedUnit(UnitKind.VALUE, key, staleRow, loadAddress, CacheTable.Insertion.IF_FREE);

        assertThat(fixture.graph.containsVertex(CARD)).isFalse();
    }

    @Test
    void leaderWarmsKeySpacesThatKeepMissingBeforeOthers() {
        List<ElementId> ids = LongStream.range(0, 5000).mapToObj(ElementId::of).toList();
        for (ElementId id : ids) {
            EdgeRecord edge = new EdgeRecord(new EdgeKey(id, "uses", id, id, false), Map.of());
            fixture.commit(
                    1,
                    createCard(id),
                    new Mutation.AddEdge(Direction.OUT, edge),
                    new Mutation.AddEdge(Direction.IN, edge));
        }
        addPayments(1, 500);
        fixture.reopen();
        fixture.graph.setLeader(true);
        countReadAccesses(Direction.OUT, ids.subList(2, 1002));
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(countReadAccesses(Direction.OUT, ids)).isZero();
        assertThat(countReadAccesses(Direction.IN, ids)).isGreaterThan(ids.size());
    }

    private long countReadAccesses(Direction direction, List<ElementId> ids) {
        AdjacencyQuery query = AdjacencyQuery.of(direction, List.of(), 20, AdjacencyQuery.Output.NEIGHBORS);
        return fixture.disk.countAccesses(() -> {
            fixture.read(new ReadOperation.Vertices(VertexQuery.WHOLE, ids), 1);
            fixture.read(new ReadOperation.Adjacency(query, ids, null), 1);
        });
    }

    /** Has the target and the order value of {@code createPayment(0)}. */
    private static EdgeRecord createParallelPayment(long localId) {
        return new EdgeRecord(
                new EdgeKey(CARD, "paid", ElementId.of(0), ElementId.of(localId), false), Map.of("time", 0L));
    }

    private void addPayments(long timestamp, int count) {
        for (int index = 0; index < count; index++) {
            fixture.commit(timestamp, new Mutation.AddEdge(Direction.OUT, createPayment(index)));
        }
        fixture.writeBack();
    }

    private List<PropertyValue> readStatus(long timestamp) {
        ReadResult result = fixture.read(new ReadOperation.Vertices(VertexQuery.WHOLE, List.of(CARD)), timestamp);
        return ResultDecoder.decodeVertices(result, List.of(CARD)).getFirst().getValues("status");
    }

    private static Mutation createCard(ElementId id) {
        return new Mutation.CreateVertex(new VertexRecord(id, "card", Map.of()));
    }

    private static Mutation setStatus(String status) {
        return new Mutation.SetProperty(CARD, "status", List.of(PropertyValue.of(status)));
    }

    private static EdgeRecord createPayment(long time) {
        return new EdgeRecord(
                new EdgeKey(CARD, "paid", ElementId.of(time), ElementId.of(1), false), Map.of("time", time));
    }
}
