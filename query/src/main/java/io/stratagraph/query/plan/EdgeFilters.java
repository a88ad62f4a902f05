package io.stratagraph.query.plan;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.transaction.EdgeTest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code nodes} after a read of edges, evaluated on one edge, its neighbor and their property values without any read. */
public record EdgeFilters(List<PlanNode> nodes, Remainder remainder) implements EdgeTest {
    /** What follows the {@code nodes}. */
    public enum Remainder {
        /** The end of their plan. */
        NOTHING,
        AGGREGATE,
        /** Steps that are not evaluated, and among them no condition. */
        PROJECTION,
        /** A condition that is not evaluated. */
        CONDITION
    }

    public static final EdgeFilters NONE = new EdgeFilters(List.of(), Remainder.PROJECTION);

    /** The position of a traverser at a vertex whose record is not known. */
    private static final Object UNKNOWN_VERTEX = new Object();

    /** Returns the test for {@code steps}, which follow a read of edges. */
    public static EdgeFilters of(List<PlanNode> steps) {
        List<PlanNode> evaluable =
                steps.stream().takeWhile(EdgeFilters::isEvaluable).toList();
        Remainder remainder = classifyRemainder(steps.subList(evaluable.size(), steps.size()));
        List<PlanNode> nodes = new ArrayList<>();
        for (PlanNode step : evaluable) {
            if (!ignoresContent(step)) {
                nodes.add(step);
            } else if (remainder == Remainder.AGGREGATE) {
                // An edge for which a by() has no result is not aggregated, so it must not exempt the read.
                step.children().stream()
                        .filter(child -> Plans.containsNode(child, EdgeFilters::mayReject))
                        .forEach(child -> nodes.add(new PlanNode.Exists(List.of(child), false)));
            }
        }
        while (!nodes.isEmpty() && !mayReject(nodes.getLast())) {
            nodes.removeLast();
        }
        return new EdgeFilters(nodes, remainder);
    }

    private static Remainder classifyRemainder(List<PlanNode> steps) {
        if (steps.isEmpty()) {
            return Remainder.NOTHING;
        }
        if (steps.getFirst() instanceof PlanNode.Reduce reduce && reduce.reduction() != Reduction.FOLD) {
            return Remainder.AGGREGATE;
        }
        return Plans.containsNode(steps, ResultUse::isCondition) ? Remainder.CONDITION : Remainder.PROJECTION;
    }

    /** Returns the test for a read whose plan has {@code use}. */
    public EdgeTest withUse(ResultUse use) {
        Remainder combined = remainder;
        if (use != ResultUse.CLIENT && remainder != Remainder.AGGREGATE) {
            combined = use == ResultUse.EXISTENCE && remainder == Remainder.NOTHING
                    ? Remainder.AGGREGATE
                    : Remainder.CONDITION;
        }
        boolean testsNothing = nodes.isEmpty() && (combined == Remainder.NOTHING || combined == Remainder.PROJECTION);
        return testsNothing ? EdgeTest.NONE : new EdgeFilters(nodes, combined);
    }

    /** {@code values(key)} has no result for an element without that key. */
    private static boolean mayReject(PlanNode node) {
        return node instanceof PlanNode.Filter || node instanceof PlanNode.ReadProperties;
    }

    private static boolean isEvaluable(PlanNode node) {
        return (node instanceof PlanNode.Filter || isMove(node) || ignoresContent(node)) && !Plans.containsWrite(node);
    }

    private static boolean isMove(PlanNode node) {
        return node instanceof PlanNode.Endpoint
                || node instanceof PlanNode.Identify
                || (node instanceof PlanNode.ReadProperties read && read.readsOneValue());
    }

    /** Such a step selects rows by their position, at which an added edge may come. */
    private static boolean ignoresContent(PlanNode node) {
        return node instanceof PlanNode.Label
                || node instanceof PlanNode.Sort
                || node instanceof PlanNode.Range
                || node instanceof PlanNode.Tail
                || node instanceof PlanNode.Dedup
                || node instanceof PlanNode.MergeRows;
    }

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

    /** Returns whether {@code steps} have a result for a traverser at {@code position}. */
    private static Verdict testSteps(List<PlanNode> steps, Object position, @Nullable VertexRecord neighbor) {
        Verdict verdict = Verdict.PASSES;
        for (int index = 0; index < steps.size(); index++) {
            PlanNode node = steps.get(index);
            if (isMove(node)) {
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
        return steps.stream().allMatch(node -> node instanceof PlanNode.Filter || isMove(node))
                ? testSteps(steps, position, neighbor)
                : Verdict.UNKNOWN;
    }
}
