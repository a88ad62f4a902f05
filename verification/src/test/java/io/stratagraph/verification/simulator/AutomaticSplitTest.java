package io.stratagraph.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.placement.SplitPolicy;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster splits without a request. */
class AutomaticSplitTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int BATCH_SIZE = 50;

    private final Simulation simulation = new Simulation(1);
    private SimulatedCluster cluster;
    private FrontProcess front;
    private int vertexCount;

    @Test
    void splitsSourcesThatShareNodesInTurn() {
        startCluster(SimulatedLayout.SMALL);

        assertThat(growToTwelveNodes()).isEqualTo(1);
    }

    @Test
    void splitsSourcesOnDisjointNodesConcurrently() {
        startCluster(SimulatedLayout.SMALL.withShape(new ClusterShape(6, 2, 6, 3, 2)));

        assertThat(growToTwelveNodes()).isEqualTo(2);
    }

    @Test
    void neitherSplitsNorMovesAReplicaUntilANewNodeHasEndedItsWarmUp() {
        startCluster(SimulatedLayout.SMALL.withShape(new ClusterShape(3, 2, 3, 3, 2)));
        setPolicy(SplitPolicy.AUTOMATIC);
        simulation.runFor(Duration.ofSeconds(5));
        List<PartitionPlacement> placements = front.view().getMap().partitions();
        ClusterNode added = cluster.addNode(NodeRole.STORAGE);
        added.setSplitPolicy(SplitPolicy.AUTOMATIC);
        simulation.runUntil(() -> added.findStorage() != null);
        StorageNode storage = Objects.requireNonNull(added.findStorage());
        storage.setCompiling(true);

        simulation.runFor(Duration.ofSeconds(60));

        assertThat(getStatus().attention()).singleElement().asString().contains("a storage node is warming up");
        assertThat(front.view().getMap().partitions()).isEqualTo(placements);

        storage.setCompiling(false);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getStatus().incomingPartitions()).isNotEmpty();
    }

    @Test
    void halvesALargePartitionOnceItsCopyHasDiskSpace() {
        startCluster(SimulatedLayout.SMALL);
        setPolicy(SplitPolicy.AUTOMATIC);
        simulation.runFor(Duration.ofSeconds(50));
        int partitionCount = getStatus().partitions().size();
        assertThat(partitionCount).isGreaterThanOrEqualTo(3);
        simulation.await(front.call(_ -> front.transactions().runWrite(front.getDeadlineNanos(TIMEOUT), transaction -> {
            for (int id = 0; id < BATCH_SIZE; id++) {
                transaction.setProperty(ElementId.of(id), "text", List.of(PropertyValue.of("x".repeat(100_000))));
            }
            return CompletableFuture.completedFuture(true);
        })));
        simulation.runFor(Duration.ofSeconds(5));
        ClusterNode full = cluster.getNode("storage3");
        long usedBytes = Long.MAX_VALUE;
        full.getMachine().setDiskCapacityBytes(usedBytes);
        usedBytes -= full.getRuntime().getDisk().getFreeBytes();
        full.getMachine().setDiskCapacityBytes(usedBytes + (1 << 20));

        setPolicy(new SplitPolicy(true, 700_000, SplitPolicy.AUTOMATIC.settlePeriod()));
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(getStatus().partitions()).hasSize(partitionCount);
        assertThat(getStatus().attention())
                .singleElement()
                .asString()
                .containsPattern(
                        "The split of partition \\d+ is postponed: storage3 has \\d MiB of free disk space, and the copy needs \\d MiB there");

        full.getMachine().setDiskCapacityBytes(Long.MAX_VALUE);
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(getStatus().partitions()).hasSizeGreaterThan(partitionCount);
        assertThat(getStatus().attention()).isEmpty();
    }

    private void startCluster(SimulatedLayout layout) {
        cluster = new SimulatedCluster(simulation, layout);
        cluster.waitUntilReady(TIMEOUT);
        front = cluster.getReadyFronts().getFirst();
        addVertices();
    }

    /** Asserts that the nodes end with equally many leaderships and all writes. Returns the highest number of concurrent splits. */
    private int growToTwelveNodes() {
        setPolicy(SplitPolicy.AUTOMATIC);
        simulation.runFor(Duration.ofSeconds(2));
        IntStream.range(cluster.getNodes(NodeRole.STORAGE).size(), 12).forEach(_ -> cluster.addNode(NodeRole.STORAGE));
        setPolicy(SplitPolicy.AUTOMATIC);

        int maxSourceCount = 0;
        for (int second = 0; second < 140; second++) {
            addVertices();
            ClusterMap map = front.view().getMap();
            List<Integer> sources = map.slots().listServingPartitions().stream()
                    .filter(map.slots()::isSplitting)
                    .toList();
            assertThat(sources.stream().flatMap(source -> map.listReplicas(source).stream()))
                    .doesNotHaveDuplicates();
            maxSourceCount = Math.max(maxSourceCount, sources.size());
            simulation.runFor(Duration.ofSeconds(1));
        }

        StatusReport status = getStatus();
        assertThat(status.attention()).isEmpty();
        assertThat(front.view().getMap().slots().getEntries()).hasSize(24);
        assertThat(status.partitions().stream()
                        .collect(Collectors.groupingBy(StatusReport.Partition::leader, Collectors.counting()))
                        .values())
                .hasSize(12)
                .containsOnly(2L);
        assertThat(simulation
                        .await(front.call(_ -> LabelCounts.fetchTotals(front.view(), front.getDeadlineNanos(TIMEOUT))))
                        .vertexCounts())
                .containsEntry("account", (long) vertexCount);
        GraphChecker.requireNoDifference(cluster);
        return maxSourceCount;
    }

    private void setPolicy(SplitPolicy policy) {
        cluster.getNodes(NodeRole.STORAGE).forEach(node -> node.setSplitPolicy(policy));
    }

    private StatusReport getStatus() {
        return simulation.await(front.call(_ -> ClusterOperations.getStatus(front.view())));
    }

    private void addVertices() {
        int firstId = vertexCount;
        vertexCount += BATCH_SIZE;
        simulation.await(front.call(_ -> front.transactions().runWrite(front.getDeadlineNanos(TIMEOUT), transaction -> {
            IntStream.range(firstId, vertexCount)
                    .forEach(id ->
                            transaction.addVertex(new VertexRecord(ElementId.of(id), "account", Map.of()), false));
            return CompletableFuture.completedFuture(true);
        })));
    }
}
