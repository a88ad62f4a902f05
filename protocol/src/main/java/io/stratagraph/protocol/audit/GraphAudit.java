package io.stratagraph.protocol.audit;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.audit.GraphAuditMethods.Read;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.transaction.CommitCoordinator;
import io.stratagraph.protocol.transaction.CommitOrigin;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over the whole graph that checks the {@link EdgeInvariant} and then the {@link ClaimInvariant}. An operator's
 * audit begins with a {@link ReplicaComparison}, and ends there if replicas differ: a repair that followed a damaged replica would
 * remove intact data. It ends with a {@link LabelCheck}.
 *
 * <p>It scans one pinned snapshot page by page and looks up the records' counterparts in the same snapshot, so its
 * memory does not grow with the graph. It then reads each batch of violations again at a new snapshot, and repairs them
 * in a serializable transaction at that snapshot, so clients may write meanwhile.
 */
public final class GraphAudit {
    private static final Logger LOG = LoggerFactory.getLogger(GraphAudit.class);

    private static final int MAX_BATCH_SIZE = 256;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_ATTEMPT_COUNT = 20;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long CATCH_UP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final boolean commitsRepairs;
    private final boolean pinsFollowers;
    private final Supplier<CompletableFuture<Long>> timestampSource;
    private final Map<Difference.Kind, Long> differenceCounts = new EnumMap<>(Difference.Kind.class);
    private final List<Difference> examples = new ArrayList<>();
    private final List<String> wrongLabelCounts = new ArrayList<>();

    private GraphAudit(
            NodeRuntime runtime,
            ClusterView view,
            boolean commitsRepairs,
            boolean pinsFollowers,
            Supplier<CompletableFuture<Long>> timestampSource) {
        this.runtime = runtime;
        this.view = view;
        this.commitsRepairs = commitsRepairs;
        this.pinsFollowers = pinsFollowers;
        this.timestampSource = timestampSource;
        for (Difference.Kind kind : Difference.Kind.values()) {
            differenceCounts.put(kind, 0L);
        }
    }

    /** Reports the differences and changes nothing. */
    public static CompletableFuture<AuditReport> verifyGraph(NodeRuntime runtime, ClusterView view) {
        return new GraphAudit(runtime, view, false, true, view::getSnapshotTimestamp).checkReplicasAndInvariants();
    }

    /**
     * Repairs and reports the differences. An edge with one half gets the other.
     *
     * @param cancellationCheck runs before each scan and each batch of repairs, and may throw
     */
    public static CompletableFuture<AuditReport> repairGraph(
            NodeRuntime runtime, ClusterView view, Runnable cancellationCheck) {
        Supplier<CompletableFuture<Long>> timestampSource =
                () -> view.getSnapshotTimestamp().thenApply(timestamp -> {
                    cancellationCheck.run();
                    return timestamp;
                });
        return new GraphAudit(runtime, view, true, true, timestampSource).checkReplicasAndInvariants();
    }

    /** Like {@link #repairGraph}, after a {@link ReplicaRefill}. The records that only a damaged replica has are lost. */
    public static CompletableFuture<AuditReport> refillAndRepairGraph(
            NodeRuntime runtime, ClusterView view, Runnable cancellationCheck) {
        return new GraphAudit(runtime, view, false, true, view::getSnapshotTimestamp)
                .compareReplicas()
                .thenCompose(replicas -> ReplicaRefill.refillReplicas(runtime, view, replicas, cancellationCheck))
                .thenCompose(_ -> repairGraph(runtime, view, cancellationCheck));
    }

    /**
     * Repairs a cluster that serves no clients.
     *
     * @param timestampSource returns a new timestamp of {@code view}
     * @param partitionAgeOrder an edge follows its side in the partition that is later in this order
     */
    public static CompletableFuture<AuditReport> recoverGraph(
            NodeRuntime runtime,
            ClusterView view,
            Supplier<CompletableFuture<Long>> timestampSource,
            Comparator<Integer> partitionAgeOrder) {
        return new GraphAudit(runtime, view, true, false, timestampSource).checkInvariants(partitionAgeOrder, null);
    }

    private CompletableFuture<ReplicaReport> compareReplicas() {
        return compareReplicas(runtime.getLoop().getNanos() + CATCH_UP_TIMEOUT_NANOS);
    }

    /** Until {@code deadlineNanos}, takes new snapshots while a replica on a running node is being refilled or catching up. */
    private CompletableFuture<ReplicaReport> compareReplicas(long deadlineNanos) {
        return runWithNewSnapshot(snapshot -> snapshot.probeUnpinnedNodes()
                        .thenCompose(isAnyRunning ->
                                isAnyRunning && runtime.getLoop().getNanos() - deadlineNanos < 0
                                        ? CompletableFuture.completedFuture(Optional.<ReplicaReport>empty())
                                        : compareReplicasAt(snapshot).thenApply(Optional::of)))
                .thenCompose(report -> report.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> runtime.getLoop()
                                .delay(CATCH_UP_POLL_NANOS)
                                .thenCompose(_ -> compareReplicas(deadlineNanos))));
    }

    private CompletableFuture<ReplicaReport> compareReplicasAt(AuditSnapshot snapshot) {
        return ReplicaComparison.compareReplicas(snapshot)
                .thenCompose(replicas -> replicas.mismatches().isEmpty()
                        ? CompletableFuture.completedFuture(replicas)
                        : requireCurrentSchema(snapshot).thenApply(_ -> replicas));
    }

    private CompletableFuture<AuditReport> checkReplicasAndInvariants() {
        return compareReplicas()
                .thenCompose(replicas -> replicas.mismatches().isEmpty()
                        ? checkEqualReplicas(replicas)
                        : CompletableFuture.completedFuture(
                                new AuditReport(0, 0, differenceCounts, examples, wrongLabelCounts, replicas)));
    }

    /** A replica that was skipped may be the only intact one, so nothing is repaired without it. */
    private CompletableFuture<AuditReport> checkEqualReplicas(ReplicaReport replicas) {
        if (!commitsRepairs || replicas.skippedNodes().isEmpty()) {
            return checkInvariants((_, _) -> 0, replicas);
        }
        return new GraphAudit(runtime, view, false, true, timestampSource)
                .checkEqualReplicas(replicas)
                .thenApply(report -> {
                    if (report.hasDifferences()) {
                        throw StratagraphException.retryable(
                                "Nothing was repaired, because the replicas on nodes=%s cannot be compared; start or decommission those nodes"
                                        .formatted(replicas.skippedNodes()));
                    }
                    return report;
                });
    }

    /** Each replica deletes the claims of a dropped index at its own time, also from earlier snapshots. */
    private CompletableFuture<Void> requireCurrentSchema(AuditSnapshot snapshot) {
        return timestampSource.get().thenAccept(_ -> {
            if (view.getMap().schema().version() != snapshot.getMap().schema().version()) {
                throw StratagraphException.retryable("The schema changed while the replicas were compared");
            }
        });
    }

    /** Edges come first, because their repair decides which of them hold an id. */
    private CompletableFuture<AuditReport> checkInvariants(
            Comparator<Integer> partitionAgeOrder, @Nullable ReplicaReport replicas) {
        return new Pass<>(new EdgeInvariant(partitionAgeOrder))
                .run()
                .thenCompose(halfCount -> checkClaims()
                        .thenCompose(claimCount -> checkLabels(replicas)
                                .thenApply(_ -> new AuditReport(
                                        halfCount,
                                        claimCount,
                                        differenceCounts,
                                        examples,
                                        wrongLabelCounts,
                                        replicas))));
    }

    /** A recovery omits it, since a replica loses its counts only together with the writes that changed them. */
    private CompletableFuture<?> checkLabels(@Nullable ReplicaReport replicas) {
        if (replicas == null || !view.getMap().featureVersion().hasLabelAudit()) {
            return CompletableFuture.completedFuture(null);
        }
        return runWithNewSnapshot(snapshot -> LabelCheck.findViolations(snapshot, replicas.skippedNodes())
                .thenCompose(violations -> Futures.collectAll(violations.stream()
                                .filter(_ -> commitsRepairs)
                                .map(violation -> snapshot.recountLabels(violation.partition(), violation.nodeName()))
                                .toList())
                        .thenRun(() -> violations.forEach(this::recordWrongLabelCount))));
    }

    /** A value that a second holder loses may have a claim in another index of its property, so the pass repeats. */
    private CompletableFuture<Long> checkClaims() {
        long earlierCount = countSecondHolders();
        return new Pass<>(new ClaimInvariant())
                .run()
                .thenCompose(claimCount -> !commitsRepairs || countSecondHolders() == earlierCount
                        ? CompletableFuture.completedFuture(claimCount)
                        : checkClaims());
    }

    private long countSecondHolders() {
        return differenceCounts.getOrDefault(Difference.Kind.SECOND_HOLDER, 0L);
    }

    private <T> CompletableFuture<T> runWithNewSnapshot(Function<AuditSnapshot, CompletableFuture<T>> body) {
        return timestampSource
                .get()
                .thenCompose(timestamp -> AuditSnapshot.runWithSnapshot(runtime, view, timestamp, pinsFollowers, body));
    }

    private CompletableFuture<Void> executePlan(AuditSnapshot snapshot, RepairPlan plan) {
        CommitRequest request = new CommitRequest(
                snapshot.getTimestamp(),
                snapshot.getMap().schema().version(),
                commitsRepairs ? plan.mutations() : List.of(),
                List.copyOf(plan.conditions()),
                List.of(),
                runtime.getLoop().getNanos() + COMMIT_TIMEOUT_NANOS,
                false,
                snapshot.getMap().schema().feed() == null
                        ? null
                        : new CommitOrigin("", runtime.getEpochMillis(), plan.labels()));
        return new CommitCoordinator(runtime, view).commit(request).thenAccept(result -> {
            switch (result) {
                case CommitResult.Committed _ -> plan.differences().forEach(this::recordDifference);
                case CommitResult.Aborted abort ->
                    throw StratagraphException.retryable("A repair was aborted: " + abort.message());
                case CommitResult.Unknown unknown -> {
                    LOG.warn("A repair of differences={} has an unknown outcome", plan.differences());
                    throw StratagraphException.retryable(unknown.message());
                }
            }
        });
    }

    private void recordWrongLabelCount(LabelCheck.Violation violation) {
        if (commitsRepairs) {
            LOG.info("Repaired WRONG_LABEL_COUNT: {}", violation.describe());
        }
        wrongLabelCounts.add(violation.describe());
    }

    private void recordDifference(Difference difference) {
        if (commitsRepairs) {
            LOG.info("Repaired {}: {}", difference.kind(), difference.description());
        }
        differenceCounts.merge(difference.kind(), 1L, Long::sum);
        if (examples.size() < AuditReport.MAX_EXAMPLE_COUNT) {
            examples.add(difference);
        }
    }

    /** The check of one invariant. */
    private final class Pass<V> {
        private final Invariant<V> invariant;

        private final List<V> batch = new ArrayList<>();
        private int batchByteCount;

        /** Batches run one after another, so that repairs do not conflict with each other. */
        private CompletableFuture<Void> lastBatch = CompletableFuture.completedFuture(null);

        Pass(Invariant<V> invariant) {
            this.invariant = invariant;
        }

        /** Returns the number of examined records. */
        CompletableFuture<Long> run() {
            return runWithNewSnapshot(snapshot -> invariant
                            .planScans(snapshot)
                            .thenCompose(scans ->
                                    snapshot.scanPartitions(scans, (scan, page) -> checkPage(snapshot, scan, page))))
                    .thenCompose(_ -> submitBatch())
                    .thenApply(_ -> invariant.getRecordCount());
        }

        private CompletableFuture<Void> checkPage(AuditSnapshot snapshot, Read scan, Records page) {

            return invariant.findViolations(snapshot, scan, page).thenCompose(violations -> {
                for (V violation : violations) {
                    batch.add(violation);
                    batchByteCount += invariant.estimateByteCount(violation);
                    if (batch.size() == MAX_BATCH_SIZE || batchByteCount >= MAX_BATCH_BYTES) {
                        submitBatch();
                    }
                }
                return lastBatch;
            });
        }

        private CompletableFuture<Void> submitBatch() {
            List<V> violations = List.copyOf(batch);
            batch.clear();
            batchByteCount = 0;
            if (!violations.isEmpty()) {
                lastBatch = lastBatch.thenCompose(_ -> runBatch(violations, 1));
            }
            return lastBatch;
        }

        private CompletableFuture<Void> runBatch(List<V> violations, int attemptNumber) {
            return runWithNewSnapshot(snapshot ->
                            invariant.planRepair(snapshot, violations).thenCompose(plan -> executePlan(snapshot, plan)))
                    .exceptionallyCompose(error -> attemptNumber < MAX_BATCH_ATTEMPT_COUNT
                                    && Futures.unwrap(error) instanceof StratagraphException refusal
                                    && refusal.getCode().isTransient()
                            ? runtime.getLoop()
                                    .delay(RETRY_DELAY_NANOS)
                                    .thenCompose(_ -> runInHalves(violations, attemptNumber + 1))
                            : CompletableFuture.failedFuture(error));
        }

        /** Only storage knows the size of the elements that a repair rewrites, so every retry has a smaller batch. */
        private CompletableFuture<Void> runInHalves(List<V> violations, int attemptNumber) {
            int middle = violations.size() / 2;
            return middle == 0
                    ? runBatch(violations, attemptNumber)
                    : runBatch(violations.subList(0, middle), attemptNumber)
                            .thenCompose(_ -> runBatch(violations.subList(middle, violations.size()), attemptNumber));
        }
    }
}
