package io.stratagraph.front.plan;

/** The stage of a {@link RangeOperator}: the rows with an index in [low, high). */
record Range(long low, long high) implements Stage {
    @Override
    public Operator createOperator(QueryContext context, int groupCount, Operator next) {
        return new RangeOperator(low, high, groupCount, next);
    }
}
