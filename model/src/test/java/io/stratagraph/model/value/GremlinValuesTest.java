package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GremlinValuesTest {
    @Test
    void equalityKeysAgreeWithGremlinEquality() {
        List<Object> values =
                new ArrayList<>(List.of("1", true, -0.0, -0.0f, 0.5, Double.NaN, BigDecimal.ONE, (byte) 1, (short) 1));
        for (long center : new long[] {0, 1 << 24, -(1 << 24), 1L << 53, Long.MAX_VALUE - 2}) {
            for (long number = center - 2; number < center + 2; number++) {
                values.addAll(List.of(
                        number,
                        (int) number,
                        (float) number,
                        (double) number,
                        BigInteger.valueOf(number),
                        BigDecimal.valueOf(number)));
            }
        }
        List<Object> keyedValues = values.stream()
                .filter(value -> GremlinValues.findEqualityKey(value) != null)
                .toList();

        assertThat(keyedValues).contains("1", (byte) 1, 1.0, 1.0f, Long.MAX_VALUE - 1);
        for (Object left : keyedValues) {
            for (Object right : keyedValues) {
                assertThat(GremlinValues.findEqualityKey(left).equals(GremlinValues.findEqualityKey(right)))
                        .as("%s and %s", left, right)
                        .isEqualTo(GremlinValues.areEqual(left, right));
            }
        }
    }
}
