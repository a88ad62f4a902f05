package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.ValuePredicate;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HashedValuesTest {
    private static final long[] BASES = {0, 1L << 24, 1L << 53, Long.MAX_VALUE - 8, -(1L << 31)};

    @Property(tries = 300, seed = "1")
    void agreesWithScanOfMixedTypes(@ForAll long seed) {
        Random random = new Random(seed);
        List<Object> members =
                Stream.generate(() -> createValue(random)).limit(30).toList();
        Collection<?> hashed = HashedValues.of(members);
        for (int remaining = 200; remaining > 0; remaining--) {
            Object value = createValue(random);
            assertThat(GremlinValues.isWithin(value, hashed))
                    .as("value=%s", value)
                    .isEqualTo(GremlinValues.isWithin(value, members));
        }
    }

    /** A scan would make 250 billion comparisons. All members round to a few floats. */
    @Example
    void testsManyValuesAgainstLongList() {
        long base = 1_700_000_000_000L;
        ValuePredicate predicate = new ValuePredicate(
                Operator.WITHIN,
                LongStream.range(0, 500_000).mapToObj(index -> base + 2 * index).toList());
        assertThat(predicate.operand()).isInstanceOf(HashedValues.class);
        assertThat(LongStream.range(base, base + 500_000)
                        .boxed()
                        .filter(predicate::test)
                        .count())
                .isEqualTo(250_000);
    }

    private static Object createValue(Random random) {
        long number = BASES[random.nextInt(BASES.length)] + random.nextInt(4);
        double fraction = random.nextInt(-2, 3) / 10.0;
        Instant instant = Instant.ofEpochMilli(random.nextInt(3));
        List<Object> values = Arrays.asList(
                number,
                (int) number,
                (float) number,
                (double) number,
                BigInteger.valueOf(number),
                BigDecimal.valueOf(number),
                -fraction,
                (float) fraction,
                BigDecimal.valueOf(fraction),
                Double.NaN,
                Float.POSITIVE_INFINITY,
                Double.POSITIVE_INFINITY,
                String.valueOf(number),
                number % 2 == 0,
                Date.from(instant),
                instant.atOffset(ZoneOffset.ofHours(2)),
                List.of(number),
                null);
        return values.get(random.nextInt(values.size()));
    }
}
