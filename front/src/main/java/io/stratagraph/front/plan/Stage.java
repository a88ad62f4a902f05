package io.stratagraph.front.plan;

/** A compiled step: creates the step's operator for one run of a pipeline over {@code groupCount} groups. */
@FunctionalInterface
interface Stage {
    Operator createOperator(QueryContext context, int groupCount, Operator next);
}
