package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.plan.value.MergeEndpoints;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeEdgeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeVertexStep;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the result of {@code option(outV)} and {@code option(inV)} to a vertex. TinkerPop refuses an id, and for a map without
 * a match it ends the traversal without an error.
 */
final class EndpointRewriter {
    private EndpointRewriter() {}

    static void rewriteStep(Step<?, ?> step) {
        if (step instanceof MergeEdgeStep<?> merge) {
            rewriteOption(merge, Merge.outV, merge.getOutVTraversal());
            rewriteOption(merge, Merge.inV, merge.getInVTraversal());
        }
    }

    @SuppressWarnings({"rawtypes", "unchecked"})
    private static void rewriteOption(MergeEdgeStep merge, Merge token, Traversal.@Nullable Admin<?, ?> option) {
        if (option != null) {
            merge.addChildOption(token, new MappedModulator(option, new Resolver(merge.getTraversal())::resolveVertex));
        }
    }

    /** Never runs as a step. Its superclass has the search by a map. */
    private static final class Resolver extends MergeVertexStep<Object> {
        Resolver(Traversal.Admin<?, ?> traversal) {
            super(traversal, false);
        }

        Object resolveVertex(Object endpoint) {
            if (endpoint instanceof Vertex) {
                return endpoint;
            }
            Iterator<Vertex> matches = Collections.emptyIterator();
            if (endpoint instanceof Map<?, ?> search) {
                matches = searchVertices(MergeEndpoints.createSearch(search));
            } else if (ElementId.tryConvert(endpoint) != null) {
                matches = getGraph().vertices(endpoint);
            }
            if (!matches.hasNext()) {
                throw MergeEndpoints.createUnresolvedError();
            }
            return matches.next();
        }
    }
}
