package io.stratagraph.raft.host;

import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.core.Message;
import io.stratagraph.raft.core.Timing;
import io.stratagraph.raft.host.RaftMethods.Envelope;
import io.stratagraph.raft.host.RaftMethods.SnapshotFragment;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import io.stratagraph.raft.wal.GroupLog;
import io.stratagraph.raft.wal.LogDamagedException;
import io.stratagraph.raft.wal.LogLayout;
import io.stratagraph.raft.wal.WriteAheadLog;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives the replicas of one loop. Events only mark groups; at the end of the loop iteration {@link #flush} sends their
 * responses and starts one sync for all of them. The {@link ReplicationPacer} delays syncs and appends, and
 * both are built only when they are due, so they hold as many commands as possible.
 *
 * <p>Any exception from a replica, the log or a state machine takes the node out of service: it must not continue with
 * a state that may differ from that of its peers.
 */
public final class DefaultRaftHost implements RaftHost {

    private static final long RECENT_SYNC_NANOS = 10 * Timing.TICK_NANOS;
    private static final int CHECKPOINT_REQUEST_TICKS = 20;
    private static final int RECORD_RENEWAL_TICKS = 100;
    private static final int OVERLOAD_TICKS_PER_STALL_TICK = 3;

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final String nodeName;
    private final RaftOptions options;
    private final PeerTransport transport;
    private final StallMonitor stallMonitor;
    private final AbsenceMonitor absenceMonitor;
    private final ReplicationPacer pacer;
    private final ArrayDeque<Runnable> proposalTasks = new ArrayDeque<>();
    private final Set<String> appendReceivers = new TreeSet<>();
    private final RaftMetrics metrics;
    private final RestartRecords restartRecords;
    private final TreeMap<Integer, HostedGroup> groups = new TreeMap<>();
    private final ArrayDeque<HostedGroup> groupsToFlush = new ArrayDeque<>();
    private final WriteAheadLog writeAheadLog;
    private final LogAging aging;
    private final Cancellable timer;

    private long tickCount;
    private boolean isFlushScheduled;
    private boolean isStopped;
    private long syncStartNanos;
    private long syncEndNanos;
    private long lastSyncDurationNanos;
    private boolean isSyncAwaited;
    private boolean isClosed;

    /**
     * Recovers the write-ahead log from the runtime's disk (files {@code wal-*}) and registers the RPC handlers.
     *
     * @param address where other nodes reach this one
     * @param addressResolver maps a node name to its address, or to null if it is unknown; an address that a peer
     *     reports in its own messages takes precedence
     */
    public DefaultRaftHost(
            NodeRuntime runtime,
            String nodeName,
            NodeAddress address,
            Function<String, @Nullable NodeAddress> addressResolver,
            RaftOptions options) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.nodeName = nodeName;
        this.options = options;
        Rpc rpc = runtime.getRpc();
        this.transport = new PeerTransport(rpc, nodeName, address, addressResolver);
        this.restartRecords = new RestartRecords(runtime, nodeName);
        this.stallMonitor = new StallMonitor(loop.getNanos());
        this.absenceMonitor = new AbsenceMonitor(runtime.getEpochMillis());
        // Of several loops, one runs only the metadata partition.
        this.pacer = new ReplicationPacer(
                loop,
                Math.max(1, runtime.getLoopRuntimes().size() - 1),
                rpc::getSendIntervalNanos,
                this::scheduleFlush);
        this.metrics = new RaftMetrics(runtime.getMeterRegistry(), runtime.getLoopIndex());
        try {
            this.writeAheadLog = new WriteAheadLog(
                    new LogLayout(runtime.getDisk()).getLogFiles(runtime.getLoopIndex()),
                    options.maxSegmentBytes(),
                    this::scheduleFlush,
                    this::failNode);
        } catch (LogDamagedException e) {
            failNode(e);
            throw e;
        }
        this.aging = new LogAging(writeAheadLog, options.maxEntryAge(), loop.getNanos());
        this.timer = loop.scheduleRepeating(Timing.TICK_NANOS, () -> runGuarded(this::tick));
        rpc.registerOneWay(RaftMethods.DELIVER, (peer, envelope) -> runGuarded(() -> receiveMessage(peer, envelope)));
        rpc.register(RaftMethods.OFFER_SNAPSHOT, (peer, offer) -> receiveOffer(offer));
        rpc.register(RaftMethods.WRITE_SNAPSHOT, (peer, fragment) -> receiveFragment(fragment));
        rpc.addInboundCloseListener(this::onInboundClosed);
        rpc.addOutboundCloseListener(transport::onOutboundClosed);
    }

    @Override
    public RaftGroup openGroup(int groupId, List<String> initialVoters, StateMachine stateMachine) {
        if (groups.containsKey(groupId)) {
            throw new IllegalStateException("Group %d is already open on node %s".formatted(groupId, nodeName));
        }
        HostedGroup group = new HostedGroup(
                this, runtime, nodeName, writeAheadLog.getGroupLog(groupId), initialVoters, stateMachine);
        groups.put(groupId, group);
        runtime.getRpc().bindPartition(groupId);
        return group;
    }

    @Override
    public @Nullable RaftGroup getGroup(int groupId) {
        return groups.get(groupId);
    }

    @Override
    public List<RaftGroup> getGroups() {
        return List.copyOf(groups.values());
    }

    @Override
    public long getSyncAgeNanos() {
        long nowNanos = loop.getNanos();
        return Math.max(
                writeAheadLog.isSyncing() ? nowNanos - syncStartNanos : 0,
                nowNanos - syncEndNanos < RECENT_SYNC_NANOS ? lastSyncDurationNanos / 2 : 0);
    }

    @Override
    public List<Integer> getStoredGroupIds() {
        return writeAheadLog.getGroupLogs().stream()
                .filter(log -> log.getLastIndex() > 0)
                .map(GroupLog::getGroupId)
                .toList();
    }

    @Override
    public void removeGroup(int groupId) {
        HostedGroup group = groups.remove(groupId);
        if (group != null) {
            group.close();
        }
        restartRecords.writeRecord(groupId, null);
        GroupLog log = writeAheadLog.getGroupLog(groupId);
        log.discard(group == null ? log.getBaseIndex() : group.getReplica().getCommitIndex());
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            isStopped = true;
            timer.cancel();
            List.copyOf(groups.values()).forEach(HostedGroup::close);
            writeAheadLog.close();
        }
    }

    void sendMessage(String receiver, Message message) {
        if (!isStopped) {
            transport.send(receiver, message, stallMonitor.getStallTicks());
        }
    }

    void enqueueApplyTask(Runnable task) {
        loop.execute(WorkClass.APPLY, () -> runGuarded(task));
    }

    /** Returns one group's share of the loop's memory. It bounds the group's unapplied entries, and its cached ones. */
    long getGroupMemoryBytes() {
        return runtime.getMemoryPool().getLimitBytes() / (2L * Math.max(1, groups.size()));
    }

    /** See {@link RaftGroup#runBeforeReplication}. */
    void enqueueProposalTask(Runnable task) {
        proposalTasks.add(task);
        scheduleFlush();
    }

    /** Has every leader send an append to {@code receiver} when appends are next due. */
    void requestAppends(String receiver) {
        appendReceivers.add(receiver);
        scheduleFlush();
    }

    void enqueueFlush(HostedGroup group) {
        groupsToFlush.add(group);
        scheduleFlush();
    }

    @Nullable
    NodeAddress getAddress(String peerName) {
        return transport.getAddress(peerName);
    }

    /** A follower's own stalls say nothing about its leader, and must not delay the election of the next. */
    int getOverloadTicks(int peerStallTicks, boolean isLeader) {
        return OVERLOAD_TICKS_PER_STALL_TICK * Math.max(isLeader ? stallMonitor.getStallTicks() : 0, peerStallTicks);
    }

    RestartRecords getRestartRecords() {
        return restartRecords;
    }

    RaftMetrics getMetrics() {
        return metrics;
    }

    <T> CompletableFuture<T> failNodeOnError(CompletableFuture<T> future) {
        return future.whenComplete((ignored, error) -> {
            if (error != null) {
                failNode(Futures.unwrap(error));
            }
        });
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.runBeforeFlush(() -> runGuarded(this::flush));
        }
    }

    private void flush() {
        flushGroups();
        if (isSyncAwaited && !writeAheadLog.isSyncing()) {
            isSyncAwaited = false;
            syncEndNanos = loop.getNanos();
            lastSyncDurationNanos = syncEndNanos - syncStartNanos;
            pacer.onSyncCompleted();
        }
        boolean hasProposals = !proposalTasks.isEmpty();
        boolean isSyncDue = (writeAheadLog.canStartSync() || (hasProposals && !isSyncAwaited)) && pacer.tryStartSync();
        boolean areAppendsDue = (hasProposals || !appendReceivers.isEmpty()) && pacer.trySendAppends();
        while ((isSyncDue || areAppendsDue) && !proposalTasks.isEmpty() && !isStopped) {
            proposalTasks.removeFirst().run();
            flushGroups();
        }
        if (isStopped) {
            return;
        }
        isFlushScheduled = false;
        if (areAppendsDue) {
            appendReceivers.forEach(this::sendEntries);
            appendReceivers.clear();
        }
        if (isSyncDue && writeAheadLog.canStartSync()) {
            metrics.countSync();
            syncStartNanos = loop.getNanos();
            isSyncAwaited = true;
            pacer.onSyncStarted(writeAheadLog.getBufferedBytes());
            writeAheadLog.startSync();
        }
    }

    private void flushGroups() {
        while (!groupsToFlush.isEmpty() && !isStopped) {
            groupsToFlush.removeFirst().flush(Math.min(options.cacheBytesPerGroup(), getGroupMemoryBytes()));
        }
    }

    private void sendEntries(String receiver) {
        for (HostedGroup group : groups.values()) {
            group.sendEntries(receiver);
        }
    }

    private void tick() {
        tickCount++;
        transport.tick();
        stallMonitor.onTick(tickCount, loop.getNanos());
        absenceMonitor.onTick(runtime.getEpochMillis());
        if (absenceMonitor.hasSkippedTime() && !hasOtherVoter()) {
            absenceMonitor.onConnectionsIntact();
        }
        if (tickCount % RECORD_RENEWAL_TICKS == 0 && !absenceMonitor.hasSkippedTime()) {
            groups.keySet().forEach(restartRecords::renewRecord);
        }
        transport.forEachSenderInTransit((sender, sendTimeMicros) ->
                groups.values().forEach(group -> group.onMessageInTransit(sender, sendTimeMicros)));
        for (HostedGroup group : List.copyOf(groups.values())) {
            group.tick(tickCount % Timing.HEARTBEAT_TICKS == 0);
        }
        boolean isCheckpointTick = tickCount % CHECKPOINT_REQUEST_TICKS == 0;
        long expiredPosition = isCheckpointTick ? aging.findExpiredPosition(runtime.getEpochMillis()) : 0;
        long position = Math.max(
                writeAheadLog.findDropPosition(options.retainedLogBytes()),
                Math.max(expiredPosition, aging.pollAgedPosition(loop.getNanos())));
        if (position > 0) {
            long rebuildPosition = writeAheadLog.findDropPosition(getFreeBytesPerLog());
            long forcedPosition =
                    Math.max(rebuildPosition, writeAheadLog.findDropPosition(options.maxRetainedLogBytes()));
            List.copyOf(groups.values())
                    .forEach(group -> group.compactLog(position, forcedPosition, rebuildPosition, isCheckpointTick));
            if (isCheckpointTick && (forcedPosition > 0 || expiredPosition > 0)) {
                // Frees the files even if no write follows.
                writeAheadLog.dropUnusedSegments();
            }
        }
        if (isCheckpointTick) {
            metrics.update(getGroups(), writeAheadLog.getByteCount());
        }
    }

    /** Learners do not count: after an accepted loss, they may be the lost nodes. */
    private boolean hasOtherVoter() {
        return groups.values().stream()
                .flatMap(group -> group.getConfiguration().voters().stream())
                .anyMatch(voter -> !voter.equals(nodeName));
    }

    /** The node's logs grow for a follower only until they equal the free space. */
    private long getFreeBytesPerLog() {
        return runtime.getDisk().getFreeBytes() / runtime.getLoopRuntimes().size();
    }

    private void receiveMessage(RpcPeer connection, Envelope envelope) {
        if (transport.isKnownConnection(envelope.sender(), connection)) {
            absenceMonitor.onConnectionsIntact();
        } else if (absenceMonitor.onMessageOfNewConnection(runtime.getEpochMillis())) {
            List.copyOf(groups.values()).forEach(HostedGroup::distrustState);
        }
        HostedGroup group = groups.get(envelope.message().groupId());
        if (transport.acceptEnvelope(connection, envelope)
                && group != null
                && admitsFormat(envelope.featureVersion())) {
            group.receive(envelope.sender(), envelope.stallTicks(), envelope.message());
        }
    }

    private CompletableFuture<Boolean> receiveOffer(SnapshotOffer offer) {
        return callGroup(
                offer.groupId(),
                group -> CompletableFuture.completedFuture(
                        admitsFormat(offer.featureVersion()) && group.onSnapshotOffer(offer)));
    }

    private boolean admitsFormat(int featureVersion) {
        return runtime.getRpc().getMembership().getFormatGate().tryAdmit(featureVersion);
    }

    private CompletableFuture<Boolean> receiveFragment(SnapshotFragment fragment) {
        return callGroup(fragment.groupId(), group -> group.onSnapshotFragment(fragment));
    }

    private CompletableFuture<Boolean> callGroup(
            int groupId, Function<HostedGroup, CompletableFuture<Boolean>> request) {
        HostedGroup group = groups.get(groupId);
        return group == null || isStopped
                ? CompletableFuture.completedFuture(false)
                : failNodeOnError(Futures.callSafely(() -> request.apply(group)));
    }

    private void onInboundClosed(long connectionId) {
        for (String peerName : transport.onInboundClosed(connectionId)) {
            groups.values().forEach(group -> group.getReplica().onConnectionClosed(peerName));
        }
    }

    private void runGuarded(Runnable task) {
        if (!isStopped) {
            try {
                task.run();
            } catch (RuntimeException e) {
                failNode(e);
            }
        }
    }

    private void failNode(Throwable error) {
        if (!isStopped) {
            isStopped = true;
            runtime.failNode("Replication failed on node %s: %s".formatted(nodeName, error.getMessage()), error);
        }
    }
}
