package io.stratagraph.front.admin;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.admin.StatusReport.Node;
import io.stratagraph.protocol.admin.StatusReport.Partition;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives the result of {@code cluster status} from the heartbeats of the nodes. */
final class StatusReports {
    /** An index node that is further behind than this needs attention even if it is ready. */
    private static final long MAX_NORMAL_INDEX_LAG = 100_000;

    private StatusReports() {}

    /** {@code outageAdvice} describes the partitions that have no leader. */
    static StatusReport create(ClusterStatus status, Set<String> configuredVoters, List<String> outageAdvice) {
        ClusterMap map = status.map();
        List<String> attention = new ArrayList<>(outageAdvice);
        attention.addAll(new LivenessAdvice(status).listNotices());
        Map<String, NodeStatus> liveStatuses = new HashMap<>();
        List<Node> nodes = new ArrayList<>();
        StopCheck stopCheck = new StopCheck(status);
        for (NodeReport report : status.reports()) {
            NodeStatus nodeStatus = report.isUp() ? report.findStatus() : null;
            if (nodeStatus != null) {
                liveStatuses.put(report.node().name(), nodeStatus);
            }
            nodes.add(describeNode(map, report, nodeStatus, stopCheck.canStop(report.node()), attention));
        }
        if (!map.isPlaced()) {
            attention.add(
                    "The cluster has no partitions yet. Start all storage and index nodes that --storage and --index count.");
        }
        if (map.isPlaced() && !map.recovery().isServing()) {
            attention.add(map.recovery().describePhase());
        }
        Function<List<Integer>, List<Partition>> describePartitions = ids ->
                ids.stream().map(id -> describePartition(map, id, liveStatuses)).toList();
        for (ShardPlacement shard : map.shards()) {
            if (shard.replicas().stream().noneMatch(liveStatuses::containsKey)) {
                attention.add("Index shard %d has no running replica, so searches fail. Restart one of %s."
                        .formatted(shard.id(), shard.replicas()));
            }
        }
        Partition metadata = describePartition(map, ClusterMap.METADATA_PARTITION, liveStatuses);
        attention.addAll(new PlacementAdvice(map, liveStatuses.keySet(), configuredVoters).listNotices());
        int featureVersion = map.featureVersion().getNumber();
        if (map.isPlaced()) {
            describeUpgrade(featureVersion, nodes).ifPresent(attention::add);
        }
        return new StatusReport(
                status.metadataLeader(),
                featureVersion,
                nodes,
                metadata,
                describePartitions.apply(map.slots().listServingPartitions()),
                describePartitions.apply(map.slots().listPartitions(State.INCOMING)),
                describePartitions.apply(map.slots().listPartitions(State.RETIRED)),
                map.shards(),
                attention);
    }

    private static Optional<String> describeUpgrade(int featureVersion, List<Node> nodes) {
        List<String> remaining = nodes.stream()
                .filter(node ->
                        node.featureVersions() == null || node.featureVersions().max() <= featureVersion)
                .map(Node::name)
                .toList();
        if (remaining.size() == nodes.size()) {
            return Optional.empty();
        }
        return Optional.of(
                remaining.isEmpty()
                        ? "All nodes support a feature version above %d. Run `cluster upgrade finalize` once you need no rollback."
                                .formatted(featureVersion)
                        : "An upgrade is in progress. Restart %s with the new release, one at a time."
                                .formatted(remaining));
    }

    private static Node describeNode(
            ClusterMap map,
            NodeReport report,
            @Nullable NodeStatus liveStatus,
            boolean canStop,
            List<String> attention) {
        NodeInfo node = report.node();
        NodeStatus status = Objects.requireNonNullElse(liveStatus, NodeStatus.of(false));
        Decommission.State decommission = map.findDecommissionState(node.name());
        if (status.indexLag() > (status.ready() ? MAX_NORMAL_INDEX_LAG : ReplicaStatus.MAX_SERVING_LAG)) {
            attention.add(
                    "%s is %d index updates behind. It catches up by itself; check its CPU and disk if the lag grows."
                            .formatted(node.name(), status.indexLag()));
        }
        status.problems().forEach(problem -> attention.add(node.name() + ": " + problem));
        List<NodeStatus.Replica> replicas = status.replicas().stream()
                .filter(replica -> !map.slots().hasState(replica.partition(), State.INCOMING)
                        && !map.slots().hasState(replica.partition(), State.RETIRED))
                .toList();
        return new Node(
                node.name(),
                node.role().toString(),
                node.address().toString(),
                node.adminAddress().toString(),
                node.zone(),
                describeState(decommission, liveStatus),
                replicas.stream().filter(NodeStatus.Replica::leader).count(),
                node.role() == NodeRole.INDEX && liveStatus != null
                        ? (int) map.shards().stream()
                                .filter(shard -> shard.replicas().contains(node.name()))
                                .count()
                        : replicas.size(),
                status.indexLag(),
                report.heartbeat() == null || report.isDown()
                        ? null
                        : report.heartbeat().featureVersions(),
                canStop);
    }

    private static String describeState(Decommission.@Nullable State decommission, @Nullable NodeStatus liveStatus) {
        if (decommission == Decommission.State.LOST) {
            return "lost";
        }
        if (liveStatus == null) {
            return "down";
        }
        if (decommission == Decommission.State.DRAINING) {
            return "draining";
        }
        return liveStatus.ready() ? "ready" : "starting";
    }

    private static Partition describePartition(ClusterMap map, int id, Map<String, NodeStatus> liveStatuses) {
        PartitionPlacement placement = map.getPlacement(id);
        SlotTable.Entry entry = map.slots().findEntry(id);
        String leader = null;
        List<String> activeReplicas = new ArrayList<>();

        for (String name : placement.replicas()) {
            NodeStatus status = liveStatuses.get(name);
            if (status == null) {

                continue;
            }
            for (NodeStatus.Replica replica : status.replicas()) {
                if (replica.partition() == placement.id()) {
                    leader = replica.leader() ? name : leader;

                    if (replica.active()) {
                        activeReplicas.add(name);
                    }
                }
            }
        }
        return new Partition(
                id,
                entry == null ? null : entry.slots().start(),
                entry == null ? null : entry.slots().end() - 1,
                leader,
                placement.replicas(),
                activeReplicas,
                placement.retiring());
    }
}
