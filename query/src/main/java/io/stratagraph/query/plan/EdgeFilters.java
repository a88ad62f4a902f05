package io.stratagraph.query.plan;

import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.transaction.EdgeTest;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code nodes} after a read of edges that an {@link EdgeEvaluator} can evaluate.
 *
 * @param readsOneList whether the result of one query at one vertex is provably the whole input of the {@code nodes}
 */
public record EdgeFilters(List<PlanNode> nodes, Remainder remainder, boolean readsOneList) {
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

    public static final EdgeFilters NONE = new EdgeFilters(List.of(), Remainder.PROJECTION, false);

    /** Describes {@code steps}, which follow a read of edges. */
    public static EdgeFilters of(List<PlanNode> steps, boolean readsOneList) {
        List<PlanNode> evaluable =
                steps.stream().takeWhile(EdgeFilters::isEvaluable).toList();
        return new EdgeFilters(
                evaluable, classifyRemainder(steps.subList(evaluable.size(), steps.size())), readsOneList);
    }

    /** Returns these filters for a read whose result takes several queries. */
    public EdgeFilters withSeveralLists() {
        return new EdgeFilters(nodes, remainder, false);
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
        List<PlanNode> tests = new ArrayList<>();
        for (PlanNode node : nodes) {
            if (!ignoresContent(node)) {
                tests.add(node);
            } else if (combined == Remainder.AGGREGATE) {
                // An edge for which a by() has no result is not aggregated, so it must not exempt the read.
                node.children().stream()
                        .filter(child -> !child.stream().allMatch(EdgeFilters::alwaysHasResult))
                        .forEach(child -> tests.add(new PlanNode.Exists(List.of(child), false)));
                tests.add(node);
            }
        }
        while (!tests.isEmpty() && !mayReject(tests.getLast())) {
            tests.removeLast();
        }
        if (tests.isEmpty() && (combined == Remainder.NOTHING || combined == Remainder.PROJECTION)) {
            return EdgeTest.NONE;
        }
        return new EdgeEvaluator(
                tests.stream().filter(node -> !ignoresContent(node)).toList(), combined, findWindow(tests));
    }

    /**
     * {@code tests} ends with a filter, so each step in it that selects rows by position precedes one. The edges of one list prove
     * nothing about the result of such a step if other lists enter it too, or if any step skips rows.
     */
    private EdgeEvaluator.Window findWindow(List<PlanNode> tests) {
        long earlierNodeCount = tests.stream()
                .takeWhile(node -> getRetainedRowCount(node) == PlanNode.UNBOUNDED)
                .filter(node -> !ignoresContent(node))
                .count();
        long size =
                tests.stream().mapToLong(EdgeFilters::getRetainedRowCount).min().orElse(PlanNode.UNBOUNDED);
        boolean isProvable = (readsOneList || size == PlanNode.UNBOUNDED)
                && nodes.stream().noneMatch(node -> node instanceof PlanNode.Range range && range.low() > 0);
        return new EdgeEvaluator.Window((int) earlierNodeCount, isProvable ? size : 0);
    }

    /** Returns the number of rows that suffices to displace another at {@code node}. */
    private static long getRetainedRowCount(PlanNode node) {
        return switch (node) {
            case PlanNode.Range range -> range.high();
            case PlanNode.Tail tail -> tail.count();
            case PlanNode.Dedup dedup when !dedup.children().isEmpty() -> 1;
            default -> PlanNode.UNBOUNDED;
        };
    }

    /** {@code values(key)} has no result for an element without that key. */
    private static boolean mayReject(PlanNode node) {
        return node instanceof PlanNode.Filter || node instanceof PlanNode.ReadProperties;
    }

    private static boolean alwaysHasResult(PlanNode node) {
        return node instanceof PlanNode.Endpoint || node instanceof PlanNode.Identify;
    }

    private static boolean isEvaluable(PlanNode node) {
        return (node instanceof PlanNode.Filter || isMove(node) || ignoresContent(node)) && !Plans.containsWrite(node);
    }

    static boolean isMove(PlanNode node) {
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
}
