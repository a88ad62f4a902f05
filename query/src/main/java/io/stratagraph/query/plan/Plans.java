package io.stratagraph.query.plan;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Barrier;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.Interleave;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.MergeEdge;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.MergeVertex;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadPath;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.ReadSack;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.value.Combiner;
import io.stratagraph.query.plan.value.PropertyView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.jspecify.annotations.Nullable;

/** Properties of plans on which rewrites and operators rely. */
public final class Plans {
    /** The function of a step that moves a row to its only operand. */
    public static final Combiner FIRST_OPERAND = values -> values[0];

    private Plans() {}

    public static <E> List<E> concatenate(List<E> first, List<E> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<E> items = new ArrayList<>(first.size() + second.size());
        items.addAll(first);
        items.addAll(second);
        return items;
    }

    /** Returns whether a node of {@code plan} or of its descendants satisfies {@code test}. */
    public static boolean containsNode(List<PlanNode> plan, Predicate<PlanNode> test) {
        for (int index = 0; index < plan.size(); index++) {
            if (containsNode(plan.get(index), test)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code node} or one of its descendants satisfies {@code test}. */
    public static boolean containsNode(PlanNode node, Predicate<PlanNode> test) {
        if (test.test(node)) {
            return true;
        }
        List<List<PlanNode>> children = node.children();
        for (int index = 0; index < children.size(); index++) {
            if (containsNode(children.get(index), test)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the node that moves a row to the first result of {@code operand}, or drops it if there is none. */
    public static PlanNode createMap(String name, List<PlanNode> operand) {
        return new Combine(name, List.of(operand), FIRST_OPERAND, false);
    }

    public static boolean containsWrite(PlanNode node) {
        return containsNode(node, nested -> nested instanceof Write);
    }

    /** Returns whether the output for a row can depend on other rows of its invocation. */
    public static boolean isStateful(PlanNode node) {
        return node instanceof Range || node instanceof Dedup || consumesAllInput(node);
    }

    /** Returns whether {@code node} replaces all rows of an invocation, or none, by one new traverser. */
    public static boolean isReduction(PlanNode node) {
        return node instanceof Reduce || node instanceof GroupBy;
    }

    public static boolean hasStatefulNode(List<PlanNode> plan) {
        for (PlanNode node : plan) {
            if (isStateful(node)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code node} emits nothing, and runs no write, before the end of its input. */
    public static boolean consumesAllInput(PlanNode node) {
        return node instanceof Barrier
                || (node instanceof MergeRows merge && merge.isComplete())
                || (node instanceof Branch branch && branch.collectsInput())
                || (node instanceof Repeat loop && loop.inputLimit() == Integer.MAX_VALUE);
    }

    /** Returns whether {@code node} emits exactly one row per input row, in order, and has no effect. */
    public static boolean isOneToOne(PlanNode node) {
        return switch (node) {
            case Label _, Endpoint _, Identify _, ReadPath _, ReadSack _, Load _ -> true;
            case Compute compute -> compute.isTotal();
            case Combine combine -> combine.isTotal();
            case MapPath map -> map.children().stream().flatMap(List::stream).allMatch(Plans::isOneToOne);
            case ReadProperties read -> read.view() != PropertyView.VALUE && read.view() != PropertyView.VALUES;
            default -> false;
        };
    }

    /** Returns whether {@code node} emits at most one traverser per invocation, given whether its input has at most one. */
    public static boolean hasSingleOutput(PlanNode node, boolean hasSingleInput) {
        return switch (node) {
            case Reduce _, GroupBy _, Discard _ -> true;
            case Range range -> hasSingleInput || range.high() - range.low() <= 1;
            case Lookup lookup -> hasSingleInput && lookup.ids().size() <= 1;
            case ReadProperties read -> hasSingleInput && read.view() != PropertyView.VALUES;
            case Expand _,
                    ExpandDistinct _,
                    Search _,
                    OrderedRead _,
                    EdgeScan _,
                    ChooseByEdgeOrder _,
                    EdgeLookup _,
                    Unfold _,
                    Apply _,
                    Branch _,
                    Repeat _,
                    Interleave _,
                    MergeVertex _,
                    MergeEdge _,
                    ComputedMerge _,
                    TermSearch _ -> false;
            default -> hasSingleInput;
        };
    }

    /** Returns whether rows with equal values have results with equal values at {@code node}. */
    public static boolean dependsOnlyOnValue(PlanNode node) {
        return !isStateful(node) && !containsNode(node, Plans::usesMoreThanValue);
    }

    /**
     * Returns the step that tests whether the results of {@code node} still exist and have the properties by which storage selected
     * them, or null if none applies. A write for one result can change another before lazy evaluation would have tested it.
     */
    public static @Nullable PlanNode createRetest(PlanNode node) {
        ElementFilter filter = switch (node) {
            case Search search -> search.filter();
            case EdgeScan scan -> scan.filter();
            case EdgeLookup _ -> ElementFilter.ALL;
            case Expand expand
            when expand.getQuery().output() == AdjacencyQuery.Output.EDGES ->
                ElementFilter.ofPushdown(List.of(), expand.getQuery().filters());
            default -> null;
        };
        return filter == null ? null : new Has(filter, KeyDemand.NONE, true);
    }

    /** Returns whether the steps at {@code index} are {@code select(all, label).count(local)}. */
    public static boolean isLabelCount(List<PlanNode> plan, int index) {
        return plan.get(index) instanceof Select select
                && select.pop() == Pop.all
                && index + 1 < plan.size()
                && plan.get(index + 1) instanceof Compute compute
                && compute.name().equals("count");
    }

    /** Returns whether {@code operand} starts at fixed vertices or at an ordered search, and has the same result for all rows of a window. */
    public static boolean ignoresInput(List<PlanNode> operand) {
        return !operand.isEmpty()
                && (operand.getFirst() instanceof Lookup
                        || (operand.getFirst() instanceof OrderedRead read && read.source() instanceof Search))
                && !containsNode(operand, Plans::usesMoreThanValue);
    }

    public static boolean usesMoreThanValue(PlanNode node) {
        return node instanceof Select
                || node instanceof ReadPath
                || node instanceof TestPath
                || node instanceof ReadSack
                || node instanceof Write
                || isRandom(node);
    }

    /** Returns whether {@code node} or one of its descendants sorts, on the front server or in storage. */
    public static boolean definesSequence(PlanNode node) {
        return containsNode(
                node,
                nested -> nested instanceof Sort
                        || nested instanceof PlanNode.SortItems
                        || (nested instanceof Expand expand && expand.getQuery().order() != null));
    }

    public static boolean isRandom(PlanNode node) {
        return node instanceof Sort sort && sort.orders().contains(Order.shuffle);
    }

    /** Returns whether the output of {@code plan} can alternate among invocations although its input is sorted by invocation. */
    public static boolean interleavesInvocations(List<PlanNode> plan) {
        for (int index = plan.size() - 1; index >= 0 && !(plan.get(index) instanceof Barrier); index--) {
            PlanNode node = plan.get(index);
            if (node instanceof Repeat || (node instanceof Branch branch && branch.collectsInput())) {
                return true;
            }
        }
        return false;
    }
}
