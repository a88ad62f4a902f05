package io.stratagraph.query.execution;

import io.stratagraph.model.IdSet;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys that a {@code dedup} has passed. Each set is created at its first use, for {@code expectedCount} keys. */
final class SeenKeys {
    private @Nullable IdSet ids;
    private @Nullable Set<Object> values;

    /** Returns the vertices of a scope with one invocation. */
    IdSet getIds(int expectedCount) {
        if (ids == null) {
            ids = new IdSet(expectedCount);
        }
        return ids;
    }

    /** Returns all other keys. */
    Set<Object> getValues(int expectedCount, boolean holdsIds) {
        if (values == null) {
            // Open addressing allocates nothing per key, but compares keys at every probe.
            values = holdsIds
                    ? new ObjectOpenHashSet<>(expectedCount, Hash.FAST_LOAD_FACTOR)
                    : HashSet.newHashSet(expectedCount);
        }
        return values;
    }
}
