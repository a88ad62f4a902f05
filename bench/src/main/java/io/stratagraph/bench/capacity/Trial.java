package io.stratagraph.bench.capacity;

import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.report.RunResult;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * One short run.
 *
 * @param writesPerEdge the writes on the graph per generated edge, in the middle of the run
 * @param isDisturbed whether the host lost too much time, or the CPU time of a node is unknown
 */
public record Trial(Phase phase, double writesPerEdge, boolean isDisturbed, RunResult result, RunReport report) {
    /** Only the trials of {@code MEASUREMENT} enter the figures. */
    public enum Phase {
        WARM_UP,
        SEARCH,
        MEASUREMENT
    }

    /** What the JSON output keeps of a trial. */
    public record Summary(
            String phase,
            int offeredRate,
            double writesPerEdge,
            boolean withinLimits,
            boolean disturbed,
            double stolenPercent,
            double operationsPerSecondPerCore,
            Map<String, Double> p99Ms,
            long failureCount,
            long retryCount) {

        String formatLine() {
            Formatter text = new Formatter(Locale.ROOT);
            text.format("%-11s %,7d/s, %,6.0f per core, p99", phase, offeredRate, operationsPerSecondPerCore);
            p99Ms.values().forEach(millis -> text.format(" %5.1f", millis));
            return text.format(
                            " ms, %d failed, %.1f%% stolen: %s%s",
                            failureCount, stolenPercent, withinLimits ? "pass" : "miss", disturbed ? ", discarded" : "")
                    .toString();
        }
    }

    Summary summarize() {
        Map<String, Double> p99Millis = new LinkedHashMap<>();
        report.categories().forEach((name, latencies) -> p99Millis.put(name, latencies.p99Ms()));
        return new Summary(
                phase.name().toLowerCase(Locale.ROOT),
                report.offeredRate(),
                writesPerEdge,
                report.withinLimits(),
                isDisturbed,
                report.resources().host().stolenPercent(),
                report.operationsPerSecondPerCore(),
                p99Millis,
                report.failureCount(),
                report.retryCount());
    }

    /** Returns false if an answer was wrong, or a final check got none. */
    boolean isCorrect() {
        return report.wrongAnswerCount() == 0 && result.areFinalChecksComplete();
    }
}
