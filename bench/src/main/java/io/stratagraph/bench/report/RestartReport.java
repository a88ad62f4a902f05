package io.stratagraph.bench.report;

import io.stratagraph.bench.traffic.Category;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/**
 * What a rolling restart did to the benchmark's traffic. The JSON output is this record.
 *
 * @param maxSlowSeconds the longest sequence of seconds in each of which some p99 was outside its limit
 * @param p99Millis the highest p99 of any class of operations, per second
 */
public record RestartReport(
        List<Restart> restarts,
        long failureCount,
        Map<String, Long> failureCauses,
        long retryCount,
        int maxSlowSeconds,
        List<Long> p99Millis,
        List<String> violations) {
    private static final int ALLOWED_SLOW_SECONDS = 3;

    /** Times count from the start of the measured interval. */
    public record Restart(String node, double stopSeconds, double readySeconds) {}

    public static RestartReport create(
            RunReport run, List<Restart> restarts, int nodeCount, ToIntFunction<Category> limitMillis) {
        List<Long> p99Millis = new ArrayList<>();
        int slowSeconds = 0;
        int maxSlowSeconds = 0;
        for (Map<String, Latencies.Summary> window : run.windows()) {
            boolean isSlow = false;
            double maxMillis = 0;
            for (Category category : Category.values()) {
                double millis = Objects.requireNonNull(window.get(RunReport.getName(category)))
                        .p99Ms();
                isSlow |= millis > limitMillis.applyAsInt(category);
                maxMillis = Math.max(maxMillis, millis);
            }
            p99Millis.add(Math.round(maxMillis));
            slowSeconds = isSlow ? slowSeconds + 1 : 0;
            maxSlowSeconds = Math.max(maxSlowSeconds, slowSeconds);
        }
        List<String> violations = new ArrayList<>();
        if (run.failureCount() > 0) {
            violations.add("requests failed: " + run.failureCauses());
        }
        if (run.wrongAnswerCount() > 0) {
            violations.add("answers were wrong: " + run.wrongAnswerExamples());
        }
        if (maxSlowSeconds > ALLOWED_SLOW_SECONDS) {
            violations.add("p99 was outside its limit for more than " + ALLOWED_SLOW_SECONDS + " s");
        }
        if (restarts.stream()
                        .filter(restart -> restart.readySeconds() < run.durationSeconds())
                        .count()
                < nodeCount) {
            violations.add("not every node had restarted within --duration");
        }
        return new RestartReport(
                List.copyOf(restarts),
                run.failureCount(),
                run.failureCauses(),
                run.retryCount(),
                maxSlowSeconds,
                p99Millis,
                violations);
    }

    public String formatText() {
        List<String> lines = new ArrayList<>();
        restarts.forEach(restart -> lines.add("%-12s stopped at %5.1f s, ready at %5.1f s"
                .formatted(restart.node(), restart.stopSeconds(), restart.readySeconds())));
        lines.add("p99 ms per second: " + p99Millis);
        lines.add("%,d failed requests, %,d retries; p99 outside its limit for at most %d s in a row"
                .formatted(failureCount, retryCount, maxSlowSeconds));
        violations.forEach(violation -> lines.add("Violation: " + violation));
        return String.join("\n", lines);
    }
}
