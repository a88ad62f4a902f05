package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stratagraph.query.plan.value.Combiner;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import net.objecthunter.exp4j.function.Function;
import net.objecthunter.exp4j.function.Functions;
import net.objecthunter.exp4j.operator.Operator;
import net.objecthunter.exp4j.shuntingyard.ShuntingYard;
import net.objecthunter.exp4j.tokenizer.FunctionToken;
import net.objecthunter.exp4j.tokenizer.NumberToken;
import net.objecthunter.exp4j.tokenizer.OperatorToken;
import net.objecthunter.exp4j.tokenizer.Token;
import net.objecthunter.exp4j.tokenizer.VariableToken;
import org.jspecify.annotations.Nullable;

/**
 * The immutable expression of a {@code math} step. Its operands are the values of its variables. It has exp4j's syntax,
 * operators and functions, as TinkerPop's step has, but finds a variable by its index instead of its name.
 */
final class MathExpression implements Combiner {
    /** Keeps one evaluation within a few work units. */
    private static final int MAX_LENGTH = 1_000;

    private static final int MAX_CACHED_COUNT = 256;
    private static final Pattern IDENTIFIER = Pattern.compile("\\b[a-zA-Z_]\\w*");

    /** The functions that Gremlin defines, all with one argument. Any other identifier is a variable. */
    private static final Set<String> FUNCTIONS = Set.of(
            "abs", "signum", "ceil", "floor", "sqrt", "cbrt", "exp", "log", "log2", "log10", "sin", "cos", "tan",
            "asin", "acos", "atan", "sinh", "cosh", "tanh");

    private static final Cache<String, MathExpression> CACHE = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_COUNT)
            .executor(Runnable::run)
            .build();

    /** A subexpression. Its argument has a number for each variable. */
    private interface Term extends ToDoubleFunction<@Nullable Object[]> {}

    private final List<String> variables;
    private final Term root;

    private MathExpression(String text) {
        variables = IDENTIFIER
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(name -> !FUNCTIONS.contains(name))
                .distinct()
                .toList();
        Deque<Term> stack = new ArrayDeque<>();
        try {
            for (Token token : ShuntingYard.convertToRPN(text, Map.of(), Map.of(), Set.copyOf(variables), false)) {
                stack.push(createTerm(token, stack));
            }
        } catch (RuntimeException e) {
            throw new UnsupportedStepException("the expression is malformed");
        }
        requireSupport(
                stack.size() == 1 && variables.stream().allMatch(name -> Functions.getBuiltinFunction(name) == null),
                "the expression is malformed");
        root = stack.pop();
    }

    static MathExpression parseExpression(String text) {
        requireSupport(text.length() <= MAX_LENGTH, "the expression is too long");
        return CACHE.get(text, MathExpression::new);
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
            if (!(operands[index] instanceof Number)) {
                throw new EvaluationException(
                        "The variable %s for math() step must resolve to a Number".formatted(variables.get(index)));
            }
        }
        return root.applyAsDouble(operands);
    }

    /** Removes the arguments of {@code token} from {@code stack}. */
    private Term createTerm(Token token, Deque<Term> stack) {
        if (token instanceof NumberToken number) {
            return _ -> number.getValue();
        }
        if (token instanceof VariableToken variable) {
            int index = variables.indexOf(variable.getName());
            return operands -> ((Number) Objects.requireNonNull(operands[index])).doubleValue();
        }
        Term right = stack.pop();
        if (token instanceof FunctionToken call) {
            Function function = call.getFunction();
            requireSupport(function.getNumArguments() == 1, "the function is unknown");
            return operands -> function.apply(right.applyAsDouble(operands));
        }
        Operator operator = ((OperatorToken) token).getOperator();
        if (operator.getNumOperands() == 1) {
            return operands -> operator.apply(right.applyAsDouble(operands));
        }
        Term left = stack.pop();
        // An operator of exp4j takes its arguments as a new array.
        return switch (operator.getSymbol()) {
            case "+" -> operands -> left.applyAsDouble(operands) + right.applyAsDouble(operands);
            case "-" -> operands -> left.applyAsDouble(operands) - right.applyAsDouble(operands);
            case "*" -> operands -> left.applyAsDouble(operands) * right.applyAsDouble(operands);
            default -> operands -> operator.apply(left.applyAsDouble(operands), right.applyAsDouble(operands));
        };
    }
}
