package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryPredicatesTest {
    private static final ExpiryRule RULE = new ExpiryRule(ElementType.EDGE, "paid", "created_at", 100);

    @ParameterizedTest
    @CsvSource({
        "1799999901, false",
        "1799999899, true",
        "1799999901000, false",
        "1799999899000, true",
        "1000000000, true",
        "1000000000000, true"
    })
    void expiresEpochSecondsAndMillisecondsAtTheSameTime(long value, boolean expected) {
        assertThat(ExpiryPredicates.isExpiredValue(RULE, value, 1_800_000_000_000L))
                .isEqualTo(expected);
    }

    /** Sentinels, a year, epoch days, and dates written as yyyymmdd and yyyymmddhhmm. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                Long.MIN_VALUE,
                -5,
                -1,
                0,
                1000,
                2027,
                20_827,
                20_270_109,
                999_999_999,
                10_000_000_000L,
                202_701_091_200L,
                999_999_999_999L
            })
    void numberThatIsNoPlausibleTimeNeverExpires(long value) {
        assertThat(ExpiryPredicates.isExpiredValue(RULE, value, 1_800_000_000_000L))
                .isFalse();
        assertThat(ExpiryPredicates.isExpiredValue(RULE, (double) value, 1_800_000_000_000L))
                .isFalse();
    }
}
