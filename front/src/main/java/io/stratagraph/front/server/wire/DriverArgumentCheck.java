package io.stratagraph.front.server.wire;

import io.stratagraph.front.query.Query;
import io.stratagraph.front.query.Statement;
import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.configuration2.Configuration;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.OptionsStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Refuses a request that its driver has probably sent differently from what the program meant. */
public final class DriverArgumentCheck {
    /** The steps whose arguments are ids or property values. */
    private static final Set<String> VALUE_STEPS = Set.of("V", "E", "has", "hasId", "hasValue", "is", "from", "to");

    /** The steps that take a map of properties. */
    private static final Set<String> PROPERTY_MAP_STEPS = Set.of("mergeV", "mergeE", "option", "property");

    private static final Set<String> MERGE_STEPS = Set.of("mergeV", "mergeE", "option");

    private static final List<Set<?>> DRIVER_OBJECT_FIELDS =
            List.of(Set.of("typeName", "elementName"), Set.of("sourceInstructions", "stepInstructions"));

    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");

    private static final String PROPERTY_MAP_POSITION =
            "(?:merge[VE]\\(|onCreate\\s*+,|onMatch\\s*+,|property\\(|call\\([^,()]{1,100}+,)\\s*+";
    private static final Pattern PROPERTY_MAP_BINDING = Pattern.compile(PROPERTY_MAP_POSITION + "(\\w++)\\s*+\\)");

    /** Matches a step that takes its map from the traverser or from a child traversal. */
    private static final Pattern COMPUTED_PROPERTY_MAP = Pattern.compile(PROPERTY_MAP_POSITION + "(?:\\)|\\w++[.(])");

    /** Whether an object without a serializer, or inside a plain object, arrives as the map of its fields. */
    private final boolean sendsFieldsAsMap;

    /** Whether any {@code Set} arrives as an empty map. */
    private final boolean sendsSetAsMap;

    /** The Go driver keeps options in a map with a random order. */
    private final boolean keepsOptionOrder;

    /** The bindings, side effects and injected values, whose use by the steps is unknown. */
    private final List<@Nullable Object> inputs = new ArrayList<>();

    private boolean isMutating;
    private boolean mayTakeMapsFromInput;

    private DriverArgumentCheck(DriverProfile driver, boolean isBinary) {
        boolean isJavaScript = driver.language() == DriverProfile.Language.JAVASCRIPT;
        this.sendsFieldsAsMap = isJavaScript;
        this.keepsOptionOrder = driver.language() != DriverProfile.Language.GO;
        // Release 3.8 added both types to GraphBinary.
        this.sendsSetAsMap = isJavaScript && !(isBinary && driver.readsOffsetDateTime());
    }

    /** Returns {@code request}, or throws {@code INVALID_REQUEST}. */
    public static WireRequest checkRequest(WireRequest request, WireFormat format, DriverProfile driver) {
        if (driver.language() != DriverProfile.Language.JAVA && driver.language() != DriverProfile.Language.UNKNOWN) {
            new DriverArgumentCheck(driver, format instanceof GraphBinaryFormat).checkArguments(request.arguments());
        }
        return request;
    }

    private void checkArguments(Map<?, ?> arguments) {
        Object gremlin = arguments.get(Tokens.ARGS_GREMLIN);
        if (gremlin instanceof Bytecode bytecode) {
            checkValue(bytecode, false);
            bytecode.getSourceInstructions().forEach(this::checkSource);
        } else if (gremlin instanceof String script
                && arguments.get(Tokens.ARGS_BINDINGS) instanceof Map<?, ?> bindings
                && sendsFieldsAsMap) {
            checkBindings(script, bindings);
        }
        inputs.forEach(this::checkInput);
    }

    private void checkSource(Bytecode.Instruction source) {
        for (Object argument : source.getArguments()) {
            if (argument instanceof TraversalStrategyProxy<?> strategy) {
                if (isMutating && strategy.getStrategyClass() == OptionsStrategy.class) {
                    checkSharedOptions(strategy.getConfiguration());
                }
            } else if (source.getOperator().equals("withSideEffect")) {
                inputs.add(argument);
            } else {
                checkValue(argument, false);
            }
        }
    }

    private void checkBindings(String script, Map<?, ?> bindings) {
        Set<String> propertyMapNames = PROPERTY_MAP_BINDING
                .matcher(script)
                .results()
                .map(use -> use.group(1))
                .collect(Collectors.toSet());
        mayTakeMapsFromInput = COMPUTED_PROPERTY_MAP.matcher(script).find();
        bindings.forEach((name, value) -> {
            if (value instanceof Map<?, ?> properties && propertyMapNames.contains(name)) {
                checkValue(properties.values(), true);
            } else {
                inputs.add(value);
            }
        });
    }

    /** A batch of upserts may have rows such as {@code {onMatch: {}}}, whose empty maps are meant. */
    private void checkInput(@Nullable Object input) {
        boolean isEmptyMap = input instanceof Map<?, ?> map && map.isEmpty();
        checkValue(input, isEmptyMap || !mayTakeMapsFromInput);
    }

    /** The first option copies its source. A further one changes the source in place, for all requests that share it. */
    private void checkSharedOptions(Configuration options) {
        String name = options.containsKey(Query.IDEMPOTENCY_KEY) ? Query.IDEMPOTENCY_KEY : Query.ISOLATION;
        if (!options.containsKey(name) || options.size() == 1) {
            return;
        }
        if (!keepsOptionOrder) {
            throw StratagraphException.invalidRequest(
                    "With(\"%s\") must be the only option of its traversal source, because this driver also applies a further one to the other requests of that source; pass each option in an OptionsStrategy of its own to WithStrategies()"
                            .formatted(name));
        }
        if (!options.getKeys().next().equals(name)) {
            throw StratagraphException.invalidRequest(
                    "with_('%s') must be the first option of its traversal source, because this driver also applies a later one to the other requests of that source; start from a source without options, and set the others after it"
                            .formatted(name));
        }
    }

    /** {@code isPropertyValue} tells whether {@code value} is stored or compared. */
    private void checkValue(@Nullable Object value, boolean isPropertyValue) {
        switch (value) {
            case Bytecode traversal -> traversal.getStepInstructions().forEach(this::checkStep);
            case ConnectiveP<?> connective -> checkValue(connective.getPredicates(), true);
            case NotP<?> negation -> checkValue(negation.negate(), true);
            case P<?> predicate -> checkValue(predicate.getValue(), true);
            case Collection<?> items -> items.forEach(item -> checkValue(item, isPropertyValue));
            case Map<?, ?> map -> checkMap(map, isPropertyValue);
            case null, default -> {}
        }
    }

    private void checkStep(Bytecode.Instruction step) {
        isMutating |= Statement.MUTATING_STEPS.contains(step.getOperator());
        boolean takesProperties = PROPERTY_MAP_STEPS.contains(step.getOperator());
        if (step.getOperator().equals("inject")) {
            inputs.addAll(Arrays.asList(step.getArguments()));
            return;
        }
        mayTakeMapsFromInput |= MERGE_STEPS.contains(step.getOperator())
                && Arrays.stream(step.getArguments()).noneMatch(Map.class::isInstance);
        boolean followsKey = false;
        for (Object argument : step.getArguments()) {
            checkValue(
                    takesProperties && !followsKey && argument instanceof Map<?, ?> properties
                            ? properties.values()
                            : argument,
                    takesProperties || VALUE_STEPS.contains(step.getOperator()));
            followsKey |= argument instanceof String || argument instanceof T;
        }
    }

    private void checkMap(Map<?, ?> map, boolean isPropertyValue) {
        if (sendsFieldsAsMap && DRIVER_OBJECT_FIELDS.contains(map.keySet())) {
            throw StratagraphException.invalidRequest(
                    "the JavaScript driver sends a token or a traversal inside a plain object as the map of its fields; pass a Map in place of the object");
        }
        if (sendsFieldsAsMap
                && map.size() == 1
                && map.get("value") instanceof String text
                && INTEGER.matcher(text).matches()) {
            throw StratagraphException.invalidRequest(
                    "the JavaScript driver sends toLong() over GraphBinary, or inside a plain object, as the map {value: digits}; pass a number or a BigInt, or write such a map as a literal in a script");
        }
        if (sendsSetAsMap && isPropertyValue && map.isEmpty()) {
            throw StratagraphException.invalidRequest(
                    "the JavaScript driver sends a Set as an empty map; pass an array, or write an empty map as [:] in a script");
        }
        checkValue(map.values(), isPropertyValue);
    }
}
