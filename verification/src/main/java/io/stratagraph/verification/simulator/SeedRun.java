package io.stratagraph.verification.simulator;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import io.stratagraph.verification.simulator.cluster.SlotTables;
import io.stratagraph.verification.simulator.fault.FaultInjector;
import io.stratagraph.verification.simulator.fault.LongOutage;
import io.stratagraph.verification.simulator.fault.PartialFailure;
import io.stratagraph.verification.simulator.fault.PermanentOutage;
import io.stratagraph.verification.simulator.history.Baseline;
import io.stratagraph.verification.simulator.history.CommitObserver;
import io.stratagraph.verification.simulator.history.FeedChecker;
import io.stratagraph.verification.simulator.history.History;
import io.stratagraph.verification.simulator.history.HistoryChecker;
import io.stratagraph.verification.simulator.history.RecordedTransaction;
import io.stratagraph.verification.simulator.history.Request;
import io.stratagraph.verification.simulator.history.Violation;
import io.stratagraph.verification.simulator.workload.Accounts;
import io.stratagraph.verification.simulator.workload.CacheChecker;
import io.stratagraph.verification.simulator.workload.Clients;
import io.stratagraph.verification.simulator.workload.Operation;
import io.stratagraph.verification.simulator.workload.SchemaOperator;
import io.stratagraph.verification.simulator.workload.WorkloadMix;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of the simulator. Its seed determines the cluster's layout, the workload and the faults.
 *
 * <ol>
 *   <li>Clients send bursts of overlapping requests while faults strike and an operator changes the schema and splits partitions.
 *   <li>The faults end. Every node must become ready, every request must end, and the index must become exact.
 *   <li>Requests are sent one at a time, and none may be refused as retryable.
 *   <li>The history, which ends with a read of the whole graph, must be strictly serializable.
 *   <li>If the seed has a change feed, folding it must give the graph of that history after every transaction.
 *   <li>If the front servers have caches, each read through one must equal that from storage.
 * </ol>
 */
public final class SeedRun {
    /** What a run did. Two runs of one seed give equal results. */
    public record Result(int requestCount, int successCount, int faultCount, long eventCount, long digest) {}

    private static final int MIN_SUCCESS_COUNT = 200;
    private static final int MIN_FAULT_COUNT = 3;
    private static final int MAX_FAULT_COUNT = 12;
    private static final int BURST_COUNT = 48;
    private static final int MAX_BURST_SIZE = 10;
    private static final int UPGRADE_SEED_INTERVAL = 8;
    private static final int PARTIAL_FAILURE_SEED_INTERVAL = 5;
    private static final int LONG_OUTAGE_SEED_INTERVAL = 8;
    private static final int MIN_FAULT_PERIOD_MILLIS = 2000;
    private static final Duration LOSS_SPLIT_PERIOD = Duration.ofSeconds(3);
    private static final int ADAPTATION_REQUEST_COUNT = 100;
    private static final Duration ADAPTATION_PERIOD = Duration.ofSeconds(10);
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long INSPECTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MIN_PROGRESS_REQUEST_COUNT = 10;
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(15);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimulatedCluster cluster;
    private final History history;
    private final CommitObserver commits = new CommitObserver();
    private final Clients clients;
    private final WorkloadMix workload;
    private final SchemaOperator schemaOperator;
    private final IndexChecker indexChecker;
    private final FeedScenario feed;
    private final SplitScenario splits;
    private final CacheChecker cacheChecker;

    private final boolean losesMajority;
    private final boolean isUpgraded;
    private Baseline baseline = Baseline.EMPTY;

    /**
     * @param losesMajority whether a majority of replicas is lost first, and the history is checked from its recovery on
     * @param trace receives a line for each phase, fault and message; null for no trace
     */
    public SeedRun(long seed, boolean losesMajority, @Nullable Consumer<String> trace) {
        this(seed, losesMajority, false, trace);
    }

    /** With {@code requiresSplits}, the seed splits partitions even if it would not draw that. */
    SeedRun(long seed, boolean losesMajority, boolean requiresSplits, @Nullable Consumer<String> trace) {
        this.losesMajority = losesMajority;
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        log = startTrace(simulation, trace);
        simulation.getNetwork().addInterceptor(commits);
        SimulatedLayout layout = SimulatedLayout.draw(random);
        isUpgraded = !losesMajority && random.nextInt(UPGRADE_SEED_INTERVAL) == 0;
        cluster = isUpgraded
                ? new SimulatedCluster(simulation, layout)
                : new SimulatedCluster(
                        simulation, layout, SlotTables.drawTable(layout.shape().partitionCount(), random));
        history = new History(simulation::getNanos);
        clients = new Clients(cluster, history);
        Accounts accounts = new Accounts(random, random.nextInt(3, 16));
        workload = new WorkloadMix(accounts);
        cacheChecker = new CacheChecker(cluster, accounts);
        schemaOperator = new SchemaOperator(cluster);
        indexChecker = new IndexChecker(cluster);
        feed = new FeedScenario(cluster, schemaOperator, losesMajority);
        splits = new SplitScenario(cluster, this::sendRandomRequest, requiresSplits);
    }

    /** Sends each message to {@code trace}, and returns the consumer of further lines. */
    static Consumer<String> startTrace(Simulation simulation, @Nullable Consumer<String> trace) {
        Consumer<String> log = trace == null
                ? line -> {}
                : line -> trace.accept("%10.3f %s".formatted(simulation.getNanos() / 1e6, line));
        if (trace != null) {
            simulation.getNetwork().addInterceptor(message -> {
                log.accept(message.toString());
                return false;
            });
        }
        return log;
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    public Result run() {
        log.accept("phase: start of " + cluster.getLayout() + " with " + cluster.getInitialSlots());
        RollingUpgrade upgrade = isUpgraded ? new RollingUpgrade(cluster) : null;
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
        if (upgrade == null) {
            feed.startReader();
        }
        schemaOperator.installSchema();
        waitForSchema();
        inspectReplicas();
        executeOperation(workload.createAccounts());
        cacheChecker.start();
        if (losesMajority) {
            log.accept("phase: lost majority");
            splits.scheduleSplits(LOSS_SPLIT_PERIOD, null);
            baseline = new MajorityLossPhase(cluster, clients, commits, schemaOperator, this::sendRandomRequest, log)
                    .run();
            executeOperation(workload.readEverything());
            feed.restoreLostSchema();
        }

        if (upgrade != null) {
            log.accept("phase: rolling upgrade");
            upgrade.restartNodes(this::sendRandomRequest, Duration.ofSeconds(3));
        }
        if (upgrade == null && !losesMajority && random.nextInt(LONG_OUTAGE_SEED_INTERVAL) == 0) {
            log.accept("phase: long outage");
            Runnable endOutage = new LongOutage(cluster, this::sendRandomRequest, log).run(this::waitUntilServing);
            simulation.schedule(random.nextLong(MIN_FAULT_PERIOD_MILLIS * 1_000_000L), endOutage);
        }
        FaultInjector faults = runWithFaults();
        log.accept("phase: recovery");
        cluster.waitUntilEmpty("these requests have not ended", RECOVERY_TIMEOUT, clients::getRunningRequests);
        cluster.waitUntilEmpty("these nodes are not removed", RECOVERY_TIMEOUT, faults::getLeavingNodes);
        if (upgrade != null) {
            cluster.waitUntilReady(RECOVERY_TIMEOUT);
            upgrade.finishUpgrade();
            feed.startReaderOnExistingGraph();
        }
        splits.finishSplits();
        indexChecker.waitUntilExact();
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
        waitForSchema();
        if (!losesMajority && splits.drawOutdatedMap()) {
            log.accept("phase: outdated map");
            splits.splitWithOutdatedMap();
            indexChecker.waitUntilExact();
            cluster.waitUntilReady(RECOVERY_TIMEOUT);
        }
        if (!losesMajority && random.nextInt(PARTIAL_FAILURE_SEED_INTERVAL) == 0) {
            log.accept("phase: partial failure");
            new PartialFailure(cluster, log).run(this::checkProgressUnderLoad);
            cluster.waitUntilReady(RECOVERY_TIMEOUT);
            waitUntilServing();
        }
        if (!losesMajority && random.nextInt(4) == 0) {
            log.accept("phase: permanent outage");
            new PermanentOutage(cluster, this::sendRandomRequest, log).run(this::waitUntilServing);
        }

        cacheChecker.stop();
        log.accept("phase: progress");
        for (int count = 0;
                count < MIN_PROGRESS_REQUEST_COUNT || history.getSuccessCount() < MIN_SUCCESS_COUNT;
                count++) {
            executeOperation(
                    count % MIN_PROGRESS_REQUEST_COUNT == 0 ? workload.createAccounts() : workload.drawOperation());
        }
        log.accept("phase: final checks");
        checkFinalState();
        return new Result(
                history.getRequests().size(),
                history.getSuccessCount(),
                faults.getFaultCount(),
                simulation.getEventCount(),
                simulation.getDigest());
    }

    private FaultInjector runWithFaults() {
        log.accept("phase: faults");
        Duration period = Duration.ofMillis(random.nextInt(MIN_FAULT_PERIOD_MILLIS, 8000));
        FaultInjector faults = new FaultInjector(cluster, true, line -> log.accept("fault: " + line));
        faults.scheduleFaults(random.nextInt(MIN_FAULT_COUNT, MAX_FAULT_COUNT + 1), period);
        for (int burst = 0; burst < BURST_COUNT; burst++) {
            long startNanos = random.nextLong(period.toNanos() - BURST_NANOS);
            for (int count = random.nextInt(MAX_BURST_SIZE); count >= 0; count--) {
                simulation.schedule(startNanos + random.nextLong(BURST_NANOS), this::sendRandomRequest);
            }
        }
        for (int count = random.nextBoolean() ? 0 : random.nextInt(4); count > 0; count--) {
            simulation.schedule(random.nextLong(period.toNanos()), schemaOperator::changeSchema);
        }
        feed.scheduleRestart(period);
        splits.scheduleSplits(period, faults);
        simulation.runFor(period);
        faults.stop();
        if (faults.getFaultCount() < MIN_FAULT_COUNT) {
            throw new IllegalStateException(
                    "faultCount=%d is below %d".formatted(faults.getFaultCount(), MIN_FAULT_COUNT));
        }
        cluster.waitUntilEmpty(
                "no front server is ready",
                RECOVERY_TIMEOUT,
                () -> cluster.getNodes(NodeRole.FRONT).stream()
                        .filter(node -> !node.isReady())
                        .toList());
        return faults;
    }

    /** Sends requests while the cluster adapts to a lasting fault, and then allows no refusal. */
    private void checkProgressUnderLoad() {
        for (int count = 0; count < ADAPTATION_REQUEST_COUNT; count++) {
            sendRandomRequest();
            simulation.runFor(ADAPTATION_PERIOD.dividedBy(ADAPTATION_REQUEST_COUNT));
        }
        cluster.waitUntilEmpty("these requests have not ended", RECOVERY_TIMEOUT, clients::getRunningRequests);
        for (int count = 0; count < MIN_PROGRESS_REQUEST_COUNT; count++) {
            executeOperation(workload.drawOperation());
        }
    }

    private void waitUntilServing() {
        simulation.runFor(FAILOVER_TIMEOUT);
        cluster.waitUntilEmpty("these requests have not ended", RECOVERY_TIMEOUT, clients::getRunningRequests);
        executeOperation(workload.createAccounts());
    }

    private void inspectReplicas() {
        commits.inspectReplicas(cluster.getNodes().stream()
                .map(ClusterNode::findStorage)
                .filter(Objects::nonNull)
                .toList());
        simulation.schedule(INSPECTION_INTERVAL_NANOS, this::inspectReplicas);
    }

    private void sendRandomRequest() {
        Clients.Style[] styles = Clients.Style.values();
        Clients.Style style = random.nextInt(4) == 0 ? styles[random.nextInt(styles.length)] : Clients.Style.ORDINARY;
        clients.sendToAnyFront(workload.drawOperation(), style);
        cacheChecker.scheduleProbe(BURST_NANOS);
    }

    private void waitForSchema() {
        cluster.waitUntilEmpty(
                "still running", RECOVERY_TIMEOUT, () -> schemaOperator.isIdle() ? List.of() : List.of("schema apply"));
    }

    /** Dropping every vertex at the end shows that no lock is stuck, and then that no posting or edge half remains. */
    private void checkFinalState() {
        // A read waits only for pending writes up to its snapshot, and replicas keep the postings of the others as
        // candidates.
        simulation.await(
                cluster.getReadyFronts().getFirst().call(front -> front.view().getSnapshotTimestamp()));
        executeOperation(workload.readEverything());
        indexChecker.waitUntilExact();
        indexChecker.comparePostings(
                runQuery(transaction -> transaction.findVertices(Accounts.ALL_VERTICES, null, Integer.MAX_VALUE)),
                Stream.of(Accounts.PAID, Accounts.KNOWS)
                        .flatMap(
                                label -> runQuery(
                                        transaction -> transaction.findEdges(label, List.of(), null, Integer.MAX_VALUE))
                                        .stream())
                        .toList());
        GraphChecker.requireNoDifference(cluster);
        executeOperation(workload.dropEverything());
        executeOperation(workload.readEverything());
        Set<Integer> receipts = runQuery(RecordedTransaction::readReceipts);
        new HistoryChecker(history, baseline, commits, receipts).check();
        feed.finishSpans().forEach(new FeedChecker(history, baseline, commits, receipts)::checkSpan);
    }

    private <T> T runQuery(Function<RecordedTransaction, CompletableFuture<T>> query) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executeOperation(Operation.read(
                "final read", transaction -> query.apply(transaction).thenAccept(result::complete)));
        return simulation.await(result);
    }

    /** Runs one request in a cluster without faults. */
    private void executeOperation(Operation operation) {
        List<FrontProcess> fronts = cluster.getReadyFronts();
        Request request = simulation.await(clients.send(fronts.get(random.nextInt(fronts.size())), operation));
        ErrorCode errorCode = request.getErrorCode();
        if (errorCode != null && errorCode.isTransient()) {
            throw new Violation("Progress: without any fault, " + request);
        }
    }
}
