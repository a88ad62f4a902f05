package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.Slots;
import io.stratagraph.model.VersionRange;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.Isolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which searches of a write the commit validates, and which partitions that involves. Vertex n has the value n. */
class PhantomTest {
    private static final int PARTITION_COUNT = 24;
    private static final ClusterShape SHAPE = new ClusterShape(3, 2, PARTITION_COUNT, 3, 2);

    private IndexCluster cluster;
    private Front front;
    private long nextId = 1000;

    @ParameterizedTest
    @CsvSource({"false, -1, true", "true, -1, false", "true, 500, true"})
    void limitedSearchConflictsOnlyWithAMatchThatIsOrderedBeforeItsEnd(boolean isOrdered, long value, boolean commits) {
        startCluster(FeatureVersion.SUPPORTED, false);
        GraphTransaction transaction = front.beginTransaction();
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.LT, 1000L));
        front.run(() -> Front.search(
                transaction,
                reader -> isOrdered
                        ? reader.planOrderedSearch(query, new PropertyOrder(KEY, false), true)
                        : reader.planSearch(query),
                2));
        addVertex(transaction, 2000);

        front.write(other -> addVertex(other, value));

        assertThat(front.tryCommit(transaction)).isEqualTo(commits);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 65})
    void searchesByManyKeysConflictWithAnUpdateThatAddsAMatch(int keyCount) {
        startCluster(FeatureVersion.SUPPORTED, false);
        GraphTransaction transaction = front.beginTransaction();
        for (int index = 0; index < keyCount; index++) {
            VertexQuery query = Front.createQuery(PropertyFilter.of("flag" + index, Operator.EQ, true));
            assertThat(front.run(() -> Front.search(transaction, reader -> reader.planSearch(query), 1)))
                    .isEmpty();
        }
        addVertex(transaction, 2000);

        front.write(other -> other.setProperty(ElementId.of(0), "flag0", Front.toProperties(true)));

        assertThat(front.tryCommit(transaction)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "false, SERIALIZABLE, 501, true",
        "false, SNAPSHOT, 500, true",
        "false, SNAPSHOT, 501, false",
        "true, SERIALIZABLE, 500, false"
    })
    void involvesEveryPartitionOnlyForAValidatedSearch(
            boolean isUnique, Isolation isolation, long createdValue, boolean involvesAll) {
        startCluster(FeatureVersion.SUPPORTED, isUnique);
        GraphTransaction transaction = front.beginTransaction();
        transaction.setIsolation(isolation);
        searchAndAdd(transaction, 500, createdValue);
        List<SimulatedMessage> prepares = recordRequests(TransactionMethods.PREPARE);

        assertThat(front.tryCommit(transaction)).isTrue();

        long participantCount = prepares.stream()
                .map(message -> ((TransactionMethods.PrepareRequest)
                                message.decodeRequest().orElseThrow())
                        .partition())
                .distinct()
                .count();
        assertThat(participantCount).isBetween(involvesAll ? PARTITION_COUNT : 1L, involvesAll ? PARTITION_COUNT : 2L);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void upsertsOnBothSidesOfAFinalizationConflict(boolean commitsBeforeFinalization, boolean isReversed) {
        startCluster(new VersionRange(1, FeatureVersion.OLDEST_SERVED.getNumber()), false);
        cluster.storageNodes.forEach(node -> restartNode(node, cluster::startStorageNode));
        cluster.indexNodes.forEach(node -> restartNode(node, cluster::startIndexNode));
        GraphTransaction earlier = searchAndAdd(front.beginTransaction(), 500, 500);
        if (!commitsBeforeFinalization) {
            finalizeUpgrade();
        }
        GraphTransaction later = searchAndAdd(front.beginTransaction(), 500, 500);

        assertThat(front.tryCommit(isReversed ? later : earlier)).isTrue();
        if (commitsBeforeFinalization) {
            finalizeUpgrade();
        }
        assertThat(front.tryCommit(isReversed ? earlier : later)).isFalse();
    }

    @Test
    void upsertWritesTheClaimOfItsMatch() {
        startCluster(FeatureVersion.SUPPORTED, false);
        GraphTransaction first = searchAndAdd(front.beginTransaction(), 500, 500);
        GraphTransaction second = searchAndAdd(front.beginTransaction(), 500, 500);
        List<SimulatedMessage> prepares = recordRequests(TransactionMethods.PREPARE);

        assertThat(front.tryCommit(first)).isTrue();
        assertThat(front.tryCommit(second)).isFalse();

        assertThat(prepares)
                .flatMap(message -> ((TransactionMethods.PrepareRequest)
                                message.decodeRequest().orElseThrow())
                        .record()
                        .decodeMutations())
                .anyMatch(Mutation.RemoveClaim.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoversASearchingWriteWithALinearNumberOfFences(boolean commits) {
        startCluster(FeatureVersion.SUPPORTED, false);
        GraphTransaction transaction = searchAndAdd(front.beginTransaction(), 500, 500);
        cluster.hold(TransactionMethods.RESOLVE, _ -> true);
        cluster.hold(
                TransactionMethods.PREPARE,
                message -> !commits
                        && message.decodeRequest().orElse(null) instanceof TransactionMethods.PrepareRequest request
                        && request.partition() == PARTITION_COUNT - 1);
        List<SimulatedMessage> fences = recordRequests(TransactionMethods.FENCE);

        assertThat(front.tryCommit(transaction)).isEqualTo(commits);
        cluster.runForSeconds(2);

        // A fence that reaches a follower is sent again to the leader.
        assertThat(fences)
                .filteredOn(fence -> fence.getTarget()
                        .equals(cluster.getLeader(((TransactionMethods.FenceRequest)
                                        fence.decodeRequest().orElseThrow())
                                .partition())))
                .hasSizeBetween(PARTITION_COUNT - 1, 10 * PARTITION_COUNT);
        fences.clear();
        cluster.runForSeconds(2);
        assertThat(fences).isEmpty();
        assertThat(front.find(500L)).hasSize(commits ? 1 : 0);
    }

    @Test
    void undecidedSearchAdmitsMatchesOnceItCanOnlyCommitBelowThem() {
        startCluster(FeatureVersion.SUPPORTED, false);
        Front writer = cluster.addFront(false);
        GraphTransaction transaction = searchAndAdd(front.beginTransaction(), 500, 501);
        int silentPartition = (Slots.getPartition(ElementId.of(0).getSlot(), PARTITION_COUNT) + 1) % PARTITION_COUNT;
        cluster.hold(TransactionMethods.FENCE, _ -> true);
        IndexCluster.HeldMessages prepares = cluster.hold(
                TransactionMethods.PREPARE,
                message -> message.decodeRequest().orElse(null) instanceof TransactionMethods.PrepareRequest request
                        && request.partition() == silentPartition);
        CompletableFuture<Void> write = new CompletableFuture<>();
        cluster.simulation.schedule(
                Duration.ofMillis(100).toNanos(),
                () -> Futures.forward(
                        writer.startSet(0, 500L)
                                .thenCompose(_ -> writer.startFind(500L))
                                .thenRun(prepares::release),
                        write));

        assertThat(front.tryCommit(transaction)).isFalse();
        assertThat(write).isCompleted();
    }

    private void startCluster(VersionRange featureVersions, boolean isUnique) {
        cluster = new IndexCluster(1, SHAPE, featureVersions);
        cluster.featureVersions = FeatureVersion.SUPPORTED;
        front = cluster.addFront(false);
        front.applySchema(Front.createIndex(KEY, IndexType.LONG, isUnique));
        front.addVertices(100, id -> id);
    }

    private void restartNode(SimulatedNode node, Consumer<SimulatedNode> starter) {
        node.kill();
        starter.accept(node);
        cluster.waitUntilReady();
        cluster.runForSeconds(2);
    }

    private void finalizeUpgrade() {
        front.run(() -> ClusterOperations.finalizeUpgrade(front.view));
        front.run(front.view::getTimestamp);
        assertThat(front.view.getMap().featureVersion()).isEqualTo(FeatureVersion.LATEST);
    }

    private List<SimulatedMessage> recordRequests(RpcMethod<?, ?> method) {
        List<SimulatedMessage> requests = new ArrayList<>();
        cluster.hold(method, message -> {
            if (message.isRequest()) {
                requests.add(message);
            }
            return false;
        });
        return requests;
    }

    private GraphTransaction searchAndAdd(GraphTransaction transaction, long searchedValue, long createdValue) {
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.EQ, searchedValue));
        assertThat(front.run(() -> Front.search(transaction, reader -> reader.planSearch(query), 1)))
                .isEmpty();
        addVertex(transaction, createdValue);
        return transaction;
    }

    private void addVertex(GraphTransaction transaction, long value) {
        transaction.addVertex(
                new VertexRecord(ElementId.of(nextId++), Front.LABEL, Map.of(KEY, Front.toProperties(value))), false);
    }
}
