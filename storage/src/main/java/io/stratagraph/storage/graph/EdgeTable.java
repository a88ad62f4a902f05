package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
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

    /** Applies the consecutive removals from {@code startIndex} on together, and returns the index after them. */
    int removeAll(List<Mutation> mutations, int startIndex, long timestamp) {
        NewestView view = store.createNewestView();
        List<StoredEntry> entries = new ArrayList<>();
        int index = startIndex;
        for (;
                index < mutations.size()
                        && mutations.get(index) instanceof Mutation.RemoveEdge(Direction half, EdgeRecord edge);
                index++) {
            StoredEntry entry = edgeLayouts.isMigrating(edge.key().label())
                    ? findInAnyLayout(view, half, edge)
                    : encodeInCurrentLayout(half, edge);
            if (entry != null) {
                entries.add(entry);
            }
        }
        deleteAll(entries, timestamp);
        return index;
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
            deleteAll(List.of(stored), VersionedStore.UNVERSIONED);
            insert(expected, VersionedStore.UNVERSIONED);
            edgeLayouts.recordMove(key);
        }
    }

    /**
     * Returns whether an edge that {@code condition} covers changed after {@code timestamp}. {@code changedNeighbors} lets
     * the conditions of one validation share the traversal of a key prefix.
     */
    boolean hasChangedSince(
            ReadCondition.Adjacency condition, long timestamp, Map<ByteBuffer, Set<ElementId>> changedNeighbors) {
        byte[] groupKey = getGroupKey(condition);
        byte[][] labels = encodeLabel(condition);
        ElementId neighbor = condition.neighbor();
        if (neighbor == null || !store.mayHaveChangeAfter(layout.getHeader(groupKey), timestamp)) {
            return store.hasChangeAfter(groupKey, labels, timestamp, change -> true);
        }
        byte[] keyPrefix = labels.length == 0 ? groupKey : KeyLayout.concatenate(groupKey, labels[0]);
        Set<ElementId> neighbors = changedNeighbors.computeIfAbsent(
                ByteBuffer.wrap(keyPrefix), _ -> findChangedNeighbors(groupKey, labels, timestamp));
        return neighbors == null || neighbors.contains(neighbor);
    }

    /** See {@link GraphStore#hasEdgeChangedSince}. */
    boolean hasEdgeChangedSince(ReadCondition.Adjacency condition, long timestamp, Predicate<EdgeRecord> isRelevant) {
        return store.hasChangeAfter(getGroupKey(condition), encodeLabel(condition), timestamp, change -> {
            byte[] after = change.copyAfter();
            EdgeRecord edge = format.decode(
                    change.copyKey(), after != null ? after : Objects.requireNonNull(change.copyBefore()));
            return condition.covers(condition.direction(), edge.key()) && isRelevant.test(edge);
        });
    }

    private byte[] getGroupKey(ReadCondition.Adjacency condition) {
        return layout.getGroupKey(KeySpace.of(condition.direction()), condition.vertex());
    }

    private byte[][] encodeLabel(ReadCondition.Adjacency condition) {
        return condition.label() == null ? VersionedStore.ALL_LABELS : new byte[][] {names.encode(condition.label())};
    }

    /** Returns null if the history after {@code timestamp} was collected. */
    private @Nullable Set<ElementId> findChangedNeighbors(byte[] groupKey, byte[][] labels, long timestamp) {
        Set<ElementId> neighbors = new HashSet<>();
        boolean isCollected = store.hasChangeAfter(groupKey, labels, timestamp, change -> {
            neighbors.add(format.getNeighbor(change.copyKey()));
            return false;
        });
        return isCollected ? null : neighbors;
    }

    private StoredEntry encodeInCurrentLayout(Direction half, EdgeRecord edge) {
        return format.encode(half, edge, edgeLayouts.getOrderProperty(edge.key().label()));
    }

    /** An earlier layout can only have sorted the edge by one of its own properties, or not at all. */
    private @Nullable StoredEntry findInAnyLayout(NewestView view, Direction half, EdgeRecord edge) {
        List<@Nullable String> orderProperties = new ArrayList<>();
        orderProperties.add(null);
        orderProperties.addAll(edge.properties().keySet());
        for (String orderProperty : orderProperties) {
            StoredEntry entry = format.encode(half, edge, orderProperty);
            if (view.containsKey(entry.key())) {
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

    /** Deletes the halves, and then each of their look-up keys that no parallel edge needs. */
    private void deleteAll(List<StoredEntry> entries, long timestamp) {
        for (StoredEntry entry : entries) {
            store.write(entry.key(), timestamp, entry.value(), null, null);
        }
        NewestView view = store.createNewestView();
        Set<ByteBuffer> checkedKeys = new HashSet<>();
        for (StoredEntry entry : entries) {
            byte[] lookupKey = format.getLookupKey(entry.key());
            if (lookupKey != null
                    && checkedKeys.add(ByteBuffer.wrap(lookupKey))
                    && !view.containsPrefix(format.getParallelEdgePrefix(entry.key()))) {
                // Older snapshots can still see a parallel edge that was removed at any timestamp applied so far.
                store.write(lookupKey, Math.max(timestamp, store.getMaxTimestamp()), NO_VALUE, null, null);
            }
        }
    }
}
