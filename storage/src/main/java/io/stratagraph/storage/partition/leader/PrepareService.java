package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods.ConfirmRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.lock.AccessSet;
import io.stratagraph.storage.partition.lock.AdvisoryLocks;
import io.stratagraph.storage.partition.lock.Blocker;
import io.stratagraph.storage.partition.lock.LockRequest;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.PendingTransaction.Phase;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.EpochState;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's vote on each transaction: it turns a prepare, a confirmation or a fence into one command, and responds from the state after
 * that command is applied. A rejection is replicated too, so it is final whatever copies of the prepare are under way.
 *
 * <p>Validation, the choice of {@code minCommitTimestamp} and locking happen in one step of the loop.
 */
public final class PrepareService {
    /** Transactions of this size are refused while the state store is overloaded. */
    private static final int LARGE_TRANSACTION_BYTES = 8 << 10;

    private static final int MAX_OPEN_VOTE_COUNT = 16_384;

    private static final long THROTTLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final String LATE_SEARCH_CAUSE = "did not validate the searches in time";

    /** A request that arrives before its command is applied. Copies of the request share it. */
    private static final class Vote {
        final CompletableFuture<TransactionStatus> response = new CompletableFuture<>();
        boolean returnsIntents;

        @Nullable
        Aborted rejection;

        @Nullable
        PrepareLoader loader;

        @Nullable
        AdvisoryLocks advisoryLocks;

        AdvisoryLocks.@Nullable Turn turn;

        void endTurn() {
            if (turn != null) {
                turn.close();
            }
        }

        void releaseRows() {
            endTurn();
            if (loader != null) {
                loader.close();
            }
        }

        void sendResponse(TransactionStatus status) {
            releaseRows();
            response.complete(status);
        }
    }

    private final LeaderTerm term;
    private final SliceQueue lockSlices;
    private final Long2ObjectMap<Vote> openVotes = new Long2ObjectLinkedOpenHashMap<>();

    PrepareService(LeaderTerm term) {
        this.term = term;
        this.lockSlices = new SliceQueue(task -> term.context.loop().execute(WorkClass.COMMIT, task));
    }

    public CompletableFuture<TransactionStatus> prepare(
            RpcPeer coordinator, PrepareRequest request, AdvisoryLocks advisoryLocks) {
        PrepareRecord record = request.record();
        CompletableFuture<TransactionStatus> known = findResponse(record.key());
        if (known != null) {
            return known;
        }
        term.context.metrics().prepares.increment();
        if (isOverloaded(record)) {
            return reject(record.key(), openVote(record.key()), AbortReason.OVERLOADED, "has too many writes queued");
        }
        Vote vote = openVote(record.key());
        vote.returnsIntents = request.returnsIntents();
        vote.advisoryLocks = advisoryLocks;
        vote.loader = new PrepareLoader(term, record, new Admission(vote, coordinator, request));
        vote.loader.start();
        return vote.response;
    }

    public CompletableFuture<TransactionStatus> fence(TransactionKey key) {
        CompletableFuture<TransactionStatus> known = findResponse(key);
        return known != null
                ? known
                : reject(key, openVote(key), AbortReason.UNAVAILABLE, "did not receive the prepare in time");
    }

    /** Votes as the witness of a transaction. */
    CompletableFuture<TransactionStatus> confirm(ConfirmRequest request) {
        CompletableFuture<TransactionStatus> known = findResponse(request.key());
        if (known != null) {
            return known;
        }
        term.context.metrics().prepares.increment();
        Vote vote = openVote(request.key());
        if (!term.getProposedFeatureVersion().hasSearchRefresh()) {
            // A timestamp brings the current map.
            term.clock.fetchTimestamp();
            return reject(request.key(), vote, AbortReason.UNAVAILABLE, "has not yet adopted feature version 4");
        }
        term.batcher.append(new Command.Confirm(request));
        return vote.response;
    }

    /** Reports the vote on {@code key}, whose command was applied when the intent log ended at {@code intentStart}. */
    void onVoteApplied(TransactionKey key, long intentStart) {
        TransactionStatus status = Objects.requireNonNull(term.state.findStatus(key));
        Vote vote = Objects.requireNonNull(openVotes.remove(key.id()));
        PendingTransaction pending = term.locks.find(key.id());
        if (status instanceof TransactionStatus.Committed committed) {
            term.clock.observe(committed.commitTimestamp());
            if (vote.returnsIntents) {
                status = term.createCommittedStatus(committed.commitTimestamp(), intentStart);
            }
        } else if (status instanceof Aborted && vote.rejection != null) {
            status = vote.rejection;
        }
        if (pending != null && status instanceof TransactionStatus.Prepared) {
            pending.phase = Phase.PREPARED;
        } else if (pending != null) {
            term.unlock(pending);
        }
        vote.sendResponse(status);
    }

    void close() {
        TransactionStatus notLeader = new TransactionStatus.NotLeader(term.getLeaderHint());
        List.copyOf(openVotes.values()).forEach(vote -> vote.sendResponse(notLeader));
    }

    private @Nullable CompletableFuture<TransactionStatus> findResponse(TransactionKey key) {
        Vote vote = openVotes.get(key.id());
        if (vote != null) {
            return vote.response;
        }
        TransactionStatus status = term.state.findStatus(key);
        return status == null ? null : CompletableFuture.completedFuture(status);
    }

    private Vote openVote(TransactionKey key) {
        if (openVotes.size() >= 2 * MAX_OPEN_VOTE_COUNT) {
            // Not a vote, and so not final: the caller goes on to fence.
            throw StratagraphException.retryable("Partition=%d has openVotes=%d and cannot log another"
                    .formatted(term.state.getPartition(), openVotes.size()));
        }
        Vote vote = new Vote();
        openVotes.put(key.id(), vote);
        return vote;
    }

    private boolean ownsKeys(List<AccessSet> accessSets) {
        SlotRange ownedSlots = term.state.getOwnedSlots();
        for (AccessSet accessSet : accessSets) {
            if (!ownedSlots.containsSlot(ReadOperation.getSlot(accessSet.key))) {
                return false;
            }
        }
        return true;
    }

    private boolean isOverloaded(PrepareRecord record) {
        return openVotes.size() >= MAX_OPEN_VOTE_COUNT
                || term.locks.getAll().size() >= MAX_OPEN_VOTE_COUNT
                || (record.getByteCount() >= LARGE_TRANSACTION_BYTES
                        && term.context.store().isOverloaded());
    }

    private CompletableFuture<TransactionStatus> reject(
            TransactionKey key, Vote vote, AbortReason reason, String cause) {
        return reject(
                key, vote, new Aborted(reason, "Partition=%d %s".formatted(term.state.getPartition(), cause), null));
    }

    private CompletableFuture<TransactionStatus> reject(TransactionKey key, Vote vote, Aborted rejection) {
        AbortReason reason = rejection.reason() == AbortReason.READ_LOCKED ? AbortReason.CONFLICT : rejection.reason();
        term.context.metrics().countRejection(rejection.reason());
        ReadCondition failed = rejection.failedCondition();
        ElementId vertex = reason == AbortReason.CONFLICT && failed != null ? failed.findConflictVertex() : null;
        if (vertex != null && vote.advisoryLocks != null) {
            vote.advisoryLocks.recordConflict(vertex);
        }
        vote.rejection = rejection;
        vote.releaseRows();
        term.lockManager.withdraw(key);
        term.quota.releaseReservation(key.id());
        term.batcher.append(new Command.Fence(key, reason));
        return vote.response;
    }

    /** One prepare on its way to the log. Each run either proposes its command or waits. */
    private final class Admission implements WaitList.Waiter, PrepareLoader.Listener {
        private final Vote vote;
        private final RpcPeer coordinator;
        private final long epoch;
        private final PrepareRecord record;
        private final long deadlineNanos;

        /** Set before the first run. */
        private PrepareLoader.@Nullable Contents loadedContents;

        /** Null if the transaction has no search. */
        private @Nullable SearchCheck searchCheck;

        private boolean hasWaitedForLock;

        Admission(Vote vote, RpcPeer coordinator, PrepareRequest request) {
            this.vote = vote;
            this.coordinator = coordinator;
            this.epoch = request.epoch();
            this.record = request.record();
            this.deadlineNanos = term.getNanos() + TimeUnit.MILLISECONDS.toNanos(request.maxWaitMillis());
        }

        @Override
        public void onLoaded(PrepareLoader.Contents contents) {
            loadedContents = contents;
            if (!contents.searches().isEmpty()) {
                searchCheck = new SearchCheck(term, contents.searches(), record.startTimestamp());
            }
            if (term.splitThrottle.isOn()) {
                passSplitThrottle(Objects.requireNonNull(vote.loader)
                        .updateApplyCost(contents)
                        .getRewriteBytes());
            } else {
                waitForTurn(contents);
            }
        }

        /** Leaves half of the waiting time for the locks of the holder whose turn came before. */
        private void waitForTurn(PrepareLoader.Contents contents) {
            AdvisoryLocks.Turn turn = Objects.requireNonNull(vote.advisoryLocks)
                    .openTurn(term.state.getPartition(), contents.mutations(), contents.conditions());
            vote.turn = turn;
            if (turn == null || turn.getStart().isDone()) {
                run();
                return;
            }
            EventLoop loop = term.context.loop();
            Cancellable timeout = loop.schedule(
                    Math.max(0, deadlineNanos - term.getNanos()) / 2,
                    () -> turn.getStart().complete(null));
            turn.getStart().thenRun(() -> {
                timeout.cancel();
                loop.execute(WorkClass.COMMIT, this);
            });
        }

        /** A front server repeats a commit that this rejects, as it does during the freeze, so the client only waits. */
        private void passSplitThrottle(long rowBytes) {
            if (term.isEnded() || term.splitThrottle.tryAdmit(record.encodedMutations().length, rowBytes)) {
                run();
            } else if (canWait()) {
                term.context.loop().schedule(THROTTLE_POLL_NANOS, () -> passSplitThrottle(rowBytes));
            } else {
                onRejected(AbortReason.WRONG_PARTITION, "delays large writes until its split has caught up");
            }
        }

        @Override
        public void onRejected(AbortReason reason, String cause) {
            reject(record.key(), vote, reason, cause);
        }

        @Override
        public void run() {
            term.lockManager.stopWaiting(record.key());
            if (term.isEnded()) {
                return;
            }
            if (!term.state.getEpochState().servesEpoch(epoch)) {
                reject(record.key(), vote, AbortReason.EXPIRED, EpochState.ENDED_EPOCH_CAUSE);
                return;
            }
            long schemaVersion = term.getProposedSchemaVersion();
            if (record.schemaVersion() < schemaVersion) {
                reject(record.key(), vote, AbortReason.SCHEMA_CHANGED, "has schemaVersion=" + schemaVersion);
                return;
            }
            long minCommitTimestamp =
                    term.clock.chooseMinCommitTimestamp(record.key().attemptTimestamp());
            if (minCommitTimestamp == LeaderClock.UNAVAILABLE || record.schemaVersion() > schemaVersion) {
                waitForMetadata();
                return;
            }
            PrepareLoader.Contents contents = Objects.requireNonNull(loadedContents);
            if (!term.getProposedFeatureVersion().hasAssumedVertices() && contents.assumesVertices()) {
                waitForMetadata();
                return;
            }
            if (!ownsKeys(contents.accessSets())) {
                reject(record.key(), vote, AbortReason.WRONG_PARTITION, term.state.describeForeignSlots());
                return;
            }
            if (searchCheck != null && minCommitTimestamp > record.getMaxSearchCommitTimestamp()) {
                reject(record.key(), vote, AbortReason.UNAVAILABLE, LATE_SEARCH_CAUSE);
                return;
            }
            if (searchCheck != null && !searchCheck.tryPass(this, rejection -> reject(record.key(), vote, rejection))) {
                return;
            }
            LockRequest request =
                    new LockRequest(record, contents.mutations(), contents.accessSets(), contents.searches());
            switch (term.lockManager.findBlocker(request, minCommitTimestamp, canWait())) {
                case Blocker.None _ -> validateAndPropose(contents, minCommitTimestamp);
                case Blocker.Wait(PendingTransaction holder) -> waitUnlessInvalid(holder, contents);
                case Blocker.Reject(Aborted rejection) -> reject(record.key(), vote, rejection);
                case Blocker.Yield _ -> lockSlices.addJob(() -> testLockSlice(request, minCommitTimestamp));
            }
        }

        /** Overlapping blind writes never release a key, and would keep an invalid prepare, with its locks elsewhere, until its deadline. */
        private void waitUnlessInvalid(PendingTransaction holder, PrepareLoader.Contents contents) {
            Aborted conflict =
                    hasWaitedForLock ? PrepareValidator.findChangedRead(term.state.getGraph(), record, contents) : null;
            hasWaitedForLock = true;
            if (conflict == null) {
                term.waitForTransaction(holder, this);
            } else {
                reject(record.key(), vote, conflict);
            }
        }

        /** Returns whether another slice remains. The slices skip the other checks, whose cost grows with the size of the prepare. */
        private boolean testLockSlice(LockRequest request, long minCommitTimestamp) {
            if (term.isEnded()) {
                return false;
            }
            if (searchCheck != null && searchCheck.isExpired()) {
                reject(record.key(), vote, AbortReason.UNAVAILABLE, LATE_SEARCH_CAUSE);
                return false;
            }
            if (term.lockManager.testNextSlice(request, minCommitTimestamp)) {
                return true;
            }
            term.context.loop().execute(WorkClass.COMMIT, this);
            return false;
        }

        private void validateAndPropose(PrepareLoader.Contents contents, long minCommitTimestamp) {
            RowSizes sizes = Objects.requireNonNull(vote.loader).updateApplyCost(contents);
            Aborted rejection = PrepareValidator.findRejection(term.state.getGraph(), record, contents, sizes);
            if (rejection == null) {
                rejection = PrepareValidator.findMarkRejection(term.state, contents.mutations());
            }
            if (rejection != null) {
                reject(record.key(), vote, rejection);
                return;
            }
            PreparedTransaction prepared = new PreparedTransaction(record, minCommitTimestamp, contents.mutations());
            term.lock(
                    new PendingTransaction(
                            prepared, contents.accessSets(), term.getNanos(), coordinator, Phase.PROPOSED),
                    contents.searches());
            term.batcher.append(new Command.Prepare(prepared));
            vote.endTurn();
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public boolean canWait() {
            return term.getNanos() - getDeadlineNanos() < 0;
        }

        private void waitForMetadata() {
            if (canWait()) {
                term.clock.fetchTimestamp();
                term.waitForClock(this);
            } else {
                reject(record.key(), vote, AbortReason.UNAVAILABLE, "cannot reach the metadata partition");
            }
        }
    }
}
