package io.stratagraph.storage.graph;

import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The changes of a {@link GraphStore} that the state store lacked at one moment. Any thread may use it until it is marked written. */
public final class DirtyState {
    /** A key's header has up to 5 bits of its space and 32 of its hash, which leaves these of a positive {@code long} for an index. */
    private static final int INDEX_BITS = 26;

    private final List<Slice> records;
    private final long endAddress;
    private final long appendedBytes;

    /** The graph's header and the {@link UnwrittenRows}, which override the records. */
    private final NavigableMap<byte[], byte @Nullable []> entries;

    private final LookupKeyWriter lookupKeys;
    private final LabelWriter labels;

    DirtyState(
            List<Slice> records,
            long endAddress,
            long appendedBytes,
            NavigableMap<byte[], byte @Nullable []> entries,
            LookupKeyWriter lookupKeys,
            LabelWriter labels) {
        this.records = records;
        this.endAddress = endAddress;
        this.appendedBytes = appendedBytes;
        this.entries = entries;
        this.lookupKeys = lookupKeys;
        this.labels = labels;
    }

    /**
     * Adds the newest change of each key to {@code batch}, which the caller writes atomically with its own state. Keys
     * are added in order, because RocksDB then starts each insertion near the previous one.
     */
    public void writeTo(WriteBatch batch) {
        List<Change> changes = sortByKey(listChanges(), lookupKeys.layout());
        List<Change> newestChanges = new ArrayList<>(changes.size());
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (index + 1 == changes.size() || Change.compareKeys(change, changes.get(index + 1)) != 0) {
                change.writeTo(batch);
                newestChanges.add(change);
            }
        }
        lookupKeys.writeTo(batch, newestChanges);
        labels.writeTo(batch, changes, entries);
        entries.forEach((key, value) -> batch.put(key, Objects.requireNonNull(value)));
    }

    /** See {@link StoredMetadata#readFirstUncountedKey}. Valid after {@link #writeTo}. */
    byte[] getFirstUncountedKey() {
        return labels.getFirstUncountedKey();
    }

    private List<Change> listChanges() {
        List<Change> changes = new ArrayList<>();
        for (Slice slice : records) {
            for (int offset = slice.offset(); offset < slice.offset() + slice.length(); ) {
                changes.add(new Change(slice.array(), offset));
                offset += changes.getLast().getLength();
            }
        }
        return changes;
    }

    /** A stable sort. It orders the headers as numbers, which reads no record, and compares whole keys only within a header. */
    private static List<Change> sortByKey(List<Change> changes, KeyLayout layout) {
        long[] sortKeys = new long[Objects.checkIndex(changes.size(), 1 << INDEX_BITS)];
        Arrays.setAll(sortKeys, index -> changes.get(index).getKeyHeader(layout) << INDEX_BITS | index);
        Arrays.sort(sortKeys);
        Change[] sorted = new Change[sortKeys.length];
        Arrays.setAll(sorted, index -> changes.get((int) sortKeys[index] & ((1 << INDEX_BITS) - 1)));
        for (int startIndex = 0, endIndex = 1; endIndex <= sorted.length; endIndex++) {
            if (endIndex == sorted.length || sortKeys[endIndex] >>> INDEX_BITS != sortKeys[startIndex] >>> INDEX_BITS) {
                Arrays.sort(sorted, startIndex, endIndex, Change::compareKeys);
                startIndex = endIndex;
            }
        }
        return Arrays.asList(sorted);
    }

    long getEndAddress() {
        return endAddress;
    }

    long getAppendedBytes() {
        return appendedBytes;
    }
}
