package io.stratagraph.query.plan.compiler;

import io.stratagraph.query.plan.QueryPlan;

/** The choice between the executor and the fallback for one request. */
public sealed interface Compilation {
    /** The request runs on the executor. */
    record Planned(QueryPlan plan) implements Compilation {}

    /**
     * The request runs on TinkerPop's steps. Neither component holds a value of the query.
     *
     * @param step the name of the step or method that the executor cannot run
     */
    record Fallback(String step, String reason) implements Compilation {
        public String describeCause() {
            return "Fallback at %s(): %s".formatted(step, reason);
        }
    }
}
