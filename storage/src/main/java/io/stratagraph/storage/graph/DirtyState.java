package io.stratagraph.storage.graph;

import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The changes of a {@link GraphStore} that the state store lacked at one moment. Any thread may use it until it is marked written. */
public final class DirtyState {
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
        List<Change> changes = new ArrayList<>();
        for (Slice slice : records) {
            for (int offset = slice.offset(); offset < slice.offset() + slice.length(); ) {
                changes.add(new Change(slice.array(), offset));
                offset += changes.getLast().getLength();
            }
        }
        changes.sort(Change::compareKeys);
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

    long getEndAddress() {
        return endAddress;
    }

    long getAppendedBytes() {
        return appendedBytes;
    }
}
