package io.stratagraph.query.execution;

import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recently read records with their {@link VertexValue}s, for the steps after the one that read them, and charges
 * their memory. Many values can outlive their use, as in a {@code dedup}, so older records are dropped.
 */
final class RecordCache {
    private static final long MAX_RETAINED_BYTES = 4 << 20;
    /** The size of one read, in bytes, that {@link #getMaxReadSize} aims at. */
    private static final long TARGET_READ_BYTES = 2 << 20;
    /** The number of records per read until their size is known. */
    private static final int FIRST_READ_SIZE = 512;

    private final boolean isEnabled;
    private final LongConsumer memory;
    private final List<VertexValue> vertices = new ArrayList<>();
    private long retainedBytes;
    private long lastReadBytes;
    private int lastReadSize;

    /** A write transaction must disable the cache: it reads again, to see its own writes and to register the keys. */
    RecordCache(boolean isEnabled, LongConsumer memory) {
        this.isEnabled = isEnabled;
        this.memory = memory;
    }

    /** Returns how many records to read at once, judging by the size of the last ones. */
    int getMaxReadSize() {
        return lastReadSize == 0
                ? FIRST_READ_SIZE
                : Math.clamp(TARGET_READ_BYTES * lastReadSize / lastReadBytes, 1, TraverserBatch.MAX_SIZE);
    }

    /** Precedes the records of one read, which are all charged until the next read arrives. */
    void startRead() {
        if (retainedBytes > MAX_RETAINED_BYTES) {
            vertices.forEach(VertexValue::clearRecord);
            vertices.clear();
            memory.accept(-retainedBytes);
            retainedBytes = 0;
        }
        // One average record carries the estimate over a read that returns none.
        lastReadBytes /= Math.max(1, lastReadSize);
        lastReadSize = Math.min(1, lastReadSize);
    }

    /** Adds {@code record}, which was read with {@code keys}, or with all keys if that is null. */
    void addRecord(VertexValue vertex, VertexRecord record, @Nullable List<String> keys) {
        chargeRecord(record);
        if (isEnabled) {
            vertex.setRecord(record, keys);
            vertices.add(vertex);
        }
    }

    /** Like {@link #addRecord}, for a record that no later step needs. */
    void chargeRecord(VertexRecord record) {
        long byteCount = RecordSizes.estimateVertexBytes(record);
        lastReadBytes += byteCount;
        lastReadSize++;
        if (isEnabled) {
            retainedBytes += byteCount;
            memory.accept(byteCount);
        }
    }
}
