package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.PropertyValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EncodedFilterTest {
    private static final List<List<Object>> VALUES_BY_KIND = List.of(
            List.of((byte) 1, (short) -1, 0, 1, 2, 0L, 1L, Long.MIN_VALUE, Long.MAX_VALUE, (1L << 53) + 1, 1L << 53),
            List.of(
                    0.0,
                    -0.0,
                    1.0,
                    1.5,
                    0x1p53,
                    Double.MIN_VALUE,
                    Double.NaN,
                    Double.POSITIVE_INFINITY,
                    Double.NEGATIVE_INFINITY,
                    Double.MAX_VALUE),
            List.of(
                    OffsetDateTime.parse("1970-01-01T00:00:00.000000001Z"),
                    OffsetDateTime.parse("1969-12-31T23:59:59.999Z"),
                    OffsetDateTime.parse("2020-01-01T02:00+02:00"),
                    OffsetDateTime.parse("2020-01-01T00:00Z"),
                    OffsetDateTime.parse("2255-01-01T00:00Z"),
                    OffsetDateTime.parse("2263-01-01T00:00Z"),
                    OffsetDateTime.parse("1600-01-01T00:00Z"),
                    Date.from(Instant.ofEpochMilli(-1)),
                    Date.from(Instant.parse("2020-01-01T00:00:00Z"))),
            List.of(true, false, "a", "true", 1.0f, BigDecimal.ONE, BigInteger.TWO, List.of(true)));
    private static final List<Object> VALUES =
            VALUES_BY_KIND.stream().flatMap(List::stream).toList();

    @Property(tries = 5_000, seed = "1")
    void agreesWithTheFilterOnDecodedValues(@ForAll long seed) {
        Random random = new Random(seed);
        List<Object> operands = random.nextInt(4) == 0 ? VALUES : pickOne(random, VALUES_BY_KIND);
        PropertyFilter filter = new PropertyFilter(
                "key",
                Stream.generate(() -> createPredicate(random, pickOne(random, operands)))
                        .limit(random.nextInt(4))
                        .toList());
        EncodedFilter encoded = new EncodedFilter(filter);

        for (Object value : VALUES) {
            List<PropertyValue> values = Stream.concat(
                            Stream.of(new PropertyValue(value, random.nextBoolean() ? null : 7L, Map.of())),
                            Stream.generate(() -> PropertyValue.of(pickOne(random, VALUES)))
                                    .limit(random.nextInt(2)))
                    .toList();
            ByteWriter writer = new ByteWriter();
            writer.writeList(values, PropertyValue.CODEC);
            assertThat(encoded.testValue(ValueCodec.INSTANCE.toBytes(value), 0))
                    .as("filter=%s value=%s", filter, value)
                    .isEqualTo(filter.testValue(value));
            assertThat(encoded.testValues(writer.toByteArray(), 0))
                    .isEqualTo(values.stream().anyMatch(property -> filter.testValue(property.value())));
        }
    }

    private static ValuePredicate createPredicate(Random random, Object operand) {
        Operator operator = pickOne(random, List.of(Operator.values()));
        return new ValuePredicate(
                operator,
                switch (operator) {
                    case WITHIN, WITHOUT -> List.of(operand);
                    case STARTING_WITH -> "a";
                    default -> operand;
                });
    }

    private static <T> T pickOne(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
