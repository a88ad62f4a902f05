package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods.ImportResponse;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.CopyReader;
import io.stratagraph.storage.graph.GraphSnapshot;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.PartitionState;
import io.stratagraph.storage.partition.state.SplitState.Phase;
import io.stratagraph.storage.partition.state.SplitStep;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a source partition to its targets, within one term of its leader. It changes nothing that requests see, apart from the freeze.
 *
 * <ol>
 *   <li>The source logs its commits. The driver then pins a new timestamp, and sends that snapshot.
 *   <li>It replays the later commits until few remain, and every replica of the targets keeps up. {@link ReplayControl} may slow the writes for that.
 *   <li>The source freezes, its prepared transactions resolve, and all but a page is replayed. If that takes too long, it unfreezes and continues to replay.
 *   <li>The targets get the last commits and the source's lease.
 * </ol>
 */
final class TransferDriver {
    private static final Logger LOG = LoggerFactory.getLogger(TransferDriver.class);
    private static final int PAGE_ENTRY_COUNT = 2048;

    /** The copy reads no further page while this much waits for one target, or its share of the limit for all. */
    private static final long MAX_TARGET_BACKLOG_BYTES = 64 << 10;

    private static final long MAX_BACKLOG_BYTES = 2 << 20;

    private static final int MAX_FREEZE_COUNT = 10;

    /** A target refuses transactions that began before the snapshot. It gets as much history as a new leader has, by this share of the window. */
    private static final int HISTORY_WINDOW_DIVISOR = 12;

    /** Outlasts the handover, so that reads do not wait for it. */
    private static final long FROZEN_LEASE_LENGTH = Timestamps.fromMillis(1_000);

    private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long FREEZE_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long ACTIVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TARGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long WARMING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long STEP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long REPLAY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LeaderTerm term;
    private final PartitionState state;
    private final EventLoop loop;
    private final ReadService reads;
    private final List<SlotTable.Entry> targets;
    private final Schema schema;
    private final long epoch;
    private final CopyPacer pacer;
    private final SplitThrottle throttle;
    private final TransferDiskCheck diskCheck;

    /** By first slot. */
    private final NavigableMap<Integer, TargetChannel> channels = new TreeMap<>();

    private LongSupplier loggedBytes = () -> 0;
    private long snapshotTimestamp;
    private long snapshotNanos;
    private long copiedCount;

    private long freezeNanos;
    private String progress = "starting";

    TransferDriver(LeaderTerm term, ReadService reads, List<SlotTable.Entry> targets) {
        this.term = term;
        this.state = term.state;
        this.loop = term.context.loop();
        this.reads = reads;
        this.targets = targets;
        this.schema = state.getSchema();
        this.epoch = state.getEpochState().getEpoch();
        this.pacer = new CopyPacer(loop);
        this.throttle = term.splitThrottle;
        this.diskCheck = new TransferDiskCheck(
                term.context,
                Stream.concat(Stream.of(state.getPartition()), listTargetIds().stream())
                        .toList());
    }

    List<Integer> listTargetIds() {
        return targets.stream().map(SlotTable.Entry::partition).toList();
    }

    String getProgress() {
        return progress;
    }

    /** Returns why the transfer must be cancelled before it fills a disk, or null. Call it about once a second. */
    @Nullable
    String findDiskShortage() {
        return diskCheck.findShortage(loggedBytes.getAsLong());
    }

    /** Returns how long the source has been frozen. */
    long getFrozenMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - freezeNanos);
    }

    /** Completes when every target is activated. After a failure, the caller must have the targets deleted. */
    CompletableFuture<Void> runTransfer() {
        return logStep(new SplitStep.Begin(listTargetIds()), Phase.COPYING)
                .thenCompose(_ -> copyAndHandOver())
                .whenComplete((_, _) -> throttle.turnOff());
    }

    private CompletableFuture<Void> copyAndHandOver() {
        CommitReplay replay = new CommitReplay(term.context, state.getFeedLog());
        loggedBytes = replay::getLoggedBytes;
        return pinSnapshot().thenCompose(this::copySnapshot).thenCompose(_ -> handOver(replay));
    }

    private CompletableFuture<Void> handOver(CommitReplay replay) {
        return new Handover(replay).tryHandOver(loop.getNanos());
    }

    private CompletableFuture<GraphSnapshot> pinSnapshot() {
        return term.context
                .view()
                .getTimestamp()
                .thenCompose(timestamp -> reads.waitForAllWrites(timestamp).thenApply(refusal -> {
                    requireValidTransfer();
                    if (refusal != null) {
                        throw StratagraphException.retryable("the source has an unresolved write, or no lease");
                    }
                    snapshotTimestamp = timestamp;
                    snapshotNanos = loop.getNanos();
                    return state.getGraph().pin(timestamp);
                }));
    }

    private CompletableFuture<Void> copySnapshot(GraphSnapshot snapshot) {
        for (SlotTable.Entry target : targets) {
            TargetChannel channel = new TargetChannel(term.context, target, snapshotTimestamp);
            channel.addStep(new ImportBatch.Open(state.getFeatureVersion(), target.slots(), schema));
            channels.put(target.slots().start(), channel);
        }
        return copyPages(snapshot.getCopyReader())
                .whenComplete((_, _) -> snapshot.close())
                .thenRun(() -> LOG.info(
                        "Partition={} has copied keyCount={} in millis={}",
                        state.getPartition(),
                        copiedCount,
                        TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - snapshotNanos)));
    }

    /** Reads pages while the targets apply earlier ones, each at its own pace. Ends only when no page is being read. */
    private CompletableFuture<Void> copyPages(CopyReader reader) {
        progress = "%d%% copied".formatted(reader.getPercent());
        long maxUnsentBytes =
                reader.isFinished() ? 0 : Math.min(MAX_TARGET_BACKLOG_BYTES, MAX_BACKLOG_BYTES / targets.size());
        CompletableFuture<?> sent = Futures.collectAll(channels.values().stream()
                .map(channel -> channel.continueSending(maxUnsentBytes, TARGET_TIMEOUT_NANOS))
                .toList());
        if (reader.isFinished()) {
            return sent.thenRun(() -> channels.values().forEach(TargetChannel::endCopy));
        }
        long pageStartNanos = loop.getNanos();
        return loop.runInBackground(() -> reader.readPage(PAGE_ENTRY_COUNT))
                .thenCompose(page -> sent.thenCompose(_ -> {
                    requireValidTransfer();
                    copiedCount += page.mutations().size();
                    // The target has no dropped index whose claims it would sweep.
                    page.mutations()
                            .removeIf(mutation -> mutation instanceof Mutation.PutClaim claim
                                    && schema.hasDroppedIndex(claim.key().getIndexId()));
                    routeMutations(Version.getLastAt(snapshotTimestamp), page.mutations(), page.byteCount());
                    return pacer.pauseAfterPage(pageStartNanos).thenCompose(_ -> copyPages(reader));
                }));
    }

    private void routeMutations(Version version, List<Mutation> mutations, long byteCount) {
        int meanBytes = (int) (byteCount / Math.max(1, mutations.size()));
        for (Mutation mutation : mutations) {
            getChannel(mutation).addMutation(version, mutation, meanBytes);
        }
    }

    /** A target measures its rows before each batch, so a write that enlarges one must count in full, and thereby end its batch. */
    private void routeCommit(CommitReplay.Commit commit) {
        int meanBytes = commit.byteCount() / Math.max(1, commit.mutations().size());
        for (Mutation mutation : commit.mutations()) {
            long valueBytes = switch (mutation) {
                case Mutation.CreateVertex create -> RecordSizes.estimateVertexBytes(create.vertex());
                case Mutation.SetProperty write -> RecordSizes.sumPropertyBytes(write.values());
                default -> 0;
            };
            getChannel(mutation).addMutation(commit.version(), mutation, (int) Math.max(meanBytes, valueBytes));
        }
    }

    private TargetChannel getChannel(Mutation mutation) {
        return Objects.requireNonNull(channels.floorEntry(mutation.getSlot())).getValue();
    }

    private CompletableFuture<?> sendBatches(WorkClass workClass, long timeoutNanos) {
        return Futures.collectAll(channels.values().stream()
                .filter(TargetChannel::hasUnsentBatches)
                .map(channel -> channel.sendBatches(workClass, timeoutNanos))
                .toList());
    }

    private CompletableFuture<Void> logStep(SplitStep step, Phase nextPhase) {
        term.batcher.append(new Command.Split(step));
        return waitUntil(() -> state.getSplit().getPhase() == nextPhase);
    }

    /** Also expedites the decisions that the leader holds back. */
    private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
        requireValidTransfer();
        term.batcher.expedite();
        return condition.getAsBoolean()
                ? CompletableFuture.completedFuture(null)
                : loop.delay(STEP_POLL_NANOS).thenCompose(_ -> waitUntil(condition));
    }

    /** The targets apply the copy under one schema, so a change of the schema takes precedence over the split. */
    private void requireValidTransfer() {
        if (term.isEnded() || !state.getEpochState().servesEpoch(epoch)) {
            throw StratagraphException.retryable("the leader of the source has changed");
        }
        if (state.getSchema().version() != schema.version()) {
            throw StratagraphException.retryable("the schema has changed");
        }
        if (term.context.view().getMap().slots().isDeleted(targets.getFirst().partition())) {
            throw StratagraphException.retryable("the targets were deleted");
        }
    }

    /** The steps after the copy. */
    private final class Handover {
        private final CommitReplay replay;
        private final ReplayControl control;

        /** The commits that remained at the last pause of the replay. */
        private long pausedReplayCount = Long.MAX_VALUE;

        /** When the replay last was not ready for a freeze, apart from the writes in progress. */
        private long unreadyNanos;

        private long earliestFreezeNanos;
        private int freezeCount;

        Handover(CommitReplay replay) {
            this.replay = replay;
            this.control = new ReplayControl(loop, replay, throttle);
        }

        CompletableFuture<Void> tryHandOver(long notBeforeNanos) {
            earliestFreezeNanos = notBeforeNanos;
            unreadyNanos = loop.getNanos();
            return catchUp(loop.getNanos())
                    .thenCompose(_ -> term.context.view().getTimestamp())
                    .thenCompose(this::freezeSource)
                    .thenCompose(_ -> waitUntil(() -> isDrained() || isFreezeExpired()))
                    .thenCompose(_ -> isDrained()
                            ? activateTargets()
                            : postponeHandover(CompletableFuture.completedFuture(null)));
        }

        private CompletableFuture<Void> freezeSource(long timestamp) {
            progress = "switching";
            freezeNanos = loop.getNanos();
            return logStep(new SplitStep.Freeze(timestamp + FROZEN_LEASE_LENGTH), Phase.FROZEN);
        }

        private boolean isDrained() {
            return state.getPreparedTransactions().isEmpty();
        }

        private boolean isFreezeExpired() {
            return loop.getNanos() - freezeNanos > DRAIN_TIMEOUT_NANOS;
        }

        /** Unfreezes at once, and continues after {@code openCalls}. Large writes wait before the next freeze. */
        private CompletableFuture<Void> postponeHandover(CompletableFuture<?> openCalls) {
            if (++freezeCount == MAX_FREEZE_COUNT) {
                throw StratagraphException.retryable(
                        "the source's last transactions were not resolved and replayed in any of freezeCount="
                                + freezeCount);
            }
            if (isDrained() || hasLargePendingWrites()) {
                throttle.turnOn();
            }
            return logStep(new SplitStep.Unfreeze(), Phase.COPYING)
                    .thenCompose(_ -> openCalls)
                    .thenCompose(_ -> tryHandOver(loop.getNanos() + FREEZE_RETRY_DELAY_NANOS));
        }

        private CompletableFuture<Void> catchUp(long startNanos) {
            progress = describeReplay();
            long pageStartNanos = loop.getNanos();
            return replayPage(control.getPageBytes())
                    .thenCompose(sentBytes -> Futures.collectAll(channels.values().stream()
                                    .map(channel -> sendReplayedBatches(channel, pageStartNanos))
                                    .toList())
                            .thenCompose(responses -> {
                                control.recordRound(sentBytes);
                                if (!control.hasCaughtUp()) {
                                    unreadyNanos = loop.getNanos();
                                    return pauseReplay(pageStartNanos).thenCompose(_ -> catchUp(loop.getNanos()));
                                }
                                if (mayFreeze(responses, loop.getNanos() - startNanos)) {
                                    throttle.revokeCredit();
                                    if (!awaitsThrottledWrites()) {
                                        return CompletableFuture.completedFuture(null);
                                    }
                                } else {
                                    unreadyNanos = loop.getNanos();
                                    throttle.resetCredit(control.getFrozenPageBytes());
                                }
                                return loop.delay(REPLAY_POLL_NANOS).thenCompose(_ -> catchUp(startNanos));
                            }));
        }

        private CompletableFuture<ImportResponse> sendReplayedBatches(TargetChannel channel, long pageStartNanos) {
            boolean hasBatches = channel.hasUnsentBatches();
            return channel.sendBatches(WorkClass.BACKGROUND, TARGET_TIMEOUT_NANOS)
                    .thenApply(response -> {
                        if (hasBatches) {
                            control.recordCall(channel.getPartition(), loop.getNanos() - pageStartNanos);
                        }
                        return response;
                    });
        }

        private boolean awaitsThrottledWrites() {
            return throttle.isOn() && hasLargePendingWrites() && loop.getNanos() - unreadyNanos < DRAIN_TIMEOUT_NANOS;
        }

        private String describeReplay() {
            if (throttle.isOn()) {
                return "replaying recent writes, and slowing large ones until it has caught up";
            }
            return freezeCount == 0 ? "replaying recent writes" : "waiting for unresolved transactions";
        }

        /** A copy that only a majority has could be lost with data that every replica of the source has long had, so all replicas must keep up. */
        private boolean mayFreeze(List<ImportResponse> responses, long waitNanos) {
            boolean isReplicated = responses.stream().allMatch(ImportResponse::isReplicated);
            if (!isReplicated && waitNanos > TARGET_TIMEOUT_NANOS) {
                throw StratagraphException.retryable("a replica of a target does not keep up");
            }
            boolean isWarm =
                    waitNanos > WARMING_TIMEOUT_NANOS || responses.stream().allMatch(ImportResponse::isWarm);
            boolean hasHistory = loop.getNanos() - snapshotNanos
                    >= term.context.options().historyWindow().toNanos() / HISTORY_WINDOW_DIVISOR;
            return isReplicated && isWarm && hasHistory && loop.getNanos() - earliestFreezeNanos >= 0;
        }

        /** Returns whether the transactions that hold locks would leave more than a page to replay. */
        private boolean hasLargePendingWrites() {
            return term.locks.getAll().stream()
                            .mapToLong(pending -> pending.prepared.getRecord().getByteCount())
                            .sum()
                    > control.getFrozenPageBytes();
        }

        /** The replay must outpace the writes, so it pauses only after it has gained on them, and not while it slows them. */
        private CompletableFuture<Void> pauseReplay(long pageStartNanos) {
            if (throttle.isOn()
                    || replay.getRemainingCount() > pausedReplayCount - ReplayControl.MAX_FROZEN_REPLAY_COUNT) {
                return CompletableFuture.completedFuture(null);
            }
            pausedReplayCount = replay.getRemainingCount();
            return pacer.pauseAfterPage(pageStartNanos);
        }

        /** The source is frozen and has no prepared transaction, so its feed log is complete. An activation cannot be undone, so only a page accompanies it. */
        private CompletableFuture<Void> activateTargets() {
            int pageBytes = control.getFrozenPageBytes();
            return replayPage(pageBytes).thenCompose(sentBytes -> {
                if (replay.getRemainingCount() > 0 || sentBytes > pageBytes) {
                    return sendFrozenPage();
                }
                ImportBatch.Activate activation = new ImportBatch.Activate(
                        state.getPartition(),
                        epoch,
                        state.getLeaseTimestamp(),
                        state.getHighestCommitTimestamp(),
                        state.getFeedLog().getHighestVersion(),
                        state.getFeedLog().listEpochEnds());
                channels.values().forEach(channel -> channel.addStep(activation));
                return sendBatches(WorkClass.COMMIT, ACTIVATION_TIMEOUT_NANOS).thenRun(() -> {});
            });
        }

        /** With long round trips, the freeze expires before any page is applied, so the last page but one has its own timeout. */
        private CompletableFuture<Void> sendFrozenPage() {
            boolean isLastPageNext = replay.getRemainingBytes() <= control.getFrozenPageBytes();
            long deadlineNanos = loop.getNanos() + (isLastPageNext ? control.getPageTimeoutNanos() : 0);
            CompletableFuture<?> sent = sendBatches(WorkClass.COMMIT, TARGET_TIMEOUT_NANOS);
            return waitUntil(() -> sent.isDone() || (isFreezeExpired() && loop.getNanos() - deadlineNanos >= 0))
                    .thenCompose(_ -> isFreezeExpired() && !(sent.isDone() && isLastPageNext)
                            ? postponeHandover(sent)
                            : sent.thenCompose(_ -> activateTargets()));
        }

        /** Returns the size of the mutations that it has added to the channels. */
        private CompletableFuture<Long> replayPage(int pageBytes) {
            requireValidTransfer();
            return replay.readPage(snapshotTimestamp, pageBytes).thenApply(commits -> {
                requireValidTransfer();
                commits.forEach(TransferDriver.this::routeCommit);
                return commits.stream()
                        .mapToLong(CommitReplay.Commit::byteCount)
                        .sum();
            });
        }
    }
}
