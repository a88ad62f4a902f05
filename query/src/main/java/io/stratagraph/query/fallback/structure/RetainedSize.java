package io.stratagraph.query.fallback.structure;

import io.stratagraph.transaction.read.Page;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a query holds by walking its objects, each once. It follows the fields of TinkerPop's, the
 * fallback's and the model's classes, and the members of the JDK's collections. Any other object, such as the transaction
 * that belongs to another thread, is a leaf.
 */
final class RetainedSize {
    private static final List<String> WALKED_NAME_PREFIXES = List.of(
            "org.apache.tinkerpop.", "org.javatuples.", "io.stratagraph.query.fallback.", "io.stratagraph.model.");

    private static final int HEADER_BYTES = 8;
    private static final int REFERENCE_BYTES = 4;
    private static final int NUMBER_BYTES = 16;
    private static final int CONTAINER_BYTES = 40;
    private static final int LIST_SLOT_BYTES = 6;
    private static final int HASH_ENTRY_BYTES = 40;

    /** The default table of a hash map, which even one entry needs. */
    private static final int HASH_TABLE_BYTES = 80;

    /** An object's slots in {@code visited} and {@code pending}, while those grow. The next walk needs them again. */
    private static final int WALK_BYTES_PER_OBJECT = 24;

    /** A shorter string counts at each reference, which is cheaper than remembering it. */
    private static final int MIN_SHARED_STRING_LENGTH = 64;

    private static final int PROGRESS_INTERVAL = 4_096;

    /** {@code hasMembers} holds if a concrete class of the JDK stores the members, which no walked field leads to. */
    private record Layout(int byteCount, List<Field> references, boolean hasMembers) {}

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return computeLayout(type);
        }
    };

    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> pending = new ArrayDeque<>();
    private long byteCount;

    private RetainedSize() {}

    /** Measures what {@code root} refers to, and runs {@code progressListener} every few thousand objects. */
    static long measureBytes(Object root, Runnable progressListener) {
        RetainedSize size = new RetainedSize();
        size.addReference(root);
        for (long count = 1; !size.pending.isEmpty(); count++) {
            size.visitObject(size.pending.removeLast());
            if (count % PROGRESS_INTERVAL == 0) {
                progressListener.run();
            }
        }
        return size.byteCount + (long) WALK_BYTES_PER_OBJECT * size.visited.size();
    }

    private void addReference(@Nullable Object value) {
        if (value instanceof Long || value instanceof Integer || value instanceof Double) {
            byteCount += NUMBER_BYTES;
        } else if (value instanceof String text) {
            if (text.length() < MIN_SHARED_STRING_LENGTH || visited.add(text)) {
                byteCount += CONTAINER_BYTES + (long) text.length();
            }
        } else if (value != null && visited.add(value)) {
            pending.add(value);
        }
    }

    private void visitObject(Object value) {
        Layout layout = LAYOUTS.get(value.getClass());
        byteCount += layout.byteCount();
        try {
            for (Field field : layout.references()) {
                addReference(field.get(value));
            }
            if (layout.hasMembers()) {
                visitMembers(value);
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read a field of " + value.getClass(), e);
        } catch (ConcurrentModificationException _) {
            // A sublist whose list has changed. The query cannot read it either.
        }
    }

    private void visitMembers(Object value) {
        switch (value) {
            case Collection<?> items -> {
                byteCount += CONTAINER_BYTES
                        + (items instanceof Set
                                ? estimateHashBytes(items.size())
                                : (long) items.size() * LIST_SLOT_BYTES);
                items.forEach(this::addReference);
            }
            case Map<?, ?> map -> {
                byteCount += CONTAINER_BYTES + estimateHashBytes(map.size());
                map.forEach(this::addEntry);
            }
            case Map.Entry<?, ?> entry -> addEntry(entry.getKey(), entry.getValue());
            case Object[] items -> visitMembers(Arrays.asList(items));
            case byte[] bytes -> byteCount += bytes.length;
            case ByteBuffer bytes -> byteCount += CONTAINER_BYTES + (long) bytes.remaining();
            case BigInteger number -> byteCount += CONTAINER_BYTES + number.bitLength() / Byte.SIZE;
            case BigDecimal number -> visitMembers(number.unscaledValue());
            default -> byteCount += NUMBER_BYTES;
        }
    }

    private static long estimateHashBytes(int entryCount) {
        return entryCount == 0 ? 0 : HASH_TABLE_BYTES + (long) entryCount * HASH_ENTRY_BYTES;
    }

    private void addEntry(@Nullable Object key, @Nullable Object value) {
        addReference(key);
        addReference(value);
    }

    private static Layout computeLayout(Class<?> type) {
        int byteCount = HEADER_BYTES;
        List<Field> references = new ArrayList<>();
        Class<?> owner = type;
        for (; isWalked(owner); owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) {
                    continue;
                }
                byteCount += field.getType() == long.class ? Long.BYTES : REFERENCE_BYTES;
                if (!field.getType().isPrimitive()) {
                    field.setAccessible(true);
                    references.add(field);
                }
            }
        }
        boolean hasMembers = owner.isArray() || (owner != Object.class && !Modifier.isAbstract(owner.getModifiers()));
        return new Layout(Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES, List.copyOf(references), hasMembers);
    }

    private static boolean isWalked(Class<?> type) {
        return type == Page.class || WALKED_NAME_PREFIXES.stream().anyMatch(type.getName()::startsWith);
    }
}
