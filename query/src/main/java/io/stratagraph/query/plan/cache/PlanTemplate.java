package io.stratagraph.query.plan.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plan as a function of its {@link Parameter}s. Only the records and collections that lead to a parameter are copied, each
 * once: the executor identifies some nodes by identity, so a part with two parents has them in every bound plan too.
 */
final class PlanTemplate {
    private static final int NO_PART = -1;

    private enum Kind {
        /** The value of a parameter. The next two kinds convert it. */
        VALUE,
        ID,
        WIDENED_INTEGER,
        LIST,
        SET,
        /** Its members are keys and values in turn. */
        MAP,
        RECORD
    }

    private static final List<Kind> CONVERSIONS = List.of(Kind.VALUE, Kind.ID, Kind.WIDENED_INTEGER);

    /**
     * How to build one object that depends on a parameter.
     *
     * @param target its index among the objects of the plan
     * @param sources the index there of each member. For a conversion, the index of its parameter
     */
    @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
    private record Part(
            Kind kind, int target, int[] sources, @Nullable RecordFactory factory) {}

    /** Thrown if the two plans differ in anything but the probes. */
    private static final class MismatchException extends Exception {
        MismatchException() {
            super(null, null, false, false);
        }
    }

    private final List<Parameter> parameters;
    private final QueryPlan probePlan;

    /** Members precede their parents, so the last one is the plan. */
    private final ArrayList<Part> parts = new ArrayList<>();

    /** The constant members of the parts, and null for each part. */
    private final ArrayList<@Nullable Object> objects = new ArrayList<>();

    private PlanTemplate(List<Parameter> parameters, QueryPlan probePlan) {
        this.parameters = parameters;
        this.probePlan = probePlan;
    }

    /**
     * Compares the plans of one query with the {@code first} and with the {@code second} probes of {@code parameters}. Returns null if
     * the executor does not run it, or if the plans differ in anything but those probes.
     */
    static @Nullable PlanTemplate tryDerive(
            Query first, Query second, List<Parameter> parameters, boolean withProperties) {
        if (first.hasGeneratedLiteral()
                || !first.hasStatements()
                || !(QueryCompiler.compileQuery(first, withProperties)
                        instanceof Compilation.Planned(QueryPlan firstPlan))
                || !(QueryCompiler.compileQuery(second, withProperties)
                        instanceof Compilation.Planned(QueryPlan secondPlan))) {
            return null;
        }
        PlanTemplate template = new PlanTemplate(parameters, firstPlan);
        try {
            template.addPart(firstPlan, secondPlan, new IdentityHashMap<>());
            return template;
        } catch (MismatchException _) {
            return null;
        }
    }

    /** Returns whether each parameter accepts the one of {@code values} that has its index. */
    boolean acceptsValues(@Nullable Object[] values) {
        for (int index = 0; index < values.length; index++) {
            if (!parameters.get(index).acceptsValue(values[index])) {
                return false;
            }
        }
        return true;
    }

    /** Returns the plan for {@code values}, which this template {@linkplain #acceptsValues accepts}. */
    QueryPlan bindPlan(@Nullable Object[] values) {
        if (parts.isEmpty()) {
            return probePlan;
        }
        @Nullable Object[] built = objects.toArray();
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            built[part.target] = part.factory != null
                    ? part.factory.createRecord(built, part.sources)
                    : switch (part.kind) {
                        case LIST -> Arrays.asList(selectMembers(part, built));
                        case SET -> new LinkedHashSet<>(Arrays.asList(selectMembers(part, built)));
                        case MAP -> createMap(selectMembers(part, built));
                        default -> convertValue(part.kind, values[part.sources[0]]);
                    };
        }
        return (QueryPlan) Objects.requireNonNull(built[built.length - 1]);
    }

    private static @Nullable Object[] selectMembers(Part part, @Nullable Object[] built) {
        @Nullable Object[] members = new Object[part.sources.length];
        for (int index = 0; index < members.length; index++) {
            members[index] = built[part.sources[index]];
        }
        return members;
    }

    private static @Nullable Object convertValue(Kind conversion, @Nullable Object value) {
        return switch (conversion) {
            case ID -> ElementId.tryConvert(value);
            case WIDENED_INTEGER -> value instanceof Integer number ? (Object) number.longValue() : value;
            default -> value;
        };
    }

    private static Object createMap(@Nullable Object[] keysAndValues) {
        Map<@Nullable Object, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(keysAndValues.length / 2);
        for (int index = 0; index < keysAndValues.length; index += 2) {
            map.put(keysAndValues[index], keysAndValues[index + 1]);
        }
        return map;
    }

    /** Returns the target of the part that builds {@code first}, or {@link #NO_PART} if that depends on no parameter. */
    private int addPart(@Nullable Object first, @Nullable Object second, IdentityHashMap<Object, Integer> partIndexes)
            throws MismatchException {
        if (first == null && second == null) {
            return NO_PART;
        }
        if (first == null || second == null || first.getClass() != second.getClass()) {
            throw new MismatchException();
        }
        // Lambdas cannot be compared, and capture no opaque operand.
        if (first.getClass().isHidden() || first.equals(second)) {
            return NO_PART;
        }
        Integer knownIndex = partIndexes.get(first);
        if (knownIndex != null) {
            return knownIndex;
        }
        Part part = switch (first) {
            case Record _ -> deriveComposite(Kind.RECORD, first, second, partIndexes);
            case List<?> _ -> deriveComposite(Kind.LIST, first, second, partIndexes);
            case Set<?> _ -> deriveComposite(Kind.SET, first, second, partIndexes);
            case Map<?, ?> _ -> deriveComposite(Kind.MAP, first, second, partIndexes);
            default -> deriveConversion(first, second);
        };
        int partIndex = part == null ? NO_PART : addObject(null);
        if (part != null) {
            parts.add(part);
        }
        partIndexes.put(first, partIndex);
        return partIndex;
    }

    /** Returns the index of {@code object}. */
    private int addObject(@Nullable Object object) {
        objects.add(object);
        return objects.size() - 1;
    }

    private Part deriveConversion(Object first, Object second) throws MismatchException {
        for (int index = 0; index < parameters.size(); index++) {
            Parameter parameter = parameters.get(index);
            for (Kind conversion : CONVERSIONS) {
                if (first.equals(convertValue(conversion, parameter.createProbe(0)))
                        && second.equals(convertValue(conversion, parameter.createProbe(1)))) {
                    return new Part(conversion, objects.size(), new int[] {index}, null);
                }
            }
        }
        throw new MismatchException();
    }

    /** Returns null if no member depends on a parameter. */
    private @Nullable Part deriveComposite(
            Kind kind, Object first, Object second, IdentityHashMap<Object, Integer> partIndexes)
            throws MismatchException {
        @Nullable Object[] members = listMembers(first).toArray();
        List<@Nullable Object> secondMembers = listMembers(second);
        if (members.length != secondMembers.size()) {
            throw new MismatchException();
        }
        int[] sources = new int[members.length];
        for (int index = 0; index < members.length; index++) {
            sources[index] = addPart(members[index], secondMembers.get(index), partIndexes);
        }
        if (Arrays.stream(sources).allMatch(source -> source == NO_PART)) {
            return null;
        }
        Arrays.setAll(sources, index -> sources[index] == NO_PART ? addObject(members[index]) : sources[index]);
        return new Part(
                kind, objects.size(), sources, kind == Kind.RECORD ? RecordFactory.getFactory(first.getClass()) : null);
    }

    private static List<@Nullable Object> listMembers(Object composite) {
        if (composite instanceof Collection<?> items) {
            return new ArrayList<>(items);
        }
        List<@Nullable Object> members = new ArrayList<>();
        if (composite instanceof Map<?, ?> map) {
            map.forEach((key, value) -> members.addAll(Arrays.asList(key, value)));
            return members;
        }
        for (RecordComponent component : composite.getClass().getRecordComponents()) {
            try {
                members.add(component.getAccessor().invoke(composite));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("A record of a plan must be public: " + composite.getClass(), e);
            }
        }
        return members;
    }
}
