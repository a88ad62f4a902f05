package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.value.GremlinValues;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.constraints.IntRange;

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
        for (Object value : List.<Object>of(number, (int) number, (double) number)) {
            for (Object operand : List.<Object>of(number, (double) number, (float) number, (float) (int) number)) {
                byte[] lower = OrderType.of(value).encodeBound(operand, false);
                byte[] upper = OrderType.of(value).encodeBound(operand, true);
                if (Operator.GTE.test(value, operand)) {
                    assertThat(Arrays.compareUnsigned(encode(value), lower)).isNotPositive();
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
                .isEqualTo(Integer.signum(GremlinValues.compareForOrder(left, right)));
    }

    private static byte[] encode(Object value) {
        ByteWriter writer = new ByteWriter();
        OrderType.of(value).encode(writer, value);
        return writer.toByteArray();
    }
}
