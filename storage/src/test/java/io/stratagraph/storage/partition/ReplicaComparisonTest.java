package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.Difference;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.audit.ReplicaReport;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.partition.state.PartitionKeys;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes keys from the state store of single replicas, and audits the result. */
class ReplicaComparisonTest {
    private static final byte GRAPH_SECTION = 4;
    private static final byte VERTEX_SPACE = 1;
    private static final byte LABEL_KEY_SPACE = 7;
    private static final long TIMEOUT_NANOS = 5_000_000_000L;
    private static final int VERTEX_COUNT = 200;
    private static final int MAX_RAFT_METHOD_ID = 19;
    private static final IndexDefinition INDEX =
            new IndexDefinition(0, StorageClient.LABEL, StorageClient.KEY, IndexType.LONG, true, 0);

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();

    @BeforeEach
    void storeRing() {
        client.setSchema(new Schema(1, 1, List.of(INDEX), List.of()));
        List<Mutation> mutations = new ArrayList<>();
        for (long number = 0; number < VERTEX_COUNT; number++) {
            ElementId id = ElementId.of(number);
            mutations.add(StorageClient.createVertex(id, number));
            mutations.add(new Mutation.PutClaim(
                    INDEX.deriveClaimKeys(List.of(PropertyValue.of(number))).getFirst(),
                    ElementId.CODEC.toBytes(id),
                    0));
        }
        for (long number = 0; number < VERTEX_COUNT; number++) {
            ElementId id = ElementId.of(number);
            EdgeRecord edge = new EdgeRecord(
                    new EdgeKey(id, "paid", ElementId.of((number + 1) % VERTEX_COUNT), id, false),
                    Map.of("amount", number, "note", "a"));
            mutations.add(new Mutation.AddEdge(Direction.OUT, edge));
            mutations.add(new Mutation.AddEdge(Direction.IN, edge));
        }
        client.commit(mutations.toArray(Mutation[]::new));
        cluster.runForMillis(5_000);
    }

    /** The spaces are those of vertices, outgoing halves, incoming halves and claims. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true", "3, false", "5, true"})
    void namesTheReplicaThatLacksARecordAndRepairsNothing(byte space, boolean isLeader) {
        SimulatedNode leader = cluster.getLeader(0);
        SimulatedNode node = isLeader ? leader : cluster.getOtherNodes(leader).getFirst();
        deleteFirstKey(node, 0, space);

        AuditReport repair =
                cluster.await(client.submit(() -> GraphAudit.repairGraph(client.runtime, client.view, () -> {})));

        assertThat(repair.hasDamagedReplicas()).isTrue();
        ReplicaReport replicas = verifyGraph().replicas();
        assertThat(replicas.mismatches())
                .extracting(ReplicaReport.Mismatch::partition)
                .containsExactly(0);
        assertThat(replicas.nodesToRefill()).containsExactly(node.getName());

        node.kill();
        node.wipeDisk();
        cluster.start(node);
        cluster.waitUntilReady();
        AuditReport refilled = verifyGraph();
        assertThat(refilled.hasDifferences()).isFalse();
        assertThat(refilled.edgeHalfCount()).isEqualTo(2 * VERTEX_COUNT);
    }

    /** Removing an absent half subtracts it from the counts of every replica. */
    @Test
    void findsAndCorrectsWrongEdgeCounts() {
        ElementId id = ElementId.of(0);
        client.commit(new Mutation.RemoveEdge(
                Direction.OUT, new EdgeRecord(new EdgeKey(id, "paid", id, ElementId.of(-1), false), Map.of())));
        cluster.runForMillis(5_000);
        assertThat(countEdges()).isEqualTo(VERTEX_COUNT - 1);

        assertThat(verifyGraph().wrongLabelCounts())
                .hasSize(cluster.nodes.size())
                .allMatch(description -> description.endsWith("[EDGE_COUNTS]"));
        AuditReport repair = repairGraph();
        assertThat(repair.countDifferences()).isEqualTo(3);
        assertThat(new String(Json.toBytes(repair), StandardCharsets.UTF_8))
                .as("The command of release 0.4.0 refuses an unknown kind of difference")
                .doesNotContain("WRONG_LABEL_COUNT");
        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.forEach(cluster::start);
        cluster.waitUntilReady();
        cluster.runForMillis(5_000);

        assertThat(verifyGraph().hasDifferences()).isFalse();
        assertThat(countEdges()).isEqualTo(VERTEX_COUNT);
    }

    @Test
    void findsAndCorrectsAMissingLabelKeyOfOneReplica() {
        SimulatedNode follower = cluster.getOtherNodes(cluster.getLeader(0)).getFirst();
        deleteFirstKey(follower, 0, LABEL_KEY_SPACE);

        AuditReport repair = repairGraph();
        assertThat(repair.examples()).isEmpty();
        assertThat(repair.wrongLabelCounts())
                .containsExactly("partition=0 on node=%s has wrong [LABEL_KEYS]".formatted(follower.getName()));
        client.commit(StorageClient.createVertex(ElementId.of(-1), -1L));
        cluster.runForMillis(5_000);

        assertThat(verifyGraph().wrongLabelCounts()).isEmpty();
        findFirstKey(follower, 0, LABEL_KEY_SPACE);
    }

    @Test
    void trustsTheOneReplicaThatHasWhatTheMajorityLacks() {
        deleteFirstKey(cluster.nodes.get(0), 0, VERTEX_SPACE);
        deleteFirstKey(cluster.nodes.get(2), 0, VERTEX_SPACE);

        assertThat(verifyGraph().replicas().nodesToRefill()).containsExactly("storage1", "storage3");
    }

    @Test
    void namesNoNodeToRefillIfAllAreDamaged() {
        deleteFirstKey(cluster.nodes.get(0), 0, VERTEX_SPACE);
        deleteFirstKey(cluster.nodes.get(1), 0, VERTEX_SPACE);
        deleteFirstKey(cluster.nodes.get(2), 1, VERTEX_SPACE);

        ReplicaReport replicas = verifyGraph().replicas();

        assertThat(replicas.mismatches()).hasSize(2);
        assertThat(replicas.nodesToRefill()).isEmpty();
    }

    /** Each node has the only intact replica of some partition in one of the cases, as the leader or as a follower. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void refillsSingleReplicasIfAllNodesAreDamaged(int intactIndex) {
        SimulatedNode intactNode = cluster.nodes.get(intactIndex);
        cluster.getOtherNodes(intactNode).forEach(node -> deleteFirstKey(node, 0, VERTEX_SPACE));
        deleteFirstKey(intactNode, 1, VERTEX_SPACE);
        long epoch = client.view.getMap().recovery().epoch();

        AuditReport report = cluster.await(startRefill());

        assertThat(report.hasDifferences()).isFalse();
        assertThat(report.edgeHalfCount()).isEqualTo(2 * VERTEX_COUNT);
        assertThat(report.replicas().skippedNodes()).isEmpty();
        assertThat(client.view.getMap().recovery().epoch())
                .as("no partition has lost its majority")
                .isEqualTo(epoch);
    }

    @Test
    void keepsOneReplicaIfEachLacksAnotherRecord() {
        for (int index = 0; index < cluster.nodes.size(); index++) {
            deleteFirstKey(cluster.nodes.get(index), 0, new byte[] {2, 3, 5}[index]);
        }
        assertThat(verifyGraph().replicas().mismatches().getFirst().intact()).isEmpty();

        AuditReport repair = cluster.await(startRefill());
        assertThat(repair.examples()).extracting(Difference::kind).containsExactly(Difference.Kind.UNMATCHED_EDGE_HALF);
        assertThat(repair.wrongLabelCounts()).hasSize(3);

        AuditReport report = verifyGraph();
        assertThat(report.hasDifferences()).isFalse();
        assertThat(report.edgeHalfCount()).isEqualTo(2 * VERTEX_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "2, true", "2, false", "10, true", "100, false"})
    void repeatsARefillAfterItsNodeHasStopped(long delayMillis, boolean isCrash) {
        SimulatedNode node = cluster.getLeader(0);
        deleteFirstKey(node, 0, VERTEX_SPACE);
        AtomicBoolean isDiscarded = new AtomicBoolean();
        cluster.simulation.getNetwork().addInterceptor(message -> {
            if (message.getMethod().equals(RequestLeases.CALL)
                    && !message.isRequest()
                    && cluster.getGroup(node, 0) == null) {
                isDiscarded.set(true);
            }
            return false;
        });
        CompletableFuture<?> refill = startRefill();
        cluster.simulation.runUntil(isDiscarded::get);
        cluster.runForMillis(delayMillis);

        if (isCrash) {
            node.crash();
        } else {
            node.kill();
        }
        cluster.simulation.runUntil(refill::isDone);
        cluster.start(node);
        cluster.waitUntilReady();

        AuditReport report = cluster.await(startRefill());
        assertThat(report.hasDifferences()).isFalse();
        assertThat(report.edgeHalfCount()).isEqualTo(2 * VERTEX_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForARunningReplicaToCatchUpUntilATimeout(boolean catchesUp) {
        SimulatedNode node = cluster.getOtherNodes(cluster.getLeader(0)).getFirst();
        AtomicBoolean isIsolated = new AtomicBoolean(true);
        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> isIsolated.get()
                        && message.getMethod().id() <= MAX_RAFT_METHOD_ID
                        && message.getTarget().equals(node));
        node.kill();
        node.wipeDisk();
        cluster.start(node);
        cluster.runForMillis(5_000);

        CompletableFuture<AuditReport> audit = client.submit(() -> GraphAudit.verifyGraph(client.runtime, client.view));
        cluster.runForMillis(10_000);
        isIsolated.set(!catchesUp);
        cluster.runForMillis(60_000);

        assertThat(audit).isCompleted();
        assertThat(audit.join().replicas().skippedNodes()).isEqualTo(catchesUp ? List.of() : List.of(node.getName()));
    }

    @Test
    void refillsNothingWhileAReplicaIsUnreachable() {
        deleteFirstKey(cluster.nodes.get(0), 0, VERTEX_SPACE);
        cluster.nodes.get(2).kill();
        cluster.runForMillis(3_000);

        assertThatThrownBy(() -> cluster.await(startRefill())).hasMessageContaining("nodes=[storage3]");

        assertThat(verifyGraph().hasDamagedReplicas()).isTrue();
    }

    @Test
    void findsNoDifferenceWhileReplicasMoveEdgesAndDeleteClaims() {
        client.setSchema(new Schema(2, 1, List.of(), List.of(new EdgeOrder("paid", "amount"))));

        for (int count = 0; count < 60; count++) {
            assertThat(verifyGraph().hasDifferences()).isFalse();
            cluster.runForMillis(50);
        }
    }

    @Test
    void readsOtherReplicasAndNamesANodeThatItCannotReach() {
        SimulatedNode leader = cluster.getLeader(0);
        cluster.simulation.getNetwork().block(client.node, leader);

        AuditReport report = verifyGraph();

        assertThat(report.replicas().skippedNodes()).containsExactly(leader.getName());
        assertThat(report.hasDifferences()).isFalse();
        assertThat(report.edgeHalfCount()).isEqualTo(2 * VERTEX_COUNT);
    }

    @Test
    void namesAReplicaWhoseRecordsCannotBeDecoded() {
        SimulatedNode node = cluster.getOtherNodes(cluster.getLeader(0)).getFirst();
        // The simulator ends at any other exception of a handler. Callers get each as this one.
        cluster.getRuntime(node)
                .getRpc()
                .register(
                        GraphAuditMethods.READ,
                        (_, _) -> CompletableFuture.failedFuture(
                                new RpcException(RpcException.Kind.REMOTE_FAILURE, "Unknown token")));

        assertThat(verifyGraph().replicas().nodesToRefill()).containsExactly(node.getName());
    }

    @Test
    void doesNotNameAReplicaWhoseScanFailsOnce() {
        SimulatedNode leader = cluster.getLeader(0);
        Rpc rpc = cluster.getRuntime(cluster.getOtherNodes(leader).getFirst()).getRpc();
        AtomicBoolean hasFailed = new AtomicBoolean();
        // The replaced handler cannot be restored, so the equal replica of the leader serves the later reads.
        rpc.register(
                GraphAuditMethods.READ,
                (_, request) -> hasFailed.getAndSet(true)
                        ? rpc.call(
                                leader.getAddress(),
                                GraphAuditMethods.READ,
                                request,
                                Duration.ofSeconds(1).toNanos())
                        : CompletableFuture.failedFuture(
                                new RpcException(RpcException.Kind.REMOTE_FAILURE, "Cancelled")));

        AuditReport report = verifyGraph();

        assertThat(hasFailed).isTrue();
        assertThat(report.hasDamagedReplicas()).isFalse();
        assertThat(report.replicas().skippedNodes()).isEmpty();
    }

    @Test
    void neitherRepairsNorAdvisesARefillWhileAReplicaIsUnreachable() {
        deleteFirstKey(cluster.nodes.get(0), 0, VERTEX_SPACE);
        cluster.nodes.get(2).kill();
        cluster.runForMillis(3_000);
        assertThat(verifyGraph().replicas().nodesToRefill()).isEmpty();

        deleteFirstKey(cluster.nodes.get(1), 0, VERTEX_SPACE);

        assertThatThrownBy(() -> cluster.await(
                        client.submit(() -> GraphAudit.repairGraph(client.runtime, client.view, () -> {}))))
                .hasMessageContaining("nodes=[storage3]");
        assertThat(verifyGraph().edgeHalfCount()).isEqualTo(2 * VERTEX_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void cancelledRepairChangesNothing(int damagedNodeCount) {
        cluster.nodes.subList(0, damagedNodeCount).forEach(node -> deleteFirstKey(node, 0, VERTEX_SPACE));
        AuditReport expected = verifyGraph();
        assertThat(expected.hasDamagedReplicas() || expected.hasDifferences()).isTrue();

        assertThatThrownBy(() -> cluster.await(
                        client.submit(() -> GraphAudit.refillAndRepairGraph(client.runtime, client.view, () -> {
                            throw new IllegalStateException("the client has disconnected");
                        }))))
                .hasMessageContaining("the client has disconnected");

        cluster.runForMillis(5_000);
        assertThat(verifyGraph()).isEqualTo(expected);
    }

    private CompletableFuture<AuditReport> startRefill() {
        return client.submit(() -> GraphAudit.refillAndRepairGraph(client.runtime, client.view, () -> {}));
    }

    private AuditReport repairGraph() {
        return cluster.await(client.submit(() -> GraphAudit.repairGraph(client.runtime, client.view, () -> {})));
    }

    private long countEdges() {
        return client.view.getMap().listServingPartitions().stream()
                .mapToLong(partition -> cluster.await(client.submit(() -> client.view
                                .getRouter()
                                .callLeader(
                                        partition.id(),
                                        StorageMethods.GET_LABEL_COUNTS,
                                        partition.id(),
                                        client.runtime.getLoop().getNanos() + TIMEOUT_NANOS,
                                        TIMEOUT_NANOS,
                                        StorageMethods.LabelCountsResponse::redirect)))
                        .counts()
                        .edgeCounts()
                        .getOrDefault("paid", 0L))
                .sum();
    }

    private AuditReport verifyGraph() {
        return cluster.await(client.submit(() -> GraphAudit.verifyGraph(client.runtime, client.view)));
    }

    private void deleteFirstKey(SimulatedNode node, int partition, byte space) {
        cluster.getStore(node).write(new WriteBatch().delete(findFirstKey(node, partition, space)));
    }

    private byte[] findFirstKey(SimulatedNode node, int partition, byte space) {
        byte[] partitionPrefix = new PartitionKeys(partition).getPrefix();
        byte[] prefix = Arrays.copyOf(partitionPrefix, partitionPrefix.length + 2);
        prefix[prefix.length - 2] = GRAPH_SECTION;
        prefix[prefix.length - 1] = space;
        try (KeyValueIterator entries = cluster.getStore(node).scan(prefix, KeyPrefixes.getPrefixEnd(prefix))) {
            assertThat(entries.next()).isTrue();
            return entries.getKey();
        }
    }
}
