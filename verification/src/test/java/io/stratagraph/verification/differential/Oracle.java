package io.stratagraph.verification.differential;

import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.GValueReductionStrategy;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;

/** The definition of a query's result: TinkerPop's steps on TinkerGraph, without any optimization. */
final class Oracle {
    private Oracle() {}

    /** Returns a source on an empty graph. Its sack keeps traversers from merging, so that no step sees a bulk. */
    @SuppressWarnings("unchecked")
    static GraphTraversalSource createSource() {
        GraphTraversalSource source = TinkerGraph.open().traversal();
        for (TraversalStrategy<?> strategy : source.getStrategies().toList()) {
            boolean isOptimization = strategy instanceof TraversalStrategy.OptimizationStrategy
                    || strategy instanceof TraversalStrategy.ProviderOptimizationStrategy;
            // Placeholder steps cannot run until GValueReductionStrategy has replaced them.
            if (isOptimization && !(strategy instanceof GValueReductionStrategy)) {
                source = source.withoutStrategies(strategy.getClass());
            }
        }
        return source.withSack(0);
    }
}
