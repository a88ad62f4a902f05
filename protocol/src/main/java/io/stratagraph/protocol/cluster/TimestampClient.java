package io.stratagraph.protocol.cluster;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.MetadataProtocol.Grant;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampResponse;
import io.stratagraph.protocol.cluster.MetadataProtocol.Voter;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Obtains timestamps from the metadata leader, one for all callers that wait.
 *
 * <p>A round asks every replica at once, after its callers arrived. It accepts a leader's grant when a majority of that
 * leader's voters is active and reports no higher term. A leader that was elected before the round began would have
 * raised the term of one of them, so the timestamp is above every timestamp issued before the round. No clock is used.
 */
final class TimestampClient {
    private static final int MAX_ROUNDS_IN_FLIGHT = 4;
    private static final long MIN_ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long MAX_ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterView view;

    /** The callers that no round has been started for. */
    private @Nullable Batch waiting;

    private int batchesInFlight;
    private boolean startScheduled;

    /** The voters of the last grant, which may be ahead of the map. */
    private List<String> knownVoters = List.of();

    private @Nullable String leaderName;
    private long latestTimestamp;

    /** The timestamps of the view's epoch are at least this, and those of earlier epochs are below it. */
    private long epochStartTimestamp;

    TimestampClient(NodeRuntime runtime, ClusterView view) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.view = view;
    }

    CompletableFuture<Long> getTimestampAbove(long floor) {
        if (waiting == null) {
            waiting = new Batch(loop.getNanos() + GIVE_UP_NANOS);
        }
        CompletableFuture<Long> result = new CompletableFuture<>();
        waiting.floor = Math.max(waiting.floor, floor);
        waiting.callers.add(result);
        scheduleStart();
        return result;
    }

    @Nullable
    String getLeaderName() {
        return leaderName;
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
        if (startScheduled || waiting == null || batchesInFlight >= MAX_ROUNDS_IN_FLIGHT) {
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

    private void startBatch() {
        Batch batch = Objects.requireNonNull(waiting);
        waiting = null;
        startScheduled = false;
        batchesInFlight++;
        new Round(batch).start();
    }

    private void finishBatch() {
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
        final long deadlineNanos;
        long floor;
        int failedRoundCount;

        Batch(long deadlineNanos) {
            this.deadlineNanos = deadlineNanos;
        }

        long backOff(long minNanos, long maxNanos) {
            return Math.min(maxNanos, minNanos << Math.min(failedRoundCount / 2, 8));
        }
    }

    private record Reply(String nodeName, TimestampResponse response) {}

    private final class Round {
        private final Batch batch;
        private final List<Reply> replies = new ArrayList<>(5);
        private int outstandingCount;
        private boolean accepted;

        Round(Batch batch) {
            this.batch = batch;
        }

        void start() {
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
            long timeoutNanos = batch.backOff(MIN_ROUND_TIMEOUT_NANOS, MAX_ROUND_TIMEOUT_NANOS);
            for (String name : replicas) {
                NodeAddress address = view.findAddress(name);
                if (address != null) {
                    outstandingCount++;
                    rpc.call(address, MetadataProtocol.GET_TIMESTAMP, request, timeoutNanos)
                            .whenComplete((response, error) -> onResponse(name, response));
                }
            }
            if (outstandingCount == 0) {
                retryRound();
            }
        }

        private void onResponse(String nodeName, @Nullable TimestampResponse response) {
            outstandingCount--;
            if (accepted) {
                return;
            }
            if (response != null) {
                replies.add(new Reply(nodeName, response));
                view.addReplicaHints(response.replicaHints());
                for (Reply reply : replies) {
                    Grant grant = reply.response.grant();
                    if (grant != null && !isSuperseded(grant) && isConfirmed(grant, reply.response.term())) {
                        acceptGrant(reply.nodeName, grant);
                        return;
                    }
                }
                if (response.grant() != null) {
                    knownVoters = listVoterNames(response.grant());
                    view.learnAddresses(response.grant().map());
                }
            }
            if (outstandingCount == 0) {
                retryRound();
            }
        }

        private boolean isConfirmed(Grant grant, long term) {
            int confirmationCount = 0;
            for (Reply reply : replies) {
                for (Voter voter : grant.voters()) {
                    if (reply.response.term() <= term && voter.isActiveIn(reply.nodeName, reply.response)) {
                        confirmationCount++;
                    }
                }
            }
            return confirmationCount > grant.voters().size() / 2;
        }

        private void acceptGrant(String nodeName, Grant grant) {
            accepted = true;
            if (batch.failedRoundCount > 0 && leaderName != null && !leaderName.equals(nodeName)) {
                // The previous leader has failed, and so has probably lost its other partitions too.
                view.getRouter().avoidNode(leaderName);
            }
            leaderName = nodeName;
            knownVoters = listVoterNames(grant);
            latestTimestamp = Math.max(latestTimestamp, grant.timestamp());
            if (changesEpoch(grant)) {
                epochStartTimestamp = grant.timestamp();
            }
            finishBatch();
            if (grant.map() != null) {
                view.install(grant.map(), replies.stream().map(Reply::nodeName).toList());
            }
            // A later round may have installed a newer map. A write under its schema must start above every snapshot of
            // the older schema, or it could commit below a search that relies on an index that the write skips.
            Long timestamp = latestTimestamp;
            for (CompletableFuture<Long> caller : batch.callers) {
                caller.complete(timestamp);
            }
        }

        private void retryRound() {
            batch.failedRoundCount++;
            if (loop.getNanos() - batch.deadlineNanos < 0) {
                loop.schedule(batch.backOff(MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS), new Round(batch)::start);
                return;
            }
            finishBatch();
            StratagraphException error = StratagraphException.retryable(
                    "The metadata partition has no confirmed leader: of voters=%s, only %s answered. `cluster status` says what to do."
                            .formatted(
                                    view.getMetadataCandidates(),
                                    replies.stream().map(Reply::nodeName).toList()));
            batch.callers.forEach(caller -> caller.completeExceptionally(error));
        }
    }
}
