package io.stratagraph.query.plan.value;

import static io.stratagraph.model.graph.RecordSizes.EDGE_BYTES;
import static io.stratagraph.model.graph.RecordSizes.ENTRY_BYTES;
import static io.stratagraph.model.graph.RecordSizes.SCALAR_BYTES;
import static io.stratagraph.model.graph.RecordSizes.VERTEX_BYTES;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.ExactPath;
import io.stratagraph.query.language.QueryLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/** Conversions and measurements of the values of traversers. */
public final class Values {
    /** The lack of a result. Null is a value in Gremlin. */
    public static final Object ABSENT = new Object();

    private static final int MAX_NESTING_DEPTH = 500;
    /** A value whose members are shared can be exponentially larger to compare or to encode than it is in memory. */
    private static final long MAX_VALUE_BYTES = 1L << 30;

    private Values() {}

    public static boolean isAbsent(@Nullable Object value) {
        return ABSENT.equals(value);
    }

    public static boolean areAllPresent(@Nullable Object[] operands) {
        for (Object operand : operands) {
            if (isAbsent(operand)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the path of {@code objects}, without step labels. */
    public static Path createPath(Collection<?> objects) {
        Path path = new ExactPath();
        objects.forEach(object -> path.extend(object, Set.of()));
        return path;
    }

    /** Returns {@code value} as a {@code type}, or throws an error that names {@code step}. */
    public static <V> V castValue(@Nullable Object value, Class<? extends V> type, String step) {
        if (value == null || !type.isInstance(value)) {
            throw new EvaluationException("%s takes type=%s, not type=%s"
                    .formatted(step, getTypeName(type), value == null ? null : getTypeName(value.getClass())));
        }
        return type.cast(value);
    }

    private static String getTypeName(Class<?> type) {
        String name = type.getSimpleName();
        return ElementValue.class.isAssignableFrom(type) ? name.replace("Value", "") : name;
    }

    /** Returns the form in which {@code dedup}, {@code group} and {@code simplePath} compare {@code value}. */
    public static @Nullable Object canonicalize(@Nullable Object value) {
        return (value instanceof ElementValue || (value instanceof ProjectedMap map && map.isCanonical()))
                ? value
                : CanonicalValues.canonicalizeNullable(value);
    }

    /** Returns the items that {@code unfold} and the steps with {@code Scope.local} take from {@code value}. */
    public static Collection<?> getItems(@Nullable Object value) {
        return switch (value) {
            case Collection<?> items -> items;
            case Map<?, ?> map -> map.entrySet();
            case Path path -> path.objects();
            case null, default -> IteratorUtils.asList(value);
        };
    }

    /** Returns at most {@code count} items from index {@code low} on. A value without items is its own result. */
    public static @Nullable Object sliceItems(@Nullable Object value, long low, long count) {
        if (value instanceof Map<?, ?> map) {
            Map<Object, Object> slice = new LinkedHashMap<>();
            map.entrySet().stream()
                    .skip(low)
                    .limit(count)
                    .forEach(entry -> slice.put(entry.getKey(), entry.getValue()));
            return slice;
        }
        if (!(value instanceof Iterable)) {
            return value;
        }
        Collection<Object> slice = value instanceof Set ? new LinkedHashSet<>() : new ArrayList<>();
        getItems(value).stream().skip(low).limit(count).forEach(slice::add);
        return slice;
    }

    /** Returns the work units of a function that visits the direct members of {@code value}. */
    public static int estimateWork(@Nullable Object value) {
        // A side effect is hashed, and its size takes a pass over its members.
        if (value instanceof ElementValue
                || value instanceof Number
                || (value instanceof BulkSet<?> members
                        && members.getAllContainedElementsClass() == VertexValue.class)) {
            return 1;
        }
        if (value instanceof BulkSet<?> members) {
            return 1 + members.uniqueSize();
        }
        return 1
                + (value instanceof Collection<?> items
                        ? items.size()
                        : value instanceof Map<?, ?> map ? map.size() : 0);
    }

    /** Returns the approximate heap size of {@code value} if it shared nothing, and refuses one past the limits. */
    public static long estimateBytes(@Nullable Object value) {
        return estimateBytes(value, 0, false);
    }

    /** Like {@link #estimateBytes}, but counts each repetition in a {@link BulkSet}, since an encoder may write them all. */
    public static long estimateExpandedBytes(@Nullable Object value) {
        return estimateBytes(value, 0, true);
    }

    /** Records that the memory of the edges in {@code value} is charged until the query ends, so that it counts once. */
    public static void markCharged(@Nullable Object value) {
        if (value instanceof EdgeValue edge) {
            edge.markCharged();
        } else if (!(value instanceof Number || value instanceof VertexMap) && value instanceof Map<?, ?> map) {
            map.forEach((_, member) -> markCharged(member));
        }
    }

    private static long estimateBytes(@Nullable Object value, int depth, boolean expandsBulks) {
        if (value instanceof VertexValue || value instanceof ElementId) {
            return VERTEX_BYTES;
        }
        if (value instanceof EdgeValue edge) {
            return edge.estimateBytes();
        }
        if (value instanceof Number) {
            return SCALAR_BYTES;
        }
        if (value instanceof String text) {
            return ENTRY_BYTES + (long) text.length();
        }
        if (depth > MAX_NESTING_DEPTH) {
            throw QueryLimits.newLimitError("nesting levels in a result", MAX_NESTING_DEPTH);
        }
        if (value instanceof EncodedVertex vertex) {
            return EDGE_BYTES + vertex.getProperties().estimateBytes();
        }
        if (value instanceof VertexMap map) {
            return map.estimateBytes();
        }
        if (value instanceof ProjectedMap map) {
            long byteCount = ENTRY_BYTES + map.getKeyLength();
            for (Object member : map.getMembers()) {
                byteCount = checkSize(byteCount + estimateBytes(member, depth + 1, expandsBulks));
            }
            return byteCount;
        }
        if (value instanceof ArrayList<?> items) {
            // An iterator's calls are not inlined here, since all kinds of collection share them.
            long byteCount = ENTRY_BYTES;
            for (int index = 0; index < items.size(); index++) {
                byteCount = checkSize(byteCount + estimateBytes(items.get(index), depth + 1, expandsBulks));
            }
            return byteCount;
        }
        if (value instanceof HashMap<?, ?> map) {
            return sumEntryBytes(map, depth + 1, expandsBulks);
        }
        if (value instanceof Enum || value instanceof Boolean) {
            return SCALAR_BYTES;
        }
        return switch (value) {
            case Traverser<?> traverser -> estimateBytes(traverser.get(), depth, expandsBulks);
            case Property<?> property -> ENTRY_BYTES + estimateBytes(property.value(), depth, expandsBulks);
            case Element element ->
                EDGE_BYTES + sumBytes(IteratorUtils.list(element.properties()), depth, expandsBulks);
            case byte[] bytes -> ENTRY_BYTES + (long) bytes.length;
            case ByteBuffer bytes -> ENTRY_BYTES + (long) bytes.remaining();
            case Collection<?> items ->
                sumBytes(expandsBulks ? items : CanonicalValues.ignoreBulk(items), depth + 1, expandsBulks);
            case Map<?, ?> map -> sumEntryBytes(map, depth + 1, expandsBulks);
            case Path path -> sumBytes(path.objects(), depth + 1, expandsBulks) + (long) ENTRY_BYTES * path.size();
            case Map.Entry<?, ?> entry ->
                estimateBytes(entry.getKey(), depth + 1, expandsBulks)
                        + estimateBytes(entry.getValue(), depth + 1, expandsBulks);
            case null, default -> SCALAR_BYTES;
        };
    }

    private static long sumBytes(Collection<?> items, int depth, boolean expandsBulks) {
        long byteCount = ENTRY_BYTES;
        for (Object item : items) {
            byteCount = checkSize(byteCount + estimateBytes(item, depth, expandsBulks));
        }
        return byteCount;
    }

    private static long sumEntryBytes(Map<?, ?> map, int depth, boolean expandsBulks) {
        long byteCount = ENTRY_BYTES;
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            byteCount = checkSize(byteCount
                    + estimateBytes(entry.getKey(), depth, expandsBulks)
                    + estimateBytes(entry.getValue(), depth, expandsBulks));
        }
        return byteCount;
    }

    private static long checkSize(long byteCount) {
        if (byteCount > MAX_VALUE_BYTES) {
            throw QueryLimits.newLimitError("bytes of memory in one value", MAX_VALUE_BYTES);
        }
        return byteCount;
    }
}
