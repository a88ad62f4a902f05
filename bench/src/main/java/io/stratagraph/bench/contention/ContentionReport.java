package io.stratagraph.bench.contention;

import io.stratagraph.bench.report.Latencies.Summary;
import java.util.List;
import java.util.Map;

/** The result of a contention benchmark; {@code wrongAnswers} holds the first few. */
public record ContentionReport(Map<String, Summary> operations, long unknownOutcomeCount, List<String> wrongAnswers) {
    public String formatText() {
        StringBuilder text = new StringBuilder(Summary.HEADER).append('\n');
        operations.forEach(
                (name, summary) -> text.append(summary.formatRow(name)).append('\n'));
        text.append("Writes with an unknown outcome: ")
                .append(unknownOutcomeCount)
                .append('\n');
        wrongAnswers.forEach(
                answer -> text.append("Wrong answer: ").append(answer).append('\n'));
        return wrongAnswers.isEmpty() ? text + "No wrong answer." : text.toString();
    }
}
