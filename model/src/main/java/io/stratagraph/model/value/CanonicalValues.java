package io.stratagraph.model.value;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedProperty;
import org.jspecify.annotations.Nullable;

/**
 * Maps the representations of one value to one of them: a date to its {@link OffsetDateTime} in UTC, -0.0 to 0.0, and a
 * decimal to its form without trailing zeros, also inside collections, maps, paths and properties.
 *
 * <p>Two values are <em>equivalent</em>, as {@code dedup()} and the keys of {@code group()} require, exactly if their
 * canonical forms are {@link Object#equals equal}. Unlike {@link GremlinValues#areEqual equality}, equivalence promotes no
 * number (1 differs from 1L), and holds between NaN and NaN.
 *
 * <p>A canonical form is for comparison only. A client gets the value as it was written.
 */
public final class CanonicalValues {
    private static final Double NEGATIVE_DOUBLE_ZERO = -0.0;
    private static final Float NEGATIVE_FLOAT_ZERO = -0.0f;
    private static final long MIN_UTC_EPOCH_SECOND = LocalDateTime.MIN.toEpochSecond(ZoneOffset.UTC);
    private static final long MAX_UTC_EPOCH_SECOND = LocalDateTime.MAX.toEpochSecond(ZoneOffset.UTC);

    /** A class outside TinkerPop whose {@code equals} compares its members. */
    public interface Composite {
        List<Object> getMembers();

        Composite withMembers(List<Object> members);
    }

    private CanonicalValues() {}

    public static boolean areEquivalent(@Nullable Object left, @Nullable Object right) {
        return Objects.equals(canonicalizeNullable(left), canonicalizeNullable(right));
    }

    /** Returns {@code members} without the repetitions that a {@link BulkSet} stores as counts. */
    public static Collection<?> ignoreBulk(Collection<?> members) {
        return members instanceof BulkSet<?> bulkSet ? bulkSet.asBulk().keySet() : members;
    }

    /** Returns the canonical form of {@code value}, which is {@code value} itself if that is canonical. */
    public static Object canonicalize(Object value) {
        return isCanonical(value) ? value : mapScalars(value, CanonicalValues::canonicalizeScalar);
    }

    /** Like {@link #canonicalize}; null is canonical. */
    public static @Nullable Object canonicalizeNullable(@Nullable Object value) {
        return value == null ? null : canonicalize(value);
    }

    /** Allocates no copy. The common classes precede the interfaces, whose type checks cost more. */
    public static boolean isCanonical(@Nullable Object value) {
        if (value == null || value instanceof String || value instanceof Long || value instanceof Integer) {
            return true;
        }
        if (value instanceof ArrayList<?> members) {
            for (int index = 0; index < members.size(); index++) {
                if (!isCanonical(members.get(index))) {
                    return false;
                }
            }
            return true;
        }
        return switch (value) {
            case Double number -> !number.equals(NEGATIVE_DOUBLE_ZERO);
            case Float number -> !number.equals(NEGATIVE_FLOAT_ZERO);
            case BigDecimal number ->
                number.scale() == number.stripTrailingZeros().scale();
            case OffsetDateTime dateTime -> dateTime.getOffset().equals(findCanonicalOffset(dateTime));
            case Date _ -> false;
            case Element _ -> true;
            case Collection<?> members -> areCanonical(ignoreBulk(members));
            case Map<?, ?> map -> areCanonical(map.keySet()) && areCanonical(map.values());
            case Map.Entry<?, ?> entry -> isCanonical(entry.getKey()) && isCanonical(entry.getValue());
            case Path path -> areCanonical(path.objects());
            case Property<?> property -> !property.isPresent() || isCanonical(property.value());
            case Composite composite -> areCanonical(composite.getMembers());
            default -> true;
        };
    }

    private static boolean areCanonical(Collection<?> values) {
        for (Object value : values) {
            if (!isCanonical(value)) {
                return false;
            }
        }
        return true;
    }

    /** Returns UTC, or the nearest offset that keeps the first and last hours of the supported years in range. */
    private static ZoneOffset findCanonicalOffset(OffsetDateTime dateTime) {
        long epochSecond = dateTime.toEpochSecond();
        long excess = Math.clamp(epochSecond, MIN_UTC_EPOCH_SECOND, MAX_UTC_EPOCH_SECOND) - epochSecond;
        return excess == 0 ? ZoneOffset.UTC : ZoneOffset.ofTotalSeconds((int) excess);
    }

    private static Object canonicalizeScalar(Object value) {
        // Adding positive zero changes only negative zero.
        return switch (value) {
            case Double number -> Double.valueOf(number + 0.0);
            case Float number -> Float.valueOf(number + 0.0f);
            case BigDecimal number -> number.stripTrailingZeros();
            case OffsetDateTime dateTime -> dateTime.withOffsetSameInstant(findCanonicalOffset(dateTime));
            case Date date -> Dates.toOffsetDateTime(date);
            default -> value;
        };
    }

    /** Returns a deep copy of {@code value} in which {@code function} has replaced each non-null value without members. */
    public static Object mapScalars(Object value, UnaryOperator<Object> function) {
        return switch (value) {
            case Element _ -> function.apply(value);
            case BulkSet<?> members -> {
                BulkSet<@Nullable Object> copy = new BulkSet<>();
                members.forEach((member, bulk) -> copy.add(mapMember(member, function), bulk));
                yield copy;
            }
            case Collection<?> members -> {
                Collection<@Nullable Object> copy = members instanceof Set ? new LinkedHashSet<>() : new ArrayList<>();
                members.forEach(member -> copy.add(mapMember(member, function)));
                yield copy;
            }
            case Map<?, ?> map -> {
                Map<@Nullable Object, @Nullable Object> copy = new LinkedHashMap<>();
                map.forEach((key, member) -> copy.put(mapMember(key, function), mapMember(member, function)));
                yield copy;
            }
            case Map.Entry<?, ?> entry ->
                new AbstractMap.SimpleImmutableEntry<@Nullable Object, @Nullable Object>(
                        mapMember(entry.getKey(), function), mapMember(entry.getValue(), function));
            case Path path -> {
                Path copy = new ExactPath();
                path.forEach((member, labels) -> copy.extend(mapMember(member, function), labels));
                yield copy;
            }
            case Property<?> property
            when property.isPresent() -> new DetachedProperty<>(property.key(), mapScalars(property.value(), function));
            case Composite composite ->
                composite.withMembers(composite.getMembers().stream()
                        .map(member -> mapScalars(member, function))
                        .toList());
            default -> function.apply(value);
        };
    }

    private static @Nullable Object mapMember(@Nullable Object member, UnaryOperator<Object> function) {
        return member == null ? null : mapScalars(member, function);
    }
}
