package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds nodes and replaces running or destroyed ones, so that replicas move while other faults strike. */
final class MembershipFaults {
    private static final int MAX_CHANGE_COUNT = 3;

    private final SimulatedCluster cluster;
    private final LossBudget budget;
    private final OperatorClient operator;
    private final List<ClusterNode> leavingNodes = new ArrayList<>();
    private int changeCount;

    MembershipFaults(SimulatedCluster cluster, LossBudget budget) {
        this.cluster = cluster;
        this.budget = budget;
        this.operator = new OperatorClient(cluster);
    }

    Map<String, Fault> getFaults() {
        return Map.of(
                "new node",
                this::addNode,
                "new index shard",
                _ -> addShard(),
                "decommission",
                victim -> replaceNode(victim, () -> {}),
                "permanent loss",
                victim -> replaceNode(victim, () -> victim.retire(SimulatedNode::crash)));
    }

    /** Returns the nodes whose decommission has not finished. */
    List<ClusterNode> getLeavingNodes() {
        return leavingNodes;
    }

    private @Nullable Runnable addNode(ClusterNode peer) {
        if (changeCount == MAX_CHANGE_COUNT) {
            return null;
        }
        changeCount++;
        cluster.addNode(peer.getRole());
        return () -> {};
    }

    private @Nullable Runnable addShard() {
        if (changeCount == MAX_CHANGE_COUNT) {
            return null;
        }
        changeCount++;
        IntStream.range(0, cluster.getLayout().shape().indexReplicaCount())
                .forEach(_ -> cluster.addNode(NodeRole.INDEX));
        return () -> {};
    }

    /** A restarted front server finds the cluster only through {@code --metadata}, so the operator must then update that list. */
    private boolean isLastConfiguredVoter(ClusterNode victim) {
        return cluster.getNodes().stream()
                .filter(cluster::isConfiguredVoter)
                .allMatch(node -> node.equals(victim) || leavingNodes.contains(node));
    }

    /** A process keeps the list with which it started, and needs one of its nodes until it has a cluster id and stored voters. */
    private boolean hasStartingPeer(ClusterNode victim) {
        return cluster.getNodes().stream()
                .anyMatch(node -> !node.equals(victim)
                        && node.getMachine().isRunning()
                        && !node.isReady()
                        && !node.canUseStoredVoters());
    }

    private ClusterNode findRemainingStorageNode(ClusterNode victim) {
        return cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> !node.equals(victim) && !leavingNodes.contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** A running node counts as lost too, because it is declared lost if another fault takes it down meanwhile. */
    private @Nullable Runnable replaceNode(ClusterNode victim, Runnable failure) {
        boolean isMember = cluster.getReadyFronts().stream()
                .anyMatch(front -> front.view().getMap().findNode(victim.toString()) != null);
        boolean isLastVoter = cluster.isConfiguredVoter(victim) && isLastConfiguredVoter(victim);
        if (!isMember
                || (isLastVoter && hasStartingPeer(victim))
                || !budget.canLose(victim)
                || addNode(victim) == null) {
            return null;
        }
        if (isLastVoter) {
            cluster.replaceConfiguredVoter(victim, findRemainingStorageNode(victim));
        }
        budget.reserve(victim);
        victim.getMachine().expectFailure("was decommissioned");
        leavingNodes.add(victim);
        failure.run();
        operator.decommissionNode(
                        victim.toString(),
                        () -> leavingNodes.stream().map(ClusterNode::toString).toList())
                .thenRun(() -> cluster.getSimulation().schedule(0, () -> {
                    leavingNodes.remove(victim);
                    cluster.removeNode(victim);
                }));
        return () -> {};
    }
}
