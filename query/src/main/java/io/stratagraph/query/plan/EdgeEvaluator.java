package io.stratagraph.query.plan;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.query.plan.EdgeFilters.Remainder;
import io.stratagraph.transaction.EdgeTest;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code nodes} on one edge, its neighbor and their property values without any read. */
record EdgeEvaluator(List<PlanNode> nodes, Remainder remainder, Window window) implements EdgeTest {
    /**
     * The rows that steps such as {@code tail()} select by position before an aggregate.
     *
     * @param earlierNodeCount the number of nodes before the first such step
     * @param size the fewest rows that such a step passes to a later filter, {@link PlanNode#UNBOUNDED} without such a step, or 0 if no
     *     row provably passes it
     */
    record Window(int earlierNodeCount, long size) {}

    /** The position of a traverser at a vertex whose record is not known. */
    private static final Object UNKNOWN_VERTEX = new Object();

    @Override
    public boolean isAggregated() {
        return remainder == Remainder.AGGREGATE;
    }

    @Override
    public boolean hasUnknownCondition() {
        return remainder == Remainder.CONDITION;
    }

    @Override
    public List<PropertyFilter> listRequiredFilters() {
        return nodes.stream()
                .takeWhile(PlanNode.Filter.class::isInstance)
                .filter(PlanNode.Has.class::isInstance)
                .flatMap(node -> ((PlanNode.Has) node).filter().filters().stream())
                .toList();
    }

    @Override
    public Verdict testEdge(EdgeRecord edge, @Nullable VertexRecord neighbor) {
        try {
            return testSteps(nodes, edge, neighbor);
        } catch (RuntimeException _) {
            return Verdict.UNKNOWN;
        }
    }

    /** Rows are in no known order, so a passing edge is a match only if the failing and the untested ones are too few to fill the window. */
    @Override
    public Verdict testResult(
            List<EdgeRecord> edges, int untestedCount, Function<EdgeRecord, @Nullable VertexRecord> neighbors) {
        if (window.size == 0) {
            return Verdict.FAILS;
        }
        Verdict best = Verdict.FAILS;
        long displacingCount = untestedCount;
        for (EdgeRecord edge : edges) {
            VertexRecord neighbor = neighbors.apply(edge);
            Verdict verdict = testEdge(edge, neighbor);
            best = best.or(verdict);
            if (window.size == PlanNode.UNBOUNDED) {
                if (best == Verdict.PASSES) {
                    return best;
                }
            } else if (verdict != Verdict.PASSES && mayReachWindow(edge, neighbor)) {
                displacingCount++;
            }
        }
        return displacingCount < window.size ? best : best.and(Verdict.UNKNOWN);
    }

    private boolean mayReachWindow(EdgeRecord edge, @Nullable VertexRecord neighbor) {
        return new EdgeEvaluator(nodes.subList(0, window.earlierNodeCount), remainder, window).testEdge(edge, neighbor)
                != Verdict.FAILS;
    }

    /** Returns whether {@code steps} have a result for a traverser at {@code position}. */
    private static Verdict testSteps(List<PlanNode> steps, Object position, @Nullable VertexRecord neighbor) {
        Verdict verdict = Verdict.PASSES;
        for (int index = 0; index < steps.size(); index++) {
            PlanNode node = steps.get(index);
            if (EdgeFilters.isMove(node)) {
                List<Object> successors = findSuccessors(node, position, neighbor);
                List<PlanNode> rest = steps.subList(index + 1, steps.size());
                return verdict.and(
                        successors == null
                                ? Verdict.UNKNOWN
                                : successors.stream()
                                        .map(successor -> testSteps(rest, successor, neighbor))
                                        .reduce(Verdict.FAILS, Verdict::or));
            }
            verdict = verdict.and(testFilter(node, position, neighbor));
        }
        return verdict;
    }

    /** Returns null if the results of {@code move} are not known. */
    private static @Nullable List<Object> findSuccessors(
            PlanNode move, Object position, @Nullable VertexRecord neighbor) {
        if (move instanceof PlanNode.Endpoint endpoint && position instanceof EdgeRecord edge) {
            return List.of(
                    neighbor != null
                                    && (endpoint.end() == null
                                            || edge.key()
                                                    .getVertex(endpoint.end())
                                                    .equals(neighbor.id()))
                            ? neighbor
                            : UNKNOWN_VERTEX);
        }
        if (move instanceof PlanNode.ReadProperties read && position instanceof EdgeRecord edge) {
            Object value = edge.properties().get(read.keys().getFirst());
            return value == null ? List.of() : List.of(value);
        }
        if (move instanceof PlanNode.ReadProperties read && position instanceof VertexRecord vertex) {
            return vertex.getValues(read.keys().getFirst()).stream()
                    .map(PropertyValue::value)
                    .toList();
        }
        return move instanceof PlanNode.Identify && position instanceof VertexRecord vertex
                ? List.of(vertex.id().toValue())
                : null;
    }

    private static Verdict testFilter(PlanNode node, Object position, @Nullable VertexRecord neighbor) {
        boolean isValue = !(position instanceof EdgeRecord
                || position instanceof VertexRecord
                || UNKNOWN_VERTEX.equals(position));
        return switch (node) {
            case PlanNode.Has has
            when position instanceof EdgeRecord edge ->
                Verdict.of(has.filter().testEdge(edge)).and(has.filter().testsIds() ? Verdict.UNKNOWN : Verdict.PASSES);
            case PlanNode.Has has
            when position instanceof VertexRecord vertex ->
                Verdict.of(has.filter().testVertex(vertex));
            case PlanNode.Test test when isValue -> Verdict.of(test.predicate().test(position));
            case PlanNode.Exists exists
            when !exists.children().isEmpty() -> {
                Verdict verdict = exists.children().stream()
                        .map(child -> testCondition(child, position, neighbor))
                        .reduce(Verdict.FAILS, Verdict::or);
                yield exists.isNegated() ? verdict.negate() : verdict;
            }
            case PlanNode.Load _ -> Verdict.PASSES;
            default -> Verdict.UNKNOWN;
        };
    }

    /** A step such as {@code count()} can have a result although an earlier filter failed. */
    private static Verdict testCondition(List<PlanNode> steps, Object position, @Nullable VertexRecord neighbor) {
        return steps.stream().allMatch(node -> node instanceof PlanNode.Filter || EdgeFilters.isMove(node))
                ? testSteps(steps, position, neighbor)
                : Verdict.UNKNOWN;
    }
}
