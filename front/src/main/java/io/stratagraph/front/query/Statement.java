package io.stratagraph.front.query;

import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;

/**
 * One traversal and the terminal method that consumes it.
 *
 * @param count the argument of {@code next(n)}
 * @param asString whether {@code toString()} follows
 */
public record Statement(Bytecode bytecode, Terminal terminal, int count, boolean asString) {
    /** A method that ends a traversal in a script. */
    public enum Terminal {
        /** No terminal method: the traversal runs only as the last statement, and its results stream. */
        NONE,
        NEXT,
        NEXT_COUNT,
        TRY_NEXT,
        HAS_NEXT,
        TO_LIST,
        TO_SET,
        TO_BULK_SET,
        EXPLAIN
    }

    public Statement(Bytecode bytecode) {
        this(bytecode, Terminal.NONE, 0, false);
    }

    /** Returns whether the statement's value is the whole output of its traversal. */
    public boolean returnsAllResults() {
        return !asString && (terminal == Terminal.NONE || terminal == Terminal.TO_LIST);
    }

    Statement withBytecode(Bytecode replacement) {
        return new Statement(replacement, terminal, count, asString);
    }
}
