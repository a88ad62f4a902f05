package io.stratagraph.bench.isolation;

import io.stratagraph.bench.report.Latencies.Summary;
import io.stratagraph.bench.traffic.Category;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one kind of heavy work. The JSON output is a list of these records.
 *
 * @param violations the conditions of isolation that were not met
 */
public record IsolationReport(
        String work,
        List<Comparison> categories,
        long wrongAnswerCount,
        long electionCount,
        Outcomes heavyRequests,
        List<String> violations) {
    private static final double MAX_P99_RATIO = 1.5;

    /** The traffic of one {@link Category} without and with the heavy work. */
    public record Comparison(String category, int limitMs, Summary before, Summary during) {}

    /** How the heavy requests ended; the last one did so after {@code seconds}. */
    public record Outcomes(
            int finishedCount,
            int refusedCount,
            int unansweredCount,
            double seconds,
            @Nullable String lastError) {}

    /** {@code unmeasuredNodes} are those that did not serve their metrics or restarted. */
    static IsolationReport create(
            HeavyWork work,
            List<Comparison> categories,
            long wrongAnswerCount,
            long electionCount,
            List<String> unmeasuredNodes,
            Outcomes outcomes) {
        List<String> violations = new ArrayList<>();
        for (Comparison comparison : categories) {
            if (comparison.before().failureCount() > 0) {
                violations.add(comparison.category() + " requests failed even without the heavy work");
            } else if (comparison.during().failureCount() > 0) {
                violations.add(comparison.category() + " requests failed");
            }
            double limitMillis = Math.max(
                    comparison.limitMs(), MAX_P99_RATIO * comparison.before().p99Ms());
            if (comparison.during().p99Ms() > limitMillis) {
                violations.add(
                        String.format(Locale.ROOT, "%s p99 is above %.1f ms", comparison.category(), limitMillis));
            }
        }
        if (wrongAnswerCount > 0) {
            violations.add("answers were wrong");
        }
        if (electionCount > 0) {
            violations.add("leaders changed");
        }
        if (!unmeasuredNodes.isEmpty()) {
            violations.add("nodes=" + unmeasuredNodes + " were down or restarted");
        }
        if (outcomes.unansweredCount() > 0) {
            violations.add("heavy requests went unanswered");
        }
        return new IsolationReport(
                work.name().toLowerCase(Locale.ROOT),
                categories,
                wrongAnswerCount,
                electionCount,
                outcomes,
                violations);
    }

    public String formatHeadline() {
        return work + ": " + (violations.isEmpty() ? "isolated" : "not isolated: " + String.join("; ", violations));
    }

    public String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add(formatHeadline());
        for (Comparison comparison : categories) {
            lines.add("  %-9s p99 %,.1f ms before and %,.1f ms during; %,d of %,d failed"
                    .formatted(
                            comparison.category(),
                            comparison.before().p99Ms(),
                            comparison.during().p99Ms(),
                            comparison.during().failureCount(),
                            comparison.during().count()));
        }
        lines.add("  %,d elections, %,d wrong answers".formatted(electionCount, wrongAnswerCount));
        lines.add("  Heavy requests in %.1f s: %,d finished, %,d refused, %,d unanswered"
                .formatted(
                        heavyRequests.seconds(),
                        heavyRequests.finishedCount(),
                        heavyRequests.refusedCount(),
                        heavyRequests.unansweredCount()));
        if (heavyRequests.lastError() != null) {
            lines.add("  Last error: " + heavyRequests.lastError());
        }
        return String.join("\n", lines);
    }
}
