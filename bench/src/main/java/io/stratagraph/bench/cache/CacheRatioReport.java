package io.stratagraph.bench.cache;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The peaks with a third of the data cached, divided by those with all of it cached. A ratio is null if one of its cases was not
 * run. The JSON output is this record.
 */
public record CacheRatioReport(
        List<Run> runs,
        @Nullable Double throughputRatio,
        @Nullable Double throughputRatioWithoutPageCache,
        @Nullable Double perCoreRatio,
        @Nullable Double perCoreRatioWithoutPageCache) {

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
            double storageCores,
            double missesPerOperation,
            double p50Ms,
            double p99Ms,
            long wrongAnswerCount) {

        String formatLine() {
            return String.format(
                    Locale.ROOT,
                    "%-13s offered=%d completed=%.0f per_core=%.0f storage_cores=%.2f misses_per_operation=%.2f p50_ms=%.1f p99_ms=%.0f wrong_answers=%d",
                    cacheCase.name().toLowerCase(Locale.ROOT),
                    offeredRate,
                    operationsPerSecond,
                    operationsPerSecondPerCore,
                    storageCores,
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
        return "throughput_ratio=%s, without the page cache %s%nper_core_ratio=%s, without the page cache %s"
                .formatted(
                        formatRatio(throughputRatio),
                        formatRatio(throughputRatioWithoutPageCache),
                        formatRatio(perCoreRatio),
                        formatRatio(perCoreRatioWithoutPageCache));
    }

    private static String formatRatio(@Nullable Double ratio) {
        return ratio == null ? "unmeasured" : String.format(Locale.ROOT, "%.2f", ratio);
    }

    private static @Nullable Double computeRatio(List<Run> runs, CacheCase cacheCase, ToDoubleFunction<Run> figure) {
        double ratio = findPeak(runs, cacheCase, figure) / findPeak(runs, CacheCase.ALL_CACHED, figure);
        return Double.isFinite(ratio) ? ratio : null;
    }

    private static double findPeak(List<Run> runs, CacheCase cacheCase, ToDoubleFunction<Run> figure) {
        return runs.stream()
                .filter(run -> run.cacheCase() == cacheCase)
                .mapToDouble(figure)
                .max()
                .orElse(Double.NaN);
    }
}
