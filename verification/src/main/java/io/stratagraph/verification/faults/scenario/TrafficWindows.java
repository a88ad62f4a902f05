package io.stratagraph.verification.faults.scenario;

import io.stratagraph.bench.report.Latencies;
import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.traffic.Category;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The benchmark's requests by the second in which they were due. A failed one counts in the p99 with its timeout.
 * "Normal" and "back" are defined by {@link LatencyWindows}; the first {@link #BASELINE_SECONDS} have no fault.
 */
final class TrafficWindows {
    static final int BASELINE_SECONDS = 4;

    private static final List<Category> CATEGORIES = List.of(Category.values());

    private final Measurements measurements;
    private final int secondCount;

    TrafficWindows(Measurements measurements, int secondCount) {
        this.measurements = measurements;
        this.secondCount = secondCount;
    }

    int getSecondCount() {
        return secondCount;
    }

    /** Includes the last, incomplete second. */
    double countFailures(int firstSecond) {
        return IntStream.rangeClosed(firstSecond, secondCount)
                .mapToDouble(second ->
                        sumCategories(second, window -> window.summarize().failureCount()))
                .sum();
    }

    double findMaxFailurePercent(int firstSecond) {
        return IntStream.range(firstSecond, secondCount)
                .mapToDouble(this::getFailurePercent)
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Returns the mean count per second of the requests that succeeded within {@code millis}. */
    double computeRateWithin(int millis, int firstSecond, int endSecond) {
        return IntStream.range(firstSecond, endSecond)
                .mapToDouble(second -> sumCategories(second, window -> window.countWithin(millis)))
                .average()
                .orElseThrow();
    }

    /** Returns infinity if the p99 was not back before {@code endSecond}. */
    double findSecondsUntilNormal(int eventSecond, int endSecond) {
        return CATEGORIES.stream()
                .mapToDouble(category -> LatencyWindows.findSecondsUntilNormal(
                        getP99Millis(category, eventSecond, endSecond), getNormalMillis(category)))
                .max()
                .orElseThrow();
    }

    /** Returns the longest sequence of seconds in each of which some p99 is outside the benchmark's limit. */
    int findLongestSlowInterval() {
        int length = 0;
        int maxLength = 0;
        for (int second = 0; second < secondCount; second++) {
            length = isOutsideLimits(second) ? length + 1 : 0;
            maxLength = Math.max(maxLength, length);
        }
        return maxLength;
    }

    /** Returns the first of the seconds with the highest p99. */
    int findWorstSecond() {
        return IntStream.range(0, secondCount)
                .reduce((worst, second) -> getMaxP99Millis(second) > getMaxP99Millis(worst) ? second : worst)
                .orElseThrow();
    }

    /** Lists each second's highest p99 in milliseconds, followed by its share of failures if it had any. Over 1% of failures determine the p99, which is then omitted. */
    String formatSeconds(int firstSecond, int endSecond) {
        IntFunction<String> formatter =
                second -> (getFailurePercent(second) > 1 ? "" : "%.0f".formatted(getMaxP99Millis(second)))
                        + (getFailurePercent(second) == 0 ? "" : "/%.1f%%".formatted(getFailurePercent(second)));
        return IntStream.range(firstSecond, Math.min(endSecond, secondCount))
                .mapToObj(formatter)
                .collect(Collectors.joining(" "));
    }

    /** Lists the p99 of each category in the seconds in which one is not normal. A slow disk, for example, delays only writes. */
    String formatAbnormalSeconds() {
        return IntStream.range(0, secondCount)
                .filter(second -> CATEGORIES.stream()
                        .anyMatch(category -> getP99Millis(category, second) > getNormalMillis(category)))
                .mapToObj(second -> CATEGORIES.stream()
                        .map(category -> "%.0f".formatted(getP99Millis(category, second)))
                        .collect(Collectors.joining(" ", second + "[", "]")))
                .collect(Collectors.joining(" ", CATEGORIES + ": ", ""));
    }

    private boolean isOutsideLimits(int second) {
        return CATEGORIES.stream()
                .anyMatch(category -> getP99Millis(category, second) > category.getLatencyLimitMillis());
    }

    private double getNormalMillis(Category category) {
        double[] baseline = getP99Millis(category, 0, BASELINE_SECONDS);
        Arrays.sort(baseline);
        return LatencyWindows.computeNormalMillis(
                category.getLatencyLimitMillis(), baseline[(BASELINE_SECONDS - 1) / 2]);
    }

    private double getFailurePercent(int second) {
        return 100
                * sumCategories(second, window -> window.summarize().failureCount())
                / Math.max(1, sumCategories(second, window -> window.summarize().count()));
    }

    private double getMaxP99Millis(int second) {
        return CATEGORIES.stream()
                .mapToDouble(category -> getP99Millis(category, second))
                .max()
                .orElseThrow();
    }

    private double[] getP99Millis(Category category, int firstSecond, int endSecond) {
        return IntStream.range(firstSecond, Math.min(endSecond, secondCount))
                .mapToDouble(second -> getP99Millis(category, second))
                .toArray();
    }

    private double getP99Millis(Category category, int second) {
        return measurements.getWindow(second, category).summarize().p99Ms();
    }

    private double sumCategories(int second, ToDoubleFunction<Latencies> figure) {
        return CATEGORIES.stream()
                .map(category -> measurements.getWindow(second, category))
                .mapToDouble(figure)
                .sum();
    }
}
