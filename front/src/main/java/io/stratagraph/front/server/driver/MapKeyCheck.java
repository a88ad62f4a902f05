package io.stratagraph.front.server.driver;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.Dates;
import io.stratagraph.query.plan.value.EncodedVertex;
import io.stratagraph.query.plan.value.VertexMap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * Refuses results with a map of which the client would silently lose an entry, because two keys that Gremlin keeps apart,
 * such as {@code 1} and {@code 1L}, are one key in JSON or in the client's language.
 */
public final class MapKeyCheck {
    /** Gives equal results for the keys that the client does not distinguish, and leaves a string unchanged. */
    private final UnaryOperator<Object> keyConversion;

    private MapKeyCheck(UnaryOperator<Object> keyConversion) {
        this.keyConversion = keyConversion;
    }

    public static void checkForPlainJson(@Nullable List<?> results) {
        new MapKeyCheck(MapKeyCheck::toJsonName).checkResults(results);
    }

    /** Returns the member name of the map key {@code key} in plain JSON. */
    public static String toJsonName(Object key) {
        return switch (key) {
            case Date date -> Dates.toOffsetDateTime(date).toString();
            case ByteBuffer bytes ->
                StandardCharsets.US_ASCII
                        .decode(Base64.getEncoder().encode(bytes.duplicate()))
                        .toString();
            default -> key.toString();
        };
    }

    /** Checks results in GraphBinary or, without {@code isBinary}, in typed GraphSON. */
    static void checkForDriver(@Nullable List<?> results, DriverProfile driver, boolean isBinary) {
        UnaryOperator<Object> keyConversion = switch (driver.language()) {
            case JAVASCRIPT -> key -> toJavaScriptKey(key, driver, isBinary);
            case PYTHON -> key -> toPythonKey(key, driver, isBinary);
            case GO -> key -> toGoKey(key, driver);
            case DOTNET -> key -> toDotNetKey(key, driver);
            case JAVA, UNKNOWN -> null;
        };
        if (keyConversion != null) {
            new MapKeyCheck(keyConversion).checkResults(results);
        }
    }

    private static Object toJavaScriptKey(Object key, DriverProfile driver, boolean isBinary) {
        return switch (key) {
            case Long number when driver.roundsLong(number) -> isBinary ? BigInteger.valueOf(number) : key.toString();
            case BigInteger number when isBinary -> number;
            case BigDecimal _, Duration _ when isBinary -> key.toString();
            case BigInteger number when !DriverProfile.isSafeInteger(number) -> key.toString();
            case Number number -> toDouble(number, isBinary) + 0.0; // The sum turns -0.0 into 0.0.
            case UUID _, Character _ -> key.toString();
            default -> key;
        };
    }

    private static Object toPythonKey(@Nullable Object key, DriverProfile driver, boolean isBinary) {
        return switch (key) {
            case null -> Optional.empty();
            case Boolean flag -> flag ? BigDecimal.ONE : BigDecimal.ZERO;
            case Float _, Double _ -> {
                double number = toDouble((Number) key, isBinary);
                yield Double.isFinite(number) ? new BigDecimal(number).stripTrailingZeros() : (Object) number;
            }
            case Number number -> new BigDecimal(number.toString()).stripTrailingZeros();
            case Character _ -> key.toString();
            case OffsetDateTime date ->
                driver.readsOffsetDateTime() ? date.toInstant().truncatedTo(ChronoUnit.MICROS) : WireDates.toDate(date);
            case Map<?, ?> map -> toPythonKey(map.entrySet(), driver, isBinary);
            case Map.Entry<?, ?> entry ->
                toPythonKey(Arrays.asList(entry.getKey(), entry.getValue()), driver, isBinary);
            case Collection<?> items -> {
                List<Object> keys = items.stream()
                        .map(item -> toPythonKey(item, driver, isBinary))
                        .toList();
                yield items instanceof Set ? Set.copyOf(keys) : keys;
            }
            default -> key;
        };
    }

    /** A slice cannot be a key in Go, so the driver uses its text. */
    private static Object toGoKey(@Nullable Object key, DriverProfile driver) {
        return switch (key) {
            case null -> "<nil>";
            case OffsetDateTime date when !driver.readsOffsetDateTime() -> WireDates.toDate(date);
            case List<?> items ->
                items.stream()
                        .map(item -> toGoKey(item, driver))
                        .map(item ->
                                item instanceof Number ? item.toString().replaceFirst("\\.0$", "") : toJsonName(item))
                        .collect(Collectors.joining(" ", "[", "]"));
            default -> key;
        };
    }

    /** Both date types become a {@code DateTimeOffset}, which compares instants in units of 100 ns. */
    private static Object toDotNetKey(Object key, DriverProfile driver) {
        if (key instanceof BigDecimal number) {
            return DotNetValues.roundDecimal(number).stripTrailingZeros();
        }
        if (!Dates.isDate(key)) {
            return key;
        }
        Instant instant = Dates.toInstant(key);
        int resolutionNanos = driver.readsOffsetDateTime() ? 100 : 1_000_000;
        return Instant.ofEpochSecond(instant.getEpochSecond(), instant.getNano() - instant.getNano() % resolutionNanos);
    }

    /** GraphSON carries the shortest decimal form of a float, and GraphBinary its bits. */
    private static double toDouble(Number number, boolean isBinary) {
        return isBinary ? number.doubleValue() : Double.parseDouble(number.toString());
    }

    private void checkResults(@Nullable List<?> results) {
        for (Object result : results == null ? List.of() : results) {
            if (result instanceof VertexMap map ? mayConfuseTokens(map) : !(result instanceof EncodedVertex)) {
                ResultParts.forEachPart(result, this::checkPart);
            }
        }
    }

    /** The other keys are strings, and no value has a map. */
    private static boolean mayConfuseTokens(VertexMap map) {
        return map.hasTokens()
                && (map.getProperties().containsKey(T.id.name())
                        || map.getProperties().containsKey(T.label.name()));
    }

    private void checkPart(Object part) {
        // A tree is written as a list of pairs.
        if (part instanceof Map<?, ?> map && map.size() > 1 && !(map instanceof Tree)) {
            checkKeys(map.keySet());
        }
    }

    private void checkKeys(Set<?> keys) {
        if (keys.stream().allMatch(String.class::isInstance)) {
            return;
        }
        Map<Object, Object> keysByClientKey = HashMap.newHashMap(keys.size());
        for (Object key : keys) {
            Object other = key == null ? null : keysByClientKey.put(keyConversion.apply(key), key);
            if (other != null) {
                throw StratagraphException.invalidRequest(
                        ("a map in the results has the distinct keys %s and %s, which this client would read as one; "
                                        + "return its entries with unfold(), or convert the keys to one type, as with asString()")
                                .formatted(describeKey(other), describeKey(key)));
            }
        }
    }

    private static String describeKey(Object key) {
        Class<?> type = key instanceof Enum<?> token ? token.getDeclaringClass() : key.getClass();
        return "%s (%s)".formatted(key, type.getSimpleName());
    }
}
