package io.stratagraph.query.fallback.process;

import static io.stratagraph.query.fallback.process.StepPatterns.NO_LIMIT;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.fallback.structure.AdjacencyRequest;
import io.stratagraph.query.language.TieBreaker;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.rewrite.PlanRewriter;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.rewrite.PushdownRules;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.transaction.EdgeTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.PathFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TraversalFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeOtherVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.jspecify.annotations.Nullable;

/**
 * Derives the storage queries of one vertex step: it describes the steps after it as plan nodes, and applies the executor's
 * {@link PushdownRules} to those.
 *
 * <p>The steps stay in the traversal and decide the result. Only a count removes steps.
 */
final class AdjacencyPlanner {
    /** Stands for a filter that no rule can take over. */
    static final PlanNode OPAQUE_FILTER = new Exists(List.of(), true);
    /** With whole paths, no rule replaces an edge by its endpoint. */
    private static final PlanRewriter QUERY = new PlanRewriter(PathMode.FULL, false, false, false, Set.of());

    private final VertexStep<?> step;
    private final boolean mayCount;
    private final boolean isMutating;

    /** Creates a planner; {@code mayCount} says whether traversers can carry a count in their bulk. */
    AdjacencyPlanner(VertexStep<?> step, boolean mayCount, boolean isMutating) {
        this.isMutating = isMutating;
        this.step = step;
        this.mayCount = mayCount;
    }

    AdjacencyRequest planRequest() {
        AdjacencyRequest unrestricted = AdjacencyRequest.of(
                step.getDirection(), step.getEdgeLabels(), step.returnsEdge() ? Output.EDGES : Output.NEIGHBORS);
        if (unrestricted.queries().isEmpty()) {
            return unrestricted;
        }
        List<PlanNode> plan = new ArrayList<>(List.of(new Expand(unrestricted.queries(), false, null)));
        Step<?, ?> next = addRun(step.getNextStep(), plan);
        next = step.returnsEdge() ? addEndpointRun(next, plan) : next;
        int limit = next instanceof EmptyStep && StepPatterns.isExistenceTest(step.getTraversal())
                ? 1
                : StepPatterns.getLimit(next);
        // A loop edge is in the lists of both directions, and a write to it matters if a filter follows.
        boolean hasDistinctResults = step.getDirection() != Direction.BOTH || plan.size() == 1;
        boolean mayRejectResults = isMutating
                && limit > 1
                && limit != NO_LIMIT
                && StepEffects.mayChangeLaterInputs(step.getNextStep(), step.getTraversal(), hasDistinctResults);
        plan.add(new Range(0, mayRejectResults ? NO_LIMIT : limit));
        Step<?, ?> consumer =
                next instanceof RangeGlobalStepContract ? StepPatterns.skipBarriers(next.getNextStep()) : next;
        boolean skipsResults = next instanceof RangeGlobalStepContract<?> range && range.getLowRange() > 0;
        if (mayCount && !skipsResults && consumer instanceof CountGlobalStep) {
            plan.add(new Reduce(Reduction.COUNT));
        }
        EdgeTest laterFilters = step.returnsEdge() ? EdgeFilterTranslator.translateLaterSteps(step) : EdgeTest.NONE;
        PushdownRules.pushDown(plan, new PlanUsage(false, false, PlanNode.UNBOUNDED, null), QUERY);
        Expand expand = (Expand) plan.getFirst();
        while (expand.getQuery().output() == Output.COUNT
                && !step.getNextStep().getId().equals(next.getId())) {
            TraversalHelper.copyLabels(step.getNextStep(), step, false);
            step.getTraversal().removeStep(step.getNextStep());
        }
        return new AdjacencyRequest(
                expand.queries().stream().map(AdjacencyPlanner::widenPairLookup).toList(), findGuard(), laterFilters);
    }

    /** One pair has few edges, and unfiltered look-ups of a pair share their cache entry. */
    private static AdjacencyQuery widenPairLookup(AdjacencyQuery query) {
        return query.neighbor() == null || query.limit() != NO_LIMIT || query.output() == Output.COUNT
                ? query
                : new AdjacencyQuery(
                        query.direction(),
                        query.labels(),
                        query.neighbor(),
                        List.of(),
                        null,
                        NO_LIMIT,
                        query.output(),
                        null);
    }

    /** Appends the nodes of the {@link Selection} at {@code first} to {@code plan}, and returns the step after it. */
    private Step<?, ?> addRun(Step<?, ?> first, List<PlanNode> plan) {
        Selection selection = new Selection(first, isMutating);
        Conditions conditions = Conditions.translate(selection.containers);
        ElementId id = conditions.getRequiredId();
        ElementFilter filter = ElementFilter.ofPushdown(conditions.labels(), conditions.filters())
                .withIds(id == null ? null : Set.of(id.toValue()));
        if (!filter.isEmpty()) {
            plan.add(new Has(filter));
        }
        if (!conditions.exact() || (id == null && conditions.ids() != null)) {
            plan.add(OPAQUE_FILTER);
        }
        for (Step<?, ?> residual : selection.residualSteps) {
            List<PlanNode> test = new ArrayList<>();
            boolean testsEndpoint = residual instanceof TraversalFilterStep<?> parent
                    && addEndpointRun(parent.getFilterTraversal().getStartStep(), test) instanceof EmptyStep;
            plan.add(
                    testsEndpoint
                            ? new Exists(List.of(test), false)
                            : StepPatterns.isPlainDedup(residual)
                                    ? new PlanNode.Dedup(List.of(), false)
                                    : OPAQUE_FILTER);
        }
        for (Step<?, ?> sort : selection.sorts) {
            PropertyOrder order = StepPatterns.getOrder(sort);
            plan.add(
                    order == null
                            ? OPAQUE_FILTER
                            : new Sort(
                                    List.of(List.of(new ReadProperties(PropertyView.VALUE, List.of(order.key())))),
                                    List.of(order.descending() ? Order.desc : Order.asc),
                                    new TieBreaker(order),
                                    PlanNode.UNBOUNDED));
        }
        return selection.getNextStep();
    }

    /** Like {@link #addRun} for the selection after {@code first}, if that moves from an edge to one of its vertices. */
    private Step<?, ?> addEndpointRun(Step<?, ?> first, List<PlanNode> plan) {
        Endpoint endpoint = findEndpoint(first);
        if (endpoint == null) {
            return first;
        }
        plan.add(endpoint);
        return addRun(first.getNextStep(), plan);
    }

    /** Returns the node of {@code move} if that goes from an edge to one of its vertices. */
    static @Nullable Endpoint findEndpoint(Step<?, ?> move) {
        if (move instanceof EdgeVertexStep endpoint && endpoint.getDirection() != Direction.BOTH) {
            return new Endpoint(io.stratagraph.model.graph.Direction.valueOf(
                    endpoint.getDirection().name()));
        }
        return move instanceof EdgeOtherVertexStep ? new Endpoint(null) : null;
    }

    /** Returns the conditions just before the step; at the start of a loop, those at the end of its body. */
    private @Nullable VertexQuery findGuard() {
        Step<?, ?> previous = step.getPreviousStep();
        if (previous instanceof EmptyStep && step.getTraversal().getEndStep() instanceof RepeatStep.RepeatEndStep) {
            previous = step.getTraversal().getEndStep().getPreviousStep();
        }
        List<HasContainer> containers = new ArrayList<>();
        while (previous instanceof HasStep
                || previous instanceof NoOpBarrierStep
                || previous instanceof PathFilterStep) {
            if (previous instanceof HasStep<?> has) {
                containers.addAll(has.getHasContainers());
            }
            previous = previous.getPreviousStep();
        }
        return containers.isEmpty() ? null : Conditions.translate(containers).toQuery();
    }
}
