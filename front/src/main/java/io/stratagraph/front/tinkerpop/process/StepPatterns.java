package io.stratagraph.front.tinkerpop.process;

import io.stratagraph.front.tinkerpop.structure.TransactionGraph;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.jspecify.annotations.Nullable;

/** Recognizes the steps that can be pushed down into the step before them. */
final class StepPatterns {
    static final int NO_LIMIT = AdjacencyQuery.NO_LIMIT;

    private StepPatterns() {}

    /** Returns the first step from {@code step} on that does more than merge equal traversers. */
    static Step<?, ?> skipBarriers(Step<?, ?> step) {
        Step<?, ?> current = step;
        while (current instanceof NoOpBarrierStep) {
            current = current.getNextStep();
        }
        return current;
    }

    /** Adds the conditions of the {@code has()} steps from {@code step} on, and returns the step after them. */
    static Step<?, ?> collectConditions(Step<?, ?> step, List<HasContainer> containers) {
        Step<?, ?> current = skipBarriers(step);
        while (current instanceof HasStep<?> has) {
            containers.addAll(has.getHasContainers());
            current = skipBarriers(current.getNextStep());
        }
        return current;
    }

    /** Returns how many traversers {@code step} passes or skips at most, if it is a range, or else no limit. */
    static int getLimit(Step<?, ?> step) {
        long high = skipBarriers(step) instanceof RangeGlobalStepContract<?> range ? range.getHighRange() : -1;
        return high < 0 || high > NO_LIMIT ? NO_LIMIT : Math.max(1, (int) high);
    }

    /** Returns the order if {@code step} sorts by one property, or else null. */
    static @Nullable PropertyOrder getOrder(Step<?, ?> step) {
        if (step instanceof OrderGlobalStep<?, ?> sort
                && sort.getComparators().size() == 1
                && sort.getComparators().getFirst().getValue0() instanceof ValueTraversal<?, ?> value
                && value.getBypassTraversal() == null
                && (Object) sort.getComparators().getFirst().getValue1() instanceof Order order
                && order != Order.shuffle
                && !Graph.Hidden.isHidden(value.getPropertyKey())) {
            return new PropertyOrder(value.getPropertyKey(), order == Order.desc);
        }
        return null;
    }

    static TransactionGraph getGraph(Traversal.Admin<?, ?> traversal) {
        return (TransactionGraph)
                TraversalHelper.getRootTraversal(traversal).getGraph().orElseThrow();
    }
}
