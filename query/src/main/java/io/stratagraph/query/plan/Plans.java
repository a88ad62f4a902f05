package io.stratagraph.query.plan;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.NodeTraits.Dependency;
import io.stratagraph.query.plan.NodeTraits.Output;
import io.stratagraph.query.plan.NodeTraits.State;
import io.stratagraph.query.plan.PlanNode.AddEdge;
import io.stratagraph.query.plan.PlanNode.AddToSet;
import io.stratagraph.query.plan.PlanNode.AddVertex;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Barrier;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Interleave;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.MergeEdge;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.MergeVertex;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.SetProperties;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.SortItems;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Unbatch;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.value.Combiner;
import io.stratagraph.transaction.search.TermSearchPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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
        return NodeTraits.classifyNode(node).state() != State.NONE;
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
        return NodeTraits.classifyNode(node).state() == State.ALL_ROWS;
    }

    /** Returns whether {@code node} emits exactly one row per input row, in order, and has no effect. */
    public static boolean isOneToOne(PlanNode node) {
        return NodeTraits.classifyNode(node).output() == Output.ONE_PER_ROW;
    }

    /** Returns whether {@code node} emits at most one traverser per invocation, given whether its input has at most one. */
    public static boolean hasSingleOutput(PlanNode node, boolean hasSingleInput) {
        return switch (NodeTraits.classifyNode(node).output()) {
            case ONE_PER_ROW, AT_MOST_ONE_PER_ROW -> hasSingleInput;
            case AT_MOST_ONE_PER_INVOCATION -> true;
            case ANY -> false;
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
            case TermSearch search -> ElementFilter.ofTerms(TermSearchPlanner.parseFilter(search.parameters()));
            case Expand expand ->
                expand.getQuery().output() == AdjacencyQuery.Output.EDGES
                        ? ElementFilter.ofPushdown(List.of(), expand.getQuery().filters())
                        : null;
            // A test for existence follows a look-up, and a merge tests its own matches.
            case Lookup _, MergeVertex _, MergeEdge _, ComputedMerge _ -> null;
            // A barrier follows the first two in a query that writes, which never has the third. The last has one
            // result.
            case OrderedRead _, ChooseByEdgeOrder _, ExpandDistinct _, ShortestPath _ -> null;
            // The reads in their children get tests of their own.
            case Apply _, Branch _, Repeat _, Interleave _ -> null;
            case Scalar _,
                    Filter _,
                    Barrier _,
                    ReadProperties _,
                    Unfold _,
                    Label _,
                    Detach _,
                    Combine _,
                    UpdateSack _,
                    MapPath _,
                    SortItems _,
                    Range _,
                    Dedup _,
                    MergeRows _,
                    DropDominated _,
                    Unbatch _,
                    Prefetch _,
                    AddVertex _,
                    AddEdge _,
                    SetProperty _,
                    SetProperties _,
                    AddToSet _,
                    DropProperties _,
                    Drop _ -> null;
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

    /** Returns whether {@code node} itself reads the history of a row, draws random numbers or has an effect. */
    public static boolean usesMoreThanValue(PlanNode node) {
        return NodeTraits.classifyNode(node).dependency() != Dependency.NONE;
    }

    /** Returns whether it matters how often {@code node} itself runs for one row. */
    public static boolean differsPerRun(PlanNode node) {
        return switch (NodeTraits.classifyNode(node).dependency()) {
            case NONE, HISTORY -> false;
            case RANDOMNESS, EFFECT -> true;
        };
    }

    /** Returns whether {@code node} or one of its descendants sorts, on the front server or in storage. */
    public static boolean definesSequence(PlanNode node) {
        return containsNode(
                node, nested -> switch (NodeTraits.classifyNode(nested).ordering()) {
                    case SORTS, SORTS_PER_ROW -> true;
                    case KEEPS, GROUPS, INTERLEAVES -> false;
                });
    }

    public static boolean isRandom(PlanNode node) {
        return NodeTraits.classifyNode(node).dependency() == Dependency.RANDOMNESS;
    }

    /** Returns whether the output of {@code plan} can alternate among invocations although its input is sorted by invocation. */
    public static boolean interleavesInvocations(List<PlanNode> plan) {
        boolean isInterleaved = false;
        for (int index = 0; index < plan.size(); index++) {
            isInterleaved = switch (NodeTraits.classifyNode(plan.get(index)).ordering()) {
                case KEEPS, SORTS_PER_ROW -> isInterleaved;
                case SORTS, GROUPS -> false;
                case INTERLEAVES -> true;
            };
        }
        return isInterleaved;
    }

    /** Returns whether a {@code dedup} among {@code nodes} of a loop's body, or in their branches, keeps its state for later iterations. */
    public static boolean keepsStateAcrossIterations(List<PlanNode> nodes) {
        return nodes.stream()
                .anyMatch(node ->
                        (node instanceof Interleave interleave ? interleave.node() : node) instanceof Branch branch
                                ? branch.options().stream().anyMatch(Plans::keepsStateAcrossIterations)
                                : node instanceof Dedup dedup && dedup.spansIterations());
    }
}
