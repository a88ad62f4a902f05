package io.stratagraph.storage.partition.state;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods.ConfirmRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.UnanimousElection;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.graph.DirtyState;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one partition: the graph, prepare records, outcomes, the intent log, the feed log and the schema.
 *
 * <p>Log order alone decides between a prepare, a fence, the watermark and a schema change, so each is checked when its
 * command is applied and not when it is proposed. A transaction gets at most one record here, and a prepare record
 * changes only into the outcome that all participants agree on.
 */
public final class PartitionState implements AutoCloseable {
    private final PartitionKeys keys;
    private final GraphStore graph;
    private final PreparedTable prepared;
    private final OutcomeTable outcomes;
    private final IntentLog intentLog;
    private final FeedLog feedLog;
    private final EpochState epochState;
    private final SplitState split;
    private final LogHistory history;
    private final Consumer<IntentRecord> intentSink;
    private final ApplyBudget.Share applyShare;

    private long appliedIndex;

    /** At least every timestamp at which any leader so far may serve a read. */
    private long leaseTimestamp;

    /** No attempt below it gets a new record. */
    private long lowWatermark;

    /** At least the attempt timestamp of every record. */
    private long highestAttemptTimestamp;

    private long highestCommitTimestamp;
    private Schema schema;

    /** The rules by which the next command applies. */
    private FeatureVersion featureVersion;

    /** {@link SlotRange#ALL} until the first leader with a cluster map has logged the range. */
    private SlotRange storedSlots;

    private final ClusterView view;

    /** The first commit of the entry after {@code appliedIndex}, while only some of it is applied. */
    private @Nullable SlicedCommit partialCommit;

    /** Loads the state as of the last write-back. */
    public PartitionState(PartitionKeys keys, PartitionContext context) {
        PartitionHeader header = PartitionHeader.load(keys, context.store());
        this.keys = keys;
        appliedIndex = header.appliedIndex();
        leaseTimestamp = header.leaseTimestamp();
        lowWatermark = header.lowWatermark();
        highestAttemptTimestamp = header.highestAttemptTimestamp();
        highestCommitTimestamp = header.highestCommitTimestamp();
        schema = header.schema();
        storedSlots = header.slots();
        view = context.view();
        featureVersion = header.featureVersion();
        epochState = new EpochState(header.epochState());
        prepared = new PreparedTable(keys, context.store());
        outcomes = new OutcomeTable(keys, context.store());
        intentLog = new IntentLog(
                keys,
                context.store(),
                context.options().maxIntentCount(),
                header.trimmedIntentPosition(),
                header.intentLogEnd());
        intentSink = intentLog::append;
        feedLog = FeedLog.load(keys, context.store());
        applyShare = context.applyBudget().openShare();
        graph = context.engine().open(keys.getPrefix(Section.GRAPH));
        graph.setSchema(schema);
        split = new SplitState(this, keys, context.store());
        history = new LogHistory(keys, context.store());
    }

    public void apply(Command command) {
        switch (command) {
            case Command.Prepare prepare -> applyPrepare(prepare.transaction());
            case Command.Resolve resolve -> applyResolve(resolve);
            case Command.Fence fence -> {
                if (admitRecord(fence.key())) {
                    outcomes.addAbort(fence.key(), fence.reason());
                }
            }
            case Command.Confirm confirm -> applyConfirm(confirm.request());
            case Command.Split(SplitStep step) -> split.applyStep(step);
            case Command.ExtendLease lease -> {
                if (!split.isFrozen()) {
                    leaseTimestamp = Math.max(leaseTimestamp, lease.timestamp());
                }
            }
            case Command.RaiseWatermark watermark -> {
                lowWatermark = Math.max(lowWatermark, watermark.timestamp());
                graph.expireClaims(lowWatermark);
            }
            case Command.SetSchema change -> {
                if (change.schema().version() > schema.version()) {
                    boolean switchesFeed =
                            (schema.feed() == null) != (change.schema().feed() == null);
                    schema = change.schema();
                    graph.setSchema(schema);
                    if (switchesFeed) {
                        restartFeed();
                    }
                }
            }
            case Command.AdvanceRecovery advance -> applyRecoveryStep(advance.step());
            case Command.ReportLoss loss -> applyLoss(loss.intentPosition());
            case Command.NarrowSlots(SlotRange slots) ->
                storedSlots = slots.isNarrowerThan(storedSlots) ? slots : storedSlots;
            case Command.TrimIntents trim -> intentLog.trim(trim.position());
            case Command.MarkFeed mark -> feedLog.addMark(mark.epochMillis());
            case Command.TrimFeed trim -> feedLog.trimToMark(trim.position());
            case Command.RaiseFeatureVersion raise -> {
                if (!featureVersion.includes(raise.version())) {
                    featureVersion = raise.version();
                }
            }
        }
    }

    /**
     * Discards the feed log, and starts a new one if the schema has a feed. A transaction that commits above the starts of all of its
     * participants was prepared after one of them, and so under a schema with a feed.
     */
    private void restartFeed() {
        if (schema.feed() != null) {
            feedLog.turnOn(Math.max(highestCommitTimestamp, prepared.getHighestVote()));
        } else if (feedLog.isOn()) {
            feedLog.turnOff();
        }
    }

    /** Returns the commit that applying {@code command} next performs, or null. Changes nothing. */
    @Nullable
    SlicedCommit findCommit(Command command) {
        if (partialCommit != null) {
            return partialCommit;
        }
        if (command instanceof Command.Resolve resolve && resolve.commitTimestamp() != ResolveRequest.ABORTED) {
            PreparedTransaction transaction = prepared.find(resolve.transactionId());
            return transaction == null
                    ? null
                    : new SlicedCommit(graph, intentLog, transaction, resolve.commitTimestamp());
        }
        return command instanceof Command.Prepare(PreparedTransaction transaction)
                        && transaction.getRecord().hasSingleParticipant()
                        && transaction.getRecord().schemaVersion() == schema.version()
                        && !split.isFrozen()
                        && mayGetRecord(transaction.getRecord().key())
                ? new SlicedCommit(graph, intentLog, transaction, transaction.getMinCommitTimestamp())
                : null;
    }

    /** Applies a slice of {@code commit} ahead of its command, which must be the next. */
    void applySlice(SlicedCommit commit, int mutationCount) {
        partialCommit = commit;
        commit.applySlice(mutationCount);
    }

    /** Returns whether the graph holds a part of a commit, which a reader that ignores locks would see. */
    public boolean hasPartialCommit() {
        return partialCommit != null;
    }

    /** Completes when {@link #hasPartialCommit} becomes false. */
    public CompletableFuture<Void> waitForPartialCommit() {
        return Objects.requireNonNull(partialCommit).ended;
    }

    private void endPartialCommit() {
        SlicedCommit commit = partialCommit;
        partialCommit = null;
        if (commit != null) {
            commit.ended.complete(null);
        }
    }

    /** Stops serving, because the election may have lost committed entries. */
    public void applyUnanimousElection(UnanimousElection election) {
        endFeedEpoch();
        epochState.applyRestart(election.epoch(), intentLog.getEnd(), schema.nextIndexId());
    }

    private void applyLoss(long intentPosition) {
        if (epochState.getStatus() == RecoveryMethods.Status.SERVING) {
            endFeedEpoch();
            epochState.applyLoss(intentPosition, schema.nextIndexId());
            history.setReportedLoss(true);
        }
    }

    private void applyRecoveryStep(RecoveryMethods.Step step) {
        if (!epochState.acceptsStep(step)) {
            return;
        }
        if (step.status() == RecoveryMethods.Status.SUSPENDED) {
            split.onSuspended();
            endFeedEpoch();
        } else if (epochState.getStatus() == RecoveryMethods.Status.REPAIRING) {
            // The logs of all partitions may hold parts of lost transactions.
            restartFeed();
        }
        epochState.applyStep(step, intentLog.getEnd(), schema.nextIndexId(), highestCommitTimestamp);
        if (step.status() == RecoveryMethods.Status.REPAIRING) {
            // The record of an earlier attempt may be lost, so its coordinator must not be told that it aborted.
            lowWatermark = Math.max(lowWatermark, step.timestamp());
            history.setReportedLoss(false);
        }
    }

    private void endFeedEpoch() {
        if (epochState.isOpen()) {
            feedLog.endEpoch(epochState.getEpoch(), leaseTimestamp);
        }
    }

    private void applyPrepare(PreparedTransaction transaction) {
        PrepareRecord record = transaction.getRecord();
        if (!admitRecord(record.key())) {
            return;
        }
        if (split.isFrozen()) {
            outcomes.addAbort(record.key(), AbortReason.WRONG_PARTITION);
        } else if (record.schemaVersion() != schema.version()) {
            outcomes.addAbort(record.key(), AbortReason.SCHEMA_CHANGED);
        } else if (record.hasSingleParticipant()) {
            commit(transaction, transaction.getMinCommitTimestamp());
        } else {
            prepared.add(transaction);
        }
    }

    /** A witness has no pending transaction for which a new epoch would wait, so it must not commit once it has reported its digests. */
    private void applyConfirm(ConfirmRequest request) {
        if (!admitRecord(request.key())) {
            return;
        }
        if (split.isFrozen()) {
            outcomes.addAbort(request.key(), AbortReason.WRONG_PARTITION);
        } else if (epochState.servesEpoch(request.epoch())) {
            recordCommit(
                    request.key(),
                    request.commitTimestamp(),
                    request.participants().stream().mapToInt(Integer::intValue).toArray());
        } else {
            outcomes.addAbort(request.key(), AbortReason.EXPIRED);
        }
    }

    /** Returns whether the attempt may get its first record now. */
    private boolean admitRecord(TransactionKey key) {
        if (!mayGetRecord(key)) {
            return false;
        }
        highestAttemptTimestamp = Math.max(highestAttemptTimestamp, key.attemptTimestamp());
        return true;
    }

    private boolean mayGetRecord(TransactionKey key) {
        return key.attemptTimestamp() >= lowWatermark && prepared.find(key.id()) == null && !outcomes.contains(key);
    }

    private void applyResolve(Command.Resolve resolve) {
        PreparedTransaction transaction = prepared.remove(resolve.transactionId());
        if (transaction == null) {
            return;
        }
        if (resolve.commitTimestamp() == ResolveRequest.ABORTED) {
            outcomes.addAbort(transaction.getRecord().key(), AbortReason.UNAVAILABLE);
        } else {
            commit(transaction, resolve.commitTimestamp());
        }
    }

    private void commit(PreparedTransaction transaction, long commitTimestamp) {
        if (commitTimestamp < transaction.getMinCommitTimestamp()) {
            throw new IllegalStateException("Transaction=%016x has commitTimestamp=%d below minCommitTimestamp=%d"
                    .formatted(transaction.getId(), commitTimestamp, transaction.getMinCommitTimestamp()));
        }
        PrepareRecord record = transaction.getRecord();
        Version version = new Version(commitTimestamp, transaction.getId());
        if (partialCommit == null) {
            graph.apply(version, transaction.getMutations(), intentSink);
        } else {
            partialCommit.applyRemainder(version);
            endPartialCommit();
        }
        if (feedLog.isOn() && record.getMutationCount() > 0) {
            // A later prepare has no lower vote than this one.
            long floor = Math.min(transaction.getMinCommitTimestamp(), prepared.getLowestVote()) - 1;
            feedLog.appendCommit(version, floor, record);
        }
        recordCommit(record.key(), commitTimestamp, record.participants());
    }

    private void recordCommit(TransactionKey key, long commitTimestamp, int[] participants) {
        outcomes.addCommit(key, commitTimestamp, participants);
        epochState.recordCommit(key.id(), participants);
        raiseHighestCommitTimestamp(commitTimestamp);
    }

    void raiseHighestCommitTimestamp(long commitTimestamp) {
        highestCommitTimestamp = Math.max(highestCommitTimestamp, commitTimestamp);
    }

    /** Returns the status of an attempt, or null while it has no record and may still get one. */
    @Nullable
    public TransactionStatus findStatus(TransactionKey key) {
        PreparedTransaction transaction = prepared.find(key.id());
        if (transaction != null) {
            return new TransactionStatus.Prepared(transaction.getMinCommitTimestamp());
        }
        TransactionStatus outcome = outcomes.findStatus(key);
        return outcome == null && key.attemptTimestamp() < lowWatermark ? new TransactionStatus.NoRecord() : outcome;
    }

    /** Returns a timestamp below which every attempt is resolved here. It never decreases along the log. */
    public long getResolvedTimestamp() {
        long timestamp = lowWatermark;
        for (PreparedTransaction transaction : prepared.getAll()) {
            timestamp = Math.min(timestamp, transaction.getRecord().key().attemptTimestamp());
        }
        return timestamp;
    }

    /** Returns whether {@code schemaVersion} is applied and every transaction of an earlier version is resolved. */
    public boolean hasSettledSchema(long schemaVersion) {
        return schema.version() >= schemaVersion
                && prepared.getAll().stream()
                        .allMatch(transaction -> transaction.getRecord().schemaVersion() >= schemaVersion);
    }

    /** Everything that changed up to {@code appliedIndex}, which goes to the state store as one atomic batch. */
    record Changes(
            long appliedIndex,
            WriteBatch tables,
            Consumer<WriteBatch> logs,
            @Nullable DirtyState graph) {
        /** Completes the batch. May run on another thread, once. */
        WriteBatch toBatch() {
            logs.accept(tables);
            if (graph != null) {
                graph.writeTo(tables);
            }
            return tables;
        }
    }

    /** Captures the changes since the last call, which must have been followed by {@link #markWritten}. */
    Changes captureChanges() {
        WriteBatch batch = new WriteBatch();
        new PartitionHeader(
                        appliedIndex,
                        leaseTimestamp,
                        lowWatermark,
                        highestAttemptTimestamp,
                        highestCommitTimestamp,
                        intentLog.getTrimmedPosition(),
                        intentLog.getEnd(),
                        schema,
                        featureVersion,
                        epochState.toStored(),
                        storedSlots)
                .writeTo(keys, batch);
        prepared.writeChanges(batch);
        outcomes.writeChanges(batch);
        split.writeChanges(batch);
        history.writeChanges(batch);
        return new Changes(
                appliedIndex,
                batch,
                intentLog.captureChanges().andThen(feedLog.captureChanges()),
                graph.isDiscarded() ? null : graph.captureDirtyState());
    }

    void markWritten(Changes changes) {
        if (changes.graph() != null) {
            graph.markWritten(changes.graph());
        }
        intentLog.markWritten();
        feedLog.markWritten();
        applyShare.setDirtyBytes(getDirtyBytes());
    }

    /** Returns the memory that the next write-backs free. */
    long getDirtyBytes() {
        return graph.getDirtyBytes() + intentLog.getUnwrittenBytes() + feedLog.getUnwrittenBytes();
    }

    public int getPartition() {
        return keys.partition();
    }

    public SlotRange getStoredSlots() {
        return storedSlots;
    }

    /** Returns the slots whose keys the partition serves: the stored ones, or those of the cluster map until they are stored. */
    public SlotRange getOwnedSlots() {
        SlotTable.Entry entry =
                storedSlots.equals(SlotRange.ALL) ? view.getMap().slots().findEntry(getPartition()) : null;
        return entry == null ? storedSlots : entry.slots();
    }

    /** Returns why a request for other slots is refused. */
    public String describeForeignSlots() {
        return "has slots=%s, and the request was routed by another cluster map".formatted(getOwnedSlots());
    }

    public GraphStore getGraph() {
        return graph;
    }

    public ApplyBudget.Share getApplyShare() {
        return applyShare;
    }

    public SplitState getSplit() {
        return split;
    }

    public EpochState getEpochState() {
        return epochState;
    }

    public LogHistory getHistory() {
        return history;
    }

    public IntentLog getIntentLog() {
        return intentLog;
    }

    public FeedLog getFeedLog() {
        return feedLog;
    }

    public OutcomeTable getOutcomes() {
        return outcomes;
    }

    public Collection<PreparedTransaction> getPreparedTransactions() {
        return prepared.getAll();
    }

    @Nullable
    PreparedTransaction findPrepared(long transactionId) {
        return prepared.find(transactionId);
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Precedes the commands of each entry. */
    public void recordTerm(long term) {
        if (featureVersion.hasLogHistory()) {
            history.recordTerm(term, intentLog.getEnd());
        }
    }

    public void setAppliedIndex(long index) {
        appliedIndex = index;
    }

    public long getLeaseTimestamp() {
        return leaseTimestamp;
    }

    public long getLowWatermark() {
        return lowWatermark;
    }

    public long getHighestAttemptTimestamp() {
        return highestAttemptTimestamp;
    }

    /** Returns the highest timestamp in the state, apart from those of unresolved transactions and of expiries. */
    public long getHighestTimestamp() {
        return Math.max(
                Math.max(leaseTimestamp, lowWatermark), Math.max(highestAttemptTimestamp, highestCommitTimestamp));
    }

    public long getHighestCommitTimestamp() {
        return highestCommitTimestamp;
    }

    public FeatureVersion getFeatureVersion() {
        return featureVersion;
    }

    public Schema getSchema() {
        return schema;
    }

    @Override
    public void close() {
        applyShare.close();
        graph.close();
        endPartialCommit();
    }
}
