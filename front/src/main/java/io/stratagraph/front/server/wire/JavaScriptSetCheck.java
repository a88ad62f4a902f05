package io.stratagraph.front.server.wire;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an empty map where a JavaScript program has probably passed a {@code Set}, or a {@code Map} in a plain object, which some drivers send as one:
 * where it is injected, compared, stored or matches a merge, directly or through the key under which a row or a side effect holds it.
 */
final class JavaScriptSetCheck {
    /** The steps whose arguments are ids or property values. */
    private static final Set<String> VALUE_STEPS = Set.of("V", "E", "has", "hasId", "hasValue", "is", "from", "to");

    /** The steps that take a map of properties. */
    private static final Set<String> PROPERTY_MAP_STEPS = Set.of("mergeV", "mergeE", "option", "property");

    /** Replaces an empty map of a binding, so that a script's own {@code [:]} stays distinct. */
    private static final Map<String, String> BINDING_MARKER = Map.of("\0empty", "");

    private final Map<?, ?> suspectedMap;
    private final Set<@Nullable Object> keysOfSuspectedMaps = new HashSet<>();
    private final Set<@Nullable Object> keysOfSuspectedLists = new HashSet<>();
    private final Set<@Nullable Object> keysOfUsedValues = new HashSet<>();
    private boolean hasSuspectedMap;

    private JavaScriptSetCheck(Map<?, ?> suspectedMap) {
        this.suspectedMap = suspectedMap;
    }

    static void checkBytecode(Bytecode traversal) {
        new JavaScriptSetCheck(Map.of()).checkTraversals(List.of(traversal));
    }

    /** Parses {@code script} only if a binding has an empty map. */
    static void checkScript(String script, Map<?, ?> bindings) {
        if (bindings.values().stream().anyMatch(JavaScriptSetCheck::containsEmptyMap)) {
            Map<String, @Nullable Object> marked = new LinkedHashMap<>();
            bindings.forEach((name, value) -> marked.put(String.valueOf(name), markEmptyMaps(value)));
            new JavaScriptSetCheck(BINDING_MARKER).checkTraversals(Query.parseTraversals(script, marked));
        }
    }

    private static boolean containsEmptyMap(@Nullable Object value) {
        return switch (value) {
            case Map<?, ?> map -> map.isEmpty() || containsEmptyMap(map.values());
            case Collection<?> items -> items.stream().anyMatch(JavaScriptSetCheck::containsEmptyMap);
            case null, default -> false;
        };
    }

    private static @Nullable Object markEmptyMaps(@Nullable Object value) {
        return switch (value) {
            case Map<?, ?> map when map.isEmpty() -> BINDING_MARKER;
            case Map<?, ?> map -> {
                Map<@Nullable Object, @Nullable Object> marked = new LinkedHashMap<>();
                map.forEach((key, item) -> marked.put(key, markEmptyMaps(item)));
                yield marked;
            }
            case Collection<?> items -> {
                List<@Nullable Object> marked = new ArrayList<>();
                items.forEach(item -> marked.add(markEmptyMaps(item)));
                yield marked;
            }
            case null, default -> value;
        };
    }

    private void checkTraversals(List<Bytecode> traversals) {
        for (Bytecode traversal : traversals) {
            for (Bytecode.Instruction source : traversal.getSourceInstructions()) {
                Object[] arguments = source.getArguments();
                if (source.getOperator().equals("withSideEffect") && arguments.length > 1) {
                    checkValue(Collections.singletonMap(arguments[0], arguments[1]), false);
                }
            }
            checkValue(traversal, false);
        }
        if (hasSuspectedMap) {
            traversals.forEach(this::checkFlow);
        }
        if (!Collections.disjoint(keysOfSuspectedMaps, keysOfUsedValues)) {
            throw createRefusal();
        }
    }

    private void checkFlow(Bytecode traversal) {
        LiteralFlow flow = new LiteralFlow(traversal);
        if (flow.mergeCriteria.stream().anyMatch(suspectedMap::equals)
                || !Collections.disjoint(
                        flow.computedMerges,
                        new SelectionFlow(traversal, keysOfSuspectedMaps, keysOfSuspectedLists).dependentMerges)) {
            throw createRefusal();
        }
        checkValue(flow.propertyValues, true);
    }

    /** {@code isPropertyValue} tells whether {@code value} is stored or compared. */
    private void checkValue(@Nullable Object value, boolean isPropertyValue) {
        switch (value) {
            case Bytecode traversal -> traversal.getStepInstructions().forEach(this::checkStep);
            case ConnectiveP<?> connective -> checkValue(connective.getPredicates(), true);
            case NotP<?> negation -> checkValue(negation.negate(), true);
            case P<?> predicate -> checkValue(predicate.getValue(), true);
            case Collection<?> items -> items.forEach(item -> checkValue(item, isPropertyValue));
            case Map<?, ?> map -> {
                hasSuspectedMap |= map.equals(suspectedMap);
                if (isPropertyValue && map.equals(suspectedMap)) {
                    throw createRefusal();
                }
                map.forEach((key, item) -> {
                    if (suspectedMap.equals(item)) {
                        keysOfSuspectedMaps.add(key);
                    } else if (hasSuspectedItem(item)) {
                        keysOfSuspectedLists.add(key);
                    }
                    checkValue(item, isPropertyValue);
                });
            }
            case null, default -> {}
        }
    }

    private boolean hasSuspectedItem(@Nullable Object value) {
        return value instanceof Collection<?> items
                && items.stream().anyMatch(item -> suspectedMap.equals(item) || hasSuspectedItem(item));
    }

    private void checkStep(Bytecode.Instruction step) {
        String operator = step.getOperator();
        for (Object argument : step.getArguments()) {
            if (operator.equals("inject") && suspectedMap.equals(argument)) {
                throw createRefusal();
            }
            if (operator.equals("property") || operator.equals("where")) {
                collectUsedKeys(argument);
            }
        }
        checkValue(listValues(step), PROPERTY_MAP_STEPS.contains(operator) || VALUE_STEPS.contains(operator));
    }

    /** Returns the arguments of {@code step}, with the values of a map of properties in place of that map. */
    static List<@Nullable Object> listValues(Bytecode.Instruction step) {
        boolean takesProperties = PROPERTY_MAP_STEPS.contains(step.getOperator());
        List<@Nullable Object> values = new ArrayList<>(step.getArguments().length);
        for (Object argument : step.getArguments()) {
            values.add(takesProperties && argument instanceof Map<?, ?> properties ? properties.values() : argument);
            takesProperties &= !(argument instanceof String || argument instanceof T);
        }
        return values;
    }

    /** Collects the keys that a predicate of {@code where()} names, or that a child traversal selects last. */
    private void collectUsedKeys(@Nullable Object argument) {
        switch (argument) {
            case ConnectiveP<?> connective -> connective.getPredicates().forEach(this::collectUsedKeys);
            case NotP<?> negation -> collectUsedKeys(negation.negate());
            case P<?> predicate
            when predicate.getValue() instanceof Collection<?> keys -> keysOfUsedValues.addAll(keys);
            case P<?> predicate -> keysOfUsedValues.add(predicate.getValue());
            case Bytecode child
            when !child.getStepInstructions().isEmpty() -> {
                Bytecode.Instruction last = child.getStepInstructions().getLast();
                if (last.getOperator().equals("select") || last.getOperator().equals("by")) {
                    keysOfUsedValues.addAll(Arrays.asList(last.getArguments()));
                }
            }
            case null, default -> {}
        }
    }

    private static StratagraphException createRefusal() {
        return StratagraphException.invalidRequest(
                "the JavaScript driver sends a Set as an empty map, and so a Map inside a plain object; pass an array or only Maps, or write an empty map as [:] in a script");
    }
}
