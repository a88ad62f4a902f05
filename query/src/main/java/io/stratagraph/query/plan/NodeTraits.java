package io.stratagraph.query.plan;

import io.stratagraph.query.plan.PlanNode.AddEdge;
import io.stratagraph.query.plan.PlanNode.AddToSet;
import io.stratagraph.query.plan.PlanNode.AddVertex;
import io.stratagraph.query.plan.PlanNode.Aggregate;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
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
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadLoops;
import io.stratagraph.query.plan.PlanNode.ReadPath;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.ReadSack;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.SetProperties;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.SortItems;
import io.stratagraph.query.plan.PlanNode.Tail;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.PlanNode.Unbatch;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.value.PropertyView;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Order;

/**
 * What the rewrites may assume of one plan node, apart from its children. The switch in {@link #classifyNode} names every record and has
 * no default, so a new node does not compile until it is classified.
 */
record NodeTraits(Output output, State state, Dependency dependency, Ordering ordering) {
    /** The number of traversers that the node emits. */
    enum Output {
        /** Exactly one per input row, in order and without an effect. */
        ONE_PER_ROW,
        AT_MOST_ONE_PER_ROW,
        AT_MOST_ONE_PER_INVOCATION,
        ANY
    }

    /** How the output for a row depends on the other rows of its invocation. */
    enum State {
        /** It does not, or only in ways that the later steps cannot observe. */
        NONE,
        EARLIER_ROWS,
        /** The node emits nothing, and runs no write, before the end of its input. */
        ALL_ROWS
    }

    /** Why two rows with equal values cannot stand for each other. */
    enum Dependency {
        NONE,
        /** The node reads the step labels, the path or the sack, or a side effect. */
        HISTORY,
        RANDOMNESS,
        /** The node changes the graph or a side effect. */
        EFFECT
    }

    /** What the node does to the order of its rows. */
    enum Ordering {
        /** The results of a row precede those of the next. */
        KEEPS,
        /** It sorts the results of each row, or the items of a value. */
        SORTS_PER_ROW,
        /** It sorts by invocation, and then by its keys. */
        SORTS,
        /** It emits one invocation after another. */
        GROUPS,
        /** Its output may alternate among invocations. */
        INTERLEAVES
    }

    private static final NodeTraits MAP = createStateless(Output.ONE_PER_ROW, Dependency.NONE);
    private static final NodeTraits FILTER = createStateless(Output.AT_MOST_ONE_PER_ROW, Dependency.NONE);
    private static final NodeTraits FLAT_MAP = createStateless(Output.ANY, Dependency.NONE);
    private static final NodeTraits HISTORY_MAP = createStateless(Output.ONE_PER_ROW, Dependency.HISTORY);
    private static final NodeTraits HISTORY_FILTER = createStateless(Output.AT_MOST_ONE_PER_ROW, Dependency.HISTORY);
    private static final NodeTraits WRITE = createStateless(Output.AT_MOST_ONE_PER_ROW, Dependency.EFFECT);
    private static final NodeTraits MERGE = createStateless(Output.ANY, Dependency.EFFECT);
    private static final NodeTraits REDUCTION =
            new NodeTraits(Output.AT_MOST_ONE_PER_INVOCATION, State.ALL_ROWS, Dependency.NONE, Ordering.GROUPS);

    private static NodeTraits createStateless(Output output, Dependency dependency) {
        return new NodeTraits(output, State.NONE, dependency, Ordering.KEEPS);
    }

    static NodeTraits classifyNode(PlanNode node) {
        return switch (node) {
            case Expand expand ->
                expand.getQuery().order() == null ? FLAT_MAP : FLAT_MAP.withOrdering(Ordering.SORTS_PER_ROW);
            case Has _, Test _, Exists _, Where _, UpdateSack _, Detach _, DropDominated _, Unbatch _, Prefetch _ ->
                FILTER;
            // A loop is breadth first, so all rows at a node have the same counters.
            case ReadLoops _ -> FILTER;
            case Label _, Endpoint _, Identify _, Load _ -> MAP;
            case ReadProperties read ->
                read.view() == PropertyView.VALUES ? FLAT_MAP : read.view() == PropertyView.VALUE ? FILTER : MAP;
            case Lookup lookup -> lookup.ids().size() <= 1 ? FILTER : FLAT_MAP;
            case Compute compute -> compute.isTotal() ? MAP : FILTER;
            case Combine combine -> combine.isTotal() ? MAP : FILTER;
            case MapPath map ->
                map.children().stream().flatMap(List::stream).allMatch(Plans::isOneToOne) ? MAP : FILTER;
            case SortItems _ -> FILTER.withOrdering(Ordering.SORTS_PER_ROW);
            case ReadPath _, ReadSack _ -> HISTORY_MAP;
            case Select _, TestPath _ -> HISTORY_FILTER;
            case ShortestPath search -> search.readsEarlierPath() ? HISTORY_FILTER : FILTER;
            case Search _,
                    EdgeScan _,
                    EdgeLookup _,
                    TermSearch _,
                    OrderedRead _,
                    ChooseByEdgeOrder _,
                    ExpandDistinct _,
                    Unfold _,
                    Apply _ -> FLAT_MAP;
            case Branch branch ->
                branch.collectsInput()
                        ? FLAT_MAP.withState(State.ALL_ROWS).withOrdering(Ordering.INTERLEAVES)
                        : FLAT_MAP;
            case Repeat loop ->
                FLAT_MAP.withState(loop.inputLimit() == Integer.MAX_VALUE ? State.ALL_ROWS : State.NONE)
                        .withOrdering(Ordering.INTERLEAVES);
            case Interleave interleave -> classifyNode(interleave.node());
            case Range range ->
                new NodeTraits(
                        range.high() - range.low() <= 1
                                ? Output.AT_MOST_ONE_PER_INVOCATION
                                : Output.AT_MOST_ONE_PER_ROW,
                        State.EARLIER_ROWS,
                        Dependency.NONE,
                        Ordering.KEEPS);
            case Dedup _ -> FILTER.withState(State.EARLIER_ROWS);
            case MergeRows merge -> merge.isComplete() ? FILTER.withState(State.ALL_ROWS) : FILTER;
            case Sort sort ->
                new NodeTraits(
                        Output.AT_MOST_ONE_PER_ROW,
                        State.ALL_ROWS,
                        sort.orders().contains(Order.shuffle) ? Dependency.RANDOMNESS : Dependency.NONE,
                        Ordering.SORTS);
            case Tail _ -> FILTER.withState(State.ALL_ROWS).withOrdering(Ordering.GROUPS);
            case Reduce _, GroupBy _, Discard _ -> REDUCTION;
            case Aggregate _ -> WRITE.withState(State.ALL_ROWS);
            case AddVertex _, AddEdge _, SetProperty _, SetProperties _, AddToSet _, DropProperties _, Drop _ -> WRITE;
            case MergeVertex _, MergeEdge _, ComputedMerge _ -> MERGE;
        };
    }

    private NodeTraits withState(State newState) {
        return new NodeTraits(output, newState, dependency, ordering);
    }

    private NodeTraits withOrdering(Ordering newOrdering) {
        return new NodeTraits(output, state, dependency, newOrdering);
    }
}
