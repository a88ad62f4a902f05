package io.stratagraph.query.plan.value;

import io.stratagraph.model.value.CanonicalValues;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An unmodifiable result of {@code project} or {@code select}. All results of one step share their array of keys. */
public final class ProjectedMap extends AbstractMap<String, @Nullable Object> {
    /** Up to this size, comparing each key is faster than hashing. */
    private static final int MAX_SIZE = 8;

    private final String[] keys;
    private final @Nullable Object[] members;

    private ProjectedMap(String[] keys, @Nullable Object[] members) {
        this.keys = keys;
        this.members = members;
    }

    /** Returns the map from the distinct {@code keys}, which must never change, to those {@code values} that are not absent. */
    public static Map<String, @Nullable Object> createMap(String[] keys, @Nullable Object[] values) {
        if (keys.length <= MAX_SIZE && Values.areAllPresent(values)) {
            return new ProjectedMap(keys, values.clone());
        }
        Map<String, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(keys.length);
        for (int index = 0; index < keys.length; index++) {
            if (!Values.isAbsent(values[index])) {
                map.put(keys[index], values[index]);
            }
        }
        return map;
    }

    /** Returns the values without a copy. */
    @Nullable
    Object[] getMembers() {
        return members;
    }

    /** Returns the total length of the keys, which each encoded result repeats. */
    long getKeyLength() {
        long length = 0;
        for (String key : keys) {
            length += key.length();
        }
        return length;
    }

    boolean isCanonical() {
        for (Object member : members) {
            if (!(member instanceof ElementValue) && !CanonicalValues.isCanonical(member)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int size() {
        return keys.length;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return findIndex(key) >= 0;
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        return getOrDefault(key, null);
    }

    @Override
    public @Nullable Object getOrDefault(@Nullable Object key, @Nullable Object defaultValue) {
        int index = findIndex(key);
        return index < 0 ? defaultValue : members[index];
    }

    @Override
    public void forEach(BiConsumer<? super String, ? super @Nullable Object> action) {
        for (int index = 0; index < keys.length; index++) {
            action.accept(keys[index], members[index]);
        }
    }

    @Override
    public Set<Entry<String, @Nullable Object>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return keys.length;
            }

            @Override
            public Iterator<Entry<String, @Nullable Object>> iterator() {
                return new Iterator<>() {
                    private int index;

                    @Override
                    public boolean hasNext() {
                        return index < keys.length;
                    }

                    @Override
                    public Entry<String, @Nullable Object> next() {
                        if (!hasNext()) {
                            throw new NoSuchElementException();
                        }
                        return new SimpleImmutableEntry<>(keys[index], members[index++]);
                    }
                };
            }
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return (other instanceof ProjectedMap map && Arrays.equals(keys, map.keys))
                ? Arrays.equals(members, map.members)
                : super.equals(other);
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (int index = 0; index < keys.length; index++) {
            hash += keys[index].hashCode() ^ Objects.hashCode(members[index]);
        }
        return hash;
    }

    private int findIndex(@Nullable Object key) {
        int index = keys.length - 1;
        while (index >= 0 && !keys[index].equals(key)) {
            index--;
        }
        return index;
    }
}
