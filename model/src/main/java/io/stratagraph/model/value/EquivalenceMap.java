package io.stratagraph.model.value;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A map in which {@link CanonicalValues#areEquivalent equivalent} keys are one key. It keeps the representation that was
 * put first, and the iteration order of its backing map.
 */
public final class EquivalenceMap<V extends @Nullable Object> extends AbstractMap<@Nullable Object, V> {
    private final Map<@Nullable Object, V> entries;
    /** Maps a canonical form to the key that represents it in {@code entries}, where the two differ. */
    private final Map<@Nullable Object, @Nullable Object> representatives = new HashMap<>();

    /** Creates a map that iterates like a {@link HashMap}. */
    public EquivalenceMap() {
        this(new HashMap<>());
    }

    private EquivalenceMap(Map<@Nullable Object, V> entries) {
        this.entries = entries;
    }

    /** Returns a mutable, insertion-ordered set with the first of each group of equivalent {@code members}. */
    public static Set<@Nullable Object> createSet(Collection<?> members) {
        Set<@Nullable Object> set = Collections.newSetFromMap(new EquivalenceMap<Boolean>(new LinkedHashMap<>()));
        set.addAll(CanonicalValues.ignoreBulk(members));
        return set;
    }

    private @Nullable Object findRepresentative(@Nullable Object key) {
        Object canonicalKey = CanonicalValues.canonicalizeNullable(key);
        return representatives.getOrDefault(canonicalKey, canonicalKey);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return entries.containsKey(findRepresentative(key));
    }

    @Override
    public @Nullable V get(@Nullable Object key) {
        return entries.get(findRepresentative(key));
    }

    @Override
    public @Nullable V put(@Nullable Object key, V value) {
        Object representative = findRepresentative(key);
        if (Objects.equals(representative, key) || entries.containsKey(representative)) {
            return entries.put(representative, value);
        }
        representatives.put(CanonicalValues.canonicalizeNullable(key), key);
        return entries.put(key, value);
    }

    @Override
    public @Nullable V remove(@Nullable Object key) {
        return entries.remove(findRepresentative(key));
    }

    @Override
    public Set<Entry<@Nullable Object, V>> entrySet() {
        return entries.entrySet();
    }
}
