package io.stratagraph.raft.wal;

import io.stratagraph.raft.core.LogEntry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A suffix of one group's log in a ring buffer. */
final class EntryCache {
    private @Nullable LogEntry[] ring = new LogEntry[64];
    private long firstIndex;
    private int count;
    private long byteCount;

    /** Returns the lowest cached index, or {@link Long#MAX_VALUE} if the cache is empty. */
    long getFirstIndex() {
        return count == 0 ? Long.MAX_VALUE : firstIndex;
    }

    long getByteCount() {
        return byteCount;
    }

    LogEntry get(long index) {
        return Objects.requireNonNull(ring[(int) index & (ring.length - 1)]);
    }

    /** Adds the entry at {@code index}, which follows the last cached one unless the cache is empty. */
    void append(long index, LogEntry entry) {
        if (count == 0) {
            firstIndex = index;
        } else if (count == ring.length) {
            @Nullable LogEntry[] larger = new LogEntry[2 * count];
            for (long moved = firstIndex; moved < index; moved++) {
                larger[(int) moved & (larger.length - 1)] = get(moved);
            }
            ring = larger;
        }
        ring[(int) index & (ring.length - 1)] = entry;
        count++;
        byteCount += entry.getByteCount();
    }

    void removeThrough(long index) {
        while (count > 0 && firstIndex <= index) {
            remove(firstIndex++);
        }
    }

    void truncateAfter(long index) {
        while (count > 0 && firstIndex + count - 1 > index) {
            remove(firstIndex + count - 1);
        }
    }

    private void remove(long index) {
        byteCount -= get(index).getByteCount();
        ring[(int) index & (ring.length - 1)] = null;
        count--;
    }
}
