package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition.AdjacencyRange.Bound;
import io.stratagraph.model.graph.VertexRecord;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the candidates of the index with a test of every write. */
class WriteIndexTest {
    private static final List<String> KEYS = List.of("a", "b", "c");
    private static final List<Object> VALUES = createValues();

    @Example
    void omitsNoValueThatPassesAnyOperatorAndOperand() {
        List<VertexRecord> writes =
                VALUES.stream().map(WriteIndexTest::createVertex).toList();
        WriteIndex<VertexRecord> index = new WriteIndex<>(writes, VertexRecord::getValues);

        for (Operator operator : Operator.values()) {
            for (Object operand : VALUES) {
                assertOmitsNoMatch(index, writes, createSearch(createPredicate(operator, operand)));
            }
        }
    }

    @Property(tries = 500, seed = "1")
    void omitsNoWriteThatMatchesOrGainsAMatch(@ForAll long seed) {
        Random random = new Random(seed);
        List<VertexRecord> writes = Stream.generate(() -> createRandomVertex(random))
                .limit(random.nextInt(100))
                .toList();
        WriteIndex<VertexRecord> index = new WriteIndex<>(writes, VertexRecord::getValues);

        for (int count = 0; count < 30; count++) {
            assertOmitsNoMatch(index, writes, createRandomSearch(random));
        }
    }

    @Example
    void returnsOnlyTheWritesInARange() {
        List<VertexRecord> writes = LongStream.range(0, 100)
                .mapToObj(value -> createVertex(99 - value))
                .toList();
        WriteIndex<VertexRecord> index = new WriteIndex<>(writes, VertexRecord::getValues);
        SearchCondition search = createSearch(new ValuePredicate(Operator.GT, 7), new ValuePredicate(Operator.LT, 9.5));

        assertThat(index.findElements(search).stream()).containsExactly(90, 91);
        assertThat(index.findUpdates(search).stream()).containsExactly(90, 91);
    }

    private static void assertOmitsNoMatch(
            WriteIndex<VertexRecord> index, List<VertexRecord> writes, SearchCondition search) {
        BitSet elements = index.findElements(search);
        BitSet updates = index.findUpdates(search);
        List<VertexRecord> omitted = new ArrayList<>();
        for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
            VertexRecord write = writes.get(writeIndex);
            boolean mayGainMatch = write.properties().entrySet().stream()
                    .anyMatch(property -> search.mayGainMatch(property.getKey(), property.getValue()));
            if ((search.matches(write) && !elements.get(writeIndex)) || (mayGainMatch && !updates.get(writeIndex))) {
                omitted.add(write);
            }
        }
        assertThat(omitted).as("omitted for %s", search).isEmpty();
    }

    /** Has the neighbors of the magnitudes at which a comparison begins to round. */
    private static List<Object> createValues() {
        List<Object> values = new ArrayList<>(List.of(-0.0, -0.0f, 0.1, 0.1f, new BigDecimal("0.10"), true, false));
        values.addAll(List.of(Double.NaN, Float.NaN, Double.NEGATIVE_INFINITY, Float.POSITIVE_INFINITY));
        values.addAll(List.of(Double.MAX_VALUE, Float.MAX_VALUE, new BigDecimal("1e400"), new BigDecimal("-1e400")));
        values.addAll(List.of(BigInteger.TEN.pow(400), BigInteger.TEN.pow(400).negate(), new BigDecimal("1e-400")));
        values.addAll(List.of("", "a", "aa", "ab", "a\uffff", "a\ud83d\ude00", "b", 'a', List.of(1), Map.of("a", 1)));
        for (long base : new long[] {0, 1 << 24, Integer.MAX_VALUE, 1L << 53, -(1L << 53), Long.MAX_VALUE - 2}) {
            for (int offset = -2; offset <= 2; offset++) {
                long value = base + offset;
                values.addAll(List.of(value, (int) value, (short) value, (byte) value, (double) value, (float) value));
                values.addAll(List.of(BigInteger.valueOf(value), BigDecimal.valueOf(value)));
            }
        }
        for (int index = 0; index < 6; index++) {
            Instant instant = Instant.ofEpochSecond(0, 500_000L * index);
            values.addAll(List.of(Date.from(instant), instant.atOffset(ZoneOffset.ofHours(-index))));
        }
        return values.stream().distinct().toList();
    }

    private static VertexRecord createVertex(Object value) {
        return new VertexRecord(ElementId.of(1), "item", Map.of("a", List.of(PropertyValue.of(value))));
    }

    private static VertexRecord createRandomVertex(Random random) {
        Map<String, List<PropertyValue>> properties = new TreeMap<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            properties.put(
                    chooseItem(KEYS, random),
                    Stream.generate(() -> PropertyValue.of(chooseItem(VALUES, random)))
                            .limit(random.nextInt(3))
                            .toList());
        }
        return new VertexRecord(ElementId.of(1), "item", properties);
    }

    private static SearchCondition createSearch(ValuePredicate... predicates) {
        return new SearchCondition(false, List.of(), List.of(new PropertyFilter("a", List.of(predicates))), null);
    }

    private static SearchCondition createRandomSearch(Random random) {
        List<PropertyFilter> filters = Stream.generate(() -> new PropertyFilter(
                        chooseItem(KEYS, random),
                        Stream.generate(() -> createPredicate(
                                        chooseItem(List.of(Operator.values()), random), chooseItem(VALUES, random)))
                                .limit(random.nextInt(1, 3))
                                .toList()))
                .limit(random.nextInt(4))
                .toList();
        return new SearchCondition(
                false,
                List.of(),
                filters,
                random.nextInt(4) == 0 ? new Bound(chooseItem(KEYS, random), random.nextBoolean(), 1) : null,
                random.nextInt(4) == 0 ? new TermFilter(chooseItem(KEYS, random), "prefix", "aa") : null,
                random.nextInt(10) == 0);
    }

    private static ValuePredicate createPredicate(Operator operator, Object value) {
        return new ValuePredicate(
                operator,
                switch (operator) {
                    case WITHIN, WITHOUT -> List.of(value);
                    case STARTING_WITH -> value.toString();
                    default -> value;
                });
    }

    private static <T> T chooseItem(List<T> items, Random random) {
        return items.get(random.nextInt(items.size()));
    }
}
