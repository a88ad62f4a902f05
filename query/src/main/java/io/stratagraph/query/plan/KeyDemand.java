package io.stratagraph.query.plan;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What later steps will read from an element, so that an earlier read can return it in the same round trip.
 *
 * @param needsRecord false if they need neither the label nor a property
 * @param keys the property keys; null for all
 */
public record KeyDemand(boolean needsRecord, @Nullable List<String> keys) {
    public static final KeyDemand NONE = new KeyDemand(false, List.of());
    public static final KeyDemand LABEL = new KeyDemand(true, List.of());
    public static final KeyDemand ALL = new KeyDemand(true, null);

    public boolean includesKey(String key) {
        return keys == null || keys.contains(key);
    }

    public KeyDemand addDemand(KeyDemand other) {
        if (!needsRecord || other.keys == null) {
            return other;
        }
        if (keys == null || !other.needsRecord) {
            return this;
        }
        Set<String> union = new LinkedHashSet<>(keys);
        union.addAll(other.keys);
        return new KeyDemand(true, List.copyOf(union));
    }
}
