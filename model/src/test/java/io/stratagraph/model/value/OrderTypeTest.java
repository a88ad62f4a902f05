package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.query.Operator;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.constraints.IntRange;
import org.apache.tinkerpop.gremlin.util.GremlinValueComparator;

@PropertyDefaults(tries = 500)
class OrderTypeTest {
    @Property(seed = "1")
    void sortsNumbersInDescendingOrder(@ForAll long left, @ForAll long right) {
        assertEncodingKeepsOrder(left, right);
        assertEncodingKeepsOrder((int) left, (int) right);
        assertEncodingKeepsOrder(left / 7.0, right / 7.0);
    }

    @Property(seed = "1")
    void sortsStringsByUtf16CodeUnits(@ForAll String left, @ForAll char next) {
        assertEncodingKeepsOrder(left, left + next);
        assertEncodingKeepsOrder(left, String.valueOf(next));
    }

    @Property(seed = "1")
    void sortsDateTimesByInstantThenOffset(@ForAll int millis, @ForAll @IntRange(min = -1, max = 1) int difference) {
        assertEncodingKeepsOrder(
                Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC),
                Instant.ofEpochMilli((long) millis + difference).atOffset(ZoneOffset.ofHours(millis % 3)));
    }

    @Property(seed = "1")
    void boundsIncludeValuesThatGremlinRoundsToOperand(@ForAll long number) {
        assertBoundsIncludeMatches(
                List.of(number, (int) number, (double) number),
                List.of(number, (double) number, (float) number, (float) (int) number));
    }

    @Property(seed = "1")
    void boundsOfEitherDateTypeIncludeEveryMatch(
            @ForAll int millis, @ForAll @IntRange(min = -3, max = 3) int halfMillis) {
        Instant instant = Instant.ofEpochMilli(millis);
        Instant other = instant.plusNanos(halfMillis * 500_000L);
        assertBoundsIncludeMatches(
                List.of(Date.from(instant), instant.atOffset(ZoneOffset.MAX), instant.atOffset(ZoneOffset.MIN)),
                List.of(
                        Date.from(other),
                        other.atOffset(ZoneOffset.UTC),
                        OffsetDateTime.MIN.plusDays(1),
                        OffsetDateTime.MAX.minusDays(1)));
    }

    @Example
    void boundsOfZeroIncludeBothSigns() {
        assertBoundsIncludeMatches(List.of(0.0, -0.0, 0, 0L), List.of(0.0, -0.0, -0f, 0));
    }

    private static void assertBoundsIncludeMatches(List<Object> values, List<Object> operands) {
        for (Object value : values) {
            for (Object operand : operands) {
                byte[] lower = OrderType.of(value).encodeBound(operand, false);
                byte[] upper = OrderType.of(value).encodeBound(operand, true);
                if (Operator.GTE.test(value, operand)) {
                    assertThat(Arrays.compareUnsigned(encode(value), KeyPrefixes.getPrefixEnd(lower)))
                            .isNegative();
                }
                if (Operator.LTE.test(value, operand)) {
                    assertThat(Arrays.compareUnsigned(encode(value), upper)).isNotNegative();
                }
            }
        }
    }

    private static void assertEncodingKeepsOrder(Object left, Object right) {
        assertThat(OrderType.of(left).decode(new ByteReader(encode(left)))).isEqualTo(left);
        assertThat(Integer.signum(Arrays.compareUnsigned(encode(right), encode(left))))
                .isEqualTo(Integer.signum(GremlinValueComparator.ORDERABILITY.compare(left, right)));
    }

    private static byte[] encode(Object value) {
        ByteWriter writer = new ByteWriter();
        OrderType.of(value).encode(writer, value);
        return writer.toByteArray();
    }
}
