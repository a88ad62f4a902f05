package io.stratagraph.front.fallback.process;

import static io.stratagraph.front.fallback.process.StepPatterns.NO_LIMIT;

import io.stratagraph.front.fallback.structure.AdjacencyRequest;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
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
 * Derives the storage queries of one vertex step from the steps after it.
 *
 * <p>Those steps stay in the traversal and decide the result, so a query may select more edges than they pass, and
 * never fewer. A limit and an order apply per vertex and direction, which selects a superset of the global first n. A
 * limit or a count is pushed down only if every condition before it is. Only a count removes steps.
 */
final class AdjacencyPlanner {
    private final VertexStep<?> step;
    private final boolean mayCount;
    private final List<PropertyFilter> filters = new ArrayList<>();
    private String[] labels;
    private @Nullable ElementId neighbor;
    private @Nullable PropertyOrder order;
    private int limit = NO_LIMIT;
    private Output output;
    /** Whether storage selects exactly the edges that pass the steps before {@code next}. */
    private boolean exact = true;

    private Step<?, ?> next;

    /** Creates a planner; {@code mayCount} says whether traversers can carry a count in their bulk. */
    AdjacencyPlanner(VertexStep<?> step, boolean mayCount) {
        this.step = step;
        this.mayCount = mayCount;
        this.labels = step.getEdgeLabels();
        this.output = step.returnsEdge() ? Output.EDGES : Output.NEIGHBORS;
        this.next = step.getNextStep();
    }

    AdjacencyRequest planRequest() {
        if (step.returnsEdge()) {
            planEdgeSelection();
        }
        if (order == null) {
            planNeighborConditions();
            planLimitAndCount();
        }
        if (neighbor != null && limit == NO_LIMIT && output != Output.COUNT) {
            // One pair has few edges, and unfiltered look-ups of a pair share their cache entry.
            filters.clear();
        }
        List<AdjacencyQuery> queries = AdjacencyRequest.of(step.getDirection(), labels, output).queries().stream()
                .map(base -> new AdjacencyQuery(
                        base.direction(), base.labels(), neighbor, filters, order, limit, output, null))
                .toList();
        return new AdjacencyRequest(queries, findGuard());
    }

    private void planEdgeSelection() {
        Selection selection = new Selection(next);
        next = selection.getNextStep();
        for (Iterator<Step<?, ?>> residual = selection.residualSteps.iterator();
                neighbor == null && residual.hasNext(); ) {
            neighbor = residual.next() instanceof TraversalFilterStep<?> filter
                    ? findNeighborTest(filter.getFilterTraversal())
                    : null;
            if (neighbor != null) {
                residual.remove();
            }
        }
        Conditions conditions = Conditions.translate(selection.containers);
        filters.addAll(conditions.filters());
        boolean isExpressed = restrictLabels(conditions.labels()) && conditions.exact() && conditions.ids() == null;
        exact = isExpressed && selection.isExact();
        PropertyOrder sortOrder = isExpressed ? StepPatterns.getOrder(selection.getOnlySort()) : null;
        if (sortOrder != null && StepPatterns.getLimit(next) != NO_LIMIT) {
            order = sortOrder;
            limit = StepPatterns.getLimit(next);
        }
    }

    /** Narrows the labels to {@code accepted}, unless that is empty. Returns false if none would remain. */
    private boolean restrictLabels(List<String> accepted) {
        if (accepted.isEmpty()) {
            return true;
        }
        List<String> common = new ArrayList<>(accepted);
        if (labels.length > 0) {
            common.retainAll(Arrays.asList(labels));
        }
        if (common.isEmpty()) {
            return false;
        }
        labels = common.toArray(String[]::new);
        return true;
    }

    /** Returns the id in {@code where(inV().hasId(id))} after {@code outE()}, which is also what mergeE runs. */
    private @Nullable ElementId findNeighborTest(Traversal.Admin<?, ?> test) {
        if (!movesToNeighbor(test.getStartStep())) {
            return null;
        }
        Selection selection = new Selection(test.getStartStep().getNextStep());
        return selection.isWholeCondition()
                ? Conditions.translate(selection.containers).getSoleId()
                : null;
    }

    private boolean movesToNeighbor(Step<?, ?> candidate) {
        return candidate instanceof EdgeOtherVertexStep
                || (candidate instanceof EdgeVertexStep endpoint
                        && step.getDirection() != Direction.BOTH
                        && endpoint.getDirection() == step.getDirection().opposite());
    }

    private void planNeighborConditions() {
        if (step.returnsEdge() && !movesToNeighbor(next)) {
            return;
        }
        Selection selection = new Selection(step.returnsEdge() ? next.getNextStep() : next);
        next = selection.getNextStep();
        exact &= selection.isExact();
        if (!selection.containers.isEmpty()) {
            Conditions conditions = Conditions.translate(selection.containers);
            exact &= neighbor == null && conditions.getSoleId() != null;
            neighbor = neighbor == null ? conditions.getRequiredId() : neighbor;
        }
    }

    private void planLimitAndCount() {
        if (!exact) {
            return;
        }
        limit = next instanceof EmptyStep && StepPatterns.isExistenceTest(step.getTraversal())
                ? 1
                : StepPatterns.getLimit(next);
        Step<?, ?> consumer =
                next instanceof RangeGlobalStepContract ? StepPatterns.skipBarriers(next.getNextStep()) : next;
        if (mayCount && consumer instanceof CountGlobalStep) {
            output = Output.COUNT;
            while (!step.getNextStep().getId().equals(next.getId())) {
                TraversalHelper.copyLabels(step.getNextStep(), step, false);
                step.getTraversal().removeStep(step.getNextStep());
            }
        }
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
