package io.stratagraph.front.tinkerpop.process;

import static io.stratagraph.front.tinkerpop.process.StepPatterns.NO_LIMIT;

import io.stratagraph.front.tinkerpop.structure.AdjacencyRequest;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.ConnectiveStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NotStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.PathFilterStep;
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
        this.output = step.returnsEdge() ? Output.EDGES : Output.NEIGHBORS;
        this.next = step.getNextStep();
    }

    AdjacencyRequest planRequest() {
        if (step.returnsEdge()) {
            planEdgeConditions();
            planOrder();
        }
        if (order == null) {
            planNeighborConditions();
            planLimitAndCount();
        }
        if (neighbor != null && limit == NO_LIMIT && output != Output.COUNT) {
            // One pair has few edges, and unfiltered look-ups of a pair share their cache entry.
            filters.clear();
        }
        List<AdjacencyQuery> queries =
                AdjacencyRequest.of(step.getDirection(), step.getEdgeLabels(), output).queries().stream()
                        .map(base -> new AdjacencyQuery(
                                base.direction(), base.labels(), neighbor, filters, order, limit, output, null))
                        .toList();
        return new AdjacencyRequest(queries, findGuard());
    }

    private void planEdgeConditions() {
        List<HasContainer> containers = new ArrayList<>();
        next = StepPatterns.collectConditions(next, containers);
        if (next instanceof TraversalFilterStep<?> filter) {
            neighbor = findNeighborTest(filter.getFilterTraversal());
            next = neighbor == null ? next : StepPatterns.collectConditions(next.getNextStep(), containers);
        }
        Conditions conditions = Conditions.translate(containers);
        filters.addAll(conditions.filters());
        exact = conditions.exact()
                && conditions.ids() == null
                && conditions.labels().isEmpty();
    }

    /** Returns the id in {@code where(inV().hasId(id))} after {@code outE()}, which is also what mergeE runs. */
    private @Nullable ElementId findNeighborTest(Traversal.Admin<?, ?> test) {
        if (!movesToNeighbor(test.getStartStep())) {
            return null;
        }
        List<HasContainer> containers = new ArrayList<>();
        Step<?, ?> rest = StepPatterns.collectConditions(test.getStartStep().getNextStep(), containers);
        return rest instanceof EmptyStep ? Conditions.translate(containers).getSoleId() : null;
    }

    private boolean movesToNeighbor(Step<?, ?> candidate) {
        return candidate instanceof EdgeOtherVertexStep
                || (candidate instanceof EdgeVertexStep endpoint
                        && step.getDirection() != Direction.BOTH
                        && endpoint.getDirection() == step.getDirection().opposite());
    }

    private void planOrder() {
        PropertyOrder sortOrder = exact ? StepPatterns.getOrder(next) : null;
        if (sortOrder != null && StepPatterns.getLimit(next.getNextStep()) != NO_LIMIT) {
            order = sortOrder;
            limit = StepPatterns.getLimit(next.getNextStep());
        }
    }

    private void planNeighborConditions() {
        if (step.returnsEdge() && !movesToNeighbor(next)) {
            return;
        }
        List<HasContainer> containers = new ArrayList<>();
        next = StepPatterns.collectConditions(step.returnsEdge() ? next.getNextStep() : next, containers);
        if (!containers.isEmpty()) {
            Conditions conditions = Conditions.translate(containers);
            exact &= neighbor == null && conditions.getSoleId() != null;
            neighbor = neighbor == null ? conditions.getRequiredId() : neighbor;
        }
    }

    private void planLimitAndCount() {
        if (!exact) {
            return;
        }
        limit = next instanceof EmptyStep && isExistenceTest(step.getTraversal()) ? 1 : StepPatterns.getLimit(next);
        Step<?, ?> consumer = limit == NO_LIMIT ? next : StepPatterns.skipBarriers(next.getNextStep());
        if (mayCount && consumer instanceof CountGlobalStep) {
            output = Output.COUNT;
            while (!step.getNextStep().getId().equals(next.getId())) {
                TraversalHelper.copyLabels(step.getNextStep(), step, false);
                step.getTraversal().removeStep(step.getNextStep());
            }
        }
    }

    private static boolean isExistenceTest(Traversal.Admin<?, ?> traversal) {
        Step<?, ?> parent = traversal.getParent().asStep();
        return parent instanceof TraversalFilterStep || parent instanceof NotStep || parent instanceof ConnectiveStep;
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
