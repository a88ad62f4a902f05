package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.MutablePath;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedProperty;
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

    @Test
    void comparesDatesByInstantInEveryRepresentation() {
        Random random = new Random(1);
        List<UnaryOperator<Object>> containers = List.of(
                value -> value,
                List::of,
                Set::of,
                value -> Map.of("at", value),
                value -> Map.of(value, 1),
                value -> Map.entry("at", List.of(value)),
                value -> new DetachedProperty<>("at", value),
                value -> MutablePath.make().extend(value, Set.of("a")));
        for (int trial = 0; trial < 5_000; trial++) {
            long leftMillis = random.nextInt(-2, 3) * 1_800_001L;
            long rightMillis = random.nextInt(-2, 3) * 1_800_001L;
            UnaryOperator<Object> container = containers.get(random.nextInt(containers.size()));
            Object left = container.apply(drawDate(random, leftMillis));
            Object right = container.apply(drawDate(random, rightMillis));

            for (Compare comparison : Compare.values()) {
                assertThat(GremlinValues.testComparison(comparison, left, right))
                        .as("%s %s %s", left, comparison, right)
                        .isEqualTo(comparison.test(leftMillis, rightMillis));
            }
            assertThat(Integer.signum(GremlinValues.compareForOrder(left, right)))
                    .isEqualTo(Long.compare(leftMillis, rightMillis));
            assertThat(GremlinValues.isWithin(left, List.of("other", right))).isEqualTo(leftMillis == rightMillis);
            assertThat(new HashSet<>(List.of(CanonicalValues.canonicalize(left), CanonicalValues.canonicalize(right))))
                    .hasSize(leftMillis == rightMillis ? 1 : 2);
        }
    }

    @Test
    void comparesDoublesAsTinkerPopDoes() {
        List<Object> values = List.of(
                0.0,
                0.5,
                -1.0,
                0x1p53,
                Double.NaN,
                Double.POSITIVE_INFINITY,
                Double.NEGATIVE_INFINITY,
                0,
                -1,
                (byte) 1,
                (short) 0,
                (1L << 53) + 1,
                Long.MAX_VALUE,
                0x1p63);
        for (Object left : values) {
            for (Object right : values) {
                for (Compare comparison : Compare.values()) {
                    assertThat(GremlinValues.testComparison(comparison, left, right))
                            .as("%s %s %s", left, comparison, right)
                            .isEqualTo(comparison.test(left, right));
                }
            }
        }
    }

    @Test
    void ordersNumbersOfAllTypesTransitively() {
        List<Object> numbers = new ArrayList<>(List.of(
                Double.NaN,
                Float.NaN,
                Double.POSITIVE_INFINITY,
                Float.NEGATIVE_INFINITY,
                -0.0f,
                new BigDecimal("1e400")));
        for (String text : List.of(
                "0",
                "19.99",
                "19.9899999",
                "16777216",
                "16777217",
                "1.7e18",
                "1700000000000000001",
                "9223372036854775807",
                "1e23")) {
            BigDecimal number = new BigDecimal(text);
            numbers.addAll(List.of(
                    number,
                    number.floatValue(),
                    number.doubleValue(),
                    number.intValue(),
                    number.longValue(),
                    number.toBigInteger()));
        }
        for (UnaryOperator<Object> container : List.<UnaryOperator<Object>>of(value -> value, List::of)) {
            List<Object> sorted = numbers.stream()
                    .map(container)
                    .sorted(GremlinValues::compareForOrder)
                    .toList();
            for (int first = 0; first < sorted.size(); first++) {
                int expectedSign = 0;
                for (int last = first + 1; last < sorted.size(); last++) {
                    expectedSign = GremlinValues.compareForOrder(sorted.get(last - 1), sorted.get(last)) == 0
                            ? expectedSign
                            : -1;
                    assertThat(Integer.signum(GremlinValues.compareForOrder(sorted.get(first), sorted.get(last))))
                            .as("%s and %s", sorted.get(first), sorted.get(last))
                            .isEqualTo(expectedSign);
                }
            }
        }
    }

    @Test
    void ordersDatesThatUtcCannotRepresent() {
        assertThat(GremlinValues.compareForOrder(OffsetDateTime.MIN, OffsetDateTime.MAX))
                .isNegative();
        assertThat(GremlinValues.areEqual(
                        OffsetDateTime.MAX.minusHours(1),
                        OffsetDateTime.MAX.withOffsetSameLocal(ZoneOffset.ofHours(-17))))
                .isTrue();
    }

    @Test
    void treatsEveryZeroAsEqual() {
        List<Object> zeros = List.of(0, 0L, 0.0, -0.0, 0.0f, -0.0f, new BigDecimal("0.00"));
        for (Object left : zeros) {
            for (Object right : zeros) {
                assertThat(GremlinValues.compareForOrder(left, right)).isZero();
                for (Compare comparison : Compare.values()) {
                    assertThat(GremlinValues.testComparison(comparison, left, right))
                            .as("%s %s %s", left, comparison, right)
                            .isEqualTo(comparison.test(0, 0));
                }
            }
        }
        assertThat(zeros.stream().map(CanonicalValues::canonicalize).distinct())
                .containsExactly(0, 0L, 0.0, 0.0f, BigDecimal.ZERO);
    }

    private static Object drawDate(Random random, long epochMillis) {
        Instant instant = Instant.ofEpochMilli(epochMillis);
        return switch (random.nextInt(3)) {
            case 0 -> Date.from(instant);
            case 1 -> Timestamp.from(instant);
            default -> instant.atOffset(ZoneOffset.ofHours(random.nextInt(-3, 4)));
        };
    }
}
