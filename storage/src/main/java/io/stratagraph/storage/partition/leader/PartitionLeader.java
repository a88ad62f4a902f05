package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods.ConfirmRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionState;
import io.stratagraph.storage.partition.state.SplitStep;
import io.stratagraph.storage.partition.state.TimestampSamples;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's work as the leader of one term. It is created once every entry of earlier terms is applied, so each later
 * command in the log is its own.
 */
public final class PartitionLeader {
    public final LeaderTerm term;
    public final ReadService reads;
    public final BarrierService barriers;
    public final PrepareService prepares;
    public final ResolveService resolutions;
    public final HistoryService history;
    public final PullService pulls;
    public final FeedService feed;
    public final RecoveryService recovery;
    public final SplitService splits;
    public final ImportService imports;

    private final FeedRetention feedRetention;
    private final TimestampSamples attemptSamples = new TimestampSamples();
    private long proposedWatermark;
    private long lastTimestampFetchNanos;

    public PartitionLeader(PartitionContext context, PartitionState state, RaftGroup group) {
        term = new LeaderTerm(context, state, group, this::recoverAbandonedTransactions);
        reads = new ReadService(context, state, new LeaderReadGate(term));
        barriers = new BarrierService(term, reads, group.getTerm());
        prepares = new PrepareService(term);
        resolutions = new ResolveService(term);
        history = new HistoryService(term, group);
        pulls = new PullService(term, history);
        feed = new FeedService(term, reads);
        feedRetention = new FeedRetention(term);
        recovery = new RecoveryService(term);
        splits = new SplitService(term, reads);
        imports = new ImportService(term, group);
        proposedWatermark = state.getLowWatermark();
        lastTimestampFetchNanos = term.getNanos();
    }

    public void start() {
        term.state.getGraph().setLeader(true);
        followMap();
        term.quota.replicaLimits.refreshLimits();
        resolutions.adoptPreparedTransactions();
        splits.followMap();
        recovery.requestRecoveryIfRestarted();
    }

    private void followMap() {
        term.proposeMapChanges(term.context.view().getMap());
        term.clock.fetchTimestamp();
    }

    /** Returns the commands of the unapplied entry at {@code index}, if this leader proposed it. */
    public @Nullable List<Command> findProposed(long index) {
        return term.batcher.findProposed(index);
    }

    /** Applies the entry at {@code index} from the objects that were proposed, and responds to their requests. */
    public void applyEntry(long index) {
        List<Command> commands = term.batcher.takeProposed(index);
        if (commands == null) {
            throw new IllegalStateException("The leader of partition=%d did not propose the entry at index=%d"
                    .formatted(term.state.getPartition(), index));
        }
        for (Command command : commands) {
            long intentStart = term.state.getIntentLog().getEnd();
            term.state.apply(command);
            switch (command) {
                case Command.Prepare prepare ->
                    prepares.onVoteApplied(prepare.transaction().getRecord().key(), intentStart);
                case Command.Fence fence -> prepares.onVoteApplied(fence.key(), intentStart);
                case Command.Confirm confirm ->
                    prepares.onVoteApplied(confirm.request().key(), intentStart);
                case Command.Resolve resolve -> resolutions.onResolveApplied(resolve, intentStart);
                case Command.ExtendLease lease ->
                    term.clock.onLeaseApplied(Math.min(lease.timestamp(), term.state.getLeaseTimestamp()));
                case Command.Split(SplitStep.Import(ImportBatch batch)) -> onBatchApplied(batch);
                case Command.Split(SplitStep step) -> splits.onStepApplied(step);
                case Command.RaiseWatermark watermark -> continueClaimExpiry(watermark);
                case Command.AdvanceRecovery _ -> followMap();
                case Command.ReportLoss _ -> history.onLossApplied();
                case Command.SetSchema _ -> feedRetention.markAndTrim();
                case Command.MarkFeed _,
                        Command.TrimFeed _,
                        Command.NarrowSlots _,
                        Command.TrimIntents _,
                        Command.RaiseFeatureVersion _ -> {}
            }
        }
        term.onEntryApplied();
    }

    private void onBatchApplied(ImportBatch batch) {
        imports.onBatchApplied(batch);
        if (batch.step() instanceof ImportBatch.Activate) {
            term.proposeMapChanges(term.context.view().getMap());
            feedRetention.markAndTrim();
        }
    }

    /**
     * One watermark command expires a bounded number of claims, so the newest one is repeated until none is left. An older
     * one is not, which keeps a single repetition in flight.
     */
    private void continueClaimExpiry(Command.RaiseWatermark applied) {
        if (applied.timestamp() == proposedWatermark && term.state.getGraph().mayHaveExpiredClaims(proposedWatermark)) {
            term.batcher.append(applied);
        }
    }

    public CompletableFuture<TransactionStatus> fenceTransaction(TransactionKey key) {
        return voteUnlessRestarted(key, () -> prepares.fence(key));
    }

    public CompletableFuture<TransactionStatus> confirmTransaction(ConfirmRequest request) {
        return voteUnlessRestarted(request.key(), () -> prepares.confirm(request));
    }

    /** After a restart, a missing record may be on a newer disk. So the caller repeats its request until the partition is suspended. */
    private CompletableFuture<TransactionStatus> voteUnlessRestarted(
            TransactionKey key, Supplier<CompletableFuture<TransactionStatus>> vote) {
        return isRestarted() && term.state.findStatus(key) == null
                ? CompletableFuture.completedFuture(new TransactionStatus.NotLeader(term.getLeaderHint()))
                : vote.get();
    }

    private boolean isRestarted() {
        return term.state.getEpochState().getStatus() == RecoveryMethods.Status.RESTARTED;
    }

    public void recoverAbandonedTransactions() {
        resolutions.recoverAbandonedTransactions();
    }

    /** Advances the watermark and trims the logs. Proposes nothing once an idle partition has caught up. */
    public void runMaintenance() {
        long expiredAttempt = attemptSamples.addAndGetDelayed(
                Math.max(term.state.getHighestAttemptTimestamp(), findClaimExpiryTimestamp()),
                term.getNanos(),
                term.context.options().outcomeWindow().toNanos());
        if (expiredAttempt > 0 && expiredAttempt >= proposedWatermark && !isRestarted()) {
            proposedWatermark = expiredAttempt + 1;
            term.batcher.appendLazily(new Command.RaiseWatermark(proposedWatermark));
            if (expiredAttempt > term.context.view().getLatestTimestamp()) {
                // A rejected attempt can be from an epoch whose timestamps the metadata partition has lost.
                term.context.view().advancePast(proposedWatermark);
            }
        }
        splits.followMap();
        pulls.trimConsumedRecords();
        term.stream.trimLog();
        feedRetention.markAndTrim();
        term.quota.replicaLimits.refreshLimits();
        recovery.requestRecoveryIfRestarted();
    }

    /** Returns a recently issued timestamp if a claim may expire below it, or else 0. Claims must also expire without any write. */
    private long findClaimExpiryTimestamp() {
        if (term.state.getEpochState().getStatus() != RecoveryMethods.Status.SERVING
                || !term.state.getGraph().mayHaveExpiredClaims(Long.MAX_VALUE)) {
            return 0;
        }
        if (term.getNanos() - lastTimestampFetchNanos
                >= term.context.options().outcomeWindow().toNanos()) {
            lastTimestampFetchNanos = term.getNanos();
            term.clock.fetchTimestamp();
        }
        long timestamp = term.context.view().getLatestTimestamp();
        return term.state.getGraph().mayHaveExpiredClaims(timestamp) ? timestamp : 0;
    }

    public void close() {
        term.end();
        prepares.close();
        resolutions.close();
        imports.close();
        term.state.getGraph().setLeader(false);
    }
}
