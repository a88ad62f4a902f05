package io.stratagraph.verification.faults.scenario;

import io.stratagraph.verification.faults.client.Probe;
import io.stratagraph.verification.faults.client.Probe.RequestClass;
import io.stratagraph.verification.faults.client.Probe.Sample;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The p99 of one class of a closed probe's requests, in windows of 1 s from the start of a fault. A p99 is normal if it
 * is within the workload's limit, or twice its value before the fault.
 */
final class LatencyWindows {
    /** How long the probe must run before the fault; the first half is warm-up. */
    static final Duration BASELINE = Duration.ofSeconds(10);

    /** The p99 is back when it is normal in this many consecutive windows. */
    static final int NORMAL_WINDOW_COUNT = 10;

    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private final double normalMillis;
    private final double[] windowMillis;

    LatencyWindows(Probe probe, RequestClass requestClass, long faultNanos, long endNanos, EventLog log) {
        this(probe, requestClass, _ -> true, faultNanos, endNanos, log);
    }

    /** From the fault on, only the requests that {@code filter} accepts count. */
    LatencyWindows(
            Probe probe,
            RequestClass requestClass,
            Predicate<Sample> filter,
            long faultNanos,
            long endNanos,
            EventLog log) {
        double baselineMillis = computeP99(
                probe.getSamples(requestClass, faultNanos - BASELINE.toNanos() / 2, faultNanos - WINDOW_NANOS));
        normalMillis = computeNormalMillis(requestClass.limitMillis, baselineMillis);
        windowMillis = IntStream.range(0, (int) ((endNanos - faultNanos) / WINDOW_NANOS))
                .mapToDouble(i ->
                        computeP99(probe
                                .getSamples(
                                        requestClass,
                                        faultNanos + i * WINDOW_NANOS,
                                        faultNanos + (i + 1) * WINDOW_NANOS)
                                .stream()
                                .filter(filter)
                                .toList()))
                .toArray();
        log.printEvent("  %s p99 ms: %.1f before, then per second %s"
                .formatted(
                        requestClass,
                        baselineMillis,
                        Arrays.stream(windowMillis).mapToObj("%.0f"::formatted).collect(Collectors.joining(" "))));
    }

    double getNormalMillis() {
        return normalMillis;
    }

    /** Returns infinity if the p99 was not back by the last window. */
    double findSecondsUntilNormal() {
        return findSecondsUntilNormal(windowMillis, normalMillis);
    }

    static double computeNormalMillis(double limitMillis, double baselineMillis) {
        return Math.max(limitMillis, Double.isFinite(baselineMillis) ? 2 * baselineMillis : 0);
    }

    static double findSecondsUntilNormal(double[] windowMillis, double normalMillis) {
        return IntStream.rangeClosed(0, windowMillis.length - NORMAL_WINDOW_COUNT)
                .filter(first -> Arrays.stream(windowMillis, first, first + NORMAL_WINDOW_COUNT)
                        .allMatch(p99 -> p99 <= normalMillis))
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    static double computeP99(List<Sample> samples) {
        double[] latencies =
                samples.stream().mapToDouble(Sample::getLatencyMillis).sorted().toArray();
        return latencies.length == 0
                ? Double.POSITIVE_INFINITY
                : latencies[(int) Math.ceil(0.99 * latencies.length) - 1];
    }
}
