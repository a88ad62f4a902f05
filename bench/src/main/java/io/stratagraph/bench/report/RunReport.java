package io.stratagraph.bench.report;

import io.stratagraph.bench.report.Latencies.Summary;
import io.stratagraph.bench.report.ResourceUsage.Tier;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * The figures of one run. The JSON output is this record.
 *
 * @param operationsPerSecondPerCore completed operations per CPU second of all servers; it is the benchmark's number
 *     only if {@code violations} is empty
 * @param violations the conditions of the benchmark that the run did not meet
 * @param partialCheckCount the four-hop answers for which the checker did not find every path within its budget
 * @param eventsPerOperation the totals of all servers, by the name of a {@link ServerEvent}
 * @param cpuMicrosPerOperation by tier
 * @param windows one element per second of the measured interval, if requested
 */
public record RunReport(
        int offeredRate,
        double durationSeconds,
        long edgeCount,
        double operationsPerSecond,
        double serverCores,
        double operationsPerSecondPerCore,
        boolean withinLimits,
        List<String> violations,
        long wrongAnswerCount,
        List<String> wrongAnswerExamples,
        long partialCheckCount,
        int finalCheckCount,
        long failureCount,
        Map<String, Long> failureCauses,
        long retryCount,
        double keyReadsPerOperation,
        Map<String, Double> eventsPerOperation,
        Map<String, Double> cpuMicrosPerOperation,
        double diskBytesPerEdge,
        Map<String, Summary> categories,
        Map<String, Summary> operations,
        ResourceUsage resources,
        List<Map<String, Summary>> windows) {
    private static final double MAX_FAILURE_RATIO = 0.001;

    public static RunReport create(
            RunResult result, boolean ignoresWrongAnswers, ToIntFunction<Category> latencyLimitMillis) {
        Measurements measurements = result.measurements();
        Map<String, Summary> operations = new LinkedHashMap<>();
        Map<String, Summary> categories = new LinkedHashMap<>();
        List<String> violations = new ArrayList<>();
        for (Category category : Category.values()) {
            Summary summary = summarizeCategory(measurements, category, operations);
            categories.put(getName(category), summary);
            int limitMillis = latencyLimitMillis.applyAsInt(category);
            if (summary.p99Ms() > limitMillis) {
                violations.add(getName(category) + " p99 is above " + limitMillis + " ms");
            }
        }
        long count = categories.values().stream().mapToLong(Summary::count).sum();
        long failureCount =
                categories.values().stream().mapToLong(Summary::failureCount).sum();
        if (failureCount > count * MAX_FAILURE_RATIO) {
            violations.add("more than 0.1% of the requests failed");
        }
        if (measurements.getWrongAnswerCount() > 0 && !ignoresWrongAnswers) {
            violations.add("answers were wrong");
        }
        if (!result.areFinalChecksComplete()) {
            violations.add("final checks went unanswered");
        }
        double operationsPerSecond = (double) (count - failureCount) / result.durationSeconds();
        ResourceUsage usage = result.usage();
        Map<String, Double> eventsPerOperation = new TreeMap<>();
        Map<String, Double> cpuMicrosPerOperation = new TreeMap<>();
        usage.tiers().forEach((name, tier) -> {
            cpuMicrosPerOperation.put(name, divide(tier.cores() * 1e6, operationsPerSecond));
            tier.eventsPerSecond()
                    .forEach((event, rate) ->
                            eventsPerOperation.merge(event, divide(rate, operationsPerSecond), Double::sum));
        });
        return new RunReport(
                result.rate(),
                result.durationSeconds(),
                result.edgeCount(),
                operationsPerSecond,
                usage.getTotal(Tier::cores),
                divide(operationsPerSecond, usage.getTotal(Tier::cores)),
                violations.isEmpty(),
                violations,
                measurements.getWrongAnswerCount(),
                measurements.getWrongAnswerExamples(),
                measurements.getPartialCheckCount(),
                result.finalCheckCount(),
                failureCount,
                measurements.getFailureCauses(),
                measurements.getRetryCount(),
                divide(usage.getTotal(Tier::keyReadsPerSecond), operationsPerSecond),
                eventsPerOperation,
                cpuMicrosPerOperation,
                divide(usage.getTotal(Tier::diskBytes), (double) result.edgeCount()),
                categories,
                operations,
                usage,
                summarizeWindows(measurements));
    }

    /** Also adds the summary of each operation of {@code category} to {@code operations}. */
    private static Summary summarizeCategory(
            Measurements measurements, Category category, Map<String, Summary> operations) {
        Latencies total = new Latencies();
        for (Operation operation : Operation.values()) {
            Latencies latencies = measurements.getLatencies(operation);
            if (operation.getCategory() == category && latencies.summarize().count() > 0) {
                operations.put(getName(operation), latencies.summarize());
                if (operation.isScheduled()) {
                    total.add(latencies);
                }
            }
        }
        return total.summarize();
    }

    private static List<Map<String, Summary>> summarizeWindows(Measurements measurements) {
        List<Map<String, Summary>> windows = new ArrayList<>();
        for (int second = 0; second < measurements.getWindowCount(); second++) {
            Map<String, Summary> window = new LinkedHashMap<>();
            for (Category category : Category.values()) {
                window.put(
                        getName(category),
                        measurements.getWindow(second, category).summarize());
            }
            windows.add(window);
        }
        return windows;
    }

    static String getName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Returns 0 for an unmeasured divisor. */
    static double divide(double dividend, double divisor) {
        return divisor == 0 ? 0 : dividend / divisor;
    }
}
