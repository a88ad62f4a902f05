package io.stratagraph.query.language;

import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/** Prints checked statements with {@code ?} for every literal, so that a log holds no ids, keys or values. */
final class QueryShape {
    private static final int MAX_LENGTH = 2_000;

    private QueryShape() {}

    static String describe(List<Statement> statements) {
        StringBuilder text = new StringBuilder();
        for (Statement statement : statements) {
            text.append(text.isEmpty() ? "g" : "; g");
            appendSteps(text, statement.bytecode());
        }
        return text.length() > MAX_LENGTH ? text.substring(0, MAX_LENGTH) + "..." : text.toString();
    }

    private static void appendSteps(StringBuilder text, Bytecode bytecode) {
        for (Bytecode.Instruction step : bytecode.getStepInstructions()) {
            Object[] arguments = step.getArguments();
            if (arguments.length == 1 && arguments[0] instanceof TieBreaker) {
                continue;
            }
            text.append('.').append(step.getOperator()).append('(');
            for (int index = 0; index < arguments.length && text.length() <= MAX_LENGTH; index++) {
                text.append(index == 0 ? "" : ",");
                appendArgument(text, arguments[index]);
            }
            text.append(')');
        }
    }

    private static void appendArgument(StringBuilder text, @Nullable Object argument) {
        switch (argument) {
            case Bytecode child -> appendSteps(text.append("__"), child);
            case P<?> predicate -> text.append(predicate.getPredicateName()).append("(?)");
            case Enum<?> token -> text.append(token.name());
            case null, default -> text.append('?');
        }
    }
}
