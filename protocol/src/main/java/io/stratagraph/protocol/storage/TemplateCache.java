package io.stratagraph.protocol.storage;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a value for each short template of a {@link ReadBatch}. Templates that contain a request's own arguments never
 * recur, so the cache is emptied when it is full, and the few that do recur are then computed once more. Not thread-safe.
 */
public final class TemplateCache<K, V> {
    static final int MAX_ENTRY_COUNT = 1024;

    private static final int MAX_TEMPLATE_BYTES = 256;

    private final Map<K, V> entries = new HashMap<>();

    public @Nullable V find(K key) {
        return entries.get(key);
    }

    public void put(K key, V value, int templateBytes) {
        if (templateBytes > MAX_TEMPLATE_BYTES) {
            return;
        }
        if (entries.size() == MAX_ENTRY_COUNT) {
            clear();
        }
        entries.put(key, value);
    }

    void clear() {
        entries.clear();
    }
}
