package io.stratagraph.front.server.driver;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.Statement;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.configuration2.Configuration;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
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
    private static final List<Set<?>> DRIVER_OBJECT_FIELDS =
            List.of(Set.of("typeName", "elementName"), Set.of("sourceInstructions", "stepInstructions"));

    /** The steps that take a map of properties. */
    private static final Set<String> PROPERTY_MAP_STEPS = Set.of("mergeV", "mergeE", "option", "property");

    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");

    /** Whether an object without a serializer, or inside a plain object, arrives as the map of its fields. */
    private final boolean sendsFieldsAsMap;

    /** Whether {@code toLong()} arrives as a map outside a plain object too. */
    private final boolean sendsLongAsMap;

    /** Whether any {@code Set} arrives as an empty map. */
    private final boolean sendsSetAsMap;

    /** The Go driver keeps options in a map with a random order. */
    private final boolean keepsOptionOrder;

    private final boolean overflowsDecimals;
    private final boolean wrapsSetOperandAsList;
    private final boolean wrapsSetOperand;
    private final boolean dropsDays;
    private final boolean hasUnsignedByte;

    private boolean isMutating;

    private DriverArgumentCheck(DriverProfile driver, boolean isBinary) {
        boolean isJavaScript = driver.language() == DriverProfile.Language.JAVASCRIPT;
        boolean isDotNet = driver.language() == DriverProfile.Language.DOTNET;
        this.overflowsDecimals = isDotNet && isBinary;
        this.wrapsSetOperandAsList = isDotNet && !isBinary;
        this.wrapsSetOperand = isJavaScript && !isBinary;
        this.dropsDays = driver.language() == DriverProfile.Language.PYTHON && isBinary;
        // Release 3.8 made the byte of .NET signed.
        this.hasUnsignedByte =
                driver.language() == DriverProfile.Language.GO || (isDotNet && !driver.readsOffsetDateTime());
        this.sendsFieldsAsMap = isJavaScript;
        this.sendsLongAsMap = isJavaScript && isBinary;
        this.keepsOptionOrder = driver.language() != DriverProfile.Language.GO;
        // Release 3.8 added both types to GraphBinary.
        this.sendsSetAsMap = isJavaScript && !(isBinary && driver.readsOffsetDateTime());
    }

    /** Returns {@code arguments} with a marker for each map that may have lost its entries, or throws {@code INVALID_REQUEST}. */
    public static Map<?, ?> checkArguments(Map<?, ?> arguments, DriverProfile driver, boolean isBinary) {
        if (driver.language() == DriverProfile.Language.JAVA || driver.language() == DriverProfile.Language.UNKNOWN) {
            return arguments;
        }
        DriverArgumentCheck check = new DriverArgumentCheck(driver, isBinary);
        check.checkQuery(arguments);
        return check.sendsSetAsMap ? EmptyMapMarker.markArguments(arguments) : arguments;
    }

    private void checkQuery(Map<?, ?> arguments) {
        if (arguments.get(Tokens.ARGS_GREMLIN) instanceof Bytecode bytecode) {
            bytecode.getStepInstructions().forEach(this::checkStep);
            bytecode.getSourceInstructions().forEach(this::checkSource);
        } else if (arguments.get(Tokens.ARGS_BINDINGS) instanceof Map<?, ?> bindings) {
            checkValue(bindings.values());
        }
    }

    private void checkSource(Bytecode.Instruction source) {
        for (Object argument : source.getArguments()) {
            checkValue(argument);
            if (isMutating
                    && argument instanceof TraversalStrategyProxy<?> strategy
                    && strategy.getStrategyClass() == OptionsStrategy.class) {
                checkSharedOptions(strategy.getConfiguration());
            }
        }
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

    private void checkValue(@Nullable Object value) {
        checkValue(value, false);
    }

    /** {@code isInMap} tells whether {@code value} is part of a map, which may have been a plain object. */
    private void checkValue(@Nullable Object value, boolean isInMap) {
        switch (value) {
            // The source instruction of a child holds the value of Cardinality.single(value) and the like.
            case Bytecode child -> child.getInstructions().forEach(this::checkStep);
            case ConnectiveP<?> connective -> checkValue(connective.getPredicates());
            case NotP<?> negation -> checkValue(negation.negate());
            case P<?> predicate -> {
                if (predicate.getBiPredicate() instanceof Contains
                        && predicate.getValue() instanceof Collection<?> members) {
                    checkMembers(members);
                } else {
                    checkValue(predicate.getValue());
                }
            }
            case Bytecode.Binding<?> binding -> checkValue(binding.value());
            case TraversalStrategyProxy<?> strategy -> {
                Configuration options = strategy.getConfiguration();
                options.getKeys().forEachRemaining(name -> checkValue(options.getProperty(name)));
            }
            case BigDecimal number when overflowsDecimals -> DotNetValues.checkDecimal(number);
            case Duration _
            when dropsDays ->
                throw StratagraphException.invalidRequest(
                        "over GraphBinary, the Python driver sends a timedelta without its days; pass a number, such as its total_seconds(), or use GraphSON");
            case Byte number
            when hasUnsignedByte && number < 0 ->
                throw StratagraphException.invalidRequest(
                        "the driver sends the unsigned byte %d as the signed byte %d; pass an int16 in Go, or a short in .NET"
                                .formatted(Byte.toUnsignedInt(number), number));
            // The Go driver sends binary data, a []byte, as such a list, and reads it back unchanged.
            case List<?> items when hasUnsignedByte && items.stream().allMatch(Byte.class::isInstance) -> {}
            case Collection<?> items -> items.forEach(item -> checkValue(item, isInMap));
            case Map<?, ?> map -> checkMap(map, isInMap);
            case null, default -> {}
        }
    }

    /** Over GraphSON, {@code within(set)} arrives like {@code within([list])} from .NET, and like {@code within([set])} from JavaScript 3.8. */
    private void checkMembers(Collection<?> members) {
        Object onlyMember = members.size() == 1 ? members.iterator().next() : null;
        if (wrapsSetOperandAsList && onlyMember instanceof Collection) {
            throw StratagraphException.invalidRequest(
                    "over GraphSON, the .NET driver sends a HashSet or a LINQ query in Within() or Without() as one member; pass its ToList(), or use Eq() or Neq() to compare with one collection");
        }
        if (wrapsSetOperand && onlyMember instanceof Set) {
            throw StratagraphException.invalidRequest(
                    "over GraphSON, the JavaScript driver sends a Set in within() or without() as one member; pass an array, or use eq() or neq() to compare with one set");
        }
        members.forEach(this::checkValue);
    }

    private void checkStep(Bytecode.Instruction step) {
        isMutating |= Statement.MUTATING_STEPS.contains(step.getOperator());
        boolean takesProperties = PROPERTY_MAP_STEPS.contains(step.getOperator());
        for (Object argument : step.getArguments()) {
            if (takesProperties && argument instanceof Map<?, ?> properties) {
                checkValue(properties.values(), true);
            } else {
                checkValue(argument);
            }
            takesProperties &= !(argument instanceof String || argument instanceof T);
        }
        if (sendsFieldsAsMap) {
            EmptyMapMarker.markEmptyMatch(step);
        }
    }

    private void checkMap(Map<?, ?> map, boolean isInMap) {
        if (sendsFieldsAsMap && DRIVER_OBJECT_FIELDS.contains(map.keySet())) {
            throw StratagraphException.invalidRequest(
                    "the JavaScript driver sends a token or a traversal inside a plain object as the map of its fields; pass a Map in place of the object");
        }
        if ((sendsLongAsMap || (sendsFieldsAsMap && isInMap))
                && map.size() == 1
                && map.get("value") instanceof String text
                && INTEGER.matcher(text).matches()) {
            throw StratagraphException.invalidRequest(
                    "the JavaScript driver sends toLong() over GraphBinary, or inside a plain object, as the map {value: digits}; pass a number, a BigInt over GraphBinary or only Maps over GraphSON, or write such a map as a literal in a script");
        }
        if (sendsFieldsAsMap && hasFieldsOfBinaryValue(map)) {
            throw StratagraphException.invalidRequest(
                    "the JavaScript driver sends a typed array such as a Uint8Array, or a Buffer over GraphSON, as a map; pass a Buffer over GraphBinary, Base64 text or an array. For a map from 0, 1, ... to numbers, pass a Map with numbers as its keys");
        }
        checkValue(map.keySet(), true);
        checkValue(map.values(), true);
    }

    /** A {@code Buffer} arrives as the result of its {@code toJSON()}, and a typed array as the map from each index to its number. */
    private static boolean hasFieldsOfBinaryValue(Map<?, ?> map) {
        if (map.size() == 2 && "Buffer".equals(map.get("type")) && map.get("data") instanceof List) {
            return true;
        }
        return map.containsKey("0")
                && IntStream.range(0, map.size()).allMatch(index -> map.get(Integer.toString(index)) instanceof Number);
    }
}
