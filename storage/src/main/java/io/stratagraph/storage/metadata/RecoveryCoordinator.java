package io.stratagraph.storage.metadata;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.Version;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.CommitDigests;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.cluster.RecoveryMethods.Report;
import io.stratagraph.protocol.cluster.RecoveryMethods.Status;
import io.stratagraph.protocol.cluster.RecoveryMethods.Step;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.PartialTransactionScan;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.placement.SplitRules;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the cluster into a new {@link Recovery#epoch} after any Raft group had an election without an active majority.
 * It runs on the metadata leader. After any failure, this leader or the next starts again with a higher epoch.
 *
 * <ol>
 *   <li>If the metadata partition restarted, it adopts the newest map that a storage node has stored.
 *   <li>Once every partition has a leader, it puts the new epoch into the map, which stops new transactions.
 *   <li>Every partition logs the epoch, refuses the requests of earlier ones, and resolves its transactions.
 *   <li>Timestamps continue above all that the partitions report, and the map gets their newest schema.
 *   <li>If a partition lacks a commit that another one or an index replica has, the operator must accept that. A {@link GraphAudit}
 *       reconciles claims and edge halves, and the indexes that a restored value does not fit are dropped.
 *   <li>The partitions resume, and then the map lets transactions start.
 * </ol>
 */
final class RecoveryCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);
    private static final long STORED_MAP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long LOSS_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The time in which participants resolve the transactions of which all of them have a record. */
    private static final long RESOLUTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long STEP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How far a lost commit may precede the highest one that its partition has kept. */
    private static final long COMMIT_DISORDER = Timestamps.fromMillis(10_000);

    /** From this many failures in a row, the status names the last one and attempts are further apart. */
    private static final int PERSISTENT_FAILURE_COUNT = 5;

    private static final long PERSISTENT_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The reports of all partitions, and those of them that lack a write which an index replica has seen. */
    private record Survey(Map<Integer, Report> reports, List<Integer> partitionsBehindIndex) {
        List<Integer> listLosses(Function<Map<Integer, Report>, List<Integer>> lossFinder) {
            return Stream.concat(lossFinder.apply(reports).stream(), partitionsBehindIndex.stream())
                    .distinct()
                    .sorted()
                    .toList();
        }
    }

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView view;
    private final Supplier<ClusterMap> mapSupplier;
    private final Function<UnaryOperator<ClusterMap>, CompletableFuture<ClusterMap>> mapUpdater;
    private final CompletableFuture<Void> firstAdoption = new CompletableFuture<>();
    private final LossConsent lossConsent = new LossConsent();
    private final PeriodicCommit periodicCommit;
    private long highestCallerEpoch;
    private int failureCount;
    private String lastFailure = "";
    private boolean isRunning;
    private boolean isClosed;

    /** {@code mapSupplier} returns the stored map, and {@code mapUpdater} commits a change of it. */
    RecoveryCoordinator(
            NodeRuntime runtime,
            ClusterView view,
            Supplier<ClusterMap> mapSupplier,
            Function<UnaryOperator<ClusterMap>, CompletableFuture<ClusterMap>> mapUpdater) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.view = view;
        this.mapSupplier = mapSupplier;
        this.mapUpdater = mapUpdater;
        this.periodicCommit = new PeriodicCommit(runtime, view, this::probePartitions);
    }

    /** Returns what must complete before the map is handed out, or null. Nodes then rarely see an outdated placement. */
    @Nullable
    CompletableFuture<Void> findPendingAdoption() {
        ClusterMap map = mapSupplier.get();
        if (map.recovery().isMapConfirmed() || !map.isPlaced() || firstAdoption.isDone()) {
            return null;
        }
        startRecovery();
        return firstAdoption;
    }

    /** Records the epoch of a running node's map. If it is above the cluster's, it is abandoned, and a recovery passes it. */
    void recordCallerEpoch(long epoch) {
        highestCallerEpoch = Math.max(highestCallerEpoch, epoch);
    }

    /** Runs a recovery if the map says that one is unfinished, or a caller has a higher epoch. */
    void resumeRecovery() {
        if (!isServingHighestEpoch(mapSupplier.get().recovery())) {
            startRecovery();
        }
    }

    /** Runs a recovery, unless one is running or every partition turns out to serve the map's epoch. */
    void requestRecovery(int partition) {
        if (!isRunning) {
            LOG.info("Partition={} has restarted and waits for a new recovery epoch", partition);
        }

        startRecovery();
    }

    /** See {@link RecoveryMethods#REVIEW_LOSS}. A partition may have restarted without having said so yet. */
    CompletableFuture<List<Integer>> reviewLoss(List<Integer> acceptedPartitions) {
        startRecovery();
        return lossConsent.reviewLoss(acceptedPartitions);
    }

    private void startRecovery() {
        if (!isRunning && mapSupplier.get().isPlaced()) {
            isRunning = true;
            lossConsent.beginCheck();
            runAttempt();
        }
    }

    void close() {
        isClosed = true;
        periodicCommit.close();
        firstAdoption.complete(null);
    }

    /** Returns a sentence for the operator if the recovery keeps failing. */
    Optional<String> findProblem() {
        return failureCount < PERSISTENT_FAILURE_COUNT
                ? Optional.empty()
                : Optional.of("The recovery after a restart has failed %d times, last with: %s"
                        .formatted(failureCount, lastFailure));
    }

    private void runAttempt() {
        long startNanos = loop.getNanos();
        adoptStoredMaps()
                .thenCompose(_ -> getTimestamp())
                .thenCompose(_ -> probePartitions())
                .thenCompose(
                        reports -> isServing(reports) ? CompletableFuture.completedFuture(null) : runEpoch(reports))
                .thenRun(lossConsent::endCheck)
                .whenComplete((_, error) -> {
                    if (error == null || isClosed) {
                        isRunning = false;
                        failureCount = 0;
                    } else {
                        lastFailure = Futures.unwrap(error).toString();
                        LOG.warn("The recovery starts again after: {}", lastFailure);
                        boolean isPersistent = ++failureCount >= PERSISTENT_FAILURE_COUNT
                                && loop.getNanos() - startNanos < PERSISTENT_RETRY_DELAY_NANOS;
                        loop.schedule(
                                isPersistent ? PERSISTENT_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS, this::runAttempt);
                    }
                });
    }

    private boolean isServingHighestEpoch(Recovery recovery) {
        return recovery.isServing() && recovery.epoch() >= highestCallerEpoch;
    }

    private boolean isServing(Map<Integer, Report> reports) {
        Recovery recovery = mapSupplier.get().recovery();
        return isServingHighestEpoch(recovery)
                && reports.values().stream()
                        .allMatch(report -> report.epoch() == recovery.epoch() && report.status() == Status.SERVING);
    }

    /** Disks that have returned to copies lack the epochs of the abandoned history. Only the wall clock and the running nodes have them. */
    private long chooseEpoch(Map<Integer, Report> reports) {
        Recovery recovery = mapSupplier.get().recovery();
        long highestEpoch = LongStream.concat(
                        reports.values().stream().mapToLong(Report::epoch),
                        LongStream.of(recovery.epoch(), recovery.baseEpoch(), highestCallerEpoch))
                .reduce(Recovery.getClockEpoch(runtime.getEpochMillis()), Math::max);
        return Recovery.createNextEpoch(highestEpoch, loop.getRandom().nextLong());
    }

    /** Asks for the stored maps again, because the nodes that elected the leaders may have started since. */
    private CompletableFuture<Void> runEpoch(Map<Integer, Report> probes) {
        return adoptStoredMaps()
                .thenCompose(_ -> mapUpdater.apply(map -> RecoveryRules.placeVoters(map, probes)))
                .thenCompose(_ -> enterEpoch(chooseEpoch(probes)));
    }

    private CompletableFuture<Void> enterEpoch(long epoch) {
        return setPhase(epoch, Recovery.Phase.CHECKING)
                .thenCompose(_ -> IndexEvidence.collectPositions(runtime, view, mapSupplier.get()))
                .thenCompose(evidence -> suspendPartitions(epoch, evidence))
                .thenCompose(survey -> mapUpdater
                        .apply(map -> RecoveryRules.adoptNewestSchema(map, survey.reports()))
                        .thenCompose(_ -> view.advancePast(survey.reports().values().stream()
                                .mapToLong(Report::highestTimestamp)
                                .reduce(0, Math::max)))
                        .thenCompose(timestamp -> repairIfDamaged(epoch, timestamp, survey)))
                .thenCompose(_ -> advancePartitions(epoch, Status.SERVING, 0))
                .thenCompose(_ -> setPhase(epoch, Recovery.Phase.SERVING));
    }

    private CompletableFuture<Map<Integer, Report>> probePartitions() {
        return callAllPartitions(partition -> callPartition(partition, null, loop.getNanos() + PROBE_TIMEOUT_NANOS));
    }

    /**
     * A suspended partition aborts the transactions that it lacks, so a loss must be accepted before that. Until {@code deadlineNanos},
     * a difference may come from a transaction that is still being resolved. Returns whether a loss was accepted.
     */
    private CompletableFuture<Boolean> checkBeforeFences(IndexEvidence evidence, long deadlineNanos) {
        return probePartitions()
                .thenCompose(reports -> createSurvey(evidence, reports))
                .thenCompose(survey -> !survey.listLosses(RecoveryRules::findLossesOfRestartedPartitions)
                                        .isEmpty()
                                && loop.getNanos() - deadlineNanos < 0
                        ? loop.delay(RETRY_DELAY_NANOS).thenCompose(_ -> checkBeforeFences(evidence, deadlineNanos))
                        : waitForConsent(evidence, survey, RecoveryRules::findLossesOfRestartedPartitions));
    }

    /** Completes once every partition is suspended in {@code epoch}, and the operator has accepted any loss. */
    private CompletableFuture<Survey> suspendPartitions(long epoch, IndexEvidence evidence) {
        return checkBeforeFences(evidence, loop.getNanos() + RESOLUTION_TIMEOUT_NANOS)
                .thenCompose(isAccepted -> advancePartitions(epoch, Status.SUSPENDED, 0)
                        .thenCompose(reports -> createSurvey(evidence, reports))
                        .thenCompose(survey -> isAccepted
                                ? CompletableFuture.completedFuture(survey)
                                : waitForConsent(evidence, survey, RecoveryRules::findUnacceptedLosses)
                                        .thenApply(_ -> survey)));
    }

    private static CompletableFuture<Survey> createSurvey(IndexEvidence evidence, Map<Integer, Report> reports) {
        return evidence.findLostPartitions(reports).thenApply(partitions -> new Survey(reports, partitions));
    }

    /**
     * Returns whether a loss was accepted, and fails if {@code lossFinder} later names other partitions.
     */
    private CompletableFuture<Boolean> waitForConsent(
            IndexEvidence evidence, Survey survey, Function<Map<Integer, Report>, List<Integer>> lossFinder) {
        List<Integer> partitions = survey.listLosses(lossFinder);
        if (partitions.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        LOG.warn("Partitions={} have lost commits, and wait for `cluster recover --accept-data-loss`", partitions);
        CompletableFuture<Void> consent = lossConsent.waitForConsent(partitions);
        Cancellable timer = loop.scheduleRepeating(
                LOSS_CHECK_PERIOD_NANOS,
                () -> probePartitions()
                        .thenCompose(reports -> createSurvey(evidence, reports))
                        .whenComplete((current, error) -> {
                            if (!consent.isDone()
                                    && (isClosed
                                            || error != null
                                            || !current.listLosses(lossFinder).equals(partitions))) {
                                lossConsent.cancelWait("The partitions have changed since their comparison");
                            }
                        }));
        return consent.whenComplete((_, _) -> timer.cancel()).thenApply(_ -> true);
    }

    private CompletableFuture<Void> repairIfDamaged(long epoch, long timestamp, Survey survey) {
        List<Integer> damagedPartitions =
                survey.listLosses(reports -> RecoveryRules.findDamagedPartitions(mapSupplier.get(), reports));
        if (damagedPartitions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        LOG.warn("Writes to partitions={} may be lost; reconciling claims and edge halves", damagedPartitions);
        return mapUpdater
                .apply(RecoveryRules::dropBuildingUniqueIndexes)
                .thenCompose(_ -> setPhase(epoch, Recovery.Phase.REPAIRING))
                .thenCompose(_ -> advancePartitions(epoch, Status.REPAIRING, timestamp))
                .thenCompose(_ -> logPartialTransactions(epoch, timestamp, survey.reports(), damagedPartitions))
                // A retired partition may have lost the end of its logs, which its readers could not notice.
                .thenCompose(_ -> mapUpdater.apply(map -> SplitRules.deletePartitions(map, SlotTable.State.RETIRED)))
                .thenRun(lossConsent::endCheck)
                .thenCompose(_ -> GraphAudit.recoverGraph(
                        runtime, view, this::getTimestamp, RecoveryRules.createAgeOrder(survey.reports())))
                .thenAccept(report ->
                        LOG.warn("Reconciled claims and edge halves: differenceCounts={}", report.differenceCounts()))
                .thenCompose(_ -> dropMismatchedIndexes(damagedPartitions));
    }

    /** Only the feed logs can name them. The recovery continues if the scan fails. */
    private CompletableFuture<?> logPartialTransactions(
            long epoch, long timestamp, Map<Integer, Report> reports, List<Integer> damagedPartitions) {
        ClusterMap map = mapSupplier.get();
        if (map.schema().feed() == null || !map.featureVersion().hasShareCounts()) {
            return CompletableFuture.completedFuture(null);
        }
        long keptTimestamp = damagedPartitions.stream()
                .mapToLong(partition ->
                        Objects.requireNonNull(reports.get(partition)).getTimestampBeforeRepair(reports.size()))
                .reduce(timestamp, Math::min);
        FeedCursor start = new FeedCursor(epoch, Version.getLastAt(Math.max(0, keptTimestamp - COMMIT_DISORDER)));
        return PartialTransactionScan.describeTransactions(loop, view, start, Version.getLastAt(timestamp), LOG::warn)
                .handle((isComplete, error) -> {
                    if (error != null || !isComplete) {
                        LOG.warn(
                                "The list of the transactions that are applied in part may be incomplete: {}",
                                error == null
                                        ? "a feed log begins later, or the scan has timed out"
                                        : Futures.unwrap(error).toString());
                    }
                    return true;
                });
    }

    /** An index needs every value to fit, and only the operator can correct one. {@code schema apply} then names them all. */
    private CompletableFuture<Void> dropMismatchedIndexes(List<Integer> damagedPartitions) {
        ClusterMap current = mapSupplier.get();
        List<Integer> partitions =
                damagedPartitions.stream().filter(current.slots()::isServing).toList();
        return MismatchScan.findMismatches(runtime, view, current.schema(), partitions)
                .thenCompose(examples -> {
                    examples.forEach((index, elementId) -> LOG.warn(
                            "Dropping index={}: after the loss, a value of element={} does not fit it. Correct the values that `schema apply` names",
                            index.getName(),
                            elementId));
                    return examples.isEmpty()
                            ? CompletableFuture.completedFuture(null)
                            : mapUpdater
                                    .apply(map -> RecoveryRules.dropIndexes(map, examples::containsKey))
                                    .thenAccept(_ -> {});
                });
    }

    /** Also cancels a running split, whose targets take no part in the recovery. */
    private CompletableFuture<Void> setPhase(long epoch, Recovery.Phase phase) {
        return mapUpdater
                .apply(map -> SplitRules.deletePartitions(map, SlotTable.State.INCOMING)
                        .withRecovery(Recovery.of(epoch, phase)))
                .thenCompose(_ -> getTimestamp())
                .thenRun(() -> LOG.info("Recovery epoch={} has phase={}", epoch, phase));
    }

    /** Also brings the stored map to the view, by which requests are routed. */
    private CompletableFuture<Long> getTimestamp() {
        return isClosed
                ? CompletableFuture.failedFuture(MetadataLeader.createNotLeaderError(view.getConfig()))
                : view.getTimestamp();
    }

    /** A node that does not respond is left out, which {@link RecoveryRules#placeVoters} makes safe. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<Void> adoptStoredMaps() {
        ClusterMap current = mapSupplier.get();
        if (current.recovery().isMapConfirmed()) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.collectAll(current.getNodes(NodeRole.STORAGE).stream()
                        .map(node -> runtime.getRpc()
                                .call(node.address(), RecoveryMethods.GET_STORED_MAP, null, STORED_MAP_TIMEOUT_NANOS)
                                .exceptionally(_ -> ClusterMap.EMPTY))
                        .toList())
                .thenCompose(storedMaps ->
                        mapUpdater.apply(map -> storedMaps.stream().reduce(map, RecoveryRules::adoptIfNewer)))
                .thenAccept(_ -> firstAdoption.complete(null));
    }

    /** Completes when every partition has {@code status} in {@code epoch} and no pending transaction. */
    private CompletableFuture<Map<Integer, Report>> advancePartitions(long epoch, Status status, long timestamp) {
        Step step = new Step(
                epoch,
                status,
                timestamp,
                CommitDigests.encodePartitionCount(mapSupplier.get().slots()));
        return pollPartitions(step, loop.getNanos() + STEP_TIMEOUT_NANOS);
    }

    /**
     * Also polls the partitions that have finished {@code step}. One that restarts answers no fence until a later
     * epoch, so another partition's transaction with it would stay pending until {@code deadlineNanos}.
     */
    private CompletableFuture<Map<Integer, Report>> pollPartitions(Step step, long deadlineNanos) {
        return callAllPartitions(partition -> callPartition(partition, step, deadlineNanos)
                        .thenApply(report -> requireCanTakeStep(partition, report, step)))
                .thenCompose(reports -> reports.values().stream().allMatch(report -> hasFinishedStep(report, step))
                        ? CompletableFuture.completedFuture(reports)
                        : loop.delay(POLL_DELAY_NANOS).thenCompose(_ -> pollPartitions(step, deadlineNanos)));
    }

    private static boolean hasFinishedStep(Report report, Step step) {
        return report.epoch() == step.epoch() && report.status() == step.status() && !report.hasPendingTransactions();
    }

    private Report requireCanTakeStep(int partition, Report report, Step step) {
        boolean isInEpoch = report.epoch() == step.epoch() && report.status() != Status.RESTARTED;
        boolean canEnterEpoch = step.status() == Status.SUSPENDED && report.epoch() < step.epoch();
        if (isClosed || !(isInEpoch || canEnterEpoch)) {
            throw StratagraphException.retryable("Partition=%d has status=%s in epoch=%d, and cannot take %s"
                    .formatted(partition, report.status(), report.epoch(), step));
        }
        return report;
    }

    private CompletableFuture<Map<Integer, Report>> callAllPartitions(IntFunction<CompletableFuture<Report>> call) {
        Map<Integer, Report> reports = new TreeMap<>();
        return Futures.collectAll(mapSupplier.get().listRequiredPartitions().stream()
                        .map(partition ->
                                call.apply(partition.id()).thenAccept(report -> reports.put(partition.id(), report)))
                        .toList())
                .thenApply(_ -> reports);
    }

    private CompletableFuture<Report> callPartition(int partition, @Nullable Step step, long deadlineNanos) {
        return view.getRouter()
                .callLeader(
                        partition,
                        RecoveryMethods.ADVANCE,
                        new RecoveryMethods.StepRequest(partition, step),
                        deadlineNanos,
                        RecoveryMethods.StepResponse::toRedirect)
                .thenApply(Report.class::cast);
    }
}
