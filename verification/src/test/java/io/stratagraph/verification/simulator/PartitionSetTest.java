package io.stratagraph.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.Entry;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.model.Slots;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionRecovery;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.read.Scan;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The nodes follow a cluster map that adds, retires and deletes partitions. No data is copied, so those partitions are empty. */
class PartitionSetTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final List<String> REPLICAS = List.of("storage1", "storage2", "storage3");
    private static final int SOURCE = 1;
    private static final Entry UNCHANGED = new Entry(0, new SlotRange(0, 32_768), State.SERVING);
    private static final SlotRange SOURCE_SLOTS = new SlotRange(32_768, Slots.SLOT_COUNT);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, SimulatedLayout.SMALL);
    private final FrontProcess front;

    PartitionSetTest() {
        cluster.waitUntilReady(TIMEOUT);
        front = cluster.getReadyFronts().getFirst();
    }

    @Test
    void routesToTheTargetsAndRemovesTheReplicasOfTheSource() {
        setPartitions(createSource(State.RETIRED), createTargets(State.SERVING));
        waitForGroups(0, SOURCE, 7, 500);
        addVertices(30);

        // This node learns of the deletion only after its restart.
        ClusterNode stopped = cluster.getNode("storage3");
        stopped.getMachine().kill();
        setPartitions(List.of(), createTargets(State.SERVING));
        stopped.start();

        waitForGroups(0, 7, 500);
        assertThat(scanVertices(beginRead())).hasSize(30);
        assertThat(simulation
                        .await(front.call(_ -> LabelCounts.fetchTotals(front.view(), front.getDeadlineNanos(TIMEOUT))))
                        .vertexCounts())
                .containsEntry("account", 30L);
        GraphChecker.requireNoDifference(cluster);
    }

    @Test
    void keepsTheSourceWhenTheTargetsAreDeleted() {
        setPartitions(createSource(State.SERVING), createTargets(State.INCOMING));
        waitForGroups(0, SOURCE, 7, 500);
        addVertices(30);

        setPartitions(createSource(State.SERVING), List.of());

        waitForGroups(0, SOURCE);
        assertThat(scanVertices(beginRead())).hasSize(30);
    }

    @Test
    void refusesAnEarlierSnapshotOnceItsPartitionIsDeleted() {
        GraphTransaction earlier = beginRead();
        setPartitions(createSource(State.RETIRED), createTargets(State.SERVING));
        beginRead();
        assertThat(scanVertices(earlier)).isEmpty();

        setPartitions(List.of(), createTargets(State.SERVING));
        beginRead();

        assertThatThrownBy(() -> scanVertices(earlier)).hasMessageContaining("no longer has partition=1");
    }

    @Test
    void abortsATransactionWhoseParticipantIsDeleted() {
        setPartitions(List.of(), createTargets(State.SERVING));

        assertThat(recoverTransaction(SOURCE)).isEqualTo(TransactionMethods.ResolveRequest.ABORTED);
    }

    @Test
    void collectsAnOutcomeWhoseOtherParticipantIsDeleted() {
        addVertices(30);
        setPartitions(List.of(), createTargets(State.SERVING));
        waitForGroups(0, 7, 500);
        assertThat(countOutcomes()).isPositive();

        Duration timeout =
                SimulatedLayout.SMALL.partitionOptions().outcomeWindow().multipliedBy(2);
        simulation.runUntil(() -> countOutcomes() == 0, timeout);

        // The periodic common commit follows the writes within 30 s, and has outcomes too.
        simulation.runFor(timeout.plusSeconds(15));

        assertThat(countOutcomes()).isZero();
    }

    private double countOutcomes() {
        return cluster
                .getNode("storage1")
                .getRuntime()
                .getMeterRegistry()
                .get("stratagraph.storage.outcomes")
                .gauges()
                .stream()
                .mapToDouble(Gauge::value)
                .sum();
    }

    @Test
    void fencesAParticipantThatIsNewerThanTheMap() {
        setPartitions(createSource(State.RETIRED), createTargets(State.SERVING));
        assertThat(front.view().getMap().findPlacement(500)).isNull();

        assertThat(recoverTransaction(500)).isEqualTo(TransactionMethods.ResolveRequest.ABORTED);
    }

    /** Partition 0 has counted its commits in an array for two ids. A difference to a target would be taken for a lost commit. */
    @Test
    void resumesAfterAPowerFailureThatFollowsACommitWithNewIds() {
        setPartitions(createSource(State.RETIRED), createTargets(State.SERVING));
        waitForGroups(0, SOURCE, 7, 500);
        addVertices(30);

        cluster.getNodes(NodeRole.STORAGE).forEach(node -> node.getMachine().crash());
        cluster.getNodes(NodeRole.STORAGE).forEach(ClusterNode::start);

        cluster.waitUntilReady(TIMEOUT);
        assertThat(scanVertices(beginRead())).hasSize(30);
    }

    /** A crash between the removal of a replica's log and that of its state leaves such keys. */
    @Test
    void deletesTheStoredStateOfADeletedPartitionAtTheStart() {
        setPartitions(createSource(State.SERVING), List.of());
        ClusterNode node = cluster.getNode("storage3");
        byte[] deletedKey = Arrays.copyOf(new PartitionKeys(400).getPrefix(), 8);
        byte[] laterKey = Arrays.copyOf(new PartitionKeys(501).getPrefix(), 8);
        simulation.await(Futures.callOnLoop(node.getRuntime().getLoop(), () -> {
            openStore(node).write(new WriteBatch().put(deletedKey, new byte[1]).put(laterKey, new byte[1]));
            return openStore(node).flush();
        }));

        node.getMachine().kill();
        node.start();
        waitForGroups(0, SOURCE);

        assertThat(openStore(node).get(deletedKey)).isNull();
        assertThat(openStore(node).get(laterKey)).isNotNull();
    }

    private static KeyValueStore openStore(ClusterNode node) {
        return node.getRuntime().openStore("state", PartitionKeys.getBloomPrefixLength());
    }

    private long recoverTransaction(int otherParticipant) {
        long timestamp = front.view().getLatestTimestamp();
        PrepareRecord record = new PrepareRecord(
                new TransactionKey(1, timestamp),
                timestamp,
                0,
                0,
                new int[] {0, otherParticipant},
                new byte[0],
                new byte[0]);
        return simulation
                .await(front.call(_ -> new TransactionRecovery(front.view())
                        .decide(record, 0, timestamp + 1, front.getDeadlineNanos(TIMEOUT))))
                .orElseThrow();
    }

    private static List<Entry> createSource(State state) {
        return List.of(new Entry(SOURCE, SOURCE_SLOTS, state));
    }

    private static List<Entry> createTargets(State state) {
        return List.of(
                new Entry(500, new SlotRange(SOURCE_SLOTS.start(), 40_000), state),
                new Entry(7, new SlotRange(40_000, SOURCE_SLOTS.end()), state));
    }

    private void setPartitions(List<Entry> source, List<Entry> targets) {
        SlotTable slots = new SlotTable(
                Stream.of(List.of(UNCHANGED), source, targets)
                        .flatMap(List::stream)
                        .toList(),
                501);
        simulation.runUntil(() -> cluster.getNodes().stream().anyMatch(PartitionSetTest::isMetadataLeader));
        ClusterNode leader = cluster.getNodes().stream()
                .filter(PartitionSetTest::isMetadataLeader)
                .findFirst()
                .orElseThrow();
        simulation.await(Futures.callOnLoop(
                leader.getRuntime().getLoop(), () -> leader.findStorage().updateMap(map -> applySlots(map, slots))));
    }

    private static boolean isMetadataLeader(ClusterNode node) {
        StorageNode storage = node.findStorage();
        return storage != null
                && storage.listGroups().stream()
                        .anyMatch(
                                group -> group.getGroupId() == ClusterMap.METADATA_PARTITION && group.isLeaderReady());
    }

    private static ClusterMap applySlots(ClusterMap map, SlotTable slots) {
        List<PartitionPlacement> partitions = slots.getEntries().stream()
                .map(entry -> map.findPlacement(entry.partition()) == null
                        ? new PartitionPlacement(entry.partition(), REPLICAS, REPLICAS, List.of())
                        : map.getPlacement(entry.partition()))
                .toList();
        ShardPlacement shard = new ShardPlacement(
                0, slots.listServingPartitions(), map.shards().getFirst().replicas(), List.of());
        return map.withSlots(slots).withPlacements(map.metadata(), partitions, List.of(shard));
    }

    private void waitForGroups(Integer... partitions) {
        cluster.waitUntilEmpty("these nodes have other groups", TIMEOUT, () -> listNodesWithOtherGroups(partitions));
        simulation.runFor(Duration.ofSeconds(3));
        cluster.waitUntilReady(TIMEOUT);
    }

    private List<ClusterNode> listNodesWithOtherGroups(Integer... partitions) {
        return cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> node.findStorage() == null
                        || !node.findStorage().listGroups().stream()
                                .map(RaftGroup::getGroupId)
                                .filter(id -> id != ClusterMap.METADATA_PARTITION)
                                .sorted()
                                .toList()
                                .equals(List.of(partitions)))
                .toList();
    }

    private void addVertices(int count) {
        simulation.await(front.call(_ -> front.transactions().runWrite(front.getDeadlineNanos(TIMEOUT), transaction -> {
            IntStream.range(0, count)
                    .forEach(id ->
                            transaction.addVertex(new VertexRecord(ElementId.of(id), "account", Map.of()), false));
            return CompletableFuture.completedFuture(count);
        })));
    }

    private GraphTransaction beginRead() {
        return simulation.await(front.call(
                _ -> front.transactions().begin(GraphTransaction.Mode.READ_ONLY, front.getDeadlineNanos(TIMEOUT))));
    }

    private List<VertexRecord> scanVertices(GraphTransaction transaction) {
        return simulation.await(front.call(_ -> Scan.scanVertices(transaction.getSnapshot(), VertexQuery.WHOLE)
                .thenCompose(page -> page.collectItems(Integer.MAX_VALUE))));
    }
}
