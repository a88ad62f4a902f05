package io.stratagraph.query.fallback.structure;

import io.stratagraph.query.language.TraversalBuilder;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategies;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.ElementIdStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.PartitionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.SubgraphStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.finalization.ReferenceElementStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.EdgeLabelVerificationStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.service.Service;
import org.jspecify.annotations.Nullable;

/** Lets services obey {@code PartitionStrategy} and {@code SubgraphStrategy}, which TinkerPop does not apply to {@code call()}. */
final class GraphFilters {
    private GraphFilters() {}

    /** Returns a source with the filters of the traversal that calls a service, or null if that sees the whole graph. */
    @SuppressWarnings("unchecked")
    static @Nullable GraphTraversalSource findFilteredSource(Service.ServiceCallContext context) {
        Traversal.Admin<?, ?> root =
                TraversalHelper.getRootTraversal(context.getStep().getTraversal());
        TraversalStrategies strategies = root.getStrategies();
        if (TraversalBuilder.isInCriterion(context.getStep().getTraversal())) {
            strategies = strategies.clone().removeStrategies(SubgraphStrategy.class);
        }
        if (strategies.getStrategy(PartitionStrategy.class).isEmpty()
                && strategies.getStrategy(SubgraphStrategy.class).isEmpty()) {
            return null;
        }
        // A service uses the stored ids and elements, and follows edges of any label.
        return new GraphTraversalSource(
                root.getGraph().orElseThrow(),
                strategies
                        .clone()
                        .removeStrategies(
                                ElementIdStrategy.class,
                                ReferenceElementStrategy.class,
                                EdgeLabelVerificationStrategy.class));
    }
}
