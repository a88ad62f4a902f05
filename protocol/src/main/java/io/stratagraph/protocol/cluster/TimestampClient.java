package io.stratagraph.protocol.cluster;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.MetadataProtocol.Grant;
import io.stratagraph.protocol.cluster.MetadataProtocol.StableRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.StableResponse;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampResponse;
import io.stratagraph.protocol.cluster.MetadataProtocol.Voter;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Obtains timestamps from the metadata leader, one for all callers that wait.
 *
 * <p>A round asks every replica at once, after its callers arrived. It accepts a leader's grant when a majority of that
 * leader's voters is active and reports no higher term. A leader that was elected before the round began would have
 * raised the term of one of them, so the timestamp is above every timestamp issued before the round. No clock is used.
 *
 * <p>After a failed round, the replicas that were silent are also asked through one that responded; see {@link Forwarding}. A round
 * that has timed out still takes responses, since on starved processors every round may time out.
 */
final class TimestampClient {
    /** Without a send interval, this limit is what makes callers share rounds. */
    private static final int MAX_UNPACED_ROUND_COUNT = 4;

    /** With one, a round starts with each frame, even if a round trip takes many intervals. */
    private static final int MAX_PACED_ROUND_COUNT = 32;

    /** After a round that took this much longer than the shortest, unpaced rounds run one at a time, which relieves the leader. */
    private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The shortest round is measured anew after this long, since the latency of the links may have risen. */
    private static final long MIN_ROUND_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A follower with this many late calls is left out of first attempts. Nothing else would limit its queue. */
    private static final int MAX_LATE_CALL_COUNT = 8;

    private static final long MIN_ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long MAX_ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterView view;
    private final StableTimestamps stable;

    /** The callers that no round has been started for. */
    private @Nullable Batch waiting;

    private int batchesInFlight;
    private boolean startScheduled;

    /** The voters of the last grant, which may be ahead of the map. */
    private List<String> knownVoters = List.of();

    /** The replicas that are also asked through {@code relayAddress}, until one responds directly or is not needed. */
    private final Set<String> silentNames = new HashSet<>();

    private @Nullable NodeAddress relayAddress;
    private long lastRoundNanos;

    /** The duration of the shortest recent round with {@code leaderName}, which ended at {@code minRoundEndNanos}. */
    private long minRoundNanos;

    private long minRoundEndNanos;

    /** By replica, the open calls of rounds that were accepted without it. */
    private final Map<String, Integer> lateCallCounts = new HashMap<>();

    private boolean hasLastRoundFailed;

    private @Nullable String leaderName;
    private long latestTimestamp;

    /** The timestamps of the view's epoch are at least this, and those of earlier epochs are below it. */
    private long epochStartTimestamp;

    TimestampClient(NodeRuntime runtime, ClusterView view) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.view = view;
        this.stable = new StableTimestamps(loop, this::publishTimestamp);
    }

    CompletableFuture<Long> getTimestampAbove(long floor) {
        Batch batch = joinBatch();
        batch.floor = Math.max(batch.floor, floor);
        return addCaller(batch.callers);
    }

    /** Returns a fresh timestamp, and limits the lag of the stable one to what this view's commits hide. */
    CompletableFuture<Long> getWriteTimestamp() {
        Batch batch = joinBatch();
        batch.hasWrite = true;
        return addCaller(batch.callers);
    }

    /** Returns a stable timestamp. With {@code isFresh}, it is above every timestamp and commit timestamp from before this call. */
    CompletableFuture<Long> getStableTimestamp(boolean isFresh) {
        Batch batch = joinBatch();
        batch.forbidsLag |= isFresh;
        return addCaller(batch.stableCallers);
    }

    /** Returns a stable timestamp that trails a fresh one by no more than this view's commits hide. */
    CompletableFuture<Long> getRecentStableTimestamp() {
        joinBatch().hasWrite = true;
        return getStableTimestamp(false);
    }

    /** See {@link ClusterView#findProvisionalTimestamp}. A caller waits up to one send interval for its round. */
    boolean mayConfirmLatest() {
        return !hasLastRoundFailed && stable.staysBelowLatest(lastRoundNanos * 3 / 2 + rpc.getSendIntervalNanos());
    }

    StableTimestamps getStableTimestamps() {
        return stable;
    }

    private CompletableFuture<Long> publishTimestamp(long timestamp) {
        Batch batch = joinBatch();
        batch.stableFloor = Math.max(batch.stableFloor, timestamp);
        return getTimestampAbove(timestamp);
    }

    private Batch joinBatch() {
        if (waiting == null) {
            waiting = new Batch(loop.getNanos() + GIVE_UP_NANOS);
        }
        return waiting;
    }

    private CompletableFuture<Long> addCaller(List<CompletableFuture<Long>> callers) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        callers.add(result);
        scheduleStart();
        return result;
    }

    @Nullable
    String getLeaderName() {
        return leaderName;
    }

    /** Calls the leader of the last grant, on the route by which timestamps arrive. */
    <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        String name = Objects.requireNonNull(leaderName);
        return relayAddress != null && silentNames.contains(name)
                ? Forwarding.call(rpc, relayAddress, name, method, request, timeoutNanos)
                : rpc.call(Objects.requireNonNull(view.findAddress(name)), method, request, timeoutNanos);
    }

    boolean hasLastRoundFailed() {
        return hasLastRoundFailed;
    }

    long getLatestTimestamp() {
        return latestTimestamp;
    }

    long getEpochStartTimestamp() {
        return epochStartTimestamp;
    }

    private boolean changesEpoch(Grant grant) {
        return grant.map() != null
                && grant.map().recovery().epoch() != view.getMap().recovery().epoch();
    }

    /** Returns whether a concurrent round has brought a higher timestamp or map version from another epoch. */
    private boolean isSuperseded(Grant grant) {
        return changesEpoch(grant)
                && (grant.timestamp() <= latestTimestamp
                        || Objects.requireNonNull(grant.map()).version()
                                <= view.getMap().version());
    }

    private void scheduleStart() {
        if (startScheduled || waiting == null || batchesInFlight >= getMaxRoundCount()) {
            return;
        }
        startScheduled = true;
        NodeAddress leaderAddress = leaderName == null ? null : view.findAddress(leaderName);
        if (leaderAddress == null) {
            loop.runBeforeFlush(this::startBatch);
        } else {
            rpc.runBeforeSend(leaderAddress, this::startBatch);
        }
    }

    private int getMaxRoundCount() {
        if (lastRoundNanos - minRoundNanos > MAX_QUEUE_DELAY_NANOS && rpc.getSendIntervalNanos() == 0) {
            return 1;
        }
        return rpc.getSendIntervalNanos() == 0 || hasLastRoundFailed ? MAX_UNPACED_ROUND_COUNT : MAX_PACED_ROUND_COUNT;
    }

    private void startBatch() {
        Batch batch = Objects.requireNonNull(waiting);
        waiting = null;
        startScheduled = false;
        batchesInFlight++;
        new Round(batch).start();
    }

    private void endLateCall(String nodeName) {
        lateCallCounts.computeIfPresent(nodeName, (_, count) -> count > 1 ? count - 1 : null);
    }

    private void finishBatch(Batch batch) {
        batch.isFinished = true;
        batchesInFlight--;
        scheduleStart();
    }

    private static List<String> listVoterNames(Grant grant) {
        List<String> names = new ArrayList<>(grant.voters().size());
        for (Voter voter : grant.voters()) {
            names.add(voter.name());
        }
        return names;
    }

    private static final class Batch {
        final List<CompletableFuture<Long>> callers = new ArrayList<>();
        final List<CompletableFuture<Long>> stableCallers = new ArrayList<>();
        final long deadlineNanos;
        long floor;
        long stableFloor;
        boolean hasWrite;
        boolean forbidsLag;
        int failedRoundCount;
        boolean isFinished;

        /** Whether a round has reached a majority and timed out at another replica, which may be a stalled leader. */
        boolean hasStalledMinority;

        Batch(long deadlineNanos) {
            this.deadlineNanos = deadlineNanos;
        }

        long backOff(long minNanos, long maxNanos) {
            return Math.min(maxNanos, minNanos << Math.min(failedRoundCount / 2, 8));
        }
    }

    /** {@code directAddress} is null for a forwarded reply. */
    private record Reply(
            String nodeName, @Nullable NodeAddress directAddress, TimestampResponse response, long stableTimestamp) {}

    private final class Round {
        private final Batch batch;
        private final List<Reply> replies = new ArrayList<>(5);
        private final List<String> unreachedNames = new ArrayList<>(5);
        private final long startNanos = loop.getNanos();
        private boolean hasForwardedReply;
        private boolean hasTimedOut;

        /** One element per open call. */
        private final List<String> outstandingNames = new ArrayList<>(5);

        /** Each ends the wait for one call, which stays open. */
        private final List<Runnable> timeoutActions = new ArrayList<>(5);

        private @Nullable Cancellable timer;
        private boolean accepted;

        Round(Batch batch) {
            this.batch = batch;
        }

        void start() {
            if (batch.isFinished) {
                return;
            }
            Collection<String> replicas = knownVoters;
            if (replicas.isEmpty() || batch.failedRoundCount > 0) {
                replicas = new LinkedHashSet<>(knownVoters);
                replicas.addAll(view.getMetadataCandidates());
            }
            // The latest timestamp matters only to a metadata partition that has lost its reservation.
            TimestampRequest request = new TimestampRequest(
                    Math.max(batch.floor, latestTimestamp),
                    view.getMap().version(),
                    view.getMap().recovery().epoch());
            long timeoutNanos =
                    batch.backOff(Math.max(MIN_ROUND_TIMEOUT_NANOS, 2 * lastRoundNanos), MAX_ROUND_TIMEOUT_NANOS);
            int spareCount = batch.failedRoundCount > 0 ? 0 : (knownVoters.size() - 1) / 2;
            for (String name : replicas) {
                NodeAddress address = view.findAddress(name);
                if (address == null || view.isDecommissioned(name) || (isLateFollower(name) && spareCount-- > 0)) {
                    continue;
                }
                unreachedNames.add(name);
                awaitResponse(name, address, callReplica(address, request));
                if (relayAddress != null && silentNames.contains(name)) {
                    awaitResponse(
                            name,
                            null,
                            Forwarding.call(
                                            rpc,
                                            relayAddress,
                                            name,
                                            MetadataProtocol.GET_TIMESTAMP,
                                            request,
                                            GIVE_UP_NANOS)
                                    .thenApply(StableResponse::withoutLag));
                }
            }
            if (outstandingNames.isEmpty()) {
                retryRound();
            } else {
                timer = loop.schedule(timeoutNanos, this::endWaits);
            }
        }

        private void endWaits() {
            hasTimedOut = true;
            timeoutActions.forEach(Runnable::run);
        }

        /** A repeated round takes the method that every release serves. */
        private CompletableFuture<StableResponse> callReplica(NodeAddress address, TimestampRequest request) {
            if (batch.forbidsLag
                    || batch.failedRoundCount > 0
                    || !view.getMap().featureVersion().hasStableTimestamps()) {
                return rpc.call(address, MetadataProtocol.GET_TIMESTAMP, request, GIVE_UP_NANOS)
                        .thenApply(StableResponse::withoutLag);
            }
            long maxLag = batch.hasWrite ? stable.getWriteLag() : stable.getReadLag();
            return rpc.call(
                    address,
                    MetadataProtocol.GET_STABLE_TIMESTAMP,
                    new StableRequest(request, batch.stableFloor, maxLag),
                    GIVE_UP_NANOS);
        }

        private boolean isLateFollower(String nodeName) {
            return lateCallCounts.getOrDefault(nodeName, 0) >= MAX_LATE_CALL_COUNT && !nodeName.equals(leaderName);
        }

        /** {@code directAddress} is null for a forwarded call. */
        private void awaitResponse(
                String nodeName, @Nullable NodeAddress directAddress, CompletableFuture<StableResponse> call) {
            outstandingNames.add(nodeName);
            CompletableFuture<StableResponse> attempt = new CompletableFuture<>();
            attempt.whenComplete((response, error) -> {
                if (directAddress != null
                        && error != null
                        && (error instanceof CancellationException || ReplicaMonitor.isLinkFailure(error))) {
                    view.reportUnreached(nodeName, directAddress);
                }
                onResponse(nodeName, directAddress, response);
            });
            timeoutActions.add(() -> attempt.cancel(false));
            call.whenComplete((response, error) -> {
                if (error != null) {
                    attempt.completeExceptionally(Futures.unwrap(error));
                } else if (!attempt.complete(response) && !batch.isFinished) {
                    addReply(nodeName, directAddress, response);
                }
            });
        }

        /** A replica that responds on both routes still confirms only once. */
        private boolean hasReplyFrom(String nodeName) {
            for (Reply reply : replies) {
                if (reply.nodeName.equals(nodeName)) {
                    return true;
                }
            }
            return false;
        }

        /** Returns the address at which each replica has responded directly, also after the timeout of the round. */
        private Map<String, NodeAddress> collectReachedAddresses() {
            Map<String, NodeAddress> addressesByName = new HashMap<>();
            for (Reply reply : replies) {
                if (reply.directAddress != null) {
                    addressesByName.put(reply.nodeName, reply.directAddress);
                }
            }
            return addressesByName;
        }

        private List<String> listReachedNames() {
            return replies.stream()
                    .map(Reply::nodeName)
                    .filter(name -> !unreachedNames.contains(name))
                    .sorted()
                    .toList();
        }

        private void onResponse(
                String nodeName, @Nullable NodeAddress directAddress, @Nullable StableResponse response) {
            outstandingNames.remove(nodeName);
            if (outstandingNames.isEmpty() && timer != null) {
                timer.cancel();
            }
            if (response != null && directAddress != null) {
                unreachedNames.remove(nodeName);
                silentNames.remove(nodeName);
            }
            if (accepted) {
                if (response == null) {
                    // A call that has timed out may still be queued there.
                    loop.schedule(MAX_ROUND_TIMEOUT_NANOS, () -> endLateCall(nodeName));
                } else {
                    endLateCall(nodeName);
                }
                return;
            }
            if (!batch.isFinished) {
                addReply(nodeName, directAddress, response);
            }
            if (outstandingNames.isEmpty() && !batch.isFinished) {
                retryRound();
            }
        }

        private void addReply(
                String nodeName, @Nullable NodeAddress directAddress, @Nullable StableResponse stableResponse) {
            if (stableResponse != null && !hasReplyFrom(nodeName)) {
                TimestampResponse response = stableResponse.response();
                hasForwardedReply |= directAddress == null;
                replies.add(new Reply(nodeName, directAddress, response, stableResponse.stableTimestamp()));
                view.addReplicaHints(response.replicaHints());
                for (Reply reply : replies) {
                    Grant grant = reply.response.grant();
                    if (grant != null
                            && !isSuperseded(grant)
                            && isConfirmed(grant, reply.response.term())
                            && !view.isDecommissioned(reply.nodeName)
                            && view.admitsFormat(grant.map())
                            && view.admitsHistory(grant.map())) {
                        acceptGrant(reply.nodeName, grant, reply.stableTimestamp);
                        return;
                    }
                }
                if (response.grant() != null) {
                    knownVoters = listVoterNames(response.grant());
                    view.learnAddresses(response.grant().map());
                }
            }
        }

        private boolean isConfirmed(Grant grant, long term) {
            int confirmationCount = 0;
            for (Reply reply : replies) {
                if (view.isDecommissioned(reply.nodeName)) {
                    continue;
                }
                for (Voter voter : grant.voters()) {
                    if (reply.response.term() <= term && voter.isActiveIn(reply.nodeName, reply.response)) {
                        confirmationCount++;
                    }
                }
            }
            return confirmationCount > grant.voters().size() / 2;
        }

        private void acceptGrant(String nodeName, Grant grant, long grantedStableTimestamp) {
            accepted = true;
            outstandingNames.forEach(name -> lateCallCounts.merge(name, 1, Integer::sum));
            hasLastRoundFailed = false;
            view.onLeaderConfirmed();

            lastRoundNanos = Math.min(loop.getNanos() - startNanos, MAX_ROUND_TIMEOUT_NANOS);
            if (!hasForwardedReply) {
                silentNames.clear();
            }
            if (batch.failedRoundCount > 0 && leaderName != null && !leaderName.equals(nodeName)) {
                // The previous leader has failed, and so has probably lost its other partitions too.
                view.getRouter().avoidNode(leaderName);
            }
            if (!nodeName.equals(leaderName)
                    || lastRoundNanos <= minRoundNanos
                    || loop.getNanos() - minRoundEndNanos > MIN_ROUND_LIFETIME_NANOS) {
                minRoundNanos = lastRoundNanos;
                minRoundEndNanos = loop.getNanos();
            }
            leaderName = nodeName;
            knownVoters = listVoterNames(grant);
            latestTimestamp = Math.max(latestTimestamp, grant.timestamp());
            stable.acceptGrant(grant.timestamp(), grantedStableTimestamp, lastRoundNanos);
            if (changesEpoch(grant)) {
                epochStartTimestamp = grant.timestamp();
            }
            finishBatch(batch);
            if (grant.map() != null) {
                view.install(grant.map(), collectReachedAddresses());
            }
            // A later round may have installed a newer map. A write under its schema must start above every snapshot of
            // the older schema, or it could commit below a search that relies on an index that the write skips.
            Long timestamp = latestTimestamp;
            Long stableTimestamp = stable.getStableTimestamp();
            stable.resumeWaiters();
            for (CompletableFuture<Long> caller : batch.stableCallers) {
                caller.complete(stableTimestamp);
            }
            for (CompletableFuture<Long> caller : batch.callers) {
                caller.complete(timestamp);
            }
        }

        private void retryRound() {
            List<String> reachedNames = listReachedNames();
            if (!reachedNames.isEmpty()) {
                silentNames.addAll(unreachedNames);
                relayAddress = view.findAddress(reachedNames.get(batch.failedRoundCount % reachedNames.size()));
            }
            hasLastRoundFailed = true;
            batch.failedRoundCount++;
            batch.hasStalledMinority |= hasTimedOut && 2 * reachedNames.size() > knownVoters.size();
            long overdueNanos = loop.getNanos() - batch.deadlineNanos;
            if (overdueNanos >= 0) {
                view.notifyDecommissionedNodes();
            }
            if (overdueNanos < (batch.hasStalledMinority ? PartitionRoute.MAX_ELECTION_DELAY_NANOS : 0)) {
                loop.schedule(batch.backOff(MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS), new Round(batch)::start);
                return;
            }
            finishBatch(batch);
            StratagraphException error = StratagraphException.retryable(
                    "The metadata partition has no confirmed leader: of voters=%s, only %s responded. `cluster status` says what to do.%s"
                            .formatted(
                                    view.getMetadataCandidates(),
                                    replies.stream().map(Reply::nodeName).toList(),
                                    view.describeIgnoredVoters()));
            batch.stableCallers.forEach(caller -> caller.completeExceptionally(error));
            batch.callers.forEach(caller -> caller.completeExceptionally(error));
        }
    }
}
