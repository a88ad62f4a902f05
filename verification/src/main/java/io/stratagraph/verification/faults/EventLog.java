package io.stratagraph.verification.faults;

import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.history.Violation;
import java.io.PrintWriter;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** Prints faults and violations as they happen, and collects the figures of the final report. */
final class EventLog {
    private static final int MAX_PRINTED_VIOLATIONS = 200;
    private static final int MAX_DESCRIPTION_LENGTH = 2000;

    private final PrintWriter output;
    private final Map<String, DoubleSummaryStatistics> figures = new TreeMap<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private int violationCount;

    EventLog(PrintWriter output) {
        this.output = output;
    }

    /** The wall clock relates a line to the nodes' logs, and the monotonic clock to the history. */
    synchronized void printEvent(String event) {
        output.printf(
                "%s %d %s%n",
                LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS), System.nanoTime(), event);
        output.flush();
    }

    void reportViolation(Promise promise, String description) {
        reportViolation(new Violation(promise, description));
    }

    synchronized void reportViolation(Violation violation) {
        if (++violationCount <= MAX_PRINTED_VIOLATIONS) {
            String text = violation.toString();
            printEvent("VIOLATION " + text.substring(0, Math.min(text.length(), MAX_DESCRIPTION_LENGTH)));
        }
    }

    synchronized int getViolationCount() {
        return violationCount;
    }

    synchronized void addFigure(String name, double value) {
        figures.computeIfAbsent(name, key -> new DoubleSummaryStatistics()).accept(value);
    }

    synchronized void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    synchronized void printReport() {
        counts.forEach((name, count) -> output.printf("%-60s %d%n", name, count));
        figures.forEach((name, values) -> output.printf(
                "%-60s mean %.2f, max %.2f (n=%d)%n", name, values.getAverage(), values.getMax(), values.getCount()));
        output.println(violationCount == 0 ? "PASSED" : "FAILED with " + violationCount + " violations");
        output.flush();
    }

    static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
