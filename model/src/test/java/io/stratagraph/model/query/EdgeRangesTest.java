package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EdgeRangesTest {
    private static final Codec<ReadCondition> CONDITION_CODEC = Codecs.forType(ReadCondition.class);
    private static final ElementId SELLER = ElementId.of(1);
    private static final OffsetDateTime NOON = OffsetDateTime.parse("2026-01-01T12:00:00Z");
    private static final List<Object> VALUES = List.of(
            -1,
            0L,
            -0.0,
            0.0f,
            1,
            1.0,
            1.5,
            2L,
            Long.MAX_VALUE,
            Double.NaN,
            Double.NEGATIVE_INFINITY,
            "",
            "a",
            "b".repeat(100),
            true,
            false,
            NOON,
            NOON.withOffsetSameInstant(ZoneOffset.ofHours(2)),
            Date.from(NOON.toInstant()),
            NOON.plusDays(1));
    private static final List<Operator> OPERATORS =
            List.of(Operator.EXISTS, Operator.EQ, Operator.NEQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE);

    @Property(tries = 3_000, seed = "1")
    void noWriteOutsideTheRangeChangesTheResult(@ForAll long seed) {
        Random random = new Random(seed);
        List<PropertyFilter> filters = Stream.generate(() -> PropertyFilter.of(
                        "key" + random.nextInt(2), drawFrom(OPERATORS, random), drawFrom(VALUES, random)))
                .limit(random.nextInt(3))
                .toList();
        AdjacencyQuery query = createQuery(
                filters,
                random.nextBoolean() ? null : new PropertyOrder("key0", random.nextBoolean()),
                1 + random.nextInt(4));
        List<EdgeRecord> candidates = IntStream.range(0, 60)
                .mapToObj(id -> createEdge(
                        id,
                        Map.of(
                                "key" + 2 * random.nextInt(2),
                                drawFrom(VALUES, random),
                                "key1",
                                drawFrom(VALUES, random))))
                .toList();
        Set<EdgeRecord> stored =
                candidates.stream().filter(_ -> random.nextBoolean()).collect(Collectors.toSet());
        List<EdgeRecord> expected = selectEdges(query, candidates.stream().filter(stored::contains));
        ReadCondition condition = deriveCondition(query, expected.size() == query.limit() ? expected.getLast() : null);

        for (EdgeRecord written : candidates) {
            if (!EdgeRanges.coversEdge(condition, Direction.IN, written)) {
                assertThat(selectEdges(
                                query,
                                candidates.stream().filter(edge -> stored.contains(edge) != edge.equals(written))))
                        .isEqualTo(expected);
            }
        }
    }

    @Example
    void coversOnlyTheWindowDownToTheLastEdgeOfTheLimit() {
        AdjacencyQuery query =
                createQuery(List.of(PropertyFilter.of("time", Operator.LTE, 5)), new PropertyOrder("time", true), 10);
        ReadCondition condition = deriveCondition(query, createEdge(0, Map.of("time", 3L)));

        assertThat(IntStream.range(0, 9)
                        .filter(time ->
                                EdgeRanges.coversEdge(condition, Direction.IN, createEdge(1, Map.of("time", time)))))
                .containsExactly(3, 4, 5);
    }

    /** Returns the condition as storage receives it. */
    private static ReadCondition deriveCondition(AdjacencyQuery query, EdgeRecord lastEdge) {
        List<ReadCondition> conditions = new ArrayList<>();
        query.forEachReadCondition(SELLER, lastEdge, conditions::add);
        return CONDITION_CODEC.fromBytes(CONDITION_CODEC.toBytes(conditions.getFirst()));
    }

    private static List<EdgeRecord> selectEdges(AdjacencyQuery query, Stream<EdgeRecord> edges) {
        return edges.filter(query::matches)
                .sorted(query.order() == null ? (_, _) -> 0 : query.order().createEdgeComparator())
                .limit(query.limit())
                .toList();
    }

    private static AdjacencyQuery createQuery(List<PropertyFilter> filters, PropertyOrder order, int limit) {
        return new AdjacencyQuery(
                Direction.IN, List.of("paid"), null, filters, order, limit, AdjacencyQuery.Output.EDGES, null);
    }

    private static EdgeRecord createEdge(int id, Map<String, Object> properties) {
        return new EdgeRecord(new EdgeKey(ElementId.of(2), "paid", SELLER, ElementId.of(id), false), properties);
    }

    private static <T> T drawFrom(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    @Test
    void coversAnEdgeThatAFilterPassesAfterRounding() {
        AdjacencyQuery query =
                createQuery(List.of(PropertyFilter.of("amount", Operator.GTE, new BigDecimal("19.99"))), null, 1);

        assertThat(EdgeRanges.coversEdge(
                        deriveCondition(query, null), Direction.IN, createEdge(1, Map.of("amount", 19.99f))))
                .isTrue();
    }
}
