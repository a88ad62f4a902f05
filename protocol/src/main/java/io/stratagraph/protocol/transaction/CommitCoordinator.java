package io.stratagraph.protocol.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRoute;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.transaction.TransactionMethods.ConfirmRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.MemoryPool;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Commits transactions in one replication round, and keeps no state that recovery needs.
 *
 * <p>It sends {@code prepare} to all participants at once and decides by the rule of {@link VoteTally}. It reports the
 * decision and then forwards it to the prepared participants. Without a {@link Witness} it never aborts on its own: when a prepare has no response,
 * it fences that participant, as {@link TransactionRecovery} would, and reports an unknown outcome if that fails too.
 *
 * <p>A transaction that dies at the read lock of an older one is prepared again with its first attempt timestamp. It thereby
 * becomes older than every reader, and may wait. To a participant, such a prepare is like one that was delayed.
 *
 * <p>A commit is reported once the stable timestamp includes it.
 */
public final class CommitCoordinator {
    /** Short enough that the keys of a silent coordinator are released within a second. */
    private static final int BASE_RECOVERY_DELAY_MILLIS = 600;

    /** Large transactions take longer to prepare, so each millisecond of extra delay covers this many mutations. */
    private static final int MUTATIONS_PER_DELAY_MILLI = 4;

    /** Beyond {@link #BASE_DELAY_BYTES}, it also covers a transfer to the leader and on to its followers, each at 50 Mbit/s. */
    private static final int BYTES_PER_DELAY_MILLI = 3 << 10;

    private static final int BASE_DELAY_BYTES = 512 << 10;

    private static final long BASE_PREPARE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MAX_WINDOW_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Limits the attempts with one timestamp, well within {@link PrepareRecord#getMaxSearchCommitTimestamp}. */
    private static final long READ_LOCK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Larger transactions bypass the {@link PrepareWindow}s. They are few, and a leader limits them by their bytes. */
    private static final int MAX_SMALL_MUTATION_COUNT = 256;

    /** The remaining time divided by this is reserved for a fence, which needs a replication round as a prepare does. */
    private static final int FENCE_TIME_DIVISOR = 4;

    private static final long MAX_FENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long INTENTS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final CompletableFuture<List<IntentBatch>> NO_INTENTS = CompletableFuture.completedFuture(List.of());

    private static final CommitResult UNPUBLISHED_COMMIT = new CommitResult.Unknown(
            "The write was applied, but reads may not see it yet: the metadata partition did not respond within the timeout");

    private final EventLoop loop;

    private final MemoryPool memoryPool;
    private final ClusterView view;
    private final PartitionRouter router;
    private final TransactionRecovery recovery;
    private final CommitLatency latency = new CommitLatency();

    /** By partition. */
    private final Int2ObjectMap<PrepareWindow> windows = new Int2ObjectOpenHashMap<>();

    public CommitCoordinator(NodeRuntime runtime, ClusterView view) {
        this.loop = runtime.getLoop();

        this.memoryPool = runtime.getMemoryPool();
        this.view = view;
        this.router = view.getRouter();
        this.recovery = new TransactionRecovery(view);
    }

    /**
     * Commits at the snapshot of {@code request}, or aborts. The future never fails.
     *
     * <p>Participants keep outcomes for some seconds from the view's latest timestamp. The caller of a transaction that
     * has been open for that long first obtains a new timestamp, or the result may be unknown.
     */
    public CompletableFuture<CommitResult> commit(CommitRequest request) {
        return startCommit(request, null);
    }

    /**
     * Like {@link #commit}, in two rounds: the prepares, and then {@code check} and the commit at a {@link Witness}. An abort is reported
     * only when every participant has voted, so the caller may prepare the same keys again at once. Needs feature version 4.
     */
    public CompletableFuture<CommitResult> commitAfterCheck(CommitRequest request, CommitCheck check) {
        return startCommit(request, check);
    }

    /** Returns how many serving partitions have no mutation or read condition of {@code request}. */
    public int countPartitionsWithoutKeys(CommitRequest request) {
        return view.getMap().slots().getServingCount()
                - groupByPartition(request).size();
    }

    /** Like {@link #commit} for a request without mutations, which that would skip. Its participants record it, and no change feed does. */
    public CompletableFuture<CommitResult> commitConditions(CommitRequest request) {
        return commitWithinWindows(request, null, loop.getNanos());
    }

    private CompletableFuture<CommitResult> startCommit(CommitRequest request, @Nullable CommitCheck check) {
        if (request.mutations().isEmpty()) {
            return CompletableFuture.completedFuture(new CommitResult.Committed(request.startTimestamp(), NO_INTENTS));
        }
        return commitWithinWindows(
                request,
                check,
                loop.getNanos() + Math.min(MAX_WINDOW_WAIT_NANOS, (request.deadlineNanos() - loop.getNanos()) / 2));
    }

    private CompletableFuture<CommitResult> commitWithinWindows(
            CommitRequest request, @Nullable CommitCheck check, long waitDeadlineNanos) {
        long nowNanos = loop.getNanos();
        if (request.deadlineNanos() - nowNanos <= latency.estimateUpperBoundNanos(nowNanos, FENCE_TIME_DIVISOR)) {
            // A refusal is final, whereas a prepare without a response by the deadline has an unknown outcome.
            return refuseCommit("Too little of the request's timeout is left to commit it");
        }
        Map<Integer, Share> shares = groupByPartition(request);
        if (!request.searches().isEmpty()) {
            view.getMap()
                    .slots()
                    .listServingPartitions()
                    .forEach(partition -> shares.computeIfAbsent(partition, _ -> new Share()));
        }
        for (int partition : shares.keySet()) {
            // A prepare record that cannot be decided would block the readers of the healthy participants.
            PartitionRoute route = router.getRoute(partition);
            if ((shares.size() > 1 || check != null) && route.isLeaderInDoubt()) {
                return router.isKnownLeaderless(partition)
                        ? refuseLeaderless(partition)
                        : router.probeLeader(partition, waitDeadlineNanos)
                                .thenCompose(hasLeader -> hasLeader
                                        ? commitWithinWindows(request, check, waitDeadlineNanos)
                                        : refuseLeaderless(partition));
            }
            if (!route.tryAdmitLeaderCall()) {
                return refuseLeaderless(partition);
            }
            if (request.mutations().size() <= MAX_SMALL_MUTATION_COUNT
                    && getWindow(partition).isFull()) {
                return getWindow(partition)
                        .waitForCapacity(waitDeadlineNanos - nowNanos)
                        .thenCompose(hasCapacity -> hasCapacity
                                ? commitWithinWindows(request, check, waitDeadlineNanos)
                                : refuseWithoutRetry(
                                        partition,
                                        "Partition=%d is overloaded: it has too many writes queued"
                                                .formatted(partition)));
            }
        }
        Witness witness = check == null ? null : Witness.choose(view, shares.keySet(), check, loop.getRandom());
        if (check != null && witness == null) {
            return refuseCommit("No partition outside the transaction has a leader");
        }
        Map<Integer, ShareEncoder.EncodedShare> encodedShares = new TreeMap<>();
        try {
            ShareEncoder encoder =
                    new ShareEncoder(request, countRecordedShares(request, shares), memoryPool.getMaxBytes());
            shares.forEach((partition, share) ->
                    encodedShares.put(partition, encoder.encodeShare(partition, share.mutations, share.conditions)));
        } catch (StratagraphException e) {
            return CompletableFuture.completedFuture(
                    new CommitResult.Aborted(AbortReason.TOO_LARGE, e.getDetail(), null));
        }
        return startAttempt(
                request,
                encodedShares,
                witness,
                Math.max(request.startTimestamp(), view.getLatestTimestamp()),
                nowNanos);
    }

    /** Returns how many feed logs get a share, or 0 if the shares do not record that. */
    private int countRecordedShares(CommitRequest request, Map<Integer, Share> shares) {
        return request.origin() != null && view.getMap().featureVersion().hasShareCounts()
                ? (int) shares.values().stream()
                        .filter(share -> !share.mutations.isEmpty())
                        .count()
                : 0;
    }

    private CompletableFuture<CommitResult> startAttempt(
            CommitRequest request,
            Map<Integer, ShareEncoder.EncodedShare> shares,
            @Nullable Witness witness,
            long attemptTimestamp,
            long firstAttemptNanos) {
        OptionalLong id = view.allocateTransactionId();
        if (id.isEmpty()) {
            return refuseCommit("The front server's latest timestamp has no transaction id left");
        }
        Attempt attempt =
                new Attempt(request, new TransactionKey(id.getAsLong(), attemptTimestamp), shares.keySet(), witness);
        attempt.prepare(shares);
        return attempt.result.thenCompose(result -> {
            if (!(result instanceof CommitResult.Aborted abort) || abort.reason() != AbortReason.READ_LOCKED) {
                return publishResult(attempt.result, request.deadlineNanos());
            }
            CommitResult conflict =
                    new CommitResult.Aborted(AbortReason.CONFLICT, abort.message(), abort.failedCondition());
            return waitForNextAttempt(attempt, firstAttemptNanos)
                    .thenCompose(canRepeat -> canRepeat
                            ? startAttempt(request, shares, witness, attemptTimestamp, firstAttemptNanos)
                            : CompletableFuture.completedFuture(conflict));
        });
    }

    /** Delays the completed {@code future} until every later snapshot includes its commit. */
    private CompletableFuture<CommitResult> publishResult(CompletableFuture<CommitResult> future, long deadlineNanos) {
        CommitResult result = future.resultNow();
        if (result instanceof CommitResult.Committed committed) {
            CompletableFuture<Boolean> isStable = view.publishCommit(committed.commitTimestamp(), deadlineNanos);
            return isStable.getNow(false)
                    ? future
                    : isStable.thenApply(isPublished -> isPublished ? result : UNPUBLISHED_COMMIT);
        }

        return future;
    }

    /** Returns whether {@code aborted} may be repeated now. Every participant must have the decision first, or the two attempts would conflict. */
    private CompletableFuture<Boolean> waitForNextAttempt(Attempt aborted, long firstAttemptNanos) {
        long timeoutNanos =
                Math.min(READ_LOCK_TIMEOUT_NANOS, (aborted.request.deadlineNanos() - firstAttemptNanos) / 4);
        long elapsedNanos = loop.getNanos() - firstAttemptNanos;
        CompletableFuture<Boolean> canRepeat = new CompletableFuture<>();
        Cancellable timeout = loop.schedule(Math.max(0, timeoutNanos - elapsedNanos), () -> canRepeat.complete(false));
        loop.schedule(
                elapsedNanos / 2,
                () -> aborted.hasOnlyReadLockRejections.thenAccept(isValid -> {
                    timeout.cancel();
                    canRepeat.complete(isValid);
                }));
        return canRepeat;
    }

    private static CompletableFuture<CommitResult> refuseCommit(String message) {
        return CompletableFuture.completedFuture(new CommitResult.Aborted(AbortReason.UNAVAILABLE, message, null));
    }

    private CompletableFuture<CommitResult> refuseLeaderless(int partition) {
        return router.getRoute(partition).isOutageProlonged()
                ? refuseWithoutRetry(
                        partition,
                        "Partition=%d is unavailable: no leader responds. `cluster status` shows the cause."
                                .formatted(partition))
                : CompletableFuture.completedFuture(new CommitResult.Aborted(
                        AbortReason.UNAVAILABLE, "Partition=%d has no leader".formatted(partition), null, partition));
    }

    /** The front server does not retry this reason, so the request leaves it at once. */
    private static CompletableFuture<CommitResult> refuseWithoutRetry(int partition, String message) {
        return CompletableFuture.completedFuture(
                new CommitResult.Aborted(AbortReason.OVERLOADED, message, null, partition));
    }

    private PrepareWindow getWindow(int partition) {
        PrepareWindow window = windows.get(partition);
        if (window == null) {
            window = new PrepareWindow(loop);
            windows.put(partition, window);
        }
        return window;
    }

    private record Share(List<Mutation> mutations, List<ReadCondition> conditions) {
        Share() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    private Map<Integer, Share> groupByPartition(CommitRequest request) {
        ClusterMap map = view.getMap();
        Map<Integer, Share> shares = new TreeMap<>();
        for (Mutation mutation : request.mutations()) {
            shares.computeIfAbsent(map.getPartitionOfSlot(mutation.getSlot()), _ -> new Share())
                    .mutations()
                    .add(mutation);
        }
        for (ReadCondition condition : request.conditions()) {
            shares.computeIfAbsent(map.getPartitionOfSlot(condition.getSlot()), _ -> new Share())
                    .conditions()
                    .add(condition);
        }

        return shares;
    }

    /**
     * A participant and the node that responded for it, which gets the decision. By then the router's guess may have moved
     * to a follower because a read timed out, and a decision lost there would block further reads.
     */
    private record Voter(int partition, String nodeName) {}

    private final class Attempt {
        private final CommitRequest request;
        private final TransactionKey key;
        private final @Nullable Witness witness;

        /** Ascending, with the witness. */
        private final int[] participants;

        private final VoteTally tally;
        private final long startNanos = loop.getNanos();
        private final CompletableFuture<CommitResult> result = new CompletableFuture<>();

        /** Is true once all have responded, and false at the first response other than a prepare record or {@link AbortReason#READ_LOCKED}. */
        private final CompletableFuture<Boolean> hasOnlyReadLockRejections = new CompletableFuture<>();

        /** The participants that have reported a prepare record and have not been sent the decision. */
        private final List<Voter> prepared = new ArrayList<>();

        private int outstandingCount;
        private int abortingPartition = CommitResult.Aborted.NO_PARTITION;
        private String unknownCause = "a participant no longer has a record of it";

        Attempt(CommitRequest request, TransactionKey key, Set<Integer> keyPartitions, @Nullable Witness witness) {
            this.request = request;
            this.key = key;
            this.witness = witness;
            this.participants = new int[keyPartitions.size() + (witness == null ? 0 : 1)];
            int index = 0;
            for (int partition : keyPartitions) {
                participants[index++] = partition;
            }
            if (witness != null) {
                participants[index] = witness.partition();
                Arrays.sort(participants);
            }
            this.tally = new VoteTally(participants.length);
            this.outstandingCount = participants.length;
        }

        void prepare(Map<Integer, ShareEncoder.EncodedShare> shares) {

            long byteCount = 0;
            for (ShareEncoder.EncodedShare share : shares.values()) {
                byteCount += share.mutations().length + share.conditions().length;
            }
            int sizeDelayMillis = Math.max(request.mutations().size() / MUTATIONS_PER_DELAY_MILLI, (int)
                    ((byteCount - BASE_DELAY_BYTES) / BYTES_PER_DELAY_MILLI));
            long attemptTimeoutNanos = BASE_PREPARE_TIMEOUT_NANOS + TimeUnit.MILLISECONDS.toNanos(sizeDelayMillis);
            long remainingNanos = request.deadlineNanos() - startNanos;

            int recoveryDelayMillis = BASE_RECOVERY_DELAY_MILLIS + sizeDelayMillis;
            // The other participants hold their locks meanwhile, so waiting ends well before they start recovery.
            int maxWaitMillis =
                    Math.clamp(TimeUnit.NANOSECONDS.toMillis(remainingNanos) / 4, 0, recoveryDelayMillis / 3);
            shares.forEach((partition, share) -> {
                PrepareRecord record = new PrepareRecord(
                        key,
                        request.startTimestamp(),
                        request.schemaVersion(),
                        recoveryDelayMillis,
                        participants,
                        share.mutations(),
                        share.conditions());
                getWindow(partition).beginPrepare();
                router.callLeader(
                                partition,
                                TransactionMethods.PREPARE,
                                new PrepareRequest(
                                        partition,
                                        view.getEpoch(request.startTimestamp()),
                                        record,
                                        maxWaitMillis,
                                        request.returnsIntents()),
                                getVoteDeadlineNanos(),
                                attemptTimeoutNanos,
                                TransactionMethods.PrepareResponse::toRedirect)
                        .whenComplete((response, error) -> {
                            getWindow(partition).endPrepare(response);
                            if (error == null) {
                                onResponse(partition, response.status());
                            } else {
                                fenceParticipant(partition);
                            }
                        });
            });
        }

        private long getVoteDeadlineNanos() {
            return request.deadlineNanos()
                    - Math.min(MAX_FENCE_NANOS, (request.deadlineNanos() - startNanos) / FENCE_TIME_DIVISOR);
        }

        /** Only this attempt confirms the transaction, so until then it may abort it without asking the witness. */
        private void collectWitnessVote(Witness voter) {
            OptionalLong highestVote = tally.findTimestampOfOthers();
            if (highestVote.isEmpty()) {
                onResponse(
                        voter.partition(),
                        Objects.requireNonNullElseGet(
                                tally.getDecision(),
                                () -> new TransactionStatus.Aborted(
                                        AbortReason.UNAVAILABLE,
                                        "The transaction was aborted, because " + unknownCause,
                                        null)));
                return;
            }
            long commitTimestamp = voter.check().chooseCommitTimestamp(highestVote.getAsLong());
            voter.check().findRejection(commitTimestamp).thenAccept(rejection -> {
                if (rejection == null) {
                    confirmCommit(voter.partition(), commitTimestamp);
                } else {
                    onResponse(voter.partition(), rejection);
                }
            });
        }

        private void confirmCommit(int partition, long commitTimestamp) {
            ConfirmRequest confirm = new ConfirmRequest(
                    partition,
                    view.getEpoch(request.startTimestamp()),
                    key,
                    commitTimestamp,
                    Arrays.stream(participants).boxed().toList());
            router.callLeader(
                            partition,
                            TransactionMethods.CONFIRM,
                            confirm,
                            getVoteDeadlineNanos(),
                            TransactionStatus::toRedirect)
                    .whenComplete((status, error) -> {
                        if (error == null) {
                            onResponse(partition, status);
                        } else {
                            fenceParticipant(partition);
                        }
                    });
        }

        private void fenceParticipant(int partition) {
            recovery.fence(partition, key, request.deadlineNanos()).whenComplete((status, error) -> {
                if (error != null) {
                    unknownCause = "partition=%d did not respond: %s"
                            .formatted(partition, Futures.unwrap(error).getMessage());
                }
                onResponse(partition, status);
            });
        }

        private void onResponse(int partition, @Nullable TransactionStatus status) {
            outstandingCount--;
            if (status != null) {
                tally.add(status);
            }
            if (status instanceof TransactionStatus.Prepared) {
                prepared.add(new Voter(partition, router.getLeader(partition)));
            }
            if (tally.getDecision() instanceof TransactionStatus.Committed committed) {
                if (witness == null) {
                    // The estimate refuses requests with little time left, and most of them need one round.
                    latency.recordCommit(startNanos, loop.getNanos());
                }
                result.complete(new CommitResult.Committed(committed.commitTimestamp(), sendCommit(committed)));
            } else if (tally.getDecision() instanceof TransactionStatus.Aborted aborted) {
                abortingPartition = aborted.equals(status) ? partition : abortingPartition;
                sendDecision(ResolveRequest.ABORTED);
                if (witness == null || outstandingCount == 0) {
                    result.complete(new CommitResult.Aborted(
                            aborted.reason(), aborted.message(), aborted.failedCondition(), abortingPartition));
                }
            } else if (outstandingCount == 0) {
                result.complete(new CommitResult.Unknown(
                        "The outcome of transaction=%016x is unknown, because %s".formatted(key.id(), unknownCause)));
            }
            boolean allowsRepetition = status instanceof TransactionStatus.Prepared
                    || (status instanceof TransactionStatus.Aborted vote && vote.reason() == AbortReason.READ_LOCKED);
            if (!allowsRepetition || outstandingCount == 0) {
                hasOnlyReadLockRejections.complete(allowsRepetition);
            }
            if (witness != null && outstandingCount == 1) {
                collectWitnessVote(witness);
            }
        }

        private CompletableFuture<List<IntentBatch>> sendCommit(TransactionStatus.Committed decision) {
            if (!request.returnsIntents()) {
                sendDecision(decision.commitTimestamp());
                return NO_INTENTS;
            }
            List<CompletableFuture<TransactionStatus>> replies = new ArrayList<>();
            replies.add(CompletableFuture.completedFuture(decision));
            for (Voter voter : prepared) {
                int partition = voter.partition;
                replies.add(router.callLeader(
                                partition,
                                TransactionMethods.RESOLVE_WITH_INTENTS,
                                new ResolveRequest(partition, key.id(), decision.commitTimestamp()),
                                loop.getNanos() + INTENTS_TIMEOUT_NANOS,
                                TransactionStatus::toRedirect)
                        .exceptionally(_ -> new TransactionStatus.NoRecord()));
            }
            prepared.clear();
            return Futures.collectAll(replies).thenApply(CommitCoordinator::collectIntents);
        }

        private void sendDecision(long commitTimestamp) {
            for (Voter voter : prepared) {
                router.sendToReplica(
                        voter.partition,
                        voter.nodeName,
                        TransactionMethods.RESOLVE,
                        new ResolveRequest(voter.partition, key.id(), commitTimestamp));
            }
            prepared.clear();
        }
    }

    private static List<IntentBatch> collectIntents(List<TransactionStatus> replies) {
        List<IntentBatch> batches = new ArrayList<>();
        for (TransactionStatus reply : replies) {
            if (reply instanceof TransactionStatus.Committed committed && committed.intents() != null) {
                batches.add(committed.intents());
            }
        }
        return batches;
    }
}
