package io.stratagraph.query.execution;

import io.stratagraph.query.plan.PlanNode;

/** How many further rows the consumer of an operator can use. It lets a limit stop the reads before it. */
@FunctionalInterface
interface Demand {
    Demand ALL = _ -> PlanNode.UNBOUNDED;

    /** Returns 0 if no further row of {@code group} can change the outcome. Any other value is only an estimate. */
    long getRowCount(int invocation);

    default boolean isSatisfied(int invocation) {
        return getRowCount(invocation) == 0;
    }

    default boolean isBounded(int invocation) {
        return getRowCount(invocation) != PlanNode.UNBOUNDED;
    }
}
