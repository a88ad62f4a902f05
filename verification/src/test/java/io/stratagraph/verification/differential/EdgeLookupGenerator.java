package io.stratagraph.verification.differential;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates a search for edges by values of the traversal or by alternatives, which an edge index may or may not serve. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class EdgeLookupGenerator {
    private final RandomData data;

    EdgeLookupGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        return data.nextChance(60) ? lookUpRows(g) : combineSearches(g);
    }

    /** The write for one row changes the matches of later rows, but no edge that its own search has yet to return. */
    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        String label = data.nextEdgeLabel();
        String key = data.pickOne("amount", "time");
        GraphTraversal matches = __.E().hasLabel(label).where(P.eq("a")).by(key).by();
        GraphTraversal rows = g.inject(nextValues(key)).unfold().as("a");
        return switch (data.nextInt(5)) {
            case 0 -> rows.local(matches.property(key, data.nextValue(key)).count());
            case 1 ->
                rows.flatMap(matches.has("seen", data.nextValue("seen")))
                        .sideEffect(__.drop())
                        .count();
            case 2 ->
                g.mergeV(Map.of(T.id, 1L))
                        .as("v")
                        .constant(nextValues(key))
                        .unfold()
                        .as("a")
                        .coalesce(
                                matches.has("seen", data.nextValue("seen")),
                                __.addE(label).from("v").to("v").property(key, __.select("a")))
                        .count();
            case 3 ->
                g.mergeV(Map.of(T.id, 1L))
                        .as("v")
                        .constant(nextValues(key))
                        .unfold()
                        .as("a")
                        .coalesce(matches, __.addE(label).from("v").to("v").property(key, __.select("a")))
                        .count();
            default ->
                g.E().hasLabel(label)
                        .or(
                                __.has("amount", data.nextValue("amount")),
                                __.has(data.pickOne("time", "mixed"), data.nextValue("time")))
                        .property(key, data.nextValue(key))
                        .count();
        };
    }

    private List<Object> nextValues(String key) {
        return Stream.generate(() -> data.nextValue(key))
                .limit(1 + data.nextInt(4))
                .toList();
    }

    private String nextKey() {
        return data.pickOne("amount", "amount", "time", "seen");
    }

    private GraphTraversal addLabels(GraphTraversal edges) {
        return switch (data.nextInt(8)) {
            case 0 -> edges;
            case 1 -> edges.hasLabel("paid", data.pickOne("uses", "knows"));
            default -> edges.hasLabel(data.nextEdgeLabel());
        };
    }

    private GraphTraversal nextCondition() {
        String key = nextKey();
        P predicate = data.nextChance(70) ? P.eq(data.nextValue(key)) : data.nextPredicate(key);
        return switch (data.nextInt(8)) {
            case 0 -> __.has(data.nextEdgeLabel(), key, predicate);
            case 1 -> __.values(key).is(predicate);
            case 2 -> __.not(__.has(key, predicate));
            default -> __.has(key, predicate);
        };
    }

    private GraphTraversal lookUpRows(GraphTraversalSource g) {
        String key = nextKey();
        P comparison = data.pickOne(P.eq("a"), P.eq("a"), P.eq("a"), P.gt("a"), P.lte("a"), P.neq("a"));
        List<Object> values = nextValues(data.nextChance(85) ? key : data.pickOne("mixed", "score"));
        GraphTraversal rows = g.inject(values).unfold().as("a");
        GraphTraversal edgeRows = g.V(data.nextVertexId()).outE("knows", "uses").as("a");
        GraphTraversal matches = addLabels(__.E());
        if (data.nextChance(25)) {
            matches.filter(nextCondition());
        }
        switch (data.nextInt(10)) {
            case 0 -> {
                rows = edgeRows;
                matches.where(comparison).by(key).where(P.eq("a")).by(nextKey());
            }
            case 1 -> {
                rows = edgeRows;
                GraphTraversal[] branches = {
                    __.where(comparison).by(key),
                    data.nextChance(80)
                            ? __.where(P.eq("a")).by(nextKey())
                            : nextCondition().constant(1)
                };
                matches = data.nextChance(50) ? matches.or(branches) : matches.union(branches);
            }
            case 2 -> {
                rows = g.inject(values).as("a");
                matches.where(P.within("a")).by(key).by();
            }
            case 3 -> matches.filter(__.values(key).where(comparison));
            case 4 -> matches.not(__.where(comparison).by(key).by());
            case 5 -> {
                rows = g.inject(values).unfold().project("a").by().as("a");
                matches.where(comparison).by(key).by(__.select("a"));
            }
            case 6 -> matches.where(__.outV().hasId(data.nextVertexId()));
            case 7 -> {
                return rows.local(matches.where(comparison)
                        .by(key)
                        .by()
                        .order()
                        .by("time", data.nextOrder())
                        .limit(3)
                        .values("time")
                        .fold());
            }
            default -> matches.where(comparison).by(key).by();
        }
        return switch (data.nextInt(4)) {
            case 0 -> rows.local(matches.count());
            case 1 -> rows.filter(matches).count();
            case 2 -> rows.union(matches).path().count();
            default -> rows.flatMap(matches).groupCount().by(__.constant(1));
        };
    }

    private GraphTraversal combineSearches(GraphTraversalSource g) {
        GraphTraversal[] branches = {
            nextCondition().constant(1),
            data.nextChance(15) ? nextCondition().count() : nextCondition().constant(2)
        };
        return switch (data.nextInt(5)) {
            case 0 -> addLabels(g.E()).union(branches).groupCount();
            case 1 -> addLabels(g.E()).coalesce(branches).groupCount();
            case 2 ->
                g.union(addLabels(__.E()).filter(branches[0]), addLabels(__.E()).filter(branches[1]))
                        .groupCount()
                        .by(__.outV().id());
            case 3 ->
                addLabels(g.E())
                        .or(branches)
                        .order()
                        .by("amount", data.nextOrder())
                        .limit(5)
                        .values("amount")
                        .fold();
            default -> addLabels(g.E()).or(branches).groupCount().by(__.inV().id());
        };
    }
}
