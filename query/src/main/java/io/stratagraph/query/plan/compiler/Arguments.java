package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.CanonicalPredicate;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Range;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pick;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** Conversions of step arguments. Each abandons the compilation for an argument that it does not expect. */
final class Arguments {
    /** Up to this count, comparing all pairs costs less than a set. */
    private static final int MAX_COMPARED_KEY_COUNT = 8;

    private Arguments() {}

    static boolean isLocal(Instruction step) {
        return step.getArguments().length > 0 && step.getArguments()[0] == Scope.local;
    }

    /** Returns the arguments after an optional {@link Scope}. */
    static Object[] skipScope(Instruction step) {
        Object[] arguments = step.getArguments();
        return arguments.length > 0 && arguments[0] instanceof Scope ? skipFirst(arguments) : arguments;
    }

    static Object[] skipFirst(Object[] arguments) {
        return Arrays.copyOfRange(arguments, 1, arguments.length);
    }

    /** Converts {@code limit}, {@code range} or {@code skip}. */
    static Range toRange(Instruction step) {
        Object[] arguments = skipScope(step);
        requireCount(arguments, step.getOperator().equals("range") ? 2 : 1);
        long last = toLong(arguments[arguments.length - 1]);
        long high = last == -1 ? PlanNode.UNBOUNDED : last;
        Range range = switch (step.getOperator()) {
            case "limit" -> new Range(0, high);
            case "skip" -> new Range(last, PlanNode.UNBOUNDED);
            default -> new Range(toLong(arguments[0]), high);
        };
        requireSupport(range.low() >= 0 && range.low() <= range.high(), "the range is not legal");
        return range;
    }

    static long toLong(@Nullable Object argument) {
        requireSupport(GremlinValues.isIntegral(argument), "an argument is not an integer");
        return requireType(argument, Number.class).longValue();
    }

    /** Converts a label or a property key. TinkerPop reserves those that begin with a tilde. */
    static String toKey(@Nullable Object argument) {
        String key = requireType(argument, String.class);
        requireSupport(!key.isEmpty() && key.charAt(0) != '~', "a name is empty or hidden");
        return key;
    }

    /** Converts distinct labels or property keys. */
    static List<String> toKeys(Object[] arguments) {
        if (arguments.length <= 1) {
            return arguments.length == 0 ? List.of() : List.of(toKey(arguments[0]));
        }
        if (arguments.length <= MAX_COMPARED_KEY_COUNT) {
            String[] keys = new String[arguments.length];
            for (int index = 0; index < keys.length; index++) {
                keys[index] = toKey(arguments[index]);
                for (int earlier = 0; earlier < index; earlier++) {
                    requireSupport(!keys[earlier].equals(keys[index]), "a name is repeated");
                }
            }
            return List.of(keys);
        }
        Set<String> keys = new LinkedHashSet<>();
        for (Object argument : arguments) {
            requireSupport(keys.add(toKey(argument)), "a name is repeated");
        }
        return List.copyOf(keys);
    }

    static List<String> toNonEmptyKeys(Object[] arguments) {
        requireSupport(arguments.length > 0, "the step has no key");
        return toKeys(arguments);
    }

    static ElementId toVertexId(@Nullable Object argument) {
        return requireType(
                ElementId.tryConvert(argument instanceof Vertex vertex ? vertex.id() : argument), ElementId.class);
    }

    /** Returns {@code argument} if it is a property value without parts. */
    static Object toScalar(@Nullable Object argument) {
        return switch (argument) {
            case String _, Number _, Boolean _, OffsetDateTime _, Date _, UUID _, Character _, Duration _ ->
                requireType(argument, Object.class);
            case null, default -> throw new UnsupportedStepException("an argument is not a scalar");
        };
    }

    /** Returns {@code argument} if it is null, a scalar, a token, or a collection or map of those. */
    static @Nullable Object toLiteral(@Nullable Object argument) {
        switch (argument) {
            case null -> {}
            case Collection<?> items -> items.forEach(Arguments::toLiteral);
            case Map<?, ?> map -> {
                toLiteral(map.keySet());
                toLiteral(map.values());
            }
            case Enum<?> token -> requireSupport(!(token instanceof Pick), "an argument is a Pick");
            default -> toScalar(argument);
        }
        return argument;
    }

    /** Converts the argument of {@code is} or {@code has}: a predicate, or a value to compare with. */
    @SuppressWarnings("unchecked")
    static P<Object> toPredicate(@Nullable Object argument) {
        if (!(argument instanceof P<?> predicate)) {
            return CanonicalPredicate.convert(P.eq(toScalar(argument)));
        }
        requireLiteralOperands(predicate);
        return (P<Object>) predicate;
    }

    /** An element, a property or a path that a client sends equals none of the executor's values. */
    private static void requireLiteralOperands(P<?> predicate) {
        if (predicate instanceof ConnectiveP<?> connective) {
            connective.getPredicates().forEach(Arguments::requireLiteralOperands);
        } else if (!(predicate.getValue() instanceof Class)) {
            toLiteral(predicate.getValue());
        }
    }

    /** Returns the items of the only argument if that is a collection, and otherwise the arguments. */
    static Collection<?> unrollArguments(Object[] arguments) {
        return arguments.length == 1 && arguments[0] instanceof Collection<?> items ? items : Arrays.asList(arguments);
    }

    static Object getOnlyArgument(Instruction step) {
        requireCount(step.getArguments(), 1);
        return requireType(step.getArguments()[0], Object.class);
    }

    static void requireCount(Object[] arguments, int expectedCount) {
        requireSupport(arguments.length == expectedCount, "the executor lacks this form of the step");
    }
}
