package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.ExpiryRule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryPredicatesTest {
    private static final ExpiryRule RULE = new ExpiryRule(ExpiryRule.Element.EDGE, "paid", "created_at", 100);

    @ParameterizedTest
    @CsvSource({
        "1799999901, false",
        "1799999899, true",
        "1799999901000, false",
        "1799999899000, true",
        "1000, true",
        "0, true",
        "-5, true"
    })
    void expiresEpochSecondsAndMillisecondsAtTheSameTime(long value, boolean expected) {
        assertThat(ExpiryPredicates.isExpiredValue(RULE, value, 1_800_000_000_000L))
                .isEqualTo(expected);
    }
}
