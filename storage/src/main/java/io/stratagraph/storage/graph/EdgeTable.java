package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes and validates the edge halves of one partition. Adding a half reads nothing, so its cost is independent of
 * the degree.
 *
 * <p>Invariant: at every snapshot, each outgoing half in a sorted list has its look-up key. Look-up keys are added
 * unversioned, so an older snapshot may also see some that lead to no edge.
 */
final class EdgeTable {
    private static final byte[] NO_VALUE = new byte[0];

    private final VersionedStore store;
    private final KeyLayout layout;
    private final NameDictionary names;
    private final EdgeFormat format;
    private final EdgeLayouts edgeLayouts;

    EdgeTable(VersionedStore store, KeyLayout layout, NameDictionary names, EdgeLayouts edgeLayouts) {
        this.store = store;
        this.layout = layout;
        this.names = names;
        this.format = new EdgeFormat(layout, names);
        this.edgeLayouts = edgeLayouts;
    }

    void add(Direction half, EdgeRecord edge, long timestamp) {
        insert(encodeInCurrentLayout(half, edge), timestamp);
    }

    void remove(Direction half, EdgeRecord edge, long timestamp) {
        StoredEntry entry = edgeLayouts.isMigrating(edge.key().label())
                ? findInAnyLayout(half, edge)
                : encodeInCurrentLayout(half, edge);
        if (entry != null) {
            delete(entry, timestamp);
        }
    }

    /** Returns the key that {@link #add} would write, or null if that takes a new name token. Changes nothing. */
    byte @Nullable [] findKey(Direction half, EdgeRecord edge) {
        return names.mayBeStored(edge.key().label())
                        && edge.properties().keySet().stream().allMatch(names::mayBeStored)
                ? encodeInCurrentLayout(half, edge).key()
                : null;
    }

    /** Moves a stored half to the list that the current layout prescribes, in all snapshots. */
    void migrate(StoredEntry stored) {
        byte[] key = stored.key();
        if (!edgeLayouts.isMigrating(format.getLabel(key))) {
            return;
        }
        StoredEntry expected = encodeInCurrentLayout(format.getHalf(key), format.decode(key, stored.value()));
        if (!Arrays.equals(key, expected.key())) {
            delete(stored, VersionedStore.UNVERSIONED);
            insert(expected, VersionedStore.UNVERSIONED);
            edgeLayouts.recordMove(key);
        }
    }

    boolean hasChangedSince(ReadCondition.Adjacency condition, long timestamp) {
        byte[] keyPrefix = layout.getGroupKey(KeySpace.of(condition.direction()), condition.vertex());
        if (condition.label() != null) {
            keyPrefix = KeyLayout.concatenate(keyPrefix, names.encode(condition.label()));
        }
        ElementId neighbor = condition.neighbor();
        return store.hasChangeAfter(
                keyPrefix,
                timestamp,
                change -> neighbor == null || neighbor.equals(format.getNeighbor(change.copyKey())));
    }

    private StoredEntry encodeInCurrentLayout(Direction half, EdgeRecord edge) {
        return format.encode(half, edge, edgeLayouts.getOrderProperty(edge.key().label()));
    }

    /** An earlier layout can only have sorted the edge by one of its own properties, or not at all. */
    private @Nullable StoredEntry findInAnyLayout(Direction half, EdgeRecord edge) {
        List<@Nullable String> orderProperties = new ArrayList<>();
        orderProperties.add(null);
        orderProperties.addAll(edge.properties().keySet());
        for (String orderProperty : orderProperties) {
            StoredEntry entry = format.encode(half, edge, orderProperty);
            if (store.getNewestWithoutCaching(entry.key()) != null) {
                return entry;
            }
        }
        return null;
    }

    private void insert(StoredEntry entry, long timestamp) {
        store.write(entry.key(), timestamp, null, entry.value(), null);
        byte[] lookupKey = format.getLookupKey(entry.key());
        if (lookupKey != null) {
            store.writeUnversioned(lookupKey, NO_VALUE);
        }
    }

    private void delete(StoredEntry entry, long timestamp) {
        store.write(entry.key(), timestamp, entry.value(), null, null);
        byte[] lookupKey = format.getLookupKey(entry.key());
        if (lookupKey != null && !hasParallelEdge(entry.key())) {
            // Older snapshots can still see a parallel edge that was removed at any timestamp applied so far.
            store.write(lookupKey, Math.max(timestamp, store.getMaxTimestamp()), NO_VALUE, null, null);
        }
    }

    private boolean hasParallelEdge(byte[] key) {
        byte[] keyPrefix = format.getParallelEdgePrefix(key);
        try (EntryCursor cursor = store.scanNewest(keyPrefix, KeyPrefixes.getPrefixEnd(keyPrefix), false)) {
            return cursor.next();
        }
    }
}
