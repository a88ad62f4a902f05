package io.stratagraph.query.plan.cache;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The {@link PreparedScript}s of the most recent scripts of one lane. Confined to its loop. */
public final class PlanCache {
    /** Preparing costs three compilations, so a script must have recurred this often. */
    static final int FIRST_MISS_LIMIT = 8;

    static final int MAX_SCRIPT_COUNT = 128;
    private static final int MAX_SCRIPT_LENGTH = 4096;

    private static final class Entry {
        @Nullable
        PreparedScript prepared;

        /** The requests since the last one that matched, or since the last preparation. */
        long missCount;

        /** Doubles with each preparation, so a script that never matches wastes a vanishing share of its time. */
        long missLimit = FIRST_MISS_LIMIT;
    }

    private final SequencedMap<String, Entry> entries = new LinkedHashMap<>(2 * MAX_SCRIPT_COUNT, 0.75f, true);

    /** Returns the form of {@code script} that accepts {@code bindings}, or null if the caller must compile it. */
    public @Nullable PreparedScript findScript(String script, Map<String, ?> bindings) {
        if (script.length() > MAX_SCRIPT_LENGTH) {
            return null;
        }
        Entry entry = entries.computeIfAbsent(script, _ -> new Entry());
        if (entries.size() > MAX_SCRIPT_COUNT) {
            entries.pollFirstEntry();
        }
        if (entry.prepared == null || !entry.prepared.acceptsBindings(bindings)) {
            if (++entry.missCount < entry.missLimit) {
                return null;
            }
            entry.missLimit *= 2;
            entry.prepared = PreparedScript.tryPrepare(script, bindings);
        }
        entry.missCount = 0;
        return entry.prepared;
    }
}
