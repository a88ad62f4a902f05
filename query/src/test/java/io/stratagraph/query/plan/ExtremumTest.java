package io.stratagraph.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.plan.value.Extremum;
import io.stratagraph.query.plan.value.Reduction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ExtremumTest {
    static Stream<List<Object>> listComparableValues() {
        List<Object> numbers = new ArrayList<>(List.of(-0.0d, -0.0f, Double.NaN, Float.NaN, 0.1d, 0.1f, 2.5d, 2.5f));
        numbers.addAll(List.of(Double.POSITIVE_INFINITY, Float.POSITIVE_INFINITY, new BigDecimal("2.50")));
        for (long value : List.of(0L, -5L, 16_777_217L, 1L << 40, (1L << 53) + 1)) {
            numbers.addAll(List.of(value, (int) value, (short) value, (byte) value, (double) value, (float) value));
            numbers.addAll(List.of(BigInteger.valueOf(value), BigDecimal.valueOf(10 * value, 1)));
        }
        List<Object> dates = new ArrayList<>();
        for (Instant instant : List.of(Instant.EPOCH, Instant.ofEpochMilli(1))) {
            dates.add(Date.from(instant));
            Stream.of(-5, 0, 2).forEach(hours -> dates.add(instant.atOffset(ZoneOffset.ofHours(hours))));
        }
        return Stream.of(numbers, dates, List.of("", "a", "b"), List.of(true, false));
    }

    @ParameterizedTest
    @MethodSource("listComparableValues")
    void returnsOneInputInAnyOrder(List<Object> values) {
        for (Extremum extremum : Extremum.values()) {
            for (Object first : values) {
                assertThat(extremum.apply(first, null)).isEqualTo(first);
                for (Object second : values) {
                    Object result = extremum.apply(first, second);
                    assertThat(result).isIn(first, second).isEqualTo(extremum.apply(second, first));
                    values.forEach(third -> assertThat(extremum.apply(result, third))
                            .isEqualTo(extremum.apply(first, extremum.apply(second, third))));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listComparableValues")
    void reducesAListToOneRepresentationInAnyOrder(List<Object> values) {
        for (Reduction reduction : List.of(Reduction.MIN, Reduction.MAX)) {
            for (Object first : values) {
                values.stream()
                        .filter(second -> GremlinValues.compareForOrder(first, second) == 0 && !Extremum.isNaN(first))
                        .forEach(second -> assertThat(reduction.reduceItems(List.of(first, second)))
                                .hasToString(String.valueOf(reduction.reduceItems(List.of(second, first)))));
            }
        }
    }

    @Test
    void promotesTheExtremumOfMixedNumbersAlikeInAnyOrder() {
        List<Object> numbers = List.of(
                (byte) 1,
                1,
                16_777_217,
                1L,
                (1L << 53) + 1,
                0.1f,
                1e30f,
                0.1,
                2.5,
                BigInteger.TWO,
                new BigDecimal("1.50"));
        Random random = new Random(1);
        for (int index = 0; index < 5_000; index++) {
            List<Object> items = new ArrayList<>(random.ints(random.nextInt(3, 6), 0, numbers.size())
                    .mapToObj(numbers::get)
                    .toList());
            Reduction reduction = random.nextBoolean() ? Reduction.MIN : Reduction.MAX;
            Object expected = reduction.reduceItems(items);
            Collections.shuffle(items, random);

            assertThat(reduction.reduceItems(items))
                    .as("%s of %s", reduction, items)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @MethodSource("listComparableValues")
    void keepsAValueOfHighestPrecedenceBesideItsTies(List<Object> values) {
        List<Object> candidates =
                values.stream().filter(Extremum::hasHighestPrecedence).toList();

        assertThat(candidates)
                .isNotEmpty()
                .allSatisfy(candidate -> values.stream()
                        .filter(value -> GremlinValues.compareForOrder(value, candidate) == 0)
                        .forEach(tie ->
                                assertThat(Extremum.MAX.apply(tie, candidate)).isEqualTo(candidate)));
    }
}
