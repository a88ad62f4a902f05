package io.stratagraph.verification.faults.scenario;

import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.history.Violation;
import java.io.PrintWriter;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Prints faults and violations as they happen, and collects the figures of the final report. */
public final class EventLog {
    private static final int MAX_PRINTED_VIOLATIONS = 200;
    private static final int MAX_DESCRIPTION_LENGTH = 2000;
    private static final int MAX_SUMMARY_LENGTH = 1400;

    private final PrintWriter output;
    private final Map<String, DoubleSummaryStatistics> figures = new TreeMap<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> summaryLines = new ArrayList<>();
    private int violationCount;

    public EventLog(PrintWriter output) {
        this.output = output;
    }

    /** The wall clock relates a line to the nodes' logs, and the monotonic clock to the history. */
    public synchronized void printEvent(String event) {
        output.printf(
                "%s %d %s%n",
                LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS), System.nanoTime(), event);
        output.flush();
    }

    public void reportViolation(Promise promise, String description) {
        reportViolation(new Violation(promise, description));
    }

    public synchronized void reportViolation(Violation violation) {
        if (++violationCount <= MAX_PRINTED_VIOLATIONS) {
            String text = violation.toString();
            printEvent("VIOLATION " + text.substring(0, Math.min(text.length(), MAX_DESCRIPTION_LENGTH)));
        }
    }

    public synchronized int getViolationCount() {
        return violationCount;
    }

    public synchronized void addFigure(String name, double value) {
        figures.computeIfAbsent(name, key -> new DoubleSummaryStatistics()).accept(value);
    }

    /** Prints and adds a figure, which is a violation if it exceeds {@code limit}. */
    void checkFigure(String name, double value, double limit) {
        addFigure(name, value);
        String description = "%s: %.2f (limit %.2f)".formatted(name, value, limit);
        if (value > limit) {
            reportViolation(Promise.TIME_LIMIT, description);
        } else {
            printEvent("  " + description);
        }
    }

    public synchronized void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    synchronized void addSummaryLine(String line) {
        summaryLines.add(line);
    }

    public synchronized void printReport() {
        counts.forEach((name, count) -> output.printf("%-60s %d%n", name, count));
        figures.forEach((name, values) -> output.printf(
                "%-60s mean %.2f, max %.2f (n=%d)%n", name, values.getAverage(), values.getMax(), values.getCount()));
        // The events have every figure, so the summary may cut its lines.
        boolean fits = String.join("\n", summaryLines).length() <= MAX_SUMMARY_LENGTH;
        summaryLines.forEach(line -> output.println(
                fits ? line : line.substring(0, Math.min(line.length(), MAX_SUMMARY_LENGTH / summaryLines.size()))));
        output.println(violationCount == 0 ? "PASSED" : "FAILED with " + violationCount + " violations");
        output.flush();
    }

    public static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
