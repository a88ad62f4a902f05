package io.stratagraph.front.plan.build;

import static io.stratagraph.front.plan.build.UnsupportedStepException.requireSupport;

import io.stratagraph.front.plan.value.Combiner;
import io.stratagraph.front.plan.value.EvaluationException;
import io.stratagraph.front.plan.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.objecthunter.exp4j.Expression;
import net.objecthunter.exp4j.ExpressionBuilder;
import org.jspecify.annotations.Nullable;

/** The expression of a {@code math} step. Its operands are the values of its variables. Not thread-safe. */
final class MathExpression implements Combiner {
    /** Keeps one evaluation within a few work units. */
    private static final int MAX_LENGTH = 1_000;

    private static final Pattern IDENTIFIER = Pattern.compile("\\b[a-zA-Z_]\\w*");
    /** The functions that Gremlin defines. Any other identifier is a variable. */
    private static final Set<String> FUNCTIONS = Set.of(
            "abs", "signum", "ceil", "floor", "sqrt", "cbrt", "exp", "log", "log2", "log10", "sin", "cos", "tan",
            "asin", "acos", "atan", "sinh", "cosh", "tanh");

    private final List<String> variables = new ArrayList<>();
    private final Expression expression;

    MathExpression(String text) {
        requireSupport(text.length() <= MAX_LENGTH, "the expression is too long");
        for (Matcher matcher = IDENTIFIER.matcher(text); matcher.find(); ) {
            String name = matcher.group();
            if (!FUNCTIONS.contains(name) && !variables.contains(name)) {
                variables.add(name);
            }
        }
        try {
            expression = new ExpressionBuilder(text)
                    .variables(Set.copyOf(variables))
                    .implicitMultiplication(false)
                    .build();
        } catch (RuntimeException e) {
            throw new UnsupportedStepException("the expression is malformed");
        }
    }

    /** Returns the variables in the order of their first use, which is the order of the modulators. */
    List<String> getVariables() {
        return variables;
    }

    @Override
    public Object combine(@Nullable Object[] operands) {
        for (int index = 0; index < operands.length; index++) {
            if (Values.isAbsent(operands[index])) {
                return Values.ABSENT;
            }
            if (!(operands[index] instanceof Number number)) {
                throw new EvaluationException(
                        "The variable %s for math() step must resolve to a Number".formatted(variables.get(index)));
            }
            expression.setVariable(variables.get(index), number.doubleValue());
        }
        return expression.evaluate();
    }
}
