package io.stratagraph.bench.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.cache.CacheRatioReport.CacheCase;
import io.stratagraph.bench.cache.CacheRatioReport.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

class CacheRatioReportTest {
    @Test
    void dividesThePeaksOfEachCaseAlsoFromDifferentRuns() {
        List<Run> runs = List.of(
                createRun(CacheCase.ALL_CACHED, 1000, 80),
                createRun(CacheCase.ALL_CACHED, 900, 100),
                createRun(CacheCase.THIRD_CACHED, 800, 70),
                createRun(CacheCase.THIRD_CACHED, 100, 10),
                createRun(CacheCase.NO_PAGE_CACHE, 500, 40));

        assertThat(CacheRatioReport.create(runs)).isEqualTo(new CacheRatioReport(runs, 0.8, 0.5, 0.7, 0.4));
    }

    @Test
    void leavesOutTheRatiosOfCasesThatWereNotRun() {
        List<Run> runs =
                List.of(createRun(CacheCase.ALL_CACHED, 1000, 100), createRun(CacheCase.THIRD_CACHED, 800, 70));

        assertThat(CacheRatioReport.create(runs).formatText())
                .endsWith("per_core_ratio=0.70, without the page cache unmeasured");
        assertThat(CacheRatioReport.create(runs.subList(1, 2)).perCoreRatio()).isNull();
    }

    private static Run createRun(CacheCase cacheCase, double completedRate, double ratePerCore) {
        return new Run(cacheCase, 1000, completedRate, ratePerCore, 3, 0, 1, 2, 0);
    }
}
