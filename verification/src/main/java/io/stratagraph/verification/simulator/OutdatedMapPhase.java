package io.stratagraph.verification.simulator;

import io.stratagraph.model.Slots;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNetwork;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster map of one storage node outdated across two splits. The node has a replica of a target of the first split, and its map
 * has that partition as incoming. It takes the partition over while the second split has frozen it, and stays cut off for longer than
 * a retired source keeps its graph.
 */
final class OutdatedMapPhase implements SimulatedNetwork.Interceptor {
    private static final Set<Integer> BLOCKED_METHOD_IDS = Set.of(
            MetadataProtocol.GET_TIMESTAMP.id(),
            MetadataProtocol.GET_STABLE_TIMESTAMP.id(),
            MetadataProtocol.HEARTBEAT.id());

    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(15);

    /** Until then, the second split would place a target on the node, and wait for it. */
    private static final Duration FAILURE_DETECTION_DELAY = Duration.ofSeconds(5);

    private static final Duration MAINTENANCE_DELAY = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final IntFunction<CompletableFuture<?>> splitRequester;
    private @Nullable ClusterNode victim;
    private int target;
    private int targetSlot;
    private boolean isTakenOver;

    /** {@code splitRequester} splits the partition of a slot. */
    OutdatedMapPhase(SimulatedCluster cluster, IntFunction<CompletableFuture<?>> splitRequester) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.splitRequester = splitRequester;
    }

    /** Needs a ready cluster with a spare storage node. The splits may still run afterwards. */
    void run() {
        Cancellable interception = simulation.getNetwork().addInterceptor(this);
        CompletableFuture<?> firstSplit =
                splitRequester.apply(simulation.getRandom().nextInt(Slots.SLOT_COUNT));
        if (simulation.tryRunUntil(firstSplit::isDone, STEP_TIMEOUT) && victim != null) {
            simulation.runFor(FAILURE_DETECTION_DELAY);
            CompletableFuture<?> secondSplit = splitRequester.apply(targetSlot);
            simulation.tryRunUntil(() -> isTakenOver || secondSplit.isDone(), STEP_TIMEOUT);
            simulation.runFor(
                    cluster.getLayout().partitionOptions().historyWindow().plus(MAINTENANCE_DELAY));
        }
        interception.cancel();
    }

    @Override
    public boolean intercept(SimulatedMessage message) {
        if (!message.isRequest()) {
            return false;
        }
        int methodId = message.getMethod().id();
        if (victim == null) {
            if (methodId == SplitMethods.IMPORT.id()
                    && message.decodeRequest().orElseThrow() instanceof SplitMethods.ImportRequest request
                    && !request.batches().isEmpty()
                    && request.batches().getFirst().step() instanceof ImportBatch.Open open) {
                target = request.partition();
                targetSlot = open.slots().start();
                chooseVictim(message);
            }
            return false;
        }
        if (methodId == SplitMethods.END_TRANSFER.id()
                && message.decodeRequest().orElseThrow() instanceof SplitMethods.TransferEnd end
                && end.source() == target
                && !isTakenOver) {
            isTakenOver = true;
            String victimName = victim.getMachine().getName();
            ClusterNode leader = cluster.getNode(message.getSource().getName());
            simulation.schedule(0, () -> transferLeadership(leader, victimName));
            return true;
        }
        return message.getSource().equals(victim.getMachine()) && BLOCKED_METHOD_IDS.contains(methodId);
    }

    /** Chooses a follower of the target that neither drives the split nor leads the metadata partition. */
    private void chooseVictim(SimulatedMessage message) {
        victim = cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> !node.getMachine().equals(message.getSource())
                        && !node.getMachine().equals(message.getTarget())
                        && listGroups(node).stream().anyMatch(group -> group.getGroupId() == target)
                        && listGroups(node).stream()
                                .noneMatch(group ->
                                        group.getGroupId() == ClusterMap.METADATA_PARTITION && group.isLeader()))
                .findFirst()
                .orElse(null);
    }

    private void transferLeadership(ClusterNode leader, String nextLeaderName) {
        listGroups(leader).stream()
                .filter(group -> group.getGroupId() == target)
                .forEach(group -> group.transferLeadership(nextLeaderName));
    }

    private static List<RaftGroup> listGroups(ClusterNode node) {
        return Objects.requireNonNull(node.findStorage()).listGroups();
    }
}
