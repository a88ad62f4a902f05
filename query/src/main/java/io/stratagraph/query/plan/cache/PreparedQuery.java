package io.stratagraph.query.plan.cache;

import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a request for any values of its {@link Parameter}s. A parameter stands for all literals of the request that are
 * equal, such as an id that a merge both searches for and creates.
 */
public final class PreparedQuery {
    /**
     * A parsed request.
     *
     * @param literals the scalars of the request that a probe would replace, one item per occurrence
     */
    public record Sample(Query query, List<Object> literals) {
        /** Returns the distinct literals that may become parameters, because all their uses are {@link OpaqueOperands}. */
        public List<Object> findOpaqueValues() {
            List<Object> operands = OpaqueOperands.listOperands(query);
            return operands.stream()
                    .distinct()
                    .filter(value -> Parameter.supportsValue(value) && isOpaque(value, operands))
                    .toList();
        }

        private boolean isOpaque(Object value, List<Object> operands) {
            int literalCount = Collections.frequency(literals, value);
            Map<String, ?> bindings = query.getBindings();
            int boundCount = countOccurrences(bindings.values(), value);
            // A literal in a binding counts once for each use of that binding.
            int useCount = literalCount
                    - boundCount
                    + query.getBindingUses().stream()
                            .mapToInt(name -> countOccurrences(bindings.get(name), value))
                            .sum();
            return literalCount >= boundCount && useCount == Collections.frequency(operands, value);
        }

        private static int countOccurrences(@Nullable Object container, Object value) {
            return switch (container) {
                case Collection<?> items ->
                    items.stream()
                            .mapToInt(item -> countOccurrences(item, value))
                            .sum();
                case Map<?, ?> map -> countOccurrences(map.keySet(), value) + countOccurrences(map.values(), value);
                case null, default -> value.equals(container) ? 1 : 0;
            };
        }
    }

    private final Query query;
    private final PlanTemplate template;

    private PreparedQuery(Query query, PlanTemplate template) {
        this.query = query;
        this.template = template;
    }

    /**
     * Returns the form of a request with a parameter for each of {@code opaqueValues}, or null if there is none.
     *
     * @param parser parses the request, with each literal that is a key of its argument replaced by that key's value
     * @param withProperties whether elements in the result carry their properties
     */
    public static @Nullable PreparedQuery tryPrepare(
            List<Object> opaqueValues, Function<Map<Object, Object>, Sample> parser, boolean withProperties) {
        List<Parameter> parameters = new ArrayList<>();
        List<Map<Object, Object>> probes = List.of(new HashMap<>(), new HashMap<>());
        for (Object value : opaqueValues) {
            Parameter parameter = new Parameter(value.getClass(), parameters.size());
            parameters.add(parameter);
            probes.get(0).put(value, parameter.createProbe(0));
            probes.get(1).put(value, parameter.createProbe(1));
        }
        Sample first = parser.apply(probes.get(0));
        Sample second = parser.apply(probes.get(1));
        if (!hasOpaqueProbes(first, probes.get(0), probes.get(1))
                || !hasOpaqueProbes(second, probes.get(1), probes.get(0))) {
            return null;
        }
        PlanTemplate template = PlanTemplate.tryDerive(first.query, second.query, parameters, withProperties);
        return template == null ? null : new PreparedQuery(first.query, template);
    }

    /** A constant that equals a value or a probe could make up for a use that is not opaque. */
    private static boolean hasOpaqueProbes(Sample sample, Map<Object, Object> probes, Map<Object, Object> otherProbes) {
        return sample.findOpaqueValues().containsAll(probes.values())
                && Collections.disjoint(OpaqueOperands.listOperands(sample.query), otherProbes.values());
    }

    /** Returns the query for its options and its shape. Its statements hold probes in place of the parameters. */
    public Query getQuery() {
        return query;
    }

    /** Returns the plan for one value per parameter, or null if the caller must compile the request. */
    public @Nullable QueryPlan tryBindPlan(@Nullable Object[] values) {
        return template.acceptsValues(values) ? template.bindPlan(values) : null;
    }
}
