package io.stratagraph.bench.cache;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The peaks with a third of the data cached, divided by those with all of it cached. The JSON output is this record. */
public record CacheRatioReport(
        List<Run> runs,
        double throughputRatio,
        double throughputRatioWithoutPageCache,
        double perCoreRatio,
        double perCoreRatioWithoutPageCache) {

    /** What the storage nodes have in memory. */
    public enum CacheCase {
        ALL_CACHED,
        THIRD_CACHED,
        NO_PAGE_CACHE
    }

    /** The figures of one case at one rate. The percentiles are those of traversals. */
    public record Run(
            CacheCase cacheCase,
            int offeredRate,
            double operationsPerSecond,
            double operationsPerSecondPerCore,
            double missesPerOperation,
            double p50Ms,
            double p99Ms,
            long wrongAnswerCount) {

        String formatLine() {
            return String.format(
                    Locale.ROOT,
                    "%-13s offered=%d completed=%.0f per_core=%.0f misses_per_operation=%.2f p50_ms=%.1f p99_ms=%.0f wrong_answers=%d",
                    cacheCase.name().toLowerCase(Locale.ROOT),
                    offeredRate,
                    operationsPerSecond,
                    operationsPerSecondPerCore,
                    missesPerOperation,
                    p50Ms,
                    p99Ms,
                    wrongAnswerCount);
        }
    }

    static CacheRatioReport create(List<Run> runs) {
        return new CacheRatioReport(
                runs,
                computeRatio(runs, CacheCase.THIRD_CACHED, Run::operationsPerSecond),
                computeRatio(runs, CacheCase.NO_PAGE_CACHE, Run::operationsPerSecond),
                computeRatio(runs, CacheCase.THIRD_CACHED, Run::operationsPerSecondPerCore),
                computeRatio(runs, CacheCase.NO_PAGE_CACHE, Run::operationsPerSecondPerCore));
    }

    public String formatText() {
        return String.format(
                Locale.ROOT,
                "throughput_ratio=%.2f, without the page cache %.2f%nper_core_ratio=%.2f, without the page cache %.2f",
                throughputRatio,
                throughputRatioWithoutPageCache,
                perCoreRatio,
                perCoreRatioWithoutPageCache);
    }

    private static double computeRatio(List<Run> runs, CacheCase cacheCase, ToDoubleFunction<Run> figure) {
        return findPeak(runs, cacheCase, figure) / findPeak(runs, CacheCase.ALL_CACHED, figure);
    }

    private static double findPeak(List<Run> runs, CacheCase cacheCase, ToDoubleFunction<Run> figure) {
        return runs.stream()
                .filter(run -> run.cacheCase() == cacheCase)
                .mapToDouble(figure)
                .max()
                .orElseThrow();
    }
}
