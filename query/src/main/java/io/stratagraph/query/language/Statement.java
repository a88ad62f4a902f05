package io.stratagraph.query.language;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.jspecify.annotations.Nullable;

/**
 * One traversal and the terminal method that consumes it.
 *
 * @param count the argument of {@code next(n)}
 * @param asString whether {@code toString()} follows
 */
public record Statement(Bytecode bytecode, Terminal terminal, int count, boolean asString) {
    public static final Set<String> MUTATING_STEPS = Set.of("addV", "addE", "mergeV", "mergeE", "property", "drop");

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

    /** Returns whether running the traversal matters even if its results are discarded. */
    boolean hasEffect() {
        return containsEffect(bytecode);
    }

    private static boolean containsEffect(@Nullable Object value) {
        return switch (value) {
            case Bytecode traversal -> containsEffect(traversal.getStepInstructions());
            case Bytecode.Instruction step ->
                MUTATING_STEPS.contains(step.getOperator())
                        || step.getOperator().equals("fail")
                        || containsEffect(Arrays.asList(step.getArguments()));
            case Map<?, ?> map -> containsEffect(map.values());
            case Collection<?> items -> items.stream().anyMatch(Statement::containsEffect);
            case null, default -> false;
        };
    }

    public Statement withBytecode(Bytecode replacement) {
        return new Statement(replacement, terminal, count, asString);
    }
}
