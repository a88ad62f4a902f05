package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.SlotTable.State;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.FeedLog;
import io.stratagraph.storage.partition.state.SplitState;
import io.stratagraph.storage.partition.state.SplitState.Phase;
import io.stratagraph.storage.partition.state.SplitStep;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the leader of a source partition follow the cluster map through a split. The map alone decides the outcome: the source stays
 * frozen until the map has retired it or has deleted its targets. A transfer does not outlast the term in which it began.
 *
 * <p>A leader's map may be arbitrarily older than its log, so each step requires an entry of the map that proves it.
 */
public final class SplitService {
    private static final Logger LOG = LoggerFactory.getLogger(SplitService.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LeaderTerm term;
    private final SplitState split;
    private final ReadService reads;

    /** Until it has ended and the map shows the outcome. */
    private @Nullable TransferDriver driver;

    private boolean isEndRequested;

    /** Whether a step that begins or ends a transfer is not applied yet. A second {@code Begin} would be ignored. */
    private boolean isStepProposed;

    /** When this leader first knew that the partition is retired. */
    private long retiredNanos;

    SplitService(LeaderTerm term, ReadService reads) {
        this.term = term;
        this.split = term.state.getSplit();
        this.reads = reads;
        this.retiredNanos = term.getNanos();
    }

    /** Starts, cancels or finishes a transfer, as the current map requires. */
    public void followMap() {
        ClusterMap map = term.context.view().getMap();
        int partition = term.state.getPartition();
        if (term.isEnded() || isStepProposed || !map.recovery().isMapConfirmed()) {
            return;
        }
        if (!split.isSource()) {
            if (driver == null && map.slots().isSplitting(partition) && canBeginTransfer(map)) {
                beginTransfer(map);
            }
        } else if (map.recovery().epoch() >= split.getBeginEpoch()) {
            // A map of an earlier epoch, or one in which the partition is incoming or absent, precedes the transfer.
            if (map.slots().hasState(partition, State.RETIRED)) {
                retireSource();
            } else if (map.slots().isServing(partition) && split.getPhase() != Phase.GRAPH_DELETED) {
                cancelIfRequired(map);
            }
        }
    }

    private void retireSource() {
        if (split.getPhase() == Phase.FROZEN) {
            proposeEnd(new SplitStep.Retire());
        } else if (split.getPhase() == Phase.RETIRED && !hasRecentSnapshots()) {
            proposeEnd(new SplitStep.DeleteGraph());
        }
    }

    /** Ends a transfer that {@code map} has cancelled, that has no driver, or that would fill a disk. The source must have its graph, since the targets are deleted. */
    private void cancelIfRequired(ClusterMap map) {
        if (map.slots().isDeleted(split.getTargets().getFirst())
                || map.recovery().epoch() > split.getBeginEpoch()) {
            proposeEnd(new SplitStep.Cancel());
        } else if (!isEndRequested) {
            String cause = driver == null ? "the leader of the source has changed" : driver.findDiskShortage();
            if (cause != null) {
                requestEnd(split.getTargets().getFirst(), cause);
            }
        }
    }

    /** Returns a sentence for the operator while a transfer runs. */
    public Optional<String> describeProgress() {
        return Optional.ofNullable(driver)
                .map(running -> SplitMethods.describeSplit(
                        term.state.getPartition(), running.listTargetIds(), running.getProgress()));
    }

    /** Returns false once the partition is retired, and has no snapshot, outcome or change that a request may ask for. */
    public boolean isInUse() {
        FeedLog feed = term.state.getFeedLog();
        return !split.isRetired()
                || hasRecentSnapshots()
                || term.state.getOutcomes().getCount() > 0
                || feed.getTrimmedPosition() < feed.getEnd();
    }

    void onStepApplied(SplitStep step) {
        switch (step) {
            case SplitStep.Freeze _ -> term.clock.onLeaseApplied(term.state.getLeaseTimestamp());
            case SplitStep.Unfreeze _ -> term.clock.resumeLeases();
            case SplitStep.Cancel _ -> {
                isStepProposed = false;
                term.clock.resumeLeases();
                followMap();
            }
            case SplitStep.Retire _ -> {
                isStepProposed = false;
                retiredNanos = term.getNanos();
                term.clock.getWaiters().resumeAll();
            }
            case SplitStep.Begin _, SplitStep.DeleteGraph _ -> isStepProposed = false;
            case SplitStep.Import _ -> {}
        }
    }

    private boolean hasRecentSnapshots() {
        return term.getNanos() - retiredNanos
                < term.context.options().historyWindow().toNanos();
    }

    private boolean canBeginTransfer(ClusterMap map) {
        return split.getPhase() == Phase.IDLE
                && map.recovery().isServing()
                && term.state.getEpochState().servesEpoch(map.recovery().epoch())
                && term.state.getFeatureVersion().hasSplits()
                && term.state.getSchema().version() >= map.schema().version();
    }

    private void beginTransfer(ClusterMap map) {
        TransferDriver started =
                new TransferDriver(term, reads, map.slots().listSuccessors(term.state.getPartition(), State.INCOMING));
        driver = started;
        isStepProposed = true;
        Futures.callSafely(started::runTransfer)
                .handle((_, error) -> error == null ? null : describeFailure(Futures.unwrap(error)))
                .thenCompose(cause -> requestEnd(started.listTargetIds().getFirst(), cause))
                .thenRun(() -> {
                    if (term.context.view().getMap().slots().hasState(term.state.getPartition(), State.RETIRED)) {
                        LOG.info(
                                "Partition={} is replaced by partitions={} after frozenMillis={}",
                                term.state.getPartition(),
                                started.listTargetIds(),
                                started.getFrozenMillis());
                    }
                    driver = null;
                    followMap();
                });
    }

    private String describeFailure(Throwable error) {
        if (error instanceof StratagraphException refusal) {
            return refusal.getDetail();
        }
        LOG.error("Cannot copy partition={}", term.state.getPartition(), error);
        return error.toString();
    }

    /** Repeats the request until the map no longer has {@code target} as incoming, or the term ends. */
    private CompletableFuture<Void> requestEnd(int target, @Nullable String cancellationCause) {
        ClusterView view = term.context.view();
        isEndRequested = true;
        return view.callMetadataLeader(
                        SplitMethods.END_TRANSFER,
                        new SplitMethods.TransferEnd(term.state.getPartition(), target, cancellationCause))
                .thenCompose(_ -> view.getTimestamp())
                .handle((_, error) -> error == null && !view.getMap().slots().hasState(target, State.INCOMING))
                .thenCompose(isDecided -> {
                    if (isDecided || term.isEnded()) {
                        isEndRequested = false;
                        return CompletableFuture.completedFuture(null);
                    }
                    return term.context
                            .loop()
                            .delay(RETRY_DELAY_NANOS)
                            .thenCompose(_ -> requestEnd(target, cancellationCause));
                });
    }

    private void proposeEnd(SplitStep step) {
        isStepProposed = true;
        term.batcher.append(new Command.Split(step));
    }
}
