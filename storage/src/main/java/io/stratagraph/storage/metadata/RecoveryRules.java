package io.stratagraph.storage.metadata;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.cluster.RecoveryMethods.Report;
import io.stratagraph.raft.UnanimousElection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The decisions of a {@link RecoveryCoordinator}. Performs no I/O. Reports are keyed by partition id, in that order. */
final class RecoveryRules {
    private RecoveryRules() {}

    /** Returns the map that follows an election of the metadata partition without an active majority. */
    static ClusterMap markUnconfirmed(ClusterMap map, UnanimousElection election) {
        Recovery previous = map.recovery();
        ClusterMap next = map.withVersion(map.version() + 1)
                .withRecovery(new Recovery(
                        Recovery.createNextEpoch(previous.epoch(), election.id()),
                        Recovery.Phase.LOCATING,
                        previous.isMapConfirmed() ? previous.epoch() : previous.baseEpoch(),
                        previous.isMapConfirmed() ? map.version() : previous.baseMapVersion()));
        return election.epoch() == 0 ? next : clearInitialVoters(next);
    }

    /**
     * Returns the unconfirmed {@code map} with the nodes, placements and schema of {@code stored}, if that is newer. The
     * metadata partition keeps its placement, which belongs to the configuration in its own log.
     */
    static ClusterMap adoptIfNewer(ClusterMap map, ClusterMap stored) {
        Recovery recovery = map.recovery();
        long storedEpoch = stored.recovery().epoch();
        if (recovery.isMapConfirmed() || !stored.isNewerThan(recovery.baseEpoch(), recovery.baseMapVersion())) {
            return map;
        }
        ClusterMap adopted = stored.withVersion(map.version())
                .withRecovery(new Recovery(recovery.epoch(), recovery.phase(), storedEpoch, stored.version()))
                .withPlacements(map.metadata(), stored.partitions(), stored.shards());
        for (NodeInfo node : map.nodes()) {
            if (stored.findDecommissionState(node.name()) != Decommission.State.REMOVED) {
                adopted = adopted.withNode(node);
            } else if (map.metadata().replicas().contains(node.name())) {
                adopted = adopted.withNode(node).withDecommission(node.name(), Decommission.State.LOST);
            }
        }
        return adopted;
    }

    /** Returns {@code stored} as the unconfirmed map of a metadata partition that has resumed with {@code voters} and no placement. */
    static ClusterMap restoreMap(ClusterMap unplaced, ClusterMap stored, List<String> voters) {
        long storedEpoch = stored.recovery().epoch();
        PartitionPlacement metadata = addRetiringReplicas(
                stored.metadata(),
                voters.stream().filter(name -> stored.findNode(name) != null).toList());
        return clearInitialVoters(stored.withVersion(unplaced.version())
                .withRecovery(new Recovery(
                        Recovery.createNextEpoch(
                                storedEpoch, unplaced.recovery().epoch()),
                        Recovery.Phase.LOCATING,
                        storedEpoch,
                        stored.version()))
                .withPlacements(metadata, stored.partitions(), stored.shards()));
    }

    /**
     * Returns {@code map} with every voter among its partition's replicas, as retiring if the map omits it. A group that
     * has lost a move can have its only copy on such a node. Every group exists, so from now on no empty disks may create one.
     */
    static ClusterMap placeVoters(ClusterMap map, Map<Integer, Report> reports) {
        List<PartitionPlacement> partitions = new ArrayList<>();
        for (PartitionPlacement partition : map.partitions()) {
            // A partition that was adopted after the reports were collected has none.
            Report report = reports.get(partition.id());
            List<String> voters = (report == null ? List.<String>of() : report.voters())
                    .stream().filter(name -> map.findNode(name) != null).toList();
            partitions.add(addRetiringReplicas(partition, voters));
        }
        return map.withPlacements(map.metadata(), partitions, map.shards());
    }

    /** Returns {@code map} with {@code nodeName} among the replicas of each partition that it leads. A partition may have resumed there before a newer placement was adopted, and requests reach only placed nodes. */
    static ClusterMap placeLeader(ClusterMap map, String nodeName, NodeStatus status) {
        List<PartitionPlacement> partitions = map.partitions().stream()
                .map(partition -> status.replicas().stream()
                                        .anyMatch(replica -> replica.leader() && replica.partition() == partition.id())
                                && !partition.replicas().contains(nodeName)
                        ? addRetiringReplicas(partition, List.of(nodeName))
                        : partition)
                .toList();
        return map.withPlacements(map.metadata(), partitions, map.shards());
    }

    private static PartitionPlacement addRetiringReplicas(PartitionPlacement partition, List<String> nodeNames) {
        List<String> omitted = nodeNames.stream()
                .filter(name -> !partition.replicas().contains(name))
                .toList();
        return new PartitionPlacement(
                partition.id(),
                List.of(),
                Stream.concat(partition.replicas().stream(), omitted.stream()).toList(),
                Stream.concat(partition.retiring().stream(), omitted.stream()).toList());
    }

    /** Returns the partitions that were declared to need a repair, lack a commit which another one has, or lack an index of {@code map}. */
    static List<Integer> findDamagedPartitions(ClusterMap map, Map<Integer, Report> reports) {
        return reports.keySet().stream()
                .filter(partition -> getReport(reports, partition).needsRepair()
                        || (map.slots().isServing(partition)
                                && lacksUniqueIndex(getReport(reports, partition), map.schema()))
                        || (map.slots().isServing(partition)
                                && predatesReadyIndex(
                                        getReport(reports, partition).schema(), map.schema()))
                        || reports.keySet().stream().anyMatch(other -> lacksCommit(reports, partition, other)))
                .toList();
    }

    /**
     * Returns the partitions that lack a commit although the operator has accepted no loss. Digests also differ without a loss
     * while only some partitions have begun to count, or have finished a repair.
     */
    static List<Integer> findUnacceptedLosses(Map<Integer, Report> reports) {
        return findLosses(reports, _ -> true);
    }

    /** Like {@link #findUnacceptedLosses}, while the partitions that have not restarted still commit with each other. */
    static List<Integer> findLossesOfRestartedPartitions(Map<Integer, Report> reports) {
        return findLosses(
                reports, partition -> getReport(reports, partition).status() == RecoveryMethods.Status.RESTARTED);
    }

    /** Compares the pairs of partitions of which one passes {@code filter}. */
    private static List<Integer> findLosses(Map<Integer, Report> reports, IntPredicate filter) {
        List<Integer> comparable = reports.keySet().stream()
                .filter(partition -> !getReport(reports, partition).needsRepair()
                        && getReport(reports, partition).commitDigests().length > 0)
                .toList();
        return comparable.stream()
                .filter(partition -> comparable.stream()
                        .anyMatch(other -> (filter.test(partition) || filter.test(other))
                                && lacksCommit(reports, partition, other)))
                .toList();
    }

    private static Report getReport(Map<Integer, Report> reports, int partition) {
        return Objects.requireNonNull(reports.get(partition));
    }

    private static boolean lacksCommit(Map<Integer, Report> reports, int partition, int other) {
        return getReport(reports, partition).getCommitDigest(other)
                        != getReport(reports, other).getCommitDigest(partition)
                && createAgeOrder(reports).compare(partition, other) <= 0;
    }

    /**
     * No digest shows the loss of the claims of a build that involved no other partition. They precede both the entry that makes the index
     * ready, which a partition logs up to a second after the cluster map has it, and every commit above its ready timestamp, of which the
     * build makes one in all partitions.
     */
    private static boolean lacksUniqueIndex(Report report, Schema current) {
        List<Integer> loggedIds =
                listBuiltUniqueIndexes(report.schema()).map(IndexDefinition::id).toList();
        return listBuiltUniqueIndexes(current)
                .anyMatch(
                        index -> !loggedIds.contains(index.id()) && !index.isReadyAt(report.highestCommitTimestamp()));
    }

    /** Every serving partition logs an index before it becomes ready. One that has lost that entry may hold values that do not fit. */
    private static boolean predatesReadyIndex(Schema logged, Schema current) {
        return current.indexes().stream()
                .anyMatch(index -> !index.isBuilding() && !index.isDropping() && index.id() >= logged.nextIndexId());
    }

    private static Stream<IndexDefinition> listBuiltUniqueIndexes(Schema schema) {
        return schema.indexes().stream().filter(index -> index.unique() && !index.isBuilding());
    }

    /** A partition loses the end of its log, so of two that disagree, the one with the later commit is the intact one. */
    static Comparator<Integer> createAgeOrder(Map<Integer, Report> reports) {
        return Comparator.comparingLong(
                partition -> getReport(reports, partition).getTimestampBeforeRepair(reports.size()));
    }

    /** Returns {@code map} with the newest schema that it or any partition has. */
    static ClusterMap adoptNewestSchema(ClusterMap map, Map<Integer, Report> reports) {
        return map.withSchema(reports.values().stream()
                .map(Report::schema)
                .reduce(map.schema(), (newest, schema) -> schema.version() > newest.version() ? schema : newest));
    }

    /** A build would not return to the claims that were lost behind its cursor. */
    static ClusterMap dropBuildingUniqueIndexes(ClusterMap map) {
        return dropIndexes(map, index -> index.unique() && index.isBuilding());
    }

    static ClusterMap dropIndexes(ClusterMap map, Predicate<IndexDefinition> filter) {
        Schema schema = map.schema();
        List<IndexDefinition> kept =
                schema.indexes().stream().filter(filter.negate()).toList();
        return kept.equals(schema.indexes()) ? map : map.withSchema(schema.withIndexes(kept));
    }

    /** The lost entries may have said that a group exists, and empty disks must not create it again. */
    private static ClusterMap clearInitialVoters(ClusterMap map) {
        List<PartitionPlacement> partitions = map.partitions().stream()
                .map(partition ->
                        new PartitionPlacement(partition.id(), List.of(), partition.replicas(), partition.retiring()))
                .toList();
        return map.withPlacements(map.metadata(), partitions, map.shards());
    }
}
