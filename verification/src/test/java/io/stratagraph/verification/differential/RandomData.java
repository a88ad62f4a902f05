package io.stratagraph.verification.differential;

import io.stratagraph.model.value.CanonicalValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;

/**
 * Draws ids, labels, keys, values and predicates from small domains, so that collisions and matches are frequent.
 *
 * <p>{@link #SCHEMA} covers the vertex label {@code account} and the edge labels {@code paid} and {@code uses}. The other labels have the
 * same keys without an edge order or, but for three, an index, so one run exercises both access paths.
 */
final class RandomData {
    static final String SCHEMA = """
            indexes:
              - {label: account, property: email, type: string, unique: true}
              - {label: account, property: name, type: string}
              - {label: account, property: age, type: long}
              - {label: account, property: score, type: double}
              - {label: account, property: flagged, type: boolean}
              - {label: account, property: seen, type: datetime}
              - {label: account, property: tag, type: string}
              - {label: account, property: ip, type: ip}
              - {label: account, property: street, type: text}
              - {label: guest, property: name, type: string}
              - {label: account, properties: [name, age], types: [string, long]}
              - {label: account, properties: [age, email], types: [long, string], unique: true}
              - {label: guest, properties: [flagged, score, seen], types: [boolean, double, datetime]}
              - {element: edge, label: paid, property: amount, type: long}
              - {element: edge, label: paid, properties: [time, amount], types: [long, long]}
              - {element: edge, label: knows, properties: [seen, time], types: [datetime, long]}
            edge_order:
              - {label: paid, property: time}
              - {label: uses, property: seen}
            """;

    static final String SUPPLIED_EDGE_ID_PREFIX = "edge-";
    private static final int VERTEX_ID_COUNT = 24;

    private final Random random;

    private final boolean isForOracle;

    /** Whether equal dates and zeros always have the same representation, which the oracle then gets too. */
    private final boolean hasExactValues;

    RandomData(long seed, boolean isForOracle) {
        this(seed, isForOracle, false);
    }

    /** Instances with one {@code seed} make the same choices. */
    RandomData(long seed, boolean isForOracle, boolean hasExactValues) {
        this.hasExactValues = hasExactValues;
        this.isForOracle = isForOracle;
        this.random = new Random(seed);
        // The first output of java.util.Random is nearly equal for consecutive seeds.
        random.nextLong();
    }

    /** Returns whether the query must take an equivalent form where TinkerPop's own steps are at fault. */
    boolean isForOracle() {
        return isForOracle;
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    boolean nextChance(int percent) {
        return random.nextInt(100) < percent;
    }

    @SafeVarargs
    final <T> T pickOne(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    Object nextVertexId() {
        int index = random.nextInt(VERTEX_ID_COUNT);
        return index % 3 == 0 ? "v" + index : (Object) (long) index;
    }

    String nextEdgeId() {
        return SUPPLIED_EDGE_ID_PREFIX + random.nextInt(40);
    }

    String nextVertexLabel() {
        return pickOne("account", "account", "guest");
    }

    String nextEdgeLabel() {
        return pickOne("paid", "paid", "knows", "uses");
    }

    String[] nextEdgeLabels() {
        return pickOne(
                new String[0],
                new String[] {"paid"},
                new String[] {"paid"},
                new String[] {nextEdgeLabel()},
                new String[] {"knows", "paid"},
                new String[] {"uses", "knows", "absent"});
    }

    /** Returns a vertex key that never holds more than one value. */
    String nextSingleKey() {
        return pickOne("name", "age", "age", "score", "flagged", "seen", "mixed", "ip", "street");
    }

    String nextVertexKey() {
        return nextChance(20) ? pickOne("tag", "email") : nextSingleKey();
    }

    String nextEdgeKey() {
        return pickOne("time", "time", "amount", "mixed", "seen");
    }

    /**
     * Returns a value that fits the index type of {@code key}. TinkerGraph takes the representations of one date or zero for
     * different values, so the oracle gets the canonical one.
     */
    Object nextValue(String key) {
        Object value = nextRepresentation(key);
        return isForOracle && !hasExactValues ? CanonicalValues.canonicalize(value) : value;
    }

    private Object nextRepresentation(String key) {
        int index = random.nextInt(8);
        return switch (key) {
            case "email" -> "user" + random.nextInt(VERTEX_ID_COUNT) + "@example.com";
            case "name" -> pickOne("", "a", "ab", "abc", "b", "B", "\u00e9", "\uffee", "\ud83d\ude00", "a\0");
            case "tag" -> "tag" + index % 4;
            case "age", "time", "amount" -> nextChance(50) ? (Object) (index - 2) : (Object) (index - 2L);
            case "score" -> (index - 3) / (hasExactValues ? 2.0 : pickOne(2.0, -2.0));
            case "flagged" -> index % 2 == 0;
            case "seen" -> nextDate(index);
            case "ip" -> pickOne("192.0.2." + index * 30, "2001:db8::" + index);
            case "street" -> index + pickOne(" High Street", " Mill Lane");
            default -> nextMixedValue(index % 3);
        };
    }

    private Object nextDate(int dayIndex) {
        Instant instant = Instant.parse("2026-01-01T00:00:00Z").plus(Duration.ofDays(dayIndex));
        if (hasExactValues) {
            return instant.atOffset(ZoneOffset.ofHours(dayIndex - 2));
        }
        return nextChance(35) ? Date.from(instant) : instant.atOffset(ZoneOffset.ofHours(pickOne(0, 0, 2, -5)));
    }

    /** GraphBinary sends a collection operand as its items, so sets are compared in {@code within} and in scripts. */
    private Object nextOperand(String key) {
        Object value = nextValue(key);
        return value instanceof Set ? "set" : value;
    }

    Order nextOrder() {
        return pickOne(Order.asc, Order.desc);
    }

    P<Object> nextCountPredicate() {
        Object operand = nextCountOperand();
        return switch (random.nextInt(14)) {
            case 0 -> P.neq(operand);
            case 1 -> P.gt(operand);
            case 2 -> P.gte(operand);
            case 3 -> P.lt(operand);
            case 4 -> P.lte(operand);
            case 5 -> P.within(List.of(operand, nextCountOperand()));
            case 6 -> P.without(nextChance(50) ? List.of(operand) : List.of(operand, nextCountOperand()));
            case 7 -> P.between(operand, nextCountOperand());
            case 8 -> P.outside(operand, nextCountOperand());
            case 9 -> P.not(nextCountPredicate());
            case 10 -> P.eq(operand).or(nextCountPredicate());
            default -> P.eq(operand);
        };
    }

    private Object nextCountOperand() {
        int count = random.nextInt(4);
        return pickOne((Object) count, count, (long) count, 0, 1, count - 0.5, count - 2);
    }

    P<Object> nextPredicate(String key) {
        // One operand in ten has a type that the key never holds.
        Object operand = nextOperand(nextChance(10) ? "mixed" : key);
        return switch (random.nextInt(14)) {
            case 0 -> P.neq(operand);
            case 1 -> P.gt(operand);
            case 2 -> P.gte(operand);
            case 3 -> P.lt(operand);
            case 4 -> P.lte(operand);
            case 5 -> P.between(operand, nextOperand(key));
            case 6 -> P.within(List.of(operand, nextValue(key), nextValue(key)));
            case 7 -> P.without(List.of(operand, nextValue(key)));
            case 8 -> P.outside(operand, nextOperand(key));
            case 9 -> P.not(nextPredicate(key));
            case 10 -> nextTextPredicate(key);
            default -> P.eq(operand);
        };
    }

    @SuppressWarnings("unchecked")
    private P<Object> nextTextPredicate(String key) {
        // A text predicate on another type fails, and whether it is reached depends on the evaluation order.
        if (!key.equals("name") && !key.equals("email") && !key.equals("tag")) {
            return P.eq(nextOperand(key));
        }
        String operand = pickOne("a", "ab", "user1", "tag", "");
        P<?> predicate = pickOne(TextP.startingWith(operand), TextP.startingWith(operand), TextP.containing(operand));
        return (P<Object>) predicate;
    }

    private Object nextMixedValue(int number) {
        return pickOne(
                (Object) (byte) number,
                (short) number,
                number,
                (long) number,
                number / 2.0f,
                number / 2.0,
                BigInteger.valueOf(number),
                BigDecimal.valueOf(number * 5L, 1),
                pickOne(Double.NaN, Double.POSITIVE_INFINITY, hasExactValues ? 0.0 : -0.0),
                Long.MAX_VALUE - number,
                String.valueOf(number),
                (char) ('0' + number),
                number == 0,
                new UUID(number, number),
                Duration.ofSeconds(number),
                nextDate(number),
                List.of(number, "x"),
                Set.of(number),
                Map.of("k", number));
    }
}
