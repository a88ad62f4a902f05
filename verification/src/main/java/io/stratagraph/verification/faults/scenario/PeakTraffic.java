package io.stratagraph.verification.faults.scenario;

import io.stratagraph.bench.report.ProcessMonitor;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.report.RunResult;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.run.RunPlan;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.bench.run.TrafficControl;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** The benchmark's traffic during one scenario, with every answer checked, and the scenario's line of the summary. */
final class PeakTraffic implements AutoCloseable {
    private static final int LEAD_IN_SECONDS = 3;
    private static final int FINAL_CHECK_COUNT = 1000;
    private static final int SUMMARY_SECONDS_PER_EVENT = 4;
    private static final int SUMMARY_CAUSE_COUNT = 3;

    /** An event follows the start of its second by this much, so that the requests which it interrupts count in that second. */
    private static final double EVENT_OFFSET_SECONDS = 0.03;

    /**
     * The traffic to send.
     *
     * @param maxRate the highest argument of {@link #setRate}
     * @param maxSeconds the scenario fails if it takes longer
     */
    record Load(int rate, int maxRate, int maxRetryCount, int maxSeconds) {}

    private final String name;
    private final EventLog log;
    private final Load load;
    private final TrafficControl control = new TrafficControl();
    private final CompletableFuture<RunResult> result = new CompletableFuture<>();
    private final List<String> figures = new ArrayList<>();
    private final List<String> series = new ArrayList<>();
    private final List<String> causes = new ArrayList<>();
    private final int firstViolationCount;
    private @Nullable TrafficWindows windows;

    /** Returns after the seconds that define the normal p99. */
    PeakTraffic(String name, ClusterUnderTest cluster, EventLog log, Load load)
            throws InterruptedException, ExecutionException {
        this.name = name;
        this.log = log;
        this.load = load;
        firstViolationCount = log.getViolationCount();
        control.setMaxRate(load.rate());
        RunSettings settings = RunSettings.createWithWindows(cluster.toServers(), load.maxRetryCount());
        RunPlan plan = RunPlan.fromSeconds(load.maxRate(), LEAD_IN_SECONDS, load.maxSeconds(), FINAL_CHECK_COUNT);
        Thread.ofPlatform().daemon().start(() -> {
            try (Benchmark benchmark = new Benchmark(settings, new ProcessMonitor(Map.of()), _ -> {})) {
                result.complete(benchmark.run(plan, control));
            } catch (InterruptedException | RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        });
        CompletableFuture.anyOf(control.getMeasurementStart(), result).get();
        waitUntilSecond(TrafficWindows.BASELINE_SECONDS);
    }

    void setRate(int rate) {
        control.setMaxRate(rate);
    }

    double getElapsedSeconds() {
        return control.getElapsedSeconds();
    }

    void waitUntilSecond(int second) throws InterruptedException {
        Thread.sleep(Duration.ofNanos((long) ((second - getElapsedSeconds()) * 1e9)));
    }

    /** Waits for the start of a second, and returns its index. The caller then causes {@code event}. */
    int beginEvent(String event) throws InterruptedException {
        int second = (int) Math.ceil(getElapsedSeconds() - EVENT_OFFSET_SECONDS);
        Thread.sleep(Duration.ofNanos((long) ((second + EVENT_OFFSET_SECONDS - getElapsedSeconds()) * 1e9)));
        log.printEvent("%s, second %d: %s".formatted(name, second, event));
        return second;
    }

    /** Ends the traffic after {@code seconds} more whole seconds, and checks its answers. */
    TrafficWindows finishAfter(int seconds) throws InterruptedException, ExecutionException {
        int endSecond = (int) Math.ceil(getElapsedSeconds()) + seconds;
        waitUntilSecond(endSecond);
        control.stopTraffic();
        RunResult run = result.get();
        RunReport report = RunReport.create(run, false, Category::getLatencyLimitMillis);
        if (report.wrongAnswerCount() > 0 || !run.areFinalChecksComplete()) {
            log.reportViolation(Promise.BENCHMARK_ANSWERS, report.violations() + ": " + report.wrongAnswerExamples());
        }
        if (endSecond > load.maxSeconds()) {
            log.reportViolation(
                    Promise.TIME_LIMIT,
                    "%s took seconds=%d; the limit is %d".formatted(name, endSecond, load.maxSeconds()));
        }
        windows = new TrafficWindows(run.measurements(), endSecond);
        for (int second = 0; second < endSecond; second += 20) {
            log.printEvent(
                    "  p99 ms/failed from second %d: %s".formatted(second, windows.formatSeconds(second, second + 20)));
        }
        log.printEvent("  p99 ms in abnormal seconds, of " + windows.formatAbnormalSeconds());
        log.printEvent("  retries=%d failures=%s".formatted(report.retryCount(), report.failureCauses()));
        figures.add("retries=" + report.retryCount());
        report.failureCauses().entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(SUMMARY_CAUSE_COUNT)
                .forEach(cause -> causes.add(
                        "%d '%.40s'".formatted(cause.getValue(), cause.getKey().replace("RETRYABLE: ", ""))));
        return windows;
    }

    /** A figure above {@code limit} is a violation, and has an exclamation mark in the summary. */
    void checkFigure(String label, double value, double limit) {
        log.checkFigure(name + ": " + label, value, limit);
        String text =
                Double.isInfinite(value) ? "never" : "%.1f".formatted(value).replace(".0", "");
        figures.add(label + "=" + text + (value > limit ? "!" : ""));
    }

    /** Checks that the p99 was back within {@code limitSeconds} after {@code second}. After a miss, the summary has all seconds that decided it. */
    void checkRecovery(String event, int second, int limitSeconds) {
        double seconds = Objects.requireNonNull(windows)
                .findSecondsUntilNormal(second, second + getObservationSeconds(limitSeconds));
        checkFigure(event + "_back_s", seconds, limitSeconds);
        summarizeSeconds(
                event,
                second,
                seconds > limitSeconds ? getObservationSeconds(limitSeconds) : SUMMARY_SECONDS_PER_EVENT);
    }

    /** Returns the seconds that show whether the p99 was back within {@code limitSeconds}. */
    static int getObservationSeconds(int limitSeconds) {
        return limitSeconds + LatencyWindows.NORMAL_WINDOW_COUNT + 1;
    }

    /** Adds the first seconds from {@code second} on to the summary. Follows {@link #finishAfter}. */
    void summarizeSeconds(String label, int second) {
        summarizeSeconds(label, second, SUMMARY_SECONDS_PER_EVENT);
    }

    private void summarizeSeconds(String label, int second, int secondCount) {
        series.add("%s@%d[%s]"
                .formatted(label, second, Objects.requireNonNull(windows).formatSeconds(second, second + secondCount)));
    }

    @Override
    public void close() {
        control.stopTraffic();
        log.addSummaryLine("%s %s %s %s %s"
                .formatted(
                        name,
                        windows != null && log.getViolationCount() == firstViolationCount ? "ok" : "MISS",
                        String.join(" ", figures),
                        String.join(" ", series),
                        String.join(" ", causes)));
    }
}
