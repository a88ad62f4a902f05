package io.stratagraph.model.value;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of values whose {@link GremlinValues#isWithin} takes constant time. Thread-safe.
 *
 * <p>Gremlin rounds when it compares numbers of different types, so equality is not transitive and has no single hash. A member
 * is therefore hashed at the lower of its own precision and that of the tested value, in one table per tested precision. The
 * hash only selects candidates, and {@link GremlinValues#areEqual} decides.
 */
public final class HashedValues extends AbstractList<@Nullable Object> implements RandomAccess {
    private static final int MAX_SCANNED_SIZE = 8;

    private enum Precision {
        EXACT,
        DOUBLE,
        FLOAT;

        private static final List<Precision> ALL = List.of(values());

        static Precision of(@Nullable Object value) {
            if (value instanceof Float) {
                return FLOAT;
            }
            return value instanceof Number && !GremlinValues.isIntegral(value) ? DOUBLE : EXACT;
        }
    }

    /** Chains of member indexes plus one; 0 ends a chain. */
    private record Table(int[] heads, int[] links) {}

    private final @Nullable Object[] members;
    private final AtomicReferenceArray<@Nullable Table> tables = new AtomicReferenceArray<>(Precision.ALL.size());

    private HashedValues(Collection<?> members) {
        this.members = members.toArray();
    }

    /** Returns an equivalent operand of {@code within()} for many tests. */
    public static Collection<?> of(Collection<?> members) {
        return members instanceof HashedValues || members.size() <= MAX_SCANNED_SIZE
                ? members
                : new HashedValues(CanonicalValues.ignoreBulk(members));
    }

    @Override
    public @Nullable Object get(int index) {
        return members[index];
    }

    @Override
    public int size() {
        return members.length;
    }

    boolean containsEqualValue(@Nullable Object value) {
        Precision tested = Precision.of(value);
        Table table = getTable(tested);
        int lastOrdinal = value instanceof Number ? Precision.FLOAT.ordinal() : tested.ordinal();
        for (int ordinal = tested.ordinal(); ordinal <= lastOrdinal; ordinal++) {
            int bucket = getBucket(value, Precision.ALL.get(ordinal), table.heads.length);
            for (int link = table.heads[bucket]; link != 0; link = table.links[link - 1]) {
                if (GremlinValues.areEqual(value, members[link - 1])) {
                    return true;
                }
            }
        }
        return false;
    }

    private Table getTable(Precision tested) {
        Table table = tables.get(tested.ordinal());
        if (table == null) {
            table = new Table(new int[4 * members.length], new int[members.length]);
            for (int index = 0; index < members.length; index++) {
                Precision own = Precision.of(members[index]);
                int bucket = getBucket(members[index], own.compareTo(tested) > 0 ? own : tested, table.heads.length);
                table.links[index] = table.heads[bucket];
                table.heads[bucket] = index + 1;
            }
            tables.set(tested.ordinal(), table);
        }
        return table;
    }

    private static int getBucket(@Nullable Object value, Precision precision, int bucketCount) {
        long hash = computeHash(value, precision);
        return (int) Math.unsignedMultiplyHigh((hash ^ (hash >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L, bucketCount);
    }

    /** Adding positive zero changes only negative zero. Values with members share one hash. */
    private static long computeHash(@Nullable Object value, Precision precision) {
        return switch (value) {
            case Number number ->
                switch (precision) {
                    case EXACT -> number.longValue();
                    case DOUBLE -> Double.doubleToLongBits(number.doubleValue() + 0.0);
                    case FLOAT -> Float.floatToIntBits(number.floatValue() + 0.0f);
                };
            case String _, Boolean _, Character _, UUID _, Duration _, OffsetDateTime _, Date _ ->
                Objects.hashCode(CanonicalValues.canonicalizeNullable(value));
            case null, default -> 0;
        };
    }
}
