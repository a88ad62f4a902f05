package io.stratagraph.bench.stress;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The result of a {@link StressRun}, and its JSON output.
 *
 * @param outcomeCounts the number of generated requests by how they ended
 * @param errorCounts the number of refusals by message, with {@code N} for each number
 * @param maxProbeGapMillis the longest time in which one front server completed no small write
 * @param stoppedNodes those that restarted or did not serve their metrics at the end
 */
public record StressReport(
        Map<String, Long> outcomeCounts,
        Map<String, Long> errorCounts,
        List<String> unansweredRequests,
        long probeCount,
        long failedProbeCount,
        long maxProbeGapMillis,
        long electionCount,
        List<String> stoppedNodes) {
    private static final Duration HANG_THRESHOLD = Duration.ofSeconds(10);

    public List<String> listViolations() {
        List<String> violations = new ArrayList<>();
        unansweredRequests.forEach(request -> violations.add("Unanswered: " + request));
        if (maxProbeGapMillis > HANG_THRESHOLD.toMillis()) {
            violations.add("A front server completed no small write for millis=" + maxProbeGapMillis);
        }
        if (!stoppedNodes.isEmpty()) {
            violations.add("nodes=" + stoppedNodes + " were down or restarted");
        }
        return violations;
    }

    public String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add("Requests: " + outcomeCounts);
        errorCounts.forEach((error, count) -> lines.add("%,8d %s".formatted(count, error)));
        lines.add("Small writes: %,d of %,d failed; at most %,d ms between two successes; %,d elections"
                .formatted(failedProbeCount, probeCount, maxProbeGapMillis, electionCount));
        List<String> violations = listViolations();
        lines.addAll(
                violations.isEmpty() ? List.of("No node stopped or hung, and no request was unanswered") : violations);
        return String.join("\n", lines);
    }
}
