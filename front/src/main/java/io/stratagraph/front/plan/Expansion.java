package io.stratagraph.front.plan;

import io.stratagraph.model.query.AdjacencyQuery;
import java.util.List;

/** The stage of an {@link ExpandOperator}, with one query per direction. */
record Expansion(List<AdjacencyQuery> queries) implements Stage {
    @Override
    public Operator createOperator(QueryContext context, int groupCount, Operator next) {
        return new ExpandOperator(context, queries, groupCount, next);
    }
}
