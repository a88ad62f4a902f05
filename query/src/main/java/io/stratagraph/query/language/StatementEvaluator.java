package io.stratagraph.query.language;

import org.jspecify.annotations.Nullable;

/** Receives the statements of a query in execution order. */
public interface StatementEvaluator {
    /** Evaluates a statement that is an argument of another, as in {@code from(g.V(1).next())}. */
    @Nullable
    Object evaluateArgument(Statement statement);

    /** Evaluates a top-level statement. The last one gives the results of the query. */
    void evaluateStatement(Statement statement, boolean last);
}
