package io.stratagraph.storage.graph;

import io.stratagraph.runtime.WriteBatch;
import java.util.List;

/** The changes of a {@link GraphStore} that the state store lacked at one moment. Immutable; any thread may use it. */
public final class DirtyState {
    private final List<Slice> records;
    private final long endAddress;
    private final long appendedBytes;
    private final byte[] headerKey;
    private final byte[] header;

    DirtyState(List<Slice> records, long endAddress, long appendedBytes, byte[] headerKey, byte[] header) {
        this.records = records;
        this.endAddress = endAddress;
        this.appendedBytes = appendedBytes;
        this.headerKey = headerKey;
        this.header = header;
    }

    /** Adds the changes to {@code batch}, which the caller writes atomically with its own state. */
    public void writeTo(WriteBatch batch) {
        for (Slice slice : records) {
            for (int offset = slice.offset(); offset < slice.offset() + slice.length(); ) {
                Change change = new Change(slice.array(), offset);
                byte[] value = change.copyAfter();
                if (value == null) {
                    batch.delete(change.copyKey());
                } else {
                    batch.put(change.copyKey(), value);
                }
                offset += change.getLength();
            }
        }
        batch.put(headerKey, header);
    }

    long getEndAddress() {
        return endAddress;
    }

    long getAppendedBytes() {
        return appendedBytes;
    }
}
