package io.stratagraph.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.Placement;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow nodes, broken links and lost zones on six storage nodes in three zones, while a client keeps writing. */
@Tag("slow")
class PartialFailureTest {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final SimulatedLayout LAYOUT = new SimulatedLayout(
            1,
            new ClusterShape(6, 2, 6, 3, 2),
            RaftOptions.DEFAULT,
            PartitionOptions.DEFAULT,
            Duration.ofSeconds(6),
            16 << 20,
            LoopConditions.DEFAULT,
            false,
            3,
            ReadPolicy.LEADER,
            null);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, LAYOUT);
    private FrontProcess front;
    private long nextVertexId;
    private int commitCount;
    private int failureCount;

    @BeforeEach
    void startWrites() {
        cluster.waitUntilReady(Duration.ofSeconds(15));
        front = cluster.getReadyFronts().getFirst();
        writeRepeatedly();
        runForSeconds(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void movesLeadershipOffNodeWithDelayedPackets(boolean leadsMetadata) {
        SimulatedNode victim = getMachine(leadsMetadata ? getStatus().metadataLeader() : "storage5");
        Cancellable delay = delayOutboundMessages(victim, 420);

        assertLeadsNothingUntilRepair(victim.getName(), delay::cancel);
    }

    /** The delay grows without a gap that would start an election, so the node must transfer its leaderships itself. */
    @ParameterizedTest
    @ValueSource(ints = {60, 420, 700})
    void movesLeadershipWithinTenSecondsOfGrowingDelay(int delayMillis) {
        SimulatedNode victim = getMachine("storage5");
        long startNanos = simulation.getNanos();
        simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed =
                    message.getSource().equals(victim) && !message.getTarget().equals(victim);
            if (isDelayed) {
                simulation.schedule(
                        Math.min(simulation.getNanos() - startNanos, TimeUnit.MILLISECONDS.toNanos(delayMillis)),
                        message::deliver);
            }
            return isDelayed;
        });

        runForSeconds(10);

        assertThat(cluster.getNode("storage5").findStorage().getRaftHost().getGroups())
                .noneMatch(RaftGroup::isLeader);
        runForSeconds(2);
        assertProgress();
    }

    @Test
    void marksASlowNodeBeforeItsFirstHeartbeatReachesANewMetadataLeader() {
        String name = getStatus().metadataLeader();
        delayOutboundMessages(getMachine(name), 600);

        runForSeconds(7);

        assertThat(front.view().getMap().slowNodes()).containsExactly(name);
    }

    @Test
    void movesLeadershipOffNodeThatIsPausedMostOfTheTime() {
        SimulatedNode victim = getMachine("storage5");
        for (int period = 0; period < 100; period++) {
            victim.pause();
            simulation.runFor(Duration.ofMillis(80));
            victim.resume();
            simulation.runFor(Duration.ofMillis(23));
        }

        assertThat(getLeaderCount("storage5")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1500, 2800})
    void doesNotTakeOnePauseForSlowness(int pauseMillis) {
        getMachine("storage5").pause();
        simulation.runFor(Duration.ofMillis(pauseMillis));
        getMachine("storage5").resume();
        runForSeconds(10);

        assertThat(front.view().getMap().slowNodes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"storage4, 100, 300", "storage1, 100, 300", "storage1, 800, 1000"})
    void movesLeadershipOffNodeWithSlowDisk(String name, long minMillis, long maxMillis) {
        SimulatedNode victim = getMachine(name);
        victim.setSyncLatency(Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis));

        assertLeadsNothingUntilRepair(
                victim.getName(), () -> victim.setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(2)));
    }

    @Test
    void keepsLeadersWhenMostDisksAreSlow() {
        IntStream.rangeClosed(1, 4)
                .forEach(number ->
                        getMachine("storage" + number).setSyncLatency(Duration.ofMillis(200), Duration.ofMillis(300)));
        IntStream.range(0, 20).forEach(_ -> writeRepeatedly());

        runForSeconds(30);

        assertThat(front.view().getMap().slowNodes()).isEmpty();
        assertThat(failureCount).isZero();
    }

    @Test
    void survivesLossOfOneZoneAfterAnother() {
        cutOffZone("storage1", "storage4");
        runForSeconds(20);
        assertThat(getStatus().attention())
                .anyMatch(notice -> notice.contains("Replicas of storage4 will not be rebuilt"));
        simulation.getNetwork().heal();
        runForSeconds(1);

        cutOffZone("storage2", "storage5");
        runForSeconds(5);

        assertProgress();
    }

    @Test
    void sharesZoneAfterDecommission() {
        List<String> lostNames = List.of("storage1", "storage4");
        lostNames.forEach(name -> getMachine(name).kill());
        OperatorClient operator = new OperatorClient(cluster);

        lostNames.forEach(name -> simulation.await(operator.decommissionNode(name, () -> lostNames)));
        runForSeconds(2);

        assertThat(getStatus().partitions())
                .allMatch(partition -> partition.activeReplicas().size() == 3);
        assertProgress();
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage5", "index1"})
    void namesBrokenLinkToMetadataLeaderAndMovesNothing(String name) {
        String leader = getStatus().metadataLeader();
        List<Placement> placements = front.view().getMap().findPlacements(name);
        simulation.getNetwork().partition(List.of(getMachine(leader)), List.of(getMachine(name)));

        runForSeconds(20);

        assertThat(front.view().getMap().findPlacements(name)).isEqualTo(placements);
        assertThat(getStatus().attention())
                .anyMatch(notice -> notice.startsWith("%s runs, but [%s] cannot reach it".formatted(name, leader)));
        assertProgress();
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage1", "storage5"})
    void namesBrokenLinkOfFrontServerAndReportsNoOutage(String name) {
        simulation.getNetwork().partition(List.of(getMachine("front1")), List.of(getMachine(name)));
        runForSeconds(10);

        StatusReport status = getStatus();
        assertThat(status.attention())
                .singleElement()
                .asString()
                .startsWith(name + " runs, but [front1] cannot reach it");
        assertThat(status.nodes()).allMatch(node -> node.state().equals("ready"));
        assertProgress();
    }

    @Test
    void keepsReplicasOfNodeWithoutHeartbeatsThatPeersReach() {
        List<Placement> placements = front.view().getMap().findPlacements("storage5");
        simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().getName().equals("storage5")
                        && message.getMethod().id() == MetadataProtocol.HEARTBEAT.id());

        runForSeconds(35);

        assertThat(front.view().getMap().findPlacements("storage5")).isEqualTo(placements);
        assertThat(getStatus().attention()).singleElement().asString().contains("still reach it");
        assertProgress();
    }

    @Test
    void reportsOnlyTheCutOffMetadataLeaderAsDownAndUnhealthy() {
        StatusReport before = getStatus();
        assertThat(before.nodes())
                .filteredOn(node -> !node.canStop())
                .extracting(StatusReport.Node::name)
                .containsExactly("front1");
        String leader = before.metadataLeader();
        simulation.getNetwork().isolate(getMachine(leader));

        StatusReport status = getStatus();

        assertThat(status.nodes())
                .filteredOn(node -> node.state().equals("down"))
                .extracting(StatusReport.Node::name)
                .containsExactly(leader);
        assertThat(status.nodes())
                .filteredOn(node -> status.metadataPartition().activeReplicas().contains(node.name()))
                .hasSize(2)
                .noneMatch(StatusReport.Node::canStop);
        assertThat(status.attention()).noneMatch(notice -> notice.contains("node decommission"));
        runForSeconds(4);
        assertThat(listUnhealthyStorageNodes()).containsExactly(leader);
        assertProgress();
        simulation.getNetwork().heal();
        cluster.waitUntilEmpty("these nodes are unhealthy", Duration.ofSeconds(15), this::listUnhealthyStorageNodes);
    }

    @Test
    void finalizesUpgradeWhileMetadataLeadershipMoves() {
        StorageNode leader = cluster.getNode(getStatus().metadataLeader()).findStorage();
        getMachine("index1").pause();
        CompletableFuture<AdminProtocol.UpgradeResult> result =
                front.call(process -> ClusterOperations.finalizeUpgrade(process.view()));
        simulation.runFor(Duration.ofMillis(100));

        simulation.await(leader.handOffLeadership());
        getMachine("index1").resume();

        assertThat(simulation.await(result).featureVersion()).isEqualTo(FeatureVersion.LATEST.getNumber());
    }

    private Cancellable delayOutboundMessages(SimulatedNode victim, long delayMillis) {
        return simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed =
                    message.getSource().equals(victim) && !message.getTarget().equals(victim);
            if (isDelayed) {
                simulation.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), message::deliver);
            }
            return isDelayed;
        });
    }

    private void assertLeadsNothingUntilRepair(String name, Runnable repair) {
        runForSeconds(15);
        for (int period = 0; period < 9; period++) {
            assertThat(getLeaderCount(name)).as("period=%d", period).isZero();
            assertProgress();
        }
        assertThat(getStatus().attention()).singleElement().asString().startsWith(name + " gives up its leaderships");
        repair.run();
        runForSeconds(20);
        assertThat(getLeaderCount(name)).isZero();
        runForSeconds(25);
        assertThat(getLeaderCount(name)).isPositive();
    }

    /** In simulated time, a client that pauses for 50 ms completes about 90 writes in 5 s on a healthy cluster. */
    private void assertProgress() {
        commitCount = 0;
        failureCount = 0;
        runForSeconds(5);
        assertThat(failureCount).isZero();
        assertThat(commitCount).isGreaterThan(70);
    }

    private void writeRepeatedly() {
        front.call(process -> process.transactions()
                        .runWrite(process.runtime().getLoop().getNanos() + TIMEOUT_NANOS, transaction -> {
                            for (int count = 0; count < 2; count++) {
                                transaction.addVertex(
                                        new VertexRecord(ElementId.of(nextVertexId++), "account", Map.of()), false);
                            }
                            return CompletableFuture.completedFuture(true);
                        }))
                .whenComplete((_, error) -> {
                    if (error == null) {
                        commitCount++;
                    } else {
                        failureCount++;
                    }
                    simulation.schedule(TimeUnit.MILLISECONDS.toNanos(50), this::writeRepeatedly);
                });
    }

    private void cutOffZone(String... names) {
        List<SimulatedNode> zone = Stream.of(names).map(this::getMachine).toList();
        simulation
                .getNetwork()
                .partition(
                        zone,
                        cluster.getNodes().stream()
                                .map(ClusterNode::getMachine)
                                .filter(machine -> !zone.contains(machine))
                                .toList());
    }

    private List<String> listUnhealthyStorageNodes() {
        return cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> node.findStorage().findHealthProblem().isPresent())
                .map(ClusterNode::toString)
                .toList();
    }

    private long getLeaderCount(String name) {
        return getStatus().nodes().stream()
                .filter(node -> node.name().equals(name))
                .mapToLong(StatusReport.Node::leaderCount)
                .sum();
    }

    private StatusReport getStatus() {
        return simulation.await(
                new OperatorClient(cluster).callWithRetries(process -> ClusterOperations.getStatus(process.view())));
    }

    private SimulatedNode getMachine(String name) {
        return cluster.getNode(name).getMachine();
    }

    private void runForSeconds(long seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
