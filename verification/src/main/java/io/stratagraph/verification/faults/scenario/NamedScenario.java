package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.scenario.NodeFailure.Mode;
import io.stratagraph.verification.faults.scenario.NodeFailure.Victim;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** The scenarios of {@code --scenario}. Each step is a round with its own history. */
public enum NamedScenario {
    REORDERED_UPDATES,
    FRONT_CRASHES,
    INDEX_PAUSE,
    INDEX_BACKLOG,
    NODE_FAILURES,
    NODE_PARTITIONS,
    BROKEN_LINKS,
    SLOW_NODES,
    LOST_PARTITIONS,
    SECOND_RESTART,
    REBUILD,
    SLOW_REBUILD,
    OPERATIONS,
    INDEX_GROWTH,
    SPLITS,
    EMPTY_MAJORITY,
    OLD_MAJORITY,
    DEAD_MAJORITY,
    CORRUPT_DISK,
    /** Mounts a tmpfs, and so needs root. */
    FULL_DISK,
    PEAK_KILL_STORAGE,
    PEAK_KILL_METADATA,
    PEAK_KILL_INDEX,
    PEAK_KILL_FRONT,
    PEAK_PAUSE_STORAGE,
    PEAK_PAUSE_METADATA,
    PEAK_PAUSE_INDEX,
    PEAK_ZONE,
    PEAK_ROLLING_FRONT,
    PEAK_ROLLING_STORAGE,
    PEAK_ROLLING_INDEX,
    PEAK_FULL_RESTART,
    PEAK_OVERLOAD,
    PEAK_COUNTER,
    PEAK_REBOOT;

    public List<Scenario> createSteps(ClusterUnderTest cluster, EventLog log, Random random, PeakFailures peak) {
        IndexPauses pauses = new IndexPauses(cluster, log);
        OperatorActions operator = new OperatorActions(cluster, log);
        DiskFailures disks = new DiskFailures(cluster, log, random);
        PartialFailures partial = new PartialFailures(cluster, log);
        List<String> storage = cluster.getNames(NodeRole.STORAGE);
        return switch (this) {
            case PEAK_KILL_STORAGE -> List.of((_, _) -> peak.killNode(Victim.STORAGE));
            case PEAK_KILL_METADATA -> List.of((_, _) -> peak.killNode(Victim.METADATA_LEADER));
            case PEAK_KILL_INDEX -> List.of((_, _) -> peak.killNode(Victim.INDEX));
            case PEAK_KILL_FRONT -> List.of((_, _) -> peak.killFrontServer());
            case PEAK_PAUSE_STORAGE -> List.of((_, _) -> peak.pauseNode(Victim.STORAGE));
            case PEAK_PAUSE_METADATA -> List.of((_, _) -> peak.pauseNode(Victim.METADATA_LEADER));
            case PEAK_PAUSE_INDEX -> List.of((_, _) -> peak.pauseNode(Victim.INDEX));
            case PEAK_ZONE -> List.of((_, _) -> peak.killZone());
            case PEAK_ROLLING_FRONT -> List.of((_, _) -> peak.restartNodesInTurn(NodeRole.FRONT));
            case PEAK_ROLLING_STORAGE -> List.of((_, _) -> peak.restartNodesInTurn(NodeRole.STORAGE));
            case PEAK_ROLLING_INDEX -> List.of((_, _) -> peak.restartNodesInTurn(NodeRole.INDEX));
            case PEAK_FULL_RESTART -> List.of((_, _) -> peak.restartAllNodes());
            case PEAK_OVERLOAD -> List.of((_, _) -> peak.overloadCluster());
            case PEAK_COUNTER -> List.of((_, _) -> peak.incrementCounter());
            case PEAK_REBOOT -> List.of((_, _) -> peak.rebootDuringOutage());
            case BROKEN_LINKS ->
                List.of(
                        (clients, _) -> partial.cutFrontServersFromMetadataLeader(clients),
                        (clients, _) -> partial.cutLinkToMetadataLeader(clients),
                        (clients, _) -> partial.cutLinkBetweenZones(clients),
                        (clients, _) -> partial.cutOffZonesInTurn(clients));
            case SLOW_NODES ->
                List.of(
                        (clients, _) -> partial.delayNode(clients, storage.getLast(), Duration.ofMillis(60)),
                        (clients, _) -> partial.throttleNode(clients, storage.get(1)),
                        (clients, _) -> partial.delayNode(clients, storage.getFirst(), Duration.ofMillis(420)));
            case LOST_PARTITIONS -> List.of((clients, _) -> partial.killMajorityOfSomePartitions(clients));
            case SECOND_RESTART ->
                List.of(new SecondRestart(cluster, log, false), new SecondRestart(cluster, log, true));
            case SLOW_REBUILD ->
                List.of(
                        (clients, _) -> new SlowRebuild(cluster, log, clients).rebuildNode(false),
                        (clients, _) -> new SlowRebuild(cluster, log, clients).rebuildNode(true));
            case REORDERED_UPDATES -> List.of(new ReorderedUpdates(cluster, log, random));
            case FRONT_CRASHES -> List.of(new FrontCrashes(cluster, log, random));
            case INDEX_PAUSE ->
                List.of(
                        (clients, _) -> pauses.pauseOneReplica(clients),
                        (clients, _) -> pauses.pauseAllReplicas(clients));
            case INDEX_BACKLOG -> List.of((clients, _) -> pauses.buildBacklog(clients));
            case NODE_FAILURES ->
                NodeFailure.createAll(cluster, log, List.of(Victim.values()), List.of(Mode.KILL, Mode.PAUSE));
            case NODE_PARTITIONS ->
                NodeFailure.createAll(
                        cluster,
                        log,
                        List.of(Victim.METADATA_LEADER, Victim.INDEX),
                        List.of(Mode.ISOLATE, Mode.ISOLATE_FROM_STORAGE, Mode.BLOCK_INBOUND, Mode.BLOCK_OUTBOUND));
            case REBUILD -> List.of((_, _) -> disks.timeRebuilds());
            case OPERATIONS ->
                List.of(
                        (_, _) -> operator.addStorageNodes(),
                        (_, _) -> operator.removeStorageNodes(),
                        (_, _) -> operator.loseStorageNode(),
                        (_, _) -> operator.addUniqueIndex(),
                        (_, _) -> operator.restartAllNodes());
            case INDEX_GROWTH -> List.of((_, _) -> operator.addIndexNodes());
            case SPLITS -> SplitFailures.createAll(cluster, log, random);
            case EMPTY_MAJORITY -> MajorityLoss.createSteps(cluster, log, random, MajorityLoss.Mode.EMPTY_DISKS);
            case OLD_MAJORITY -> MajorityLoss.createSteps(cluster, log, random, MajorityLoss.Mode.OLD_DISKS);
            case DEAD_MAJORITY -> MajorityLoss.createSteps(cluster, log, random, MajorityLoss.Mode.DECOMMISSION);
            case CORRUPT_DISK ->
                List.of((_, _) -> disks.corruptDisks(NodeRole.STORAGE), (_, _) -> disks.corruptDisks(NodeRole.INDEX));
            case FULL_DISK ->
                List.of(
                        (clients, _) -> disks.fillDisk(NodeRole.STORAGE, clients),
                        (clients, _) -> disks.fillDisk(NodeRole.INDEX, clients));
        };
    }
}
