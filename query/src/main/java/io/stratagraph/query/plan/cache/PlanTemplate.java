package io.stratagraph.query.plan.cache;

import io.stratagraph.model.ElementId;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A part of a plan as a function of the bindings. Only the records and collections that lead to a parameter are copied. */
sealed interface PlanTemplate {
    @Nullable
    Object bindValue(Map<String, ?> bindings);

    /** A part without parameters, which all plans share. */
    record Constant(@Nullable Object value) implements PlanTemplate {
        @Override
        public @Nullable Object bindValue(Map<String, ?> bindings) {
            return value;
        }
    }

    /** The value of the parameter {@code name}, in the form that the plan holds. */
    record Slot(String name, UnaryOperator<@Nullable Object> conversion) implements PlanTemplate {
        private static final List<UnaryOperator<@Nullable Object>> CONVERSIONS = List.of(
                value -> value,
                ElementId::tryConvert,
                value -> value instanceof Integer number ? (Object) number.longValue() : value);

        @Override
        public @Nullable Object bindValue(Map<String, ?> bindings) {
            return conversion.apply(bindings.get(name));
        }
    }

    /** A record or a collection with a parameter among its descendants. */
    record Composite(List<PlanTemplate> members, Function<@Nullable Object[], Object> factory) implements PlanTemplate {
        @Override
        public Object bindValue(Map<String, ?> bindings) {
            @Nullable Object[] values = new Object[members.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] = members.get(index).bindValue(bindings);
            }
            return factory.apply(values);
        }
    }

    /**
     * Compares the corresponding parts of the plans for the {@code first} and the {@code second} probes. Returns null if
     * they differ in anything but those probes.
     */
    static @Nullable PlanTemplate tryDerive(
            @Nullable Object first, @Nullable Object second, List<Parameter> parameters) {
        if (first == null || second == null || first.getClass() != second.getClass()) {
            return first == null && second == null ? new Constant(null) : null;
        }
        // Lambdas cannot be compared, and capture no opaque operand.
        if (first.getClass().isHidden() || first.equals(second)) {
            return new Constant(first);
        }
        if (first instanceof Record || first instanceof List || first instanceof Set) {
            return tryDeriveComposite(first, second, parameters);
        }
        for (Parameter parameter : parameters) {
            for (UnaryOperator<@Nullable Object> conversion : Slot.CONVERSIONS) {
                if (first.equals(conversion.apply(parameter.createProbe(0)))
                        && second.equals(conversion.apply(parameter.createProbe(1)))) {
                    return new Slot(parameter.name(), conversion);
                }
            }
        }
        return null;
    }

    private static @Nullable PlanTemplate tryDeriveComposite(Object first, Object second, List<Parameter> parameters) {
        List<@Nullable Object> firstMembers = listMembers(first);
        List<@Nullable Object> secondMembers = listMembers(second);
        if (firstMembers.size() != secondMembers.size()) {
            return null;
        }
        List<PlanTemplate> members = new ArrayList<>();
        for (int index = 0; index < firstMembers.size(); index++) {
            PlanTemplate member = tryDerive(firstMembers.get(index), secondMembers.get(index), parameters);
            if (member == null) {
                return null;
            }
            members.add(member);
        }
        return members.stream().allMatch(Constant.class::isInstance)
                ? new Constant(first)
                : new Composite(members, createFactory(first));
    }

    private static List<@Nullable Object> listMembers(Object composite) {
        if (composite instanceof Collection<?> items) {
            return new ArrayList<>(items);
        }
        List<@Nullable Object> members = new ArrayList<>();
        for (RecordComponent component : composite.getClass().getRecordComponents()) {
            try {
                members.add(component.getAccessor().invoke(composite));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("A record of a plan must be public: " + composite.getClass(), e);
            }
        }
        return members;
    }

    private static Function<@Nullable Object[], Object> createFactory(Object composite) {
        if (composite instanceof Collection) {
            return composite instanceof Set
                    ? values -> new LinkedHashSet<>(Arrays.asList(values))
                    : values -> Arrays.asList(values);
        }
        Object[] types = Arrays.stream(composite.getClass().getRecordComponents())
                .map(RecordComponent::getType)
                .toArray();
        Constructor<?> constructor = Arrays.stream(composite.getClass().getConstructors())
                .filter(candidate -> Arrays.equals(candidate.getParameterTypes(), types))
                .findFirst()
                .orElseThrow();
        return values -> {
            try {
                return constructor.newInstance(values);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot call constructor=" + constructor, e);
            }
        };
    }
}
