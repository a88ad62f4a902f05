package io.stratagraph.client.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.OffsetDateTime;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTypeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-01-31T08:30:00Z",
                "2024-01-31t08:30z",
                "2024-01-31 08:30:00 UTC",
                "2024-01-31 08:30:00.000000 GMT",
                "2024-01-31 10:30:00 +0200",
                "2024-01-31 10:30:00+02",
                "2024-01-31T03:00-05:30",
                "2024-01-31 10:30 UTC+2",
                "2024/1/31 8:30",
                "31-JAN-2024 08:30",
                "31 January 2024 08:30",
                "Jan 31, 2024 08:30"
            })
    void readsEverySpellingAsTheSameInstant(String text) {
        assertThat(ColumnType.DATE.tryParse(text)).isEqualTo(OffsetDateTime.parse("2024-01-31T08:30Z"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2023-02-29",
                "2024-04-31",
                "2024-13-01",
                "2024-01-31T24:00",
                "2024-01-31T08:30:60",
                "2024-01-31T08:30:00.1234567891Z",
                "2024-01-31 08:30 CST",
                "2024-01-31T08:30+19:00",
                "2024-01-31-08:30",
                "2024-01-31T08:30.5",
                "01/02/2024",
                "24-01-02",
                "01-Feb-24",
                "20240131",
                "45322"
            })
    void refusesDatesThatAreAmbiguousOrDoNotExist(String text) {
        assertThat(ColumnType.DATE.tryParse(text)).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "FLOAT, 19.99, false",
        "FLOAT, 19.990000000, false",
        "FLOAT, 16777217, true",
        "FLOAT, 3.141592653589793, true",
        "FLOAT, 1e-60, true",
        "DOUBLE, 0.10000000000000001, false",
        "DOUBLE, 1e23, false",
        "DOUBLE, 0e99999999999, false",
        "DOUBLE, 1e-99999999999, true",
        "DOUBLE, 9007199254740993, true",
        "DOUBLE, -Infinity, false"
    })
    void detectsRounding(ColumnType type, String text, boolean isRounded) {
        assertThat(type.isRounded(text, type.tryParse(text))).isEqualTo(isRounded);
    }

    @Test
    void acceptsEveryDoubleThatIsPrintedWithAnyPrecision() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            double value = Math.scalb(random.nextGaussian(), random.nextInt(-200, 200));
            String text = round % 2 == 0
                    ? Double.toString(value)
                    : new BigDecimal(value, new MathContext(random.nextInt(1, 30))).toString();
            assertThat(ColumnType.DOUBLE.isRounded(text, ColumnType.DOUBLE.tryParse(text)))
                    .as(text)
                    .isFalse();
        }
    }

    @Test
    void detectsEveryOddIntegerThatAFloatChanges() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            int value = random.nextInt(1 << 25) | 1;
            String text = Integer.toString(value);
            assertThat(ColumnType.FLOAT.isRounded(text, ColumnType.FLOAT.tryParse(text)))
                    .as(text)
                    .isEqualTo(value > 1 << 24);
        }
    }
}
