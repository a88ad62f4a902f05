package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import org.apache.tinkerpop.gremlin.util.NumberHelper;
import org.junit.jupiter.api.Test;

class NumberSumTest {
    @Test
    void agreesWithGremlinPromotionWhereNothingIsRounded() {
        Random random = new Random(1);
        List<Number> numbers =
                List.of((byte) 100, (short) 30_000, 7, -3L, 0.25f, -1.5, BigInteger.TEN, new BigDecimal("2.5"));
        for (int trial = 0; trial < 5_000; trial++) {
            List<Number> inputs = random.ints(random.nextInt(1, 5), 0, numbers.size())
                    .mapToObj(numbers::get)
                    .toList();
            NumberSum sum = new NumberSum();
            inputs.forEach(input -> sum.addAll(new NumberSum().add(input, 1)));
            Number expected = inputs.stream().reduce(NumberHelper::add).orElseThrow();

            assertThat(CanonicalValues.canonicalize(sum.getSum()))
                    .as("%s", inputs)
                    .isEqualTo(CanonicalValues.canonicalize(expected));
            assertThat(CanonicalValues.canonicalize(sum.getMean()))
                    .as("%s", inputs)
                    .isEqualTo(CanonicalValues.canonicalize(NumberHelper.div(expected, (long) inputs.size(), true)));
        }
    }

    @Test
    void roundsFloatsOnce() {
        NumberSum sum = new NumberSum();
        for (int index = 0; index < 100_000; index++) {
            sum.add(19.99f, 1);
        }
        assertThat(sum.getSum())
                .isEqualTo(1_999_000f)
                .isEqualTo(new NumberSum().add(19.99f, 100_000).getSum());
    }

    @Test
    void refusesOnlyAFinalSumThatOverflows() {
        NumberSum sum = new NumberSum().add(Long.MAX_VALUE, 3);

        assertThatThrownBy(sum::getSum).hasMessageContaining("long overflow");
        assertThat(sum.getMean()).isEqualTo(0x1p63);
        assertThat(sum.add(-Long.MAX_VALUE, 2).getSum()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void propagatesNaN() {
        for (Number other : List.<Number>of(1, 1L, BigDecimal.ONE, Double.NaN)) {
            NumberSum sum = new NumberSum().add(Double.NaN, 1).add(other, 1);
            assertThat(List.of(sum.getSum(), sum.getMean())).containsOnly(Double.NaN);
        }
    }
}
