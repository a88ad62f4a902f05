package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.plan.EdgeFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Bound;
import io.stratagraph.query.plan.PlanNode.EndCondition;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.Plans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of an {@link Expand} while rules change them. */
final class ExpansionDraft {
    private static final List<Direction> OUT = List.of(Direction.OUT);
    private static final List<Direction> IN = List.of(Direction.IN);

    List<Direction> directions;
    /** Has no residual. */
    ElementFilter filter;

    @Nullable
    ElementId neighbor;

    @Nullable
    PropertyOrder order;

    int limit;
    Output output;

    @Nullable
    List<String> keys;

    boolean includesTies;

    @Nullable
    Bound bound;

    List<EndCondition> endConditions;

    /** What later filters require of the edges. Snapshot isolation tests added edges against them. */
    private EdgeFilters laterFilters;

    ExpansionDraft(Expand expand) {
        AdjacencyQuery query = expand.getQuery();
        directions = expand.queries().size() > 1
                ? List.of(query.direction(), query.direction().getOpposite())
                : query.direction() == Direction.OUT ? OUT : IN;
        filter = ElementFilter.ofPushdown(query.labels(), query.filters());
        neighbor = query.neighbor();
        order = query.order();
        limit = query.limit();
        output = query.output();
        keys = query.propertyKeys();
        includesTies = expand.includesTies();
        bound = expand.bound();
        endConditions = expand.endConditions();
        laterFilters = expand.laterFilters();
    }

    /** An expansion of an inlined child plan gets further {@code steps} after it has been restricted. */
    void setLaterSteps(List<PlanNode> steps, boolean readsOneList) {
        if (output == Output.EDGES) {
            laterFilters = EdgeFilters.of(steps, readsOneList);
        } else if (order != null || !filter.filters().isEmpty() || !laterFilters.equals(EdgeFilters.NONE)) {
            laterFilters = EdgeFilters.of(Plans.concatenate(List.of(new Endpoint(null)), steps), readsOneList);
        }
    }

    void restrictLimit(long maxCount) {
        limit = Math.clamp(maxCount, 1, limit);
    }

    /** Returns whether {@code node} moves from an edge of this expansion to the vertex at its other end. */
    boolean movesToNeighbor(@Nullable PlanNode node) {
        return node instanceof Endpoint endpoint
                && (endpoint.end() == null || (directions.size() == 1 && endpoint.end() != directions.getFirst()));
    }

    Expand toNode() {
        AdjacencyQuery first = createQuery(directions.getFirst());
        List<AdjacencyQuery> queries =
                directions.size() == 1 ? List.of(first) : List.of(first, createQuery(directions.getLast()));
        boolean readsWholeLists =
                bound == null && neighbor == null && limit == AdjacencyQuery.NO_LIMIT && output != Output.COUNT;
        return new Expand(
                queries,
                includesTies,
                bound,
                includesTies ? laterFilters.withSeveralLists() : laterFilters,
                readsWholeLists ? endConditions : List.of());
    }

    private AdjacencyQuery createQuery(Direction direction) {
        return new AdjacencyQuery(direction, filter.labels(), neighbor, filter.filters(), order, limit, output, keys);
    }
}
