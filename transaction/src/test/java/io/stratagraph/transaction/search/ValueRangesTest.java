package io.stratagraph.transaction.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.protocol.index.KeyRanges;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValueRangesTest {
    private static final List<Operator> COMPARISONS =
            List.of(Operator.EQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE);

    /** Every number type at each magnitude where Gremlin's promotion rounds, and one value of each other type. */
    private static List<Object> createBoundaryValues() {
        List<Object> values = new ArrayList<>(List.of(true, false, "", "1", "a", "ab", "192.0.2.1", 'a', List.of(1)));
        values.add(Date.from(Instant.EPOCH));
        values.add(Date.from(Instant.ofEpochMilli(-1)));
        values.add(Date.from(Instant.ofEpochMilli(Long.MAX_VALUE)));
        values.add(Instant.EPOCH.plusNanos(1).atOffset(ZoneOffset.UTC));
        values.add(Instant.EPOCH.minusNanos(1).atOffset(ZoneOffset.UTC));
        values.addAll(List.of(OffsetDateTime.MIN, OffsetDateTime.MAX));
        values.add(Instant.EPOCH.atOffset(ZoneOffset.UTC));
        values.add(Instant.EPOCH.atOffset(ZoneOffset.ofHours(1)));
        for (double special : new double[] {Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0}) {
            values.addAll(List.of(special, (float) special));
        }
        List<String> magnitudes = List.of(
                "0",
                "1e-400",
                "1e-46",
                "0.1",
                "16777216",
                "2147483647",
                "9007199254740992",
                "9223372036854775807",
                "1e39",
                "1e400");
        for (String magnitude : magnitudes) {
            for (String offset : List.of("-2", "-1", "-0.5", "0", "1", "3")) {
                BigDecimal positive = new BigDecimal(magnitude).add(new BigDecimal(offset));
                for (BigDecimal number : List.of(positive, positive.negate())) {
                    BigInteger whole = number.toBigInteger();
                    values.addAll(List.of(
                            number,
                            whole,
                            whole.longValue(),
                            whole.intValue(),
                            number.doubleValue(),
                            number.floatValue()));
                }
            }
        }
        return values.stream().distinct().toList();
    }

    @ParameterizedTest
    @EnumSource(IndexType.class)
    void containsKeyOfEveryMatchingValue(IndexType type) {
        for (KeyFormat format : KeyFormat.values()) {
            assertContainsMatchingKeys(new IndexDefinition(
                    0, IndexScope.ofVertexProperty("label", "key"), List.of(type), false, format, 0));
        }
    }

    private static void assertContainsMatchingKeys(IndexDefinition index) {
        List<Object> values = createBoundaryValues();
        List<Object> storable = values.stream()
                .filter(value -> index.findClaimKey(value) != null)
                .toList();
        List<byte[]> keys = storable.stream()
                .map(value -> index.encodeKeys(List.of(value)).getFirst())
                .toList();
        List<String> missed = new ArrayList<>();
        for (Object operand : values) {
            for (Operator operator : COMPARISONS) {
                KeyRanges ranges = ValueRanges.forFilter(index, PropertyFilter.of("key", operator, operand));
                for (int i = 0; i < storable.size(); i++) {
                    Object value = storable.get(i);
                    if (!ranges.contains(keys.get(i)) && operator.test(value, operand)) {
                        missed.add(describeValue(value) + " " + operator + " " + describeValue(operand));
                    }
                }
            }
        }
        assertThat(missed.stream().limit(20)).isEmpty();
    }

    @Test
    void excludesBoundThatManyVerticesMayShare() {
        assertThat(containsValue(IndexType.LONG, Operator.GT, 0, 0L)).isFalse();
        assertThat(containsValue(IndexType.LONG, Operator.GT, 0.5, 0L)).isFalse();
        assertThat(containsValue(IndexType.LONG, Operator.LT, 0.5, 1L)).isFalse();
        assertThat(containsValue(IndexType.DOUBLE, Operator.GT, 0, 0.0)).isFalse();
        assertThat(containsValue(IndexType.STRING, Operator.LT, "b", "b")).isFalse();
        assertThat(containsValue(IndexType.LONG, Operator.EQ, "1", 1L)).isFalse();
    }

    private static boolean containsValue(IndexType type, Operator operator, Object operand, Object value) {
        return ValueRanges.forFilter(
                        new IndexDefinition(0, "label", "key", type, false, 0),
                        PropertyFilter.of("key", operator, operand))
                .contains(type.encodeKey(value));
    }

    private static String describeValue(Object value) {
        return value.getClass().getSimpleName() + ":" + value;
    }
}
