package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the reads of one {@link ReadBatch} at a time. Not thread-safe. */
public final class ReadBatchEncoder {
    private static final int MAX_RETAINED_BYTES = 16 << 10;

    /** Bounds the search for an earlier value. A batch with more distinct values repeats the further ones. */
    private static final int MAX_DISTINCT_COUNT = 16;

    private final long[] timestamps = new long[MAX_DISTINCT_COUNT];
    private final int[] timestampReadIndexes = new int[MAX_DISTINCT_COUNT];
    private final byte[][] templates = new byte[MAX_DISTINCT_COUNT][];
    private final int[] templateReadIndexes = new int[MAX_DISTINCT_COUNT];
    private ByteWriter writer = new ByteWriter();
    private int timestampCount;
    private int templateCount;
    private int readCount;

    /** Those of the previous read, if {@code readCount > 0}. Most reads repeat them, and then load none of the arrays above. */
    private long lastTimestamp;

    private byte @Nullable [] lastTemplate;

    /** Starts a read. {@code keyCount} calls of {@link #writeKey} must follow. */
    @SuppressWarnings("ReferenceEquality") // An equal template in another array is found by the search.
    public void writeRead(long readTimestamp, byte[] template, int keyCount) {
        if (readCount > 0 && readTimestamp == lastTimestamp) {
            writer.writeVarInt(1);
        } else {
            writeTimestamp(readTimestamp);
        }
        if (template == lastTemplate) {
            writer.writeVarInt(1);
        } else {
            writeTemplate(template);
        }
        lastTimestamp = readTimestamp;
        lastTemplate = template;
        writer.writeVarInt(keyCount);
        readCount++;
    }

    /** Writes an {@link ElementId} or a {@link ClaimKey}. */
    public void writeKey(Object key) {
        if (key instanceof ElementId id) {
            id.writeTo(writer);
        } else {
            ClaimKey.CODEC.encode(writer, (ClaimKey) key);
        }
    }

    /** Writes the id at {@code index} of {@code ids}. */
    public void writeId(IdList ids, int index) {
        ids.writeTo(index, writer);
    }

    /** Returns the reads that were written, and starts the next batch. */
    public byte[] takeReads() {
        byte[] reads = writer.toByteArray();
        writer.truncate(0);
        if (reads.length > MAX_RETAINED_BYTES) {
            writer = new ByteWriter();
            Arrays.fill(templates, null);
        }
        timestampCount = 0;
        templateCount = 0;
        readCount = 0;
        lastTemplate = null;
        return reads;
    }

    private void writeTimestamp(long timestamp) {
        for (int index = timestampCount - 1; index >= 0; index--) {
            if (timestamps[index] == timestamp) {
                writer.writeVarInt(readCount - timestampReadIndexes[index]);
                return;
            }
        }
        if (timestampCount < MAX_DISTINCT_COUNT) {
            timestamps[timestampCount] = timestamp;
            timestampReadIndexes[timestampCount++] = readCount;
        }
        writer.writeVarInt(ReadBatch.LITERAL);
        writer.writeLong(timestamp);
    }

    private void writeTemplate(byte[] template) {
        for (int index = templateCount - 1; index >= 0; index--) {
            if (Arrays.equals(templates[index], template)) {
                writer.writeVarInt(readCount - templateReadIndexes[index]);
                return;
            }
        }
        if (templateCount < MAX_DISTINCT_COUNT) {
            templates[templateCount] = template;
            templateReadIndexes[templateCount++] = readCount;
        }
        writer.writeVarInt(ReadBatch.LITERAL);
        writer.writeBytes(template);
    }
}
