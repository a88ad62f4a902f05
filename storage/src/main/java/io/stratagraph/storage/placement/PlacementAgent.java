package io.stratagraph.storage.placement;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.placement.GroupReconciler.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out placement on one storage node: steers the groups that it leads towards the cluster map, lets elections omit
 * lost nodes, reports its replicas, and hands off leadership before the node stops.
 *
 * <p>Each step but the transfer from a slow node is chosen under a map that was fetched after the node became leader, so no leader undoes the work of an
 * earlier one that had a newer map.
 */
public final class PlacementAgent implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementAgent.class);
    private static final int TICKS_PER_SECOND = 4;

    /** A preferred leader must be caught up for this long, so that one that is stopping or flapping gets nothing. */
    private static final int STABLE_LEADER_TICKS = 3 * TICKS_PER_SECOND;

    /** A node that skips the warm-up has cold code and caches, so its second leadership comes this much later, and the rest twice. */
    private static final int WARM_UP_TICKS = 5 * TICKS_PER_SECOND;

    /** After a warm-up they come this far apart, so that the node can refuse the next if the last has overloaded it. */
    private static final int WARM_TRANSFER_TICKS = 3 * TICKS_PER_SECOND / 2;

    /** A slower node cannot finish its election in time, so a transfer to it would only interrupt the partition. */
    private static final long MAX_TRANSFER_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A slow leader's own link is part of the round trip. */
    private static final long MAX_SLOW_LEADER_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long HAND_OFF_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long HAND_OFF_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After the last transfer, the node still votes for its successors and redirects requests to them. */
    private static final long HAND_OFF_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final class GroupState {
        boolean isStepRunning;
        boolean wasRefused;
        int stableLeaderTicks;
        long requestCount;
        long requestRate;
    }

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterView view;
    private final RaftHost host;
    private final IntToLongFunction requestCounts;
    private final Map<Integer, GroupState> states = new HashMap<>();
    private final Cancellable timer;

    /** The age of the log's sync in progress at each tick of the last five seconds. */
    private final long[] syncAgesNanos = new long[5 * TICKS_PER_SECOND];

    /** The queue delay of short reads at each tick of the last second. */
    private final long[] queueDelaysNanos = new long[TICKS_PER_SECOND];

    private long tickCount;
    private boolean isWarm = true;

    /** {@code requestCounts} returns how many requests this node has received for a partition so far. */
    public PlacementAgent(NodeRuntime runtime, ClusterView view, RaftHost host, IntToLongFunction requestCounts) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.view = view;
        this.host = host;
        this.requestCounts = requestCounts;
        this.timer = loop.scheduleRepeating(TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND, this::runTick);
    }

    public List<NodeStatus.Replica> describeReplicas() {
        return host.getGroups().stream().map(this::describeReplica).toList();
    }

    public long getSyncMillis() {
        return TimeUnit.NANOSECONDS.toMillis(Medians.computeMedian(Arrays.stream(syncAgesNanos)));
    }

    public long getQueueMillis() {
        return TimeUnit.NANOSECONDS.toMillis(Medians.computeMedian(Arrays.stream(queueDelaysNanos)));
    }

    /** The replicas of a node that is not warm campaign last. */
    public void setWarm(boolean isWarm) {
        this.isWarm = isWarm;
    }

    /**
     * Transfers every leadership that another voter can take, to a warm node if there is one. Completes within about two
     * seconds, and never fails.
     */
    public CompletableFuture<Void> handOffLeadership() {
        close();
        host.getGroups().forEach(RaftGroup::stopCampaigning);
        long deadlineNanos = loop.getNanos() + HAND_OFF_TIMEOUT_NANOS;
        return listWarmFollowers()
                .thenCompose(warmNames -> transferAll(warmNames, deadlineNanos))
                .thenCompose(ignored -> loop.delay(HAND_OFF_GRACE_NANOS));
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private CompletableFuture<List<String>> listWarmFollowers() {
        List<String> warmNames = new ArrayList<>();
        return Futures.collectAll(host.getGroups().stream()
                        .flatMap(group -> group.getStatus().followers().stream())
                        .filter(GroupStatus.Follower::isCaughtUp)
                        .map(GroupStatus.Follower::nodeName)
                        .distinct()
                        .map(name -> probeNextLeader(name).handle((_, error) -> error == null && warmNames.add(name)))
                        .toList())
                .thenApply(_ -> warmNames);
    }

    private CompletableFuture<Void> transferAll(List<String> warmNames, long deadlineNanos) {
        List<RaftGroup> led = host.getGroups().stream()
                .filter(group -> group.getStatus().followers().stream().anyMatch(GroupStatus.Follower::isResponsive))
                .toList();
        if (led.isEmpty() || loop.getNanos() - deadlineNanos > 0) {
            return CompletableFuture.completedFuture(null);
        }
        led.forEach(group -> group.transferLeadership(findSuccessor(group, warmNames)));
        return loop.delay(HAND_OFF_POLL_NANOS).thenCompose(ignored -> transferAll(warmNames, deadlineNanos));
    }

    /** Returns null if no warm node can take over, which leaves the choice to Raft. */
    private @Nullable String findSuccessor(RaftGroup group, List<String> warmNames) {
        if (!isPlaced(group)) {
            return null;
        }
        return new SuccessorPlanner(view.getMap(), view.getConfig().name())
                .rankSuccessors(group.getGroupId()).stream()
                        .filter(warmNames::contains)
                        .filter(createReconciler(group)::canTakeOver)
                        .findFirst()
                        .orElse(null);
    }

    private NodeStatus.Replica describeReplica(RaftGroup group) {
        boolean isLeader = group.isLeaderReady();
        return new NodeStatus.Replica(
                group.getGroupId(),
                isLeader,
                group.hasRejoined(),
                isLeader && isPlaced(group) && createReconciler(group).isSettled(),
                getState(group).requestRate);
    }

    private void runTick() {
        tickCount++;
        syncAgesNanos[(int) (tickCount % syncAgesNanos.length)] = host.getSyncAgeNanos();
        queueDelaysNanos[(int) (tickCount % queueDelaysNanos.length)] = loop.getQueueDelayNanos(WorkClass.SHORT_READ);
        ClusterMap map = view.getMap();
        if (!map.isPlaced()) {
            return;
        }
        for (RaftGroup group : host.getGroups()) {
            for (Decommission decommission : map.decommissions()) {
                if (decommission.state() == Decommission.State.LOST) {
                    group.declareVoterLost(decommission.nodeName());
                }
            }
            group.setCampaignDelayed(!isWarm || isSlow());
            GroupState state = getState(group);
            long requestCount = requestCounts.applyAsLong(group.getGroupId());
            long currentRate = Math.max(0, requestCount - state.requestCount) * TICKS_PER_SECOND;
            state.requestRate += (currentRate - state.requestRate) / TICKS_PER_SECOND;
            state.requestCount = requestCount;
            boolean canTransfer = group.isLeaderReady()
                    && isPlaced(group)
                    && createReconciler(group).findPreferredLeaderStep().isPresent();
            state.stableLeaderTicks = canTransfer ? state.stableLeaderTicks + 1 : 0;
            if (!state.isStepRunning && findStep(group).isPresent()) {
                runStep(group, state);
            }
        }
    }

    /** A step that fails is chosen again in a later tick. */
    private void runStep(RaftGroup group, GroupState state) {
        long term = group.getTerm();
        state.isStepRunning = true;
        // Leaving a slow leader undoes nothing, and each round trip on its link delays the partition's requests
        // further.
        boolean leavesSlowLeader =
                isSlow() && createReconciler(group).findMembershipStep().isEmpty();
        CompletableFuture<?> mapFetch =
                leavesSlowLeader ? CompletableFuture.completedFuture(null) : view.getTimestamp();
        mapFetch.thenCompose(ignored -> findStep(group)
                        .filter(step -> group.getTerm() == term)
                        .map(step -> probeNextLeader(step.nextLeader())
                                .handle((_, error) -> recordProbe(group, state, error))
                                .thenCompose(mayRun -> {
                                    if (!mayRun) {
                                        return CompletableFuture.<Void>completedFuture(null);
                                    }
                                    LOG.info("Partition {}: {}", group.getGroupId(), step.description());
                                    return step.action().apply(group);
                                }))
                        .orElse(CompletableFuture.completedFuture(null)))
                .whenComplete((ignored, error) -> state.isStepRunning = false);
    }

    /**
     * Returns whether a step may run after its probe ended with {@code error}. The time in which the next leader refuses
     * counts as stable, so the first transfer follows as soon as it accepts.
     */
    private boolean recordProbe(RaftGroup group, GroupState state, @Nullable Throwable error) {
        int delayTicks = getTransferDelayTicks(group);
        int postponedTicks = state.wasRefused && !isSlow() ? getTransferRank(group) * WARM_TRANSFER_TICKS : 0;
        state.wasRefused = error != null && Futures.unwrap(error) instanceof StratagraphException;
        if (state.wasRefused || (error == null && postponedTicks > 0)) {
            state.stableLeaderTicks = state.wasRefused ? delayTicks : delayTicks - postponedTicks;
            return false;
        }
        state.stableLeaderTicks = 0;
        return error == null;
    }

    /** Fails if {@code nodeName} is not null, and refuses leaderships or does not respond in time. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<?> probeNextLeader(@Nullable String nodeName) {
        NodeAddress address = nodeName == null ? null : view.findAddress(nodeName);
        return address == null
                ? CompletableFuture.completedFuture(null)
                : rpc.call(
                        address,
                        MetadataProtocol.PROBE_NEXT_LEADER,
                        null,
                        isSlow() ? MAX_SLOW_LEADER_ROUND_TRIP_NANOS : MAX_TRANSFER_ROUND_TRIP_NANOS);
    }

    private Optional<Step> findStep(RaftGroup group) {
        if (!group.isLeaderReady()
                || !isPlaced(group)
                || !view.getMap().recovery().isMapConfirmed()) {
            return Optional.empty();
        }
        GroupReconciler reconciler = createReconciler(group);
        return reconciler
                .findMembershipStep()
                .or(() -> reconciler
                        .findPreferredLeaderStep()
                        .filter(step -> reconciler.hasSlowLeader()
                                // A new leader would cancel the split.
                                || (getState(group).stableLeaderTicks >= getTransferDelayTicks(group)
                                        && !view.getMap().slots().isSplitting(group.getGroupId()))));
    }

    private int getTransferDelayTicks(RaftGroup group) {
        return STABLE_LEADER_TICKS + getTransferRank(group) * WARM_UP_TICKS;
    }

    /** A group can outlast its entry in the map: until an unconfirmed map is confirmed, and while a step is running. */
    private boolean isPlaced(RaftGroup group) {
        return view.isReady() && view.getMap().findPlacement(group.getGroupId()) != null;
    }

    private int getTransferRank(RaftGroup group) {
        if (!isPlaced(group)) {
            return 0;
        }
        ClusterMap map = view.getMap();
        String target = map.getPlacement(group.getGroupId()).listTargets().getFirst();
        long earlierCount = map.partitions().stream()
                .filter(other -> other.id() < group.getGroupId()
                        && other.listTargets().getFirst().equals(target))
                .count();
        return (int) Math.min(earlierCount, 2);
    }

    private GroupReconciler createReconciler(RaftGroup group) {
        return new GroupReconciler(
                group.getStatus(),
                view.getMap().getPlacement(group.getGroupId()),
                view.getMap().slowNodes());
    }

    private boolean isSlow() {
        return view.getMap().slowNodes().contains(view.getConfig().name());
    }

    private GroupState getState(RaftGroup group) {
        return states.computeIfAbsent(group.getGroupId(), ignored -> new GroupState());
    }
}
