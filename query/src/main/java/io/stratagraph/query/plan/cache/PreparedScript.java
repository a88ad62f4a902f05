package io.stratagraph.query.plan.cache;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.QueryPlan;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a script that only reads, for any values of its {@link Parameter}s. Every other binding, such as a limit, may
 * have shaped the plan, and must keep its value. The plan reads the properties of the elements that it returns.
 */
public final class PreparedScript {
    private static final int MAX_BINDING_COUNT = 64;
    private static final int MAX_STRING_LENGTH = 256;

    private final Query query;
    private final SequencedMap<String, Parameter> parameters;
    private final Map<String, Object> fixedBindings;
    private final PlanTemplate template;

    private PreparedScript(
            Query query,
            SequencedMap<String, Parameter> parameters,
            Map<String, Object> fixedBindings,
            PlanTemplate template) {
        this.query = query;
        this.parameters = parameters;
        this.fixedBindings = fixedBindings;
        this.template = template;
    }

    /** Returns a form that accepts {@code bindings}, or null if there is none. */
    static @Nullable PreparedScript tryPrepare(String script, Map<String, ?> bindings) {
        if (bindings.size() > MAX_BINDING_COUNT
                || !bindings.keySet().stream().allMatch(PreparedScript::isSmallScalar)
                || !bindings.values().stream().allMatch(PreparedScript::isSmallScalar)) {
            return null;
        }
        try {
            SequencedMap<String, Parameter> parameters = findParameters(script, bindings);
            Query first = parseWithProbes(script, bindings, parameters, 0);
            if (first.isMutating()) {
                return null;
            }
            PlanTemplate template = PlanTemplate.tryDerive(
                    first, parseWithProbes(script, bindings, parameters, 1), List.copyOf(parameters.values()), true);
            Map<String, Object> fixedBindings = new HashMap<>(bindings);
            fixedBindings.keySet().removeAll(parameters.keySet());
            return template == null ? null : new PreparedScript(first, parameters, fixedBindings, template);
        } catch (StratagraphException | IllegalArgumentException e) {
            // The script is invalid, or rejects a probe. Compiling it with the request's own bindings tells which.
            return null;
        }
    }

    /** Returns the query for its options and its shape. Its statements hold probes in place of the parameters. */
    public Query getQuery() {
        return query;
    }

    /** Returns the plan for the {@code bindings} with which this script was found. */
    public QueryPlan bindPlan(Map<String, ?> bindings) {
        return template.bindPlan(selectValues(bindings));
    }

    boolean acceptsBindings(Map<String, ?> bindings) {
        return template.acceptsValues(selectValues(bindings))
                && bindings.size() == parameters.size() + fixedBindings.size()
                && bindings.entrySet().containsAll(fixedBindings.entrySet());
    }

    private @Nullable Object[] selectValues(Map<String, ?> bindings) {
        @Nullable Object[] values = new Object[parameters.size()];
        int index = 0;
        for (String name : parameters.keySet()) {
            values[index++] = bindings.get(name);
        }
        return values;
    }

    private static boolean isSmallScalar(@Nullable Object value) {
        return value instanceof String text
                ? text.length() <= MAX_STRING_LENGTH
                : value instanceof Boolean || (value != null && Parameter.supportsType(value.getClass()));
    }

    private static SequencedMap<String, Parameter> findParameters(String script, Map<String, ?> bindings) {
        SequencedMap<String, Parameter> parameters = new LinkedHashMap<>();
        bindings.forEach((name, value) -> {
            if (Parameter.supportsValue(value)) {
                parameters.put(name, new Parameter(value.getClass(), parameters.size()));
            }
        });
        Query query = parseWithProbes(script, bindings, parameters, 0);
        List<Object> operands = OpaqueOperands.listOperands(query);
        parameters
                .entrySet()
                .removeIf(entry -> Collections.frequency(query.getBindingUses(), entry.getKey())
                        != Collections.frequency(operands, entry.getValue().createProbe(0)));
        // A literal that equals the first probe could make up for a use that is not opaque.
        List<Object> secondOperands = OpaqueOperands.listOperands(parseWithProbes(script, bindings, parameters, 1));
        parameters.values().removeIf(parameter -> secondOperands.contains(parameter.createProbe(0)));
        return parameters;
    }

    private static Query parseWithProbes(
            String script, Map<String, ?> bindings, SequencedMap<String, Parameter> parameters, int probeIndex) {
        Map<String, Object> probes = new HashMap<>(bindings);
        parameters.forEach((name, parameter) -> probes.put(name, parameter.createProbe(probeIndex)));
        return Query.fromScript(script, probes);
    }
}
