package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.cluster.Outage.Cause;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition whose majority is lost or empty is named to the operator, and resumes only with their consent. */
@Tag("slow")
class DataLossConsentTest {
    private static final int WRITE_SNAPSHOT_METHOD_ID = 3;
    private static final int REPORT_DECOMMISSION_METHOD_ID = 33;

    private ElasticCluster cluster;

    @Test
    void emptyMajorityWaitsForConsentInEachPartition() {
        startCluster(3);
        restartEmpty("storage1", "storage2");
        assertThat(listGroups()).noneMatch(RaftGroup::isLeader);
        assertThat(cluster.pollRecovery(List.of(), List.of()).outages())
                .containsExactly(new Outage(
                        List.of(-1, 0, 1, 2, 3, 4, 5),
                        Cause.MAJORITY_LOST,
                        List.of(),
                        List.of("storage1", "storage2")));

        for (int poll = 0; poll < 5; poll++) {
            cluster.pollRecovery(List.of(), List.of(ClusterMap.METADATA_PARTITION, 2));
        }
        assertThat(cluster.pollRecovery(List.of(), List.of()).listLostPartitions())
                .containsExactly(0, 1, 3, 4, 5);

        cluster.acceptDataLoss();
        cluster.waitUntilSettled();
    }

    @Test
    void partitionWithOnlyEmptyReplicasWaitsForConsent() {
        startCluster(6);
        restartEmpty("storage4", "storage5", "storage6");
        assertThat(cluster.getMap().getPlacement(3).replicas()).containsOnly("storage4", "storage5", "storage6");
        assertThat(cluster.pollRecovery(List.of(), List.of()).listLostPartitions())
                .contains(3)
                .doesNotContain(-1, 0);
        cluster.acceptDataLoss();
        cluster.waitUntilSettled();
    }

    @Test
    void metadataPartitionWithOnlyEmptyReplicasIsNotCreatedAgain() {
        startCluster(6);
        SimulatedNode machine = cluster.machines.get("storage2");
        SimulatedNode.DiskImage disk = machine.captureDisk();
        restartEmpty("storage1", "storage2", "storage3");
        assertThat(cluster.pollRecovery(List.of(), List.of()).outages().getFirst())
                .returns(List.of(-1, 0, 6), Outage::partitions)
                .returns(Cause.MAJORITY_LOST, Outage::cause);
        assertThatThrownBy(() -> cluster.simulation.await(cluster.view.getTimestamp()))
                .hasMessageStartingWith("RETRYABLE");

        machine.crash();
        machine.restoreDisk(disk);
        cluster.startNode("storage2");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.acceptDataLoss();
        cluster.waitUntilSettled();
        cluster.waitUntilReady("storage1");
    }

    @Test
    void metadataPartitionWithOnlyEmptyReplicasResumesFromAStoredMap() {
        startCluster(6);
        ClusterMap original = cluster.getMap();
        restartEmpty("storage1", "storage2", "storage3");

        cluster.acceptDataLoss();

        cluster.waitUntilSettled();
        cluster.waitUntilReady("storage1");
        assertThat(cluster.getMap())
                .returns(original.clusterId(), ClusterMap::clusterId)
                .returns(original.nodes(), ClusterMap::nodes)
                .returns(original.slots(), ClusterMap::slots);
        assertThat(cluster.getMap().recovery().epoch())
                .isGreaterThan(original.recovery().epoch());
    }

    @Test
    void emptyVotersAndNewNodesFoundNoSecondClusterBesideASurvivor() {
        startCluster(4);
        ClusterMap original = cluster.getMap();
        List<String> voters = List.of("storage1", "storage2", "storage3");
        voters.stream().map(cluster.machines::get).forEach(SimulatedNode::kill);
        cluster.startNode(cluster.addMachine().getName());
        cluster.addIndexNode("index2");
        restartEmpty(voters.toArray(String[]::new));

        cluster.acceptDataLoss();
        cluster.waitUntilReady("storage1");
        assertThat(cluster.getMap().clusterId()).isEqualTo(original.clusterId());
    }

    @Test
    void clusterWithOnlyEmptyStorageNodesIsUnrecoverable() {
        startCluster(3);
        restartEmpty("storage1", "storage2", "storage3");

        assertThat(cluster.pollRecovery(List.of(), List.of(-1))
                        .outages()
                        .getFirst()
                        .cause())
                .isEqualTo(Cause.UNRECOVERABLE);
        assertThat(listGroups()).noneMatch(RaftGroup::isLeader);
    }

    @Test
    void metadataPartitionWaitsForEveryNodeThatMayHoldIt() {
        startCluster(4);
        crashNodes("storage4");
        restartEmpty("storage1", "storage2");
        assertThat(cluster.pollRecovery(List.of(), List.of(-1)).outages().getFirst())
                .returns(Cause.MAJORITY_UNREACHABLE, Outage::cause)
                .returns(List.of("storage4"), Outage::unreachableNodes);
        assertThat(listGroups()).noneMatch(RaftGroup::isLeader);
    }

    @Test
    void deadMajorityIsAbandonedOnlyByNameAndWithConsent() {
        startCluster(5);
        crashNodes("storage1", "storage2");
        cluster.pollRecovery(List.of(), List.of(-1, 0));
        assertThat(listCauses()).containsOnly(Cause.MAJORITY_UNREACHABLE);
        assertThat(cluster.requestDecommission("storage1")).isFalse();
        assertThat(listCauses("storage1")).containsOnly(Cause.MAJORITY_LOST);

        cluster.acceptDataLoss("storage1");
        cluster.startNode("storage2");
        cluster.decommission("storage1");
        cluster.waitUntilSettled();
    }

    @Test
    void decommissionCoversPartitionWhoseOldDisksStillListTheNode() {
        startCluster(6);
        ClusterMap oldMap = cluster.getMap();
        Map<String, SimulatedNode.DiskImage> oldDisks = new HashMap<>();
        cluster.machines.forEach((name, machine) -> oldDisks.put(name, machine.captureDisk()));
        String addedName = cluster.addNode();
        cluster.waitUntilSettled();
        PartitionPlacement moved = cluster.getMap().partitions().stream()
                .filter(placement -> placement.replicas().contains(addedName))
                .filter(placement -> oldMap.getPlacement(placement.id()).replicas().stream()
                                .filter(oldMap.metadata().replicas()::contains)
                                .count()
                        <= 1)
                .findFirst()
                .orElseThrow();
        List<String> formerNames =
                new ArrayList<>(oldMap.getPlacement(moved.id()).replicas());
        formerNames.removeAll(moved.replicas());

        crashNodes(formerNames.getFirst());
        moved.replicas().forEach(name -> cluster.machines.get(name).crash());
        cluster.machines.get(addedName).wipeDisk();
        moved.replicas().stream()
                .filter(oldDisks::containsKey)
                .forEach(name -> cluster.machines.get(name).restoreDisk(oldDisks.get(name)));
        moved.replicas().forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.pollRecovery(formerNames, List.of()).outages())
                .anyMatch(outage -> outage.partitions().contains(moved.id()));
    }

    @Test
    void voterWithoutStateIsNotTheLastReplica() {
        startCluster(3);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        Cancellable lostChunks = cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().id() == WRITE_SNAPSHOT_METHOD_ID);
        crashNodes("storage3");
        cluster.simulation.runFor(Duration.ofSeconds(20));
        cluster.startNode("storage3");
        cluster.simulation.runFor(Duration.ofSeconds(3));
        RaftGroup installing =
                cluster.storageNodes.get("storage3").getRaftHost().getGroup(0);
        assertThat(installing.getConfiguration().isVoter("storage3")).isTrue();
        assertThat(installing.getCondition().hasState()).isFalse();
        crashNodes("storage1", "storage2");
        lostChunks.cancel();

        assertThat(cluster.pollRecovery(List.of("storage1", "storage2"), List.of())
                        .outages())
                .anyMatch(
                        outage -> outage.partitions().contains(0) && outage.cause() == Cause.LAST_REPLICA_UNREACHABLE);
    }

    @Test
    void consentEndsWithItsCommand() {
        startCluster(3);
        cluster.machines.values().forEach(SimulatedNode::crash);
        cluster.startNode("storage3");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.requestDecommission("storage1")).isFalse();
        cluster.startNode("storage2");
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(listGroups()).noneMatch(RaftGroup::isLeader);
        assertThat(listCauses()).containsOnly(Cause.MINORITY_UNREACHABLE);
    }

    @Test
    void oldDiskOfASoleVoterWaitsForConsent() {
        startCluster(3);
        crashNodes("storage2", "storage3");
        cluster.acceptDataLoss("storage2", "storage3");
        SimulatedNode survivor = cluster.machines.get("storage1");
        survivor.kill();
        SimulatedNode.DiskImage oldDisk = survivor.captureDisk();
        cluster.startNode("storage1");
        cluster.waitUntilReady("storage1");
        List<String> addedNames = List.of(cluster.addNode(), cluster.addNode());
        cluster.decommission("storage2", "storage3");
        cluster.waitUntilSettled();

        addedNames.forEach(name -> cluster.machines.get(name).pause());
        survivor.crash();
        survivor.restoreDisk(oldDisk);
        cluster.startNode("storage1");
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.storageNodes.get("storage1").getRaftHost().getGroups())
                .noneMatch(RaftGroup::isLeader);

        addedNames.forEach(name -> cluster.machines.get(name).resume());
        cluster.waitUntilSettled();
        cluster.waitUntilReady("storage1");
    }

    @Test
    void soleVoterResumesAfterARebootWithConsent() {
        startCluster(3);
        crashNodes("storage2", "storage3");
        cluster.acceptDataLoss("storage2", "storage3");
        crashNodes("storage1");
        cluster.startNode("storage1");
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(listCauses("storage2", "storage3")).contains(Cause.MAJORITY_LOST);
        cluster.acceptDataLoss("storage2", "storage3");
        cluster.waitUntilReady("storage1");
    }

    @ParameterizedTest(name = "isNoticeLost={0}")
    @ValueSource(booleans = {false, true})
    void decommissionedMajorityThatReturnsHasNoEffect(boolean isNoticeLost) {
        startCluster(3);
        List<String> lostNames = replaceKilledMajority();
        ClusterMap recovered = cluster.getMap();

        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> isNoticeLost && message.getMethod().id() == REPORT_DECOMMISSION_METHOD_ID);
        cluster.machines.get("storage3").kill();
        cluster.machines.get("storage4").kill();
        lostNames.forEach(cluster::startNodeWithoutDeferredResume);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.startNode("storage4");
        cluster.simulation.runFor(Duration.ofSeconds(8));

        assertThat(cluster.getMap().decommissions()).isEqualTo(recovered.decommissions());
        assertThat(cluster.storageNodes.get("storage4").getRaftHost().getGroups())
                .hasSameSizeAs(recovered.findPlacements("storage4"));
        assertThat(lostNames).allMatch(name -> cluster.machines.get(name).isRunning() == isNoticeLost);
        cluster.takeLongestCommitGap();
        assertThat(cluster.takeLongestCommitGap()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void restartedFrontServerIgnoresADecommissionedMajority() {
        startCluster(3);
        SimulatedNode front = cluster.simulation.addNode("front2");
        cluster.startFront(front);
        List<String> lostNames = replaceKilledMajority();
        List<Decommission> decommissions = cluster.getMap().decommissions();
        List<String> memberNames = List.of("storage3", "storage4", "storage5");

        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().id() == REPORT_DECOMMISSION_METHOD_ID);
        memberNames.forEach(name -> cluster.machines.get(name).crash());
        front.crash();
        lostNames.forEach(cluster::startNodeWithoutDeferredResume);
        ClusterView view = cluster.startFront(front);
        ClusterView viewWithoutFile = cluster.createView("front3");
        viewWithoutFile.start();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(viewWithoutFile.getMap().getNodes(NodeRole.STORAGE))
                .as("the decommissioned nodes have a leader")
                .hasSize(3);
        assertThat(view.isReady()).isFalse();
        memberNames.forEach(cluster::startNode);
        cluster.simulation.runUntil(view::isReady, Duration.ofSeconds(30));
        assertThat(view.getMap().decommissions()).isEqualTo(decommissions);
    }

    @Test
    void runningFrontServerStopsADecommissionedMajorityWhileNoMemberRuns() {
        startCluster(3);
        List<String> lostNames = replaceKilledMajority();
        crashNodes("storage3", "storage4", "storage5");

        lostNames.forEach(cluster::startNodeWithoutDeferredResume);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(lostNames).noneMatch(name -> cluster.machines.get(name).isRunning());
    }

    @ParameterizedTest(name = "startIntervalSeconds={0}")
    @ValueSource(ints = {0, 1, 3, 8})
    void runningFrontServerStopsNoNodeOnceAllVotersHaveOlderDisks(int startIntervalSeconds) {
        startCluster(5);
        ClusterView view = cluster.startFront(cluster.simulation.addNode("front2"));
        decommissionAndRestoreDisks();

        for (String name : List.copyOf(cluster.machines.keySet())) {
            cluster.startNode(name);
            cluster.simulation.runFor(Duration.ofSeconds(startIntervalSeconds));
        }
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.machines.values()).allMatch(SimulatedNode::isRunning);
        assertThat(List.of(view, cluster.view))
                .allMatch(front -> front.hasLeaderContact()
                        && front.getMap().decommissions().isEmpty());
    }

    @Test
    void runningFrontServerNamesTheRemedyWhileAVoterMayHaveTheDecommission() {
        startCluster(5);
        decommissionAndRestoreDisks();

        List.of("storage1", "storage2", "storage3", "storage4").forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> cluster.simulation.await(cluster.view.getTimestamp()))
                .hasMessageContaining("ignores the decommissioned nodes=[storage1, storage2]");
        assertThat(cluster.machines.get("storage1").isRunning()).isTrue();
    }

    @Test
    void frontServerForgetsADecommissionOnceAllVotersHaveOlderDisks() {
        startCluster(5);
        SimulatedNode front = cluster.simulation.addNode("front2");
        cluster.startFront(front);
        Map<String, SimulatedNode.DiskImage> oldDisks = new HashMap<>();
        cluster.machines.forEach((name, machine) -> oldDisks.put(name, machine.captureDisk()));
        cluster.decommission("storage1", "storage2");
        cluster.waitUntilSettled();
        front.crash();
        cluster.machines.forEach((name, machine) -> {
            machine.crash();
            machine.restoreDisk(oldDisks.get(name));
        });
        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().id() == REPORT_DECOMMISSION_METHOD_ID
                        && !message.getSource().equals(front));

        List.of("storage1", "storage2", "storage3", "storage4").forEach(cluster::startNode);
        ClusterView view = cluster.startFront(front);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> cluster.simulation.await(view.getTimestamp()))
                .as("storage5 may have the later history")
                .hasMessageContaining("nodes=[storage1, storage2]")
                .hasMessageContaining("delete front/files/expelled-nodes");
        cluster.startNode("storage5");
        cluster.simulation.runUntil(view::isReady, Duration.ofSeconds(30));
        assertThat(view.getMap().decommissions()).isEmpty();
    }

    @Test
    void restartedFrontServerUsesTheStoredVotersIfTheLastConfiguredOneFallsSilent() {
        startCluster(5);
        SimulatedNode front = cluster.simulation.addNode("front2");
        cluster.startFront(front);
        cluster.decommission("storage1", "storage2");
        cluster.waitUntilSettled();
        front.crash();
        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().getName().equals("storage3")
                        && message.getTarget().equals(front));

        ClusterView view = cluster.startFront(front);
        cluster.simulation.runFor(Duration.ofSeconds(15));

        assertThat(view.isReady()).isTrue();
    }

    /** Its directory may have been reused for another cluster that has not started yet. */
    @Test
    void frontServerJoinsNoClusterOfItsDirectoryWhileNoConfiguredVoterRuns() {
        startCluster(5);
        SimulatedNode front = cluster.simulation.addNode("front2");
        cluster.startFront(front);
        cluster.decommission("storage1", "storage2");
        cluster.waitUntilSettled();
        front.crash();
        crashNodes("storage3");

        ClusterView view = cluster.startFront(front);
        cluster.simulation.runFor(Duration.ofSeconds(15));

        assertThat(view.isReady()).isFalse();
    }

    @Test
    void decommissionsOfAnotherClusterDoNotConcernAFrontServer() {
        startCluster(3);
        SimulatedNode front = cluster.simulation.addNode("front2");
        cluster.startFront(front);
        replaceKilledMajority();
        front.crash();
        ElasticCluster other = new ElasticCluster(2, 3, 3);
        SimulatedNode reusedFront = other.simulation.addNode("front2");
        reusedFront.restoreDisk(front.captureDisk());

        ClusterView view = other.startFront(reusedFront);
        other.simulation.runFor(Duration.ofSeconds(5));

        assertThat(view.getMap().clusterId()).isEqualTo(other.getMap().clusterId());
    }

    /** Leaves all storage nodes stopped, with their disks from before the decommission of storage1 and storage2. */
    private void decommissionAndRestoreDisks() {
        Map<String, SimulatedNode.DiskImage> oldDisks = new HashMap<>();
        cluster.machines.forEach((name, machine) -> oldDisks.put(name, machine.captureDisk()));
        cluster.decommission("storage1", "storage2");
        cluster.waitUntilSettled();
        cluster.machines.forEach((name, machine) -> {
            machine.crash();
            machine.restoreDisk(oldDisks.get(name));
        });
    }

    /** Returns the names of the decommissioned nodes, whose disks and restart records are intact. */
    private List<String> replaceKilledMajority() {
        List<String> lostNames = List.of("storage1", "storage2");
        cluster.replaceKilledMajority(lostNames);
        return lostNames;
    }

    private void startCluster(int storageCount) {
        cluster = new ElasticCluster(1, storageCount, 3);
        cluster.simulation.runFor(Duration.ofSeconds(2));
    }

    private void crashNodes(String... names) {
        Stream.of(names).map(cluster.machines::get).forEach(SimulatedNode::crash);
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private void restartEmpty(String... names) {
        crashNodes(names);
        Stream.of(names).map(cluster.machines::get).forEach(SimulatedNode::wipeDisk);
        Stream.of(names).forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(10));
    }

    private List<Cause> listCauses(String... lostNodes) {
        return cluster.pollRecovery(List.of(lostNodes), List.of()).outages().stream()
                .map(Outage::cause)
                .toList();
    }

    private List<RaftGroup> listGroups() {
        return cluster.storageNodes.entrySet().stream()
                .filter(node -> cluster.machines.get(node.getKey()).isRunning())
                .flatMap(node -> node.getValue().getRaftHost().getGroups().stream())
                .toList();
    }
}
