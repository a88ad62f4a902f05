package io.stratagraph.verification.differential;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceVertex;

/** Generates one read with unusual operands: elements, reductions as modulators, and numbers that are equal only after rounding. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class OperandGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    OperandGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        return switch (data.nextInt(5)) {
            case 0 -> compareWithVertices(reads.startOnVertices(g).both(data.nextEdgeLabels()));
            case 1 -> selectByReduction(reads.startOnVertices(g));
            case 2 ->
                g.V().hasLabel(data.nextVertexLabel())
                        .or(reads.addHas(__.start()), reads.addHas(__.start()))
                        .id();
            case 3 -> compareNumbers(g);
            default -> followSimplePaths(g);
        };
    }

    private GraphTraversal compareWithVertices(GraphTraversal traversal) {
        Object first = new ReferenceVertex(data.nextVertexId());
        List<Object> both = List.of(first, new ReferenceVertex(data.nextVertexId()));
        P predicate = data.pickOne(P.eq(first), P.neq(first), P.within(both), P.without(both), P.not(P.eq(first)));
        return switch (data.nextInt(3)) {
            case 0 -> traversal.is(predicate).id();
            case 1 -> traversal.fold().any(predicate).count(Scope.local);
            default -> traversal.choose(__.is(predicate), __.id(), __.label());
        };
    }

    private GraphTraversal selectByReduction(GraphTraversal traversal) {
        traversal.as("start").optional(__.out(data.nextEdgeLabel()).as("end"));
        GraphTraversal reduction = data.pickOne(
                __.in().count(),
                __.values("name").fold(),
                __.both().groupCount().by(T.label),
                __.outE().values("amount").mean());
        return switch (data.nextInt(4)) {
            case 0 -> traversal.select("end").by(reduction);
            case 1 -> traversal.select("start", "end").by(T.id).by(reduction);
            case 2 -> traversal.path().by(reduction).path().count(Scope.local);
            default -> traversal.filter(__.select("end").by(reduction)).id();
        };
    }

    private GraphTraversal compareNumbers(GraphTraversalSource g) {
        Object operand = nextNumber();
        P predicate = data.pickOne(
                P.eq(operand), P.neq(operand), P.gte(operand), P.lt(operand), P.within(List.of(operand, nextNumber())));
        return switch (data.nextInt(3)) {
            case 0 ->
                g.V().has(data.nextVertexLabel(), data.pickOne("score", "age"), predicate)
                        .id();
            case 1 ->
                g.V().outE(data.nextEdgeLabels())
                        .has(data.pickOne("time", "mixed"), predicate)
                        .count();
            default ->
                g.inject(Stream.generate(this::nextNumber).limit(12).toArray()).is(predicate);
        };
    }

    private Object nextNumber() {
        BigDecimal number = new BigDecimal(data.pickOne("0.5", "1", "1.00000001", "1.5", "19.99", "16777217"));
        return data.pickOne(
                (Object) number, number.floatValue(), number.doubleValue(), number.intValue(), number.longValue());
    }

    /** Only {@code simplePath()} ends the loop, so it stays among a few vertices. */
    private GraphTraversal followSimplePaths(GraphTraversalSource g) {
        List<Object> ids = Stream.generate(data::nextVertexId).limit(10).toList();
        GraphTraversal loop = g.V(ids.getFirst())
                .repeat(__.out(data.pickOne("paid", "knows"), "uses").hasId(ids).simplePath());
        return data.nextChance(50)
                ? loop.until(reads.addHas(__.start())).path().by(T.id)
                : loop.until(__.hasId(ids.getLast())).limit(1).path().count(Scope.local);
    }
}
