package io.stratagraph.front.server.wire;

import io.stratagraph.front.query.Query;
import io.stratagraph.front.query.Statement;
import io.stratagraph.model.StratagraphException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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

/** Refuses a request that the JavaScript or the Python driver has probably sent differently from what the program meant. */
public final class DriverArgumentCheck {
    /** The steps whose arguments are ids or property values. */
    private static final Set<String> VALUE_STEPS = Set.of("V", "E", "has", "hasId", "hasValue", "is", "from", "to");

    /** The steps that take a map of properties. */
    private static final Set<String> PROPERTY_MAP_STEPS = Set.of("mergeV", "mergeE", "option", "property");

    private static final List<Set<?>> DRIVER_OBJECT_FIELDS =
            List.of(Set.of("typeName", "elementName"), Set.of("sourceInstructions", "stepInstructions"));

    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");
    private static final Pattern MEMBERSHIP_BINDING = Pattern.compile("with(?:in|out)\\(\\s*+(\\w++)\\s*+\\)");

    /** Whether an object without a serializer, or inside a plain object, arrives as the map of its fields. */
    private final boolean sendsFieldsAsMap;

    /** Whether any {@code Set} arrives as an empty map. */
    private final boolean sendsSetAsMap;

    private boolean isMutating;

    private DriverArgumentCheck(DriverProfile driver, boolean isBinary) {
        boolean isJavaScript = driver.language() == DriverProfile.Language.JAVASCRIPT;
        this.sendsFieldsAsMap = isJavaScript;
        // Release 3.8 added both types to GraphBinary.
        this.sendsSetAsMap = isJavaScript && !(isBinary && driver.readsOffsetDateTime());
    }

    /** Returns {@code request}, or throws {@code INVALID_REQUEST}. */
    public static WireRequest checkRequest(WireRequest request, WireFormat format, DriverProfile driver) {
        if (driver.language() == DriverProfile.Language.JAVASCRIPT
                || driver.language() == DriverProfile.Language.PYTHON) {
            new DriverArgumentCheck(driver, format instanceof GraphBinaryFormat).checkArguments(request.arguments());
        }
        return request;
    }

    private void checkArguments(Map<?, ?> arguments) {
        Object gremlin = arguments.get(Tokens.ARGS_GREMLIN);
        if (gremlin instanceof Bytecode bytecode) {
            checkValue(bytecode, false);
            for (Bytecode.Instruction source : bytecode.getSourceInstructions()) {
                for (Object argument : source.getArguments()) {
                    if (isMutating
                            && argument instanceof TraversalStrategyProxy<?> strategy
                            && strategy.getStrategyClass() == OptionsStrategy.class) {
                        checkOptionOrder(strategy.getConfiguration());
                    }
                }
            }
        } else if (gremlin instanceof String script
                && arguments.get(Tokens.ARGS_BINDINGS) instanceof Map<?, ?> bindings) {
            checkValue(bindings.values(), false);
            MEMBERSHIP_BINDING
                    .matcher(script)
                    .results()
                    .map(use -> use.group(1))
                    .distinct()
                    .forEach(name -> checkValue(bindings.get(name), true));
        }
    }

    /** The first {@code with_()} copies its source. A further one changes the source in place, for all requests that share it. */
    private static void checkOptionOrder(Configuration options) {
        String name = options.containsKey(Query.IDEMPOTENCY_KEY) ? Query.IDEMPOTENCY_KEY : Query.ISOLATION;
        if (options.containsKey(name) && !options.getKeys().next().equals(name)) {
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
