package io.stratagraph.bench.report;

import io.stratagraph.bench.report.Latencies.Summary;
import java.util.Formatter;
import java.util.Locale;

/** Formats a report for a terminal. */
public final class ReportFormatter {
    private static final double BYTES_PER_MIB = 1 << 20;

    private ReportFormatter() {}

    public static String formatReport(RunReport report) {
        Formatter text = new Formatter(Locale.ROOT);
        appendWindows(text, report);
        text.format("%s%n", Summary.HEADER);
        report.operations().forEach((name, summary) -> text.format("%s%n", summary.formatRow(name)));
        report.categories().forEach((name, summary) -> text.format("%s%n", summary.formatRow("all: " + name)));
        appendResources(text, report);
        text.format(
                "%nWrong answers: %,d (final checks: %,d; four-hop answers confirmed only in part: %,d)%n",
                report.wrongAnswerCount(), report.finalCheckCount(), report.partialCheckCount());
        report.wrongAnswerExamples().forEach(example -> text.format("  %s%n", example));
        text.format("Failed requests: %,d (retries: %,d)%n", report.failureCount(), report.retryCount());
        report.failureCauses().forEach((cause, count) -> text.format("  %,d: %s%n", count, cause));
        return text.format("%n%s", formatHeadline(report)).toString();
    }

    public static String formatHeadline(RunReport report) {
        Formatter text = new Formatter(Locale.ROOT);
        text.format("%,.0f of %,d operations/s", report.operationsPerSecond(), report.offeredRate());
        if (report.serverCores() > 0) {
            text.format(
                    " on %.2f server cores: %,.0f operations/s per core",
                    report.serverCores(), report.operationsPerSecondPerCore());
        }
        report.categories().forEach((name, summary) -> text.format("; %s p99 %.1f ms", name, summary.p99Ms()));
        String verdict = report.withinLimits()
                ? "Within the limits."
                : "NOT within the limits: " + String.join(", ", report.violations()) + ".";
        return text.format(". %s", verdict).toString();
    }

    private static void appendWindows(Formatter text, RunReport report) {
        for (int second = 0; second < report.windows().size(); second++) {
            text.format("second %4d", second);
            report.windows()
                    .get(second)
                    .forEach((name, summary) -> text.format(
                            "   %s p99 %8.2f ms, %5d failed", name, summary.p99Ms(), summary.failureCount()));
            text.format("%n");
        }
    }

    private static void appendResources(Formatter text, RunReport report) {
        ResourceUsage usage = report.resources();
        text.format(
                "%n%-20s %11s %9s %9s %14s %9s%n", "tier", "processes", "cores", "us/op", "resident MiB", "disk MiB");
        usage.tiers()
                .forEach((name, tier) -> text.format(
                        "%-20s %11d %9.2f %9.1f %,14.0f %,9.0f%n",
                        name,
                        tier.processCount(),
                        tier.cores(),
                        report.cpuMicrosPerOperation().get(name),
                        tier.residentBytes() / BYTES_PER_MIB,
                        tier.diskBytes() / BYTES_PER_MIB));
        text.format("%-20s %11d %9.2f%n", "(this generator)", 1, usage.generatorCores());
        text.format(
                "This host: %.2f of %d cores busy, %.2f%% stolen.%n",
                usage.host().busyCores(), usage.host().coreCount(), usage.host().stolenPercent());
        if (!usage.unmeasuredProcesses().isEmpty()) {
            text.format(
                    "Not measured, because down or restarted: %s%n", String.join(", ", usage.unmeasuredProcesses()));
        }
        if (report.diskBytesPerEdge() > 0) {
            text.format(
                    "Key reads per operation: %.1f. Disk bytes per edge: %.1f (%,d edges).%n",
                    report.keyReadsPerOperation(), report.diskBytesPerEdge(), report.edgeCount());
            text.format("Per operation:");
            report.eventsPerOperation().forEach((event, count) -> text.format(" %s=%.3f", event, count));
            text.format("%n");
        }
    }
}
