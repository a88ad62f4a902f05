package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.GValue;
import org.jspecify.annotations.Nullable;

/**
 * The overloads of the steps that one class declares. Selects the most specific one for a list of arguments, whatever
 * the order in which reflection lists the methods. A number of any type fits a parameter that can hold its value, since
 * drivers differ in the type that they send for an integer. Immutable.
 */
final class StepOverloads {
    private static final int NOT_APPLICABLE = Integer.MAX_VALUE;

    private final Map<String, List<Overload>> overloadsByName;

    /** A method and the arguments to invoke it with. */
    @SuppressWarnings("ArrayRecordComponent")
    record Invocation(Method method, @Nullable Object[] arguments) {}

    /** {@code variadicType} is the type of each argument after those of {@code fixedTypes}, if any is allowed. */
    private record Overload(
            Method method,
            List<Class<?>> fixedTypes,
            @Nullable Class<?> variadicType) {
        static Overload of(Method method) {
            List<Class<?>> types = List.of(method.getParameterTypes());
            return method.isVarArgs()
                    ? new Overload(
                            method,
                            types.subList(0, types.size() - 1),
                            types.getLast().getComponentType())
                    : new Overload(method, types, null);
        }

        /** Returns 0 for exact parameter types, and more for more general ones. */
        int computeDistance(@Nullable Object[] arguments) {
            if (arguments.length < fixedTypes.size()) {
                return NOT_APPLICABLE;
            }
            int totalDistance = 0;
            for (int index = 0; index < arguments.length; index++) {
                Class<?> type = index < fixedTypes.size() ? fixedTypes.get(index) : variadicType;
                int distance = type == null ? NOT_APPLICABLE : computeTypeDistance(arguments[index], type);
                if (distance == NOT_APPLICABLE) {
                    return NOT_APPLICABLE;
                }
                totalDistance += distance;
            }
            return totalDistance;
        }

        Invocation bindArguments(@Nullable Object[] arguments) {
            int fixedCount = fixedTypes.size();
            @Nullable Object[] bound = Arrays.copyOf(arguments, method.getParameterCount());
            for (int index = 0; index < fixedCount; index++) {
                if (arguments[index] instanceof Number number
                        && fixedTypes.get(index).isPrimitive()) {
                    bound[index] = convertNumber(method.getName(), number, fixedTypes.get(index));
                }
            }
            if (variadicType != null) {
                Object items = Array.newInstance(variadicType, arguments.length - fixedCount);
                System.arraycopy(arguments, fixedCount, items, 0, arguments.length - fixedCount);
                bound[fixedCount] = items;
            }
            return new Invocation(method, bound);
        }
    }

    /** Collects the methods of {@code receiverType} that return {@code returnType}. No request holds a GValue. */
    StepOverloads(Class<?> receiverType, Class<?> returnType) {
        overloadsByName = Arrays.stream(receiverType.getMethods())
                .filter(method -> method.getReturnType() == returnType && !Modifier.isStatic(method.getModifiers()))
                .sorted(Comparator.comparing(Method::isVarArgs).thenComparing(Method::toString))
                .map(Overload::of)
                .filter(overload ->
                        !overload.fixedTypes().contains(GValue.class) && overload.variadicType() != GValue.class)
                .collect(Collectors.groupingBy(overload -> overload.method().getName()));
    }

    /** Throws {@code INVALID_REQUEST} if no overload of {@code name} takes {@code arguments}. */
    Invocation selectOverload(String name, @Nullable Object[] arguments) {
        List<Overload> overloads = overloadsByName.get(name);
        if (overloads == null) {
            throw StratagraphException.invalidRequest("a traversal cannot start with " + name + "()");
        }
        Overload selected = null;
        int minDistance = NOT_APPLICABLE;
        for (Overload overload : overloads) {
            int distance = overload.computeDistance(arguments);
            if (distance < minDistance) {
                selected = overload;
                minDistance = distance;
            }
        }
        if (selected == null) {
            throw StratagraphException.invalidRequest("%s() has no overload for the argument types (%s)"
                    .formatted(
                            name,
                            Arrays.stream(arguments)
                                    .map(StepOverloads::getTypeName)
                                    .collect(Collectors.joining(", "))));
        }
        return selected.bindArguments(arguments);
    }

    /** Converts an argument of {@code stepName} to the primitive {@code type}. An integer is never truncated. */
    static Number convertNumber(String stepName, Number number, Class<?> type) {
        if (type == double.class) {
            return number.doubleValue();
        }
        try {
            BigDecimal value = new BigDecimal(number.toString());
            return type == int.class ? (Number) value.intValueExact() : (Number) value.longValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw StratagraphException.invalidRequest("%s() takes a %d-bit integer, not %s"
                    .formatted(stepName, type == int.class ? Integer.SIZE : Long.SIZE, number));
        }
    }

    private static int computeTypeDistance(@Nullable Object argument, Class<?> type) {
        if (type.isPrimitive()) {
            boolean isApplicable = type == boolean.class ? argument instanceof Boolean : argument instanceof Number;
            return isApplicable ? 0 : NOT_APPLICABLE;
        }
        if (argument == null) {
            // In Gremlin's grammar, null stands for a value, a string or a map, and never for a token or a predicate.
            return type == Object.class || type == String.class ? 0 : type == Map.class ? 1 : 2;
        }
        if (!type.isInstance(argument)) {
            return NOT_APPLICABLE;
        }
        return type == Object.class ? 2 : type.isInterface() ? 1 : 0;
    }

    private static String getTypeName(@Nullable Object argument) {
        return switch (argument) {
            case null -> "null";
            case Traversal<?, ?> _ -> "Traversal";
            case Enum<?> token -> token.getDeclaringClass().getSimpleName();
            default -> argument.getClass().getSimpleName();
        };
    }
}
