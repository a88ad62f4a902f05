package io.stratagraph.query.plan;

import io.stratagraph.model.ElementId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one request. It has no state, so attempts and requests may share its parts.
 *
 * @param statements run in order; only the last has results
 * @param initialSack null without {@code withSack}
 * @param prefetchedIds the vertices that a write reads in one batch, so that its steps do not each wait for a round trip
 * @param suppliesVertexId whether it may add a vertex with a given id. It is then often an upsert, whose vertex is as likely to be absent
 */
public record QueryPlan(
        List<List<PlanNode>> statements,
        boolean isMutating,
        PathMode pathMode,
        @Nullable Object initialSack,
        Set<ElementId> prefetchedIds,
        boolean suppliesVertexId,
        Report report) {
    /** What the request returns for its last statement. */
    public enum Report {
        RESULTS,
        EXPLANATION,
        PROFILE
    }
}
