package io.stratagraph.query.language;

import java.util.Map;

/** Evaluates a script without a graph. Every traversal in an argument yields 1. */
final class StatementRecorder implements StatementEvaluator {
    private Statement resultStatement;

    /** Returns the statement whose results the client would receive, or null. */
    static Statement recordResultStatement(String script, Map<String, ?> bindings) {
        StatementRecorder recorder = new StatementRecorder();
        Query.fromScript(script, bindings).evaluate(recorder);
        return recorder.resultStatement;
    }

    @Override
    public Object evaluateArgument(Statement statement) {
        return 1L;
    }

    @Override
    public void evaluateStatement(Statement statement, boolean last) {
        if (last) {
            resultStatement = statement;
        }
    }
}
