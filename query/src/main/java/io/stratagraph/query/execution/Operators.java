package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Aggregate;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Interleave;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Search;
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
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.transaction.GraphReader;
import java.util.List;

/** Creates the operators of a plan. */
final class Operators {
    private Operators() {}

    static Operator createPipeline(Scope scope, List<PlanNode> plan, Operator source) {
        return createPipeline(scope, plan, 0, source);
    }

    /** Returns the pipeline of a statement. Its input is one row, so a first {@link Lookup} needs no operator. */
    static Operator createStatement(Scope scope, List<PlanNode> plan) {
        TraverserBatch start = TraverserBatch.of(scope.context.createStartRow());
        if (!(plan.getFirst() instanceof Lookup lookup) || lookup.ids().size() > TraverserBatch.MAX_SIZE) {
            return createPipeline(scope, plan, 0, Operator.emitBatch(start));
        }
        if (scope.context.transaction.isReadOnly()) {
            ReadAhead.startReads(scope.context.graph.getAdjacency(), plan);
        }
        TraverserBatch vertices = new TraverserBatch(lookup.ids().size());
        vertices.addMoves(start, 0, lookup.ids(), 0, lookup.ids().size());
        return createPipeline(scope, plan, 1, Operator.emitBatch(vertices));
    }

    private static Operator createPipeline(Scope scope, List<PlanNode> plan, int startIndex, Operator source) {
        Operator operator = source;
        for (int index = startIndex; index < plan.size(); index++) {
            Operator input = scope.isInterleaved ? new UnbatchOperator(scope, List.of(), operator) : operator;
            if (plan.get(index) instanceof ExpandDistinct expand && precedesConditions(plan, index, expand)) {
                operator = DistinctExpandStep.createWithConditions(scope, expand, input);
                index += expand.conditions().size();
                continue;
            }
            if (plan.get(index) instanceof Range range
                    && scope.isLoopBody()
                    && Plans.keepsStateAcrossIterations(plan.subList(0, index))) {
                operator = new RangeOperator(scope, range, input, true);
                continue;
            }
            boolean hasDistinctInput = index > 0
                    && plan.get(index - 1) instanceof Dedup dedup
                    && dedup.children().isEmpty()
                    && scope.isRoot();
            operator = plan.get(index) instanceof Expand expand
                            && hasDistinctInput
                            && expand.endConditions().isEmpty()
                    ? new WindowOperator(scope, input, new ExpandStep(scope, expand, true))
                    : createOperator(scope, plan.get(index), input);
            PlanNode retest = scope.isInterleaved ? Plans.createRetest(plan.get(index)) : null;
            operator = retest == null ? operator : createPipeline(scope, List.of(retest), operator);
        }
        return operator;
    }

    private static boolean precedesConditions(List<PlanNode> plan, int index, ExpandDistinct expand) {
        int end = Math.min(plan.size(), index + 1 + expand.conditions().size());
        return !expand.conditions().isEmpty() && plan.subList(index + 1, end).equals(expand.conditions());
    }

    static Operator createOperator(Scope scope, PlanNode node, Operator input) {
        return switch (node) {
            case Expand expand ->
                new WindowOperator(
                        scope,
                        input,
                        PairSeekStep.canSeek(scope, expand)
                                ? new PairSeekStep(scope, expand)
                                : new ExpandStep(scope, expand, false));
            case ExpandDistinct expand -> new WindowOperator(scope, input, new DistinctExpandStep(scope, expand));
            case DropDominated filter -> new DominanceOperator(scope, filter, input);
            case Has has -> {
                WindowOperator.Step step = window -> ElementSteps.filterElements(scope, has, window);
                yield ElementSteps.getKeysToRead(scope.context, has.filter(), has.keys())
                                .needsRecord()
                        ? createRecordReader(scope, input, step)
                        : new WindowOperator(scope, input, step);
            }
            case ReadProperties read ->
                createRecordReader(scope, input, window -> ElementSteps.readProperties(scope, read, window));
            case Reduce reduce -> new ReduceOperator(scope, reduce.reduction(), input);
            case Range range -> new RangeOperator(scope, range, input, false);
            case Dedup dedup ->
                ScalarOperator.createOperator(scope, dedup.children(), input, new DedupAction(scope, dedup));
            case Unfold unfold ->
                new WindowOperator(
                        scope, input, window -> new UnfoldOperator(scope.context, unfold.function(), window));
            case Lookup lookup
            when lookup.ids().size() > TraverserBatch.MAX_SIZE ->
                new WindowOperator(
                        scope, input, window -> new UnfoldOperator(scope.context, _ -> lookup.ids(), window));
            case Lookup _, Scalar _, Label _, Detach _, Test _, TestPath _, Where _, Combine _, UpdateSack _ ->
                ScalarOperator.createOperator(scope, node.children(), input, RowActions.createAction(scope, node));
            case ComputedMerge merge ->
                new WindowOperator(scope, input, window -> new ComputedMergeStep(scope, merge, window).startMerge());
            case Prefetch prefetch -> new WindowOperator(scope, input, LookupPrefetcher.createStep(scope, prefetch));
            case TermSearch search -> new WindowOperator(scope, input, new TermSearchStep(scope, search));
            case Write write -> new WindowOperator(scope, input, window -> new WriteOperator(scope, write, window));
            case Exists exists ->
                new WindowOperator(
                        scope, input, window -> Operator.emitOnce(new ExistenceFilter(scope, exists, window)));
            case Apply apply -> new WindowOperator(scope, input, new ApplyStep(scope, apply));
            case Branch branch ->
                branch.collectsInput()
                        ? new CollectingBranchOperator(scope, branch, input)
                        : new WindowOperator(scope, input, new BranchStep(scope, branch));
            case Aggregate aggregate -> new AggregateOperator(scope, aggregate, input);
            case Sort sort -> new SortOperator(scope, sort, input);
            case GroupBy group -> new GroupOperator(scope, group, input);
            case Load load ->
                createRecordReader(scope, input, window -> ElementSteps.loadVertices(scope.context, load, window));
            case Search search ->
                new WindowOperator(
                        scope,
                        input,
                        search.correlations().isEmpty()
                                ? new SearchStep(scope, search)
                                : new CorrelatedSearchStep(scope, search));
            case OrderedRead read -> new WindowOperator(scope, input, new OrderedReadStep(scope, read));
            case EdgeScan scan -> EdgeScanner.createOperator(scope, scan, input);
            case ChooseByEdgeOrder choice -> {
                GraphReader reader = scope.context.transaction.getReader();
                // Snapshot isolation has its own rule for which summaries it validates.
                boolean isOrdered =
                        reader.hasEdgeOrder(choice.labels(), choice.key()) && !reader.hasSnapshotIsolation();
                yield createPipeline(scope, isOrdered ? choice.ordered() : choice.unordered(), input);
            }
            case EdgeLookup lookup ->
                new WindowOperator(scope, input, window -> ElementSteps.lookUpEdges(scope, lookup, window));
            case Repeat loop -> RepeatOperator.createOperator(scope, loop, input);
            case ShortestPath search -> new WindowOperator(scope, input, new ShortestPathStep(scope, search));
            case MapPath _, SortItems _ ->
                new WindowOperator(scope, input, window -> ItemSteps.openWindow(scope, node, window));
            case MergeRows merge -> new MergeOperator(scope, merge, input);
            case Tail tail -> new TailOperator(scope, tail.count(), input);
            case Discard _ -> new TailOperator(scope, 0, input);
            case Unbatch unbatch -> new UnbatchOperator(scope, unbatch.prefetch(), input);
            case Interleave interleave -> createOperator(scope.openInterleaved(), interleave.node(), input);
        };
    }

    /** Returns the operator of a step that may read a record per row. Its windows shrink if the records are large. */
    private static Operator createRecordReader(Scope scope, Operator input, WindowOperator.Step step) {
        return new WindowOperator(
                scope, input, step.limitWindows(scope.context.graph.getRecordCache()::getMaxReadSize));
    }
}
