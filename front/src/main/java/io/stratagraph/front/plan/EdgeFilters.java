package io.stratagraph.front.plan;

import io.stratagraph.front.plan.value.EvaluationException;
import io.stratagraph.model.graph.EdgeRecord;
import java.util.List;
import java.util.function.Predicate;

/** The filter {@code nodes} after a read of edges. The test is false only if the edge's own label and properties make it fail one. */
public record EdgeFilters(List<PlanNode> nodes) implements Predicate<EdgeRecord> {
    public static final EdgeFilters NONE = new EdgeFilters(List.of());

    /** Returns the test for those of {@code run} that can reject an edge by itself. */
    public static EdgeFilters of(List<PlanNode> run) {
        return new EdgeFilters(run.stream().filter(EdgeFilters::testsElement).toList());
    }

    @Override
    public boolean test(EdgeRecord edge) {
        try {
            return testRun(nodes, edge, true);
        } catch (EvaluationException _) {
            return true;
        }
    }

    private static boolean testsElement(PlanNode node) {
        return node instanceof PlanNode.Has
                || (node instanceof PlanNode.Exists exists
                        && exists.children().stream().anyMatch(EdgeFilters::hasOnlyFilters));
    }

    /** A later step such as {@code count()} can have a result although a filter failed. */
    private static boolean hasOnlyFilters(List<PlanNode> run) {
        return run.stream().allMatch(PlanNode.Filter.class::isInstance);
    }

    /** {@code unknownResult} stands for each condition that depends on more than the edge's label and properties. */
    private static boolean testRun(List<PlanNode> run, EdgeRecord edge, boolean unknownResult) {
        return hasOnlyFilters(run) ? run.stream().allMatch(node -> testNode(node, edge, unknownResult)) : unknownResult;
    }

    private static boolean testNode(PlanNode node, EdgeRecord edge, boolean unknownResult) {
        return switch (node) {
            case PlanNode.Has has ->
                has.filter().testEdge(edge) && (unknownResult || !has.filter().testsIds());
            case PlanNode.Exists exists ->
                exists.isNegated()
                        != exists.children().stream()
                                .anyMatch(child -> testRun(child, edge, unknownResult != exists.isNegated()));
            default -> unknownResult;
        };
    }
}
