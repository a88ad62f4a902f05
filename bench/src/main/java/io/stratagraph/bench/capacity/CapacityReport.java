package io.stratagraph.bench.capacity;

import io.stratagraph.bench.report.Latencies;
import io.stratagraph.bench.report.ReportFormatter;
import io.stratagraph.bench.report.RunReport;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of a series of trials, none of which had a wrong answer. The JSON output is this record.
 *
 * @param discardedTrialCount the measured trials that were disturbed, and enter no figure
 * @param rates the figures at each fixed rate that has an undisturbed trial; empty for a search
 * @param allTrials the measured trials of a search, those outside the limits included
 * @param capacity the measured trials of a search that were within the limits; null unless some were and some were not
 */
public record CapacityReport(
        List<Trial.Summary> trials,
        int discardedTrialCount,
        int finalCheckCount,
        List<Figures> rates,
        @Nullable Figures allTrials,
        @Nullable Figures capacity,
        @Nullable Headline headline) {

    /** Several trials, reported as one run. */
    public record Figures(int trialCount, double writesPerEdge, RunReport report) {
        private String formatDetails(String title) {
            return String.format(
                    Locale.ROOT,
                    "%s: %d trials, %.0f s, %.3f writes per edge%n%s%n%n",
                    title,
                    trialCount,
                    report.durationSeconds(),
                    writesPerEdge,
                    ReportFormatter.formatReport(report));
        }
    }

    /** The main figures of a run. */
    public record Headline(
            long operationsPerSecond,
            long operationsPerSecondPerCore,
            Map<String, Double> cpuMicrosPerOperation,
            double traversalP50Ms,
            double traversalP99Ms,
            double stolenPercent) {

        static Headline create(RunReport report) {
            Latencies.Summary traversals =
                    Objects.requireNonNull(report.categories().get("traversal"));
            return new Headline(
                    Math.round(report.operationsPerSecond()),
                    Math.round(report.operationsPerSecondPerCore()),
                    report.cpuMicrosPerOperation(),
                    traversals.p50Ms(),
                    traversals.p99Ms(),
                    report.resources().host().stolenPercent());
        }

        /** The numbers have no separators, so that a script can match them. */
        private String formatFields() {
            Formatter text = new Formatter(Locale.ROOT);
            text.format("per_core=%d", operationsPerSecondPerCore);
            cpuMicrosPerOperation.forEach((tier, micros) -> text.format(" %s_us=%.1f", tier, micros));
            return text.format(
                            " p50_ms=%.2f p99_ms=%.2f stolen_percent=%.2f",
                            traversalP50Ms, traversalP99Ms, stolenPercent)
                    .toString();
        }
    }

    /** Returns the details first, and one line of headline figures for each result last. */
    public String formatText() {
        Formatter text = new Formatter(Locale.ROOT);
        rates.forEach(
                figures -> text.format("%s", figures.formatDetails("At %d/s".formatted(figures.report.offeredRate()))));
        if (capacity != null) {
            text.format("%s", capacity.formatDetails("Within the limits"));
        }
        if (allTrials != null) {
            text.format(
                    "All %d measured trials together: %s%n",
                    allTrials.trialCount, ReportFormatter.formatHeadline(allTrials.report));
        }
        text.format(
                "No wrong answer in any trial or in %,d final checks. Discarded trials: %d.%n",
                finalCheckCount, discardedTrialCount);
        for (Figures figures : rates) {
            RunReport report = figures.report;
            text.format(
                    "rate=%d %s within_limits=%b%n",
                    report.offeredRate(), Headline.create(report).formatFields(), report.withinLimits());
        }
        if (headline != null) {
            text.format("capacity=%d %s%n", headline.operationsPerSecond, headline.formatFields());
        } else if (rates.isEmpty()) {
            text.format(
                    "No result: %s.%n",
                    allTrials == null && discardedTrialCount > 0
                            ? "every measured trial was discarded; use a quieter host, or raise --max-stolen-percent"
                            : "the measured trials were all within the limits or all outside; try another --start-rate");
        }
        return text.toString();
    }
}
