package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.StoredEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One unit that is being read from the state store, or that {@link LoadedKeys} keep in memory whatever the cache evicts. All
 * who need the unit meanwhile share it.
 *
 * <p>Invariant: {@link #value}, once set, is the newest state.
 */
final class UnitLoad {
    /** The value of a {@link UnitKind#EDGE} that exists. */
    private static final byte[] PRESENT = {1};

    private record Write(byte[] key, byte @Nullable [] value) {}

    final UnitLoads owner;
    final KeyLayout layout;
    final UnitKind kind;
    final byte[] key;

    /** The encoded labels that the first reader of a head needs. Their sorted lists are read with the same seek. */
    private final byte[][] labels;

    /** Those lists, once the load has finished, unless a write may have changed them. */
    final List<StoredEntry> sortedLists = new ArrayList<>();

    final List<LoadedKeys> waiters = new ArrayList<>(1);

    /** The unwritten changes of a head or list when the load was requested, if it may have any. */
    @Nullable
    StoreView unwritten;

    byte @Nullable [] value;
    int holderCount;
    boolean isStarted;

    /** The most urgent class in which the load is queued. */
    @Nullable
    WorkClass workClass;

    /** The writes since the load was requested, which the state store may or may not have. */
    private final List<Write> concurrentWrites = new ArrayList<>();

    UnitLoad(UnitLoads owner, KeyLayout layout, UnitKind kind, byte[] key, byte[][] labels) {
        this.owner = owner;
        this.layout = layout;
        this.kind = kind;
        this.key = key;
        this.labels = labels;
    }

    /** Reads {@code loads} on any thread, with one look-up call and one iterator. */
    static byte[][] readAll(KeyValueReader disk, List<UnitLoad> loads) {
        List<byte[]> valueKeys = new ArrayList<>(loads.size());
        for (UnitLoad load : loads) {
            if (!load.kind.hasLists()) {
                valueKeys.add(load.key);
            }
        }
        Iterator<byte @Nullable []> storedValues = disk.getAll(valueKeys);
        byte[][] values = new byte[loads.size()][];
        try (KeyValueIterator iterator = valueKeys.size() == loads.size() ? null : disk.scanPrefixes()) {
            AdjacencyHeadLoader heads = iterator == null ? null : new AdjacencyHeadLoader(iterator);
            for (int index = 0; index < values.length; index++) {
                UnitLoad load = loads.get(index);
                values[index] = load.kind.hasLists()
                        ? load.readLists(Objects.requireNonNull(heads))
                        : load.toLoadedForm(storedValues.next());
            }
        }
        return values;
    }

    /** Converts the stored value of a unit without lists. */
    byte[] toLoadedForm(byte @Nullable [] stored) {
        if (stored == null || kind == UnitKind.WHOLE_ROW) {
            return Slice.emptyIfNull(stored);
        }
        if (kind == UnitKind.EDGE) {
            return PRESENT;
        }
        return layout.isVertexKey(key) ? RowStub.toCachedForm(stored) : stored;
    }

    /** Takes a result of {@link #readAll}, and returns the newest state. Repeating a write that it already has is harmless. */
    byte[] finish(byte[] loaded) {
        value = loaded;
        if (!concurrentWrites.isEmpty()) {
            sortedLists.clear();
        }
        concurrentWrites.forEach(write -> applyWrite(write.key, write.value));
        concurrentWrites.clear();
        return Objects.requireNonNull(value);
    }

    void applyWrite(byte[] writtenKey, byte @Nullable [] after) {
        if (value == null) {
            if (!kind.hasLists()) {
                concurrentWrites.clear();
            }
            concurrentWrites.add(new Write(writtenKey, after));
        } else if (!kind.hasLists()) {
            value = toLoadedForm(after);
        } else {
            ByteWriter updated = new ByteWriter();
            if (AdjacencyHead.applyChange(
                    updated, kind, Slice.of(value), writtenKey, layout.getUnitLength(key), after)) {
                value = updated.toByteArray();
            }
        }
    }

    private byte[] readLists(AdjacencyHeadLoader heads) {
        heads.start(key, unwritten);
        return kind == UnitKind.LIST
                ? heads.loadList(key, layout.getUnitLength(key))
                : heads.loadHead(
                        key,
                        listKey -> NameDictionary.isAcceptedAt(listKey.array(), listKey.offset(), labels)
                                && EdgeFormat.readOrderType(listKey.newReader()) != OrderType.NONE,
                        sortedLists);
    }
}
