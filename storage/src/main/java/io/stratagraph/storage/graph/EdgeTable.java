package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.StoredEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes and validates the edge halves of one partition. Adding or removing a half reads nothing, so its cost is independent
 * of the degree. Only a removal during a migration must look for the half's key.
 */
final class EdgeTable {
    private static final int MAX_PRELOADED_KEY_COUNT = 256;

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
        List<StoredEntry> entries = new ArrayList<>();
        int index = startIndex;
        for (;
                index < mutations.size()
                        && mutations.get(index) instanceof Mutation.RemoveEdge(Direction half, EdgeRecord edge);
                index++) {
            StoredEntry entry = edgeLayouts.isMigrating(edge.key().label())
                    ? findInAnyLayout(half, edge)
                    : encodeInCurrentLayout(half, edge);
            if (entry != null) {
                entries.add(entry);
            }
        }
        entries.forEach(entry -> delete(entry, timestamp));
        return index;
    }

    /** Returns the key that {@link #add} would write, or null if that takes a new name token. Changes nothing. */
    byte @Nullable [] findKey(Direction half, EdgeRecord edge) {
        StoredEntry entry = findEntry(half, edge);
        return entry == null ? null : entry.key();
    }

    /** See {@link EdgeFormat#writeListKey}. Changes nothing. */
    void writeListKey(ByteWriter writer, EdgeRecord edge) {
        format.writeListKey(
                writer, edge, edgeLayouts.getOrderProperty(edge.key().label()));
    }

    /** Like {@link #findKey}, with the value. */
    @Nullable
    StoredEntry findEntry(Direction half, EdgeRecord edge) {
        return mayBeStored(edge) ? encodeInCurrentLayout(half, edge) : null;
    }

    /** Returns the first of the keys whose existence applying {@code removal} tests. Changes nothing. */
    List<byte[]> findTestedKeys(Mutation.RemoveEdge removal) {
        EdgeRecord edge = removal.edge();
        return edgeLayouts.isMigrating(edge.key().label()) && mayBeStored(edge)
                ? EdgeFormat.listOrderProperties(edge).stream()
                        .limit(MAX_PRELOADED_KEY_COUNT)
                        .map(orderProperty -> format.encodeKey(removal.half(), edge, orderProperty))
                        .toList()
                : List.of();
    }

    private boolean mayBeStored(EdgeRecord edge) {
        for (String key : edge.properties().keySet()) {
            if (!names.mayBeStored(key)) {
                return false;
            }
        }
        return names.mayBeStored(edge.key().label());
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

    /**
     * Returns whether an edge that {@code condition} covers changed after {@code timestamp}. {@code changedNeighbors} lets
     * the conditions of one validation share the traversal of a key prefix.
     */
    boolean hasChangedSince(
            ReadCondition.Adjacency condition, long timestamp, Map<ByteBuffer, Set<ElementId>> changedNeighbors) {
        byte[] unitKey = getUnitKey(condition);
        byte[][] labels = encodeLabel(condition);
        ElementId neighbor = condition.neighbor();
        if (neighbor == null || !store.mayHaveChangeAfter(layout.getHeader(unitKey), timestamp)) {
            return store.hasChangeAfter(unitKey, labels, timestamp, change -> true);
        }
        byte[] keyPrefix = labels.length == 0 ? unitKey : KeyLayout.concatenate(unitKey, labels[0]);
        Set<ElementId> neighbors = changedNeighbors.computeIfAbsent(
                ByteBuffer.wrap(keyPrefix), _ -> collectChanges(unitKey, labels, timestamp, format::getNeighbor));
        return neighbors == null || neighbors.contains(neighbor);
    }

    /** Like the other overload, for one edge half. The conditions of one list share its entry in {@code changedEdges}. */
    boolean hasChangedSince(
            ReadCondition.EdgeHalf condition, long timestamp, Map<ReadCondition.Adjacency, Set<EdgeKey>> changedEdges) {
        EdgeKey edge = condition.edge();
        Set<EdgeKey> changed = changedEdges.computeIfAbsent(
                new ReadCondition.Adjacency(edge.getVertex(condition.half()), condition.half(), edge.label(), null),
                list -> collectChanges(
                        getUnitKey(list),
                        encodeLabel(list),
                        timestamp,
                        key -> format.decode(key, Slice.EMPTY.array()).key()));
        return changed == null || changed.contains(edge);
    }

    /** See {@link GraphStore#hasEdgeChangedSince}. */
    boolean hasEdgeChangedSince(ReadCondition.Adjacency condition, long timestamp, Predicate<EdgeRecord> isRelevant) {
        return store.hasChangeAfter(getUnitKey(condition), encodeLabel(condition), timestamp, change -> {
            byte[] after = change.copyAfter();
            EdgeRecord edge = format.decode(
                    change.copyKey(), after != null ? after : Objects.requireNonNull(change.copyBefore()));
            return condition.covers(condition.direction(), edge.key()) && isRelevant.test(edge);
        });
    }

    private byte[] getUnitKey(ReadCondition.Adjacency condition) {
        return layout.getUnitKey(KeySpace.of(condition.direction()), condition.vertex());
    }

    private byte[][] encodeLabel(ReadCondition.Adjacency condition) {
        return condition.label() == null ? VersionedStore.ALL_LABELS : new byte[][] {names.encode(condition.label())};
    }

    /** Returns null if the history after {@code timestamp} was collected. */
    private <T> @Nullable Set<T> collectChanges(
            byte[] unitKey, byte[][] labels, long timestamp, Function<byte[], T> keyDecoder) {
        Set<T> changes = new HashSet<>();
        boolean isCollected = store.hasChangeAfter(unitKey, labels, timestamp, change -> {
            changes.add(keyDecoder.apply(change.copyKey()));
            return false;
        });
        return isCollected ? null : changes;
    }

    private StoredEntry encodeInCurrentLayout(Direction half, EdgeRecord edge) {
        return format.encode(half, edge, edgeLayouts.getOrderProperty(edge.key().label()));
    }

    /** An earlier layout can only have sorted the edge by one of its own properties, or not at all. */
    private @Nullable StoredEntry findInAnyLayout(Direction half, EdgeRecord edge) {
        for (String orderProperty : EdgeFormat.listOrderProperties(edge)) {
            if (store.containsEdge(format.encodeKey(half, edge, orderProperty))) {
                return format.encode(half, edge, orderProperty);
            }
        }
        return null;
    }

    private void insert(StoredEntry entry, long timestamp) {
        store.write(entry.key(), timestamp, null, entry.value(), null);
    }

    private void delete(StoredEntry entry, long timestamp) {
        store.write(entry.key(), timestamp, entry.value(), null, null);
    }
}
