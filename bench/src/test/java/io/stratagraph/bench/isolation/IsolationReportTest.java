package io.stratagraph.bench.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.isolation.IsolationReport.Comparison;
import io.stratagraph.bench.isolation.IsolationReport.Outcomes;
import io.stratagraph.bench.report.Latencies.Summary;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationReportTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
             5, 30, 0, 0, 0, false, 0, isolated
            40, 60, 0, 0, 0, false, 0, isolated
             5, 31, 0, 0, 0, false, 0, not isolated: write p99 is above 30.0 ms
            40, 61, 0, 0, 0, false, 0, not isolated: write p99 is above 60.0 ms
             5,  5, 1, 0, 0, false, 0, not isolated: write requests failed
             5,  5, 0, 1, 0, false, 0, not isolated: answers were wrong
             5,  5, 0, 0, 1, false, 0, not isolated: leaders changed
             5,  5, 0, 0, 0, true,  0, not isolated: nodes=[front1] were down or restarted
             5,  5, 0, 0, 0, false, 1, not isolated: heavy requests went unanswered
            """)
    void reportsEachViolation(
            double p99Before,
            double p99During,
            int failureCount,
            int wrongAnswerCount,
            int electionCount,
            boolean hasRestarted,
            int unansweredCount,
            String expected) {
        Comparison writes = new Comparison(
                "write",
                30,
                new Summary(100, 0, 1, p99Before, 99, 99),
                new Summary(100, failureCount, 1, p99During, 99, 99));

        IsolationReport report = IsolationReport.create(
                HeavyWork.SCANS,
                List.of(writes),
                wrongAnswerCount,
                electionCount,
                hasRestarted ? List.of("front1") : List.of(),
                new Outcomes(0, 20, unansweredCount, 1, "refused"));

        assertThat(report.formatHeadline()).isEqualTo("scans: " + expected);
    }

    @Test
    void acceptsNoBaselineWithFailures() {
        Comparison writes = new Comparison(
                "write", 30, new Summary(100, 2, 1, 5000, 5000, 5000), new Summary(100, 0, 1, 900, 900, 900));

        assertThat(IsolationReport.create(
                                HeavyWork.SCANS, List.of(writes), 0, 0, List.of(), new Outcomes(20, 0, 0, 1, null))
                        .violations())
                .containsExactly("write requests failed even without the heavy work");
    }
}
