package io.stratagraph.raft.host;

import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.core.Leader;
import io.stratagraph.raft.core.Message;
import io.stratagraph.raft.core.Timing;
import io.stratagraph.raft.host.RaftMethods.MessageBatch;
import io.stratagraph.raft.host.RaftMethods.SnapshotChunk;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import io.stratagraph.raft.wal.GroupLog;
import io.stratagraph.raft.wal.LogDamagedException;
import io.stratagraph.raft.wal.WriteAheadLog;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcPeer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives the replicas of a node. Events only mark groups; at the end of the loop iteration {@link #flush} applies
 * committed entries, sends one batch per peer and starts one sync for all groups.
 *
 * <p>Any exception from a replica, the log or a state machine takes the node out of service: it must not continue with
 * a state that may differ from that of its peers.
 */
public final class DefaultRaftHost implements RaftHost {
    /** Under load, syncs and rounds of appends keep these distances; see journal/write-ahead-log.md. */
    private static final long SYNC_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long APPEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int CHECKPOINT_REQUEST_TICKS = 20;
    private static final int OVERLOAD_TICKS_PER_STALL_TICK = 3;

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final String nodeName;
    private final RaftOptions options;
    private final PeerTransport transport;
    private final StallMonitor stallMonitor;
    private final Pacer syncPacer;
    private final Pacer appendPacer;
    private final RaftMetrics metrics;
    private final TreeMap<Integer, HostedGroup> groups = new TreeMap<>();
    private final ArrayDeque<HostedGroup> groupsToFlush = new ArrayDeque<>();
    private final WriteAheadLog writeAheadLog;
    private final Cancellable timer;

    private long tickCount;
    private boolean isFlushScheduled;
    private boolean isStopped;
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
        this.stallMonitor = new StallMonitor(loop.getNanos());
        this.syncPacer = new Pacer(loop, SYNC_INTERVAL_NANOS, this::scheduleFlush);
        this.appendPacer = new Pacer(loop, APPEND_INTERVAL_NANOS, this::scheduleFlush);
        this.metrics = new RaftMetrics(runtime.getMeterRegistry());
        try {
            this.writeAheadLog = new WriteAheadLog(
                    runtime.getDisk(), options.maxSegmentBytes(), this::scheduleFlush, this::failNode);
        } catch (LogDamagedException e) {
            failNode(e);
            throw e;
        }
        this.timer = loop.scheduleRepeating(Timing.TICK_NANOS, () -> runGuarded(this::tick));
        rpc.registerOneWay(RaftMethods.DELIVER, (peer, batch) -> runGuarded(() -> receiveBatch(peer, batch)));
        rpc.register(RaftMethods.OFFER_SNAPSHOT, (peer, offer) -> receiveOffer(offer));
        rpc.register(RaftMethods.WRITE_SNAPSHOT, (peer, chunk) -> receiveChunk(chunk));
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
    public List<Integer> getStoredGroupIds() {
        return writeAheadLog.getGroupLogs().stream()
                .filter(log -> log.getLastIndex() > 0)
                .map(GroupLog::getGroupId)
                .toList();
    }

    @Override
    public void removeGroup(int groupId) {
        GroupLog log = writeAheadLog.getGroupLog(groupId);
        HostedGroup group = groups.remove(groupId);
        if (group != null) {
            group.close();
        }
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

    void enqueueMessage(String receiver, Message message) {
        transport.enqueue(receiver, message);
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

    int getOverloadTicks(String peerName) {
        return OVERLOAD_TICKS_PER_STALL_TICK
                * Math.max(stallMonitor.getStallTicks(), transport.getStallTicks(peerName));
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
        while (!groupsToFlush.isEmpty() && !isStopped) {
            groupsToFlush.removeFirst().flush(options.cacheBytesPerGroup());
        }
        if (isStopped) {
            return;
        }
        if (hasEntriesToSend() && appendPacer.tryAcquire()) {
            sendEntries();
        }
        transport.flush(stallMonitor.getStallTicks());
        if (writeAheadLog.canStartSync() && syncPacer.tryAcquire()) {
            metrics.countSync();
            writeAheadLog.startSync();
        }
        isFlushScheduled = false;
    }

    private boolean hasEntriesToSend() {
        for (HostedGroup group : groups.values()) {
            Leader leader = group.getReplica().getLeader();
            if (leader != null && leader.hasEntriesToSend()) {
                return true;
            }
        }
        return false;
    }

    private void sendEntries() {
        for (HostedGroup group : groups.values()) {
            Leader leader = group.getReplica().getLeader();
            if (leader != null) {
                leader.sendEntries();
                if (leader.hasEntriesToSend()) {
                    loop.schedule(APPEND_INTERVAL_NANOS, this::scheduleFlush);
                }
            }
        }
    }

    private void tick() {
        tickCount++;
        stallMonitor.onTick(tickCount, loop.getNanos());
        for (HostedGroup group : List.copyOf(groups.values())) {
            group.tick(tickCount % Timing.HEARTBEAT_TICKS == 0);
        }
        boolean isCheckpointTick = tickCount % CHECKPOINT_REQUEST_TICKS == 0;
        long position = writeAheadLog.findDropPosition(options.retainedLogBytes());
        if (position > 0) {
            long forcedPosition = writeAheadLog.findDropPosition(options.maxRetainedLogBytes());
            List.copyOf(groups.values()).forEach(group -> group.compactLog(position, forcedPosition, isCheckpointTick));
        }
        if (isCheckpointTick) {
            metrics.update(getGroups(), writeAheadLog.getByteCount());
        }
    }

    private void receiveBatch(RpcPeer connection, MessageBatch batch) {
        if (transport.acceptBatch(connection, batch)) {
            for (Message message : batch.messages()) {
                HostedGroup group = groups.get(message.groupId());
                if (group != null) {
                    group.receive(batch.sender(), message);
                }
            }
        }
    }

    private CompletableFuture<Boolean> receiveOffer(SnapshotOffer offer) {
        return callGroup(offer.groupId(), group -> CompletableFuture.completedFuture(group.onSnapshotOffer(offer)));
    }

    private CompletableFuture<Boolean> receiveChunk(SnapshotChunk chunk) {
        return callGroup(chunk.groupId(), group -> group.onSnapshotChunk(chunk));
    }

    private CompletableFuture<Boolean> callGroup(
            int groupId, Function<HostedGroup, CompletableFuture<Boolean>> request) {
        HostedGroup group = groups.get(groupId);
        return group == null || isStopped
                ? CompletableFuture.completedFuture(false)
                : failNodeOnError(Futures.callSafely(() -> request.apply(group)));
    }

    private void onInboundClosed(long connectionId) {
        for (String peerName : transport.findSenders(connectionId)) {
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
