package io.stratagraph.front.plan;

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
record KeyDemand(boolean needsRecord, @Nullable List<String> keys) {
    static final KeyDemand NONE = new KeyDemand(false, List.of());
    static final KeyDemand LABEL = new KeyDemand(true, List.of());
    static final KeyDemand ALL = new KeyDemand(true, null);

    /** Returns the demand of a step such as {@code values}, for which no key means all keys. */
    static KeyDemand ofArguments(List<String> keys) {
        return keys.isEmpty() ? ALL : new KeyDemand(true, keys);
    }

    KeyDemand addKeys(List<String> additions) {
        if (keys == null) {
            return this;
        }
        Set<String> union = new LinkedHashSet<>(keys);
        union.addAll(additions);
        return new KeyDemand(true, List.copyOf(union));
    }
}
