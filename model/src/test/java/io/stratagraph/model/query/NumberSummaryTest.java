package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class NumberSummaryTest {
    @Test
    void mergesEncodedPagesWhoseSumsOverflow() {
        NumberSummary summary = mergePages(List.of(Long.MAX_VALUE, 5L), List.of(), Arrays.asList(-10L, null));
        assertThat(summary.isUniform()).isTrue();
        assertThat(summary.getSum().getSum()).isEqualTo(Long.MAX_VALUE - 5);
        assertThat(summary.getMin()).isEqualTo(-10L);
        assertThat(summary.getMax()).isEqualTo(Long.MAX_VALUE);
        assertThat(mergePages(List.of(0.5, 2.5), List.of(3.0)).getSum().getMean())
                .isEqualTo(2.0);
    }

    @Test
    void isNotUniformIfOrderOfValuesCanMatter() {
        assertThat(List.of(1L, "1", Double.NaN, -0.0, BigDecimal.ONE))
                .noneMatch(value -> mergePages(List.of(1.0), List.of(value)).isUniform())
                .noneMatch(value -> mergePages(List.of(1.0, value)).isUniform());
    }

    private static NumberSummary mergePages(List<?>... pages) {
        NumberSummary merged = new NumberSummary();
        for (List<?> values : pages) {
            NumberSummary page = new NumberSummary();
            values.forEach(page::addValue);
            merged.addAll(NumberSummary.CODEC.fromBytes(NumberSummary.CODEC.toBytes(page)));
        }
        return merged;
    }
}
