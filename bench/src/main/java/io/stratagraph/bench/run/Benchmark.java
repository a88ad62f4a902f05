package io.stratagraph.bench.run;

import io.stratagraph.bench.check.AnswerChecker;
import io.stratagraph.bench.check.GeneratedIndexes;
import io.stratagraph.bench.check.WriteOutcomes;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.report.ResourceMonitor;
import io.stratagraph.bench.report.ResourceUsage;
import io.stratagraph.bench.report.RunResult;
import io.stratagraph.bench.run.BenchmarkRecords.LoadState;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import io.stratagraph.model.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs the fraud-check traffic against a loaded graph, any number of times, and checks every answer. */
public final class Benchmark implements AutoCloseable {
    private static final int OPERATIONS_PER_SECOND_PER_THREAD = 16_000;

    /** Reading the counters takes time. If the traffic ended meanwhile, the servers would seem to use less CPU. */
    private static final long LAST_SAMPLE_LEAD_MICROS = 100_000;

    private final RunSettings settings;
    private final ResourceMonitor monitor;
    private final Consumer<String> progress;
    private final StockSender stockSender;
    private final Dataset dataset;
    private final GeneratedIndexes generatedIndexes;
    private final RunHistory history;

    /** Reads the size and the seed of the graph, and its earlier runs, from the graph itself. */
    public Benchmark(RunSettings settings, ResourceMonitor monitor, Consumer<String> progress) {
        this.settings = settings;
        this.monitor = monitor;
        this.progress = progress;
        this.stockSender = new StockSender(
                settings.servers(),
                settings.driver() == RunSettings.Driver.STOCK ? settings.connectionsPerEndpoint() : 1);
        try {
            BenchmarkRecords records = new BenchmarkRecords(stockSender);
            LoadState state = records.readLoadState();
            if (state == null || !state.isComplete()) {
                throw new CommandException("The graph holds no complete benchmark data; run `bench load` first");
            }
            this.dataset = new Dataset(state.spec());
            this.history = new RunHistory(records, dataset, settings.generatorIndex());
        } catch (RuntimeException exception) {
            stockSender.close();
            throw exception;
        }
        progress.accept("Found %,d edges of seed %d, and %,d writes of %d earlier runs"
                .formatted(
                        dataset.getSpec().edgeCount(),
                        dataset.getSpec().seed(),
                        history.getNextWrite(),
                        history.getRunCount()));
        this.generatedIndexes = new GeneratedIndexes(dataset);
    }

    public Dataset getDataset() {
        return dataset;
    }

    /** Runs the warm-up, the measured interval and the final checks at {@code rate}, the total of all generators. */
    public RunResult run(int rate) throws InterruptedException {
        return run(rate, () -> {});
    }

    /** Also calls {@code onMeasurementStart}, which must not block, when the warm-up ends. */
    public RunResult run(int rate, Runnable onMeasurementStart) throws InterruptedException {
        TrafficControl control = new TrafficControl();
        control.getMeasurementStart().thenRun(onMeasurementStart);
        return run(
                RunPlan.fromSeconds(
                        rate, settings.warmUpSeconds(), settings.durationSeconds(), settings.finalCheckCount()),
                control);
    }

    /** Runs {@code plan}, whatever the durations and the final check count of the settings. */
    public RunResult run(RunPlan plan) throws InterruptedException {
        return run(plan, new TrafficControl());
    }

    /** Also lets {@code control} lower the rate and end the run. */
    public RunResult run(RunPlan plan, TrafficControl control) throws InterruptedException {
        Measurements measurements = new Measurements(settings.recordsWindows());
        WriteLog writes = history.replayWrites(new Schedule(
                settings.seed(),
                history.getNextWrite(),
                0,
                plan.rate(),
                plan.getOperationCount(),
                settings.generatorCount(),
                settings.hotKeyPercent(),
                settings.writePercent()));
        ResourceUsage usage = sendTraffic(plan, writes, measurements, control);
        long operationCount = control.getOperationCount(writes.getLastSchedule());
        if (operationCount < plan.getOperationCount()) {
            writes = history.replayWrites();
        }
        AnswerChecker checker =
                new AnswerChecker(generatedIndexes, history.collectOutcomes(writes), settings.expiredBeforeMillis());
        progress.accept("Checking %,d answers after the writes".formatted(plan.finalCheckCount()));
        int answeredCount = new FinalChecks(stockSender, checker)
                .run(plan.finalCheckCount(), settings.generatorIndex(), measurements);
        return new RunResult(
                plan.rate(),
                (double) (operationCount - plan.warmUpOperationCount()) / plan.rate(),
                dataset.getSpec().edgeCount() + checker.getWrittenEdgeCount(),
                answeredCount,
                answeredCount == plan.finalCheckCount(),
                measurements,
                usage);
    }

    private ResourceUsage sendTraffic(RunPlan plan, WriteLog writes, Measurements measurements, TrafficControl control)
            throws InterruptedException {
        int rate = plan.rate();
        WriteOutcomes outcomes = history.collectOutcomes(writes);
        AnswerChecker checker = new AnswerChecker(generatedIndexes, outcomes, settings.expiredBeforeMillis());
        int threadCount = getThreadCount(rate);
        ResourceUsage usage;
        try (CheckerPool checkers = new CheckerPool(checker, threadCount);
                SenderPool pool = new SenderPool(settings, threadCount, stockSender)) {
            List<SendLoop> loops = new ArrayList<>();
            for (SenderPool.Lane lane : pool.getLanes()) {
                loops.add(new SendLoop(
                        lane.loop(),
                        lane.sender(),
                        settings,
                        plan,
                        control,
                        outcomes,
                        checkers,
                        loops.size(),
                        threadCount));
            }
            progress.accept("Sending %,d operations/s: %d s of warm-up, then %d s"
                    .formatted(rate, plan.warmUpOperationCount() / rate, plan.measuredOperationCount() / rate));
            Schedule schedule = history.startRun(writes.getLastSchedule());
            writes.setStartMicros(schedule.startMicros());
            List<CompletableFuture<Measurements>> results =
                    loops.stream().map(SendLoop::start).toList();
            long startMicros = schedule.getSendMicros(plan.warmUpOperationCount());
            long endMicros = schedule.getSendMicros(plan.getOperationCount());
            EpochClock.sleepUntil(startMicros);
            ResourceMonitor.Sample startSample = monitor.takeSample();
            control.startMeasurement(startMicros);
            long sampleMicros = endMicros - Math.min(LAST_SAMPLE_LEAD_MICROS, (endMicros - startMicros) / 10);
            CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                    .completeOnTimeout(null, sampleMicros - EpochClock.getMicros(), TimeUnit.MICROSECONDS)
                    .join();
            usage = ResourceUsage.between(monitor.getProcessNames(), startSample, monitor.takeSample());
            results.forEach(result -> measurements.add(result.join()));
            measurements.add(checkers.finishChecks());
        }
        long operationCount = control.getOperationCount(writes.getLastSchedule());
        if (operationCount < plan.getOperationCount()) {
            history.truncateRun(operationCount);
        }
        history.finishRun(outcomes, measurements);
        return usage;
    }

    private int getThreadCount(int rate) {
        int neededCount = Math.ceilDiv(rate / settings.generatorCount(), OPERATIONS_PER_SECOND_PER_THREAD);
        return settings.threadCount() > 0
                ? settings.threadCount()
                : Math.clamp(neededCount, 1, Runtime.getRuntime().availableProcessors());
    }

    @Override
    public void close() {
        stockSender.close();
    }
}
