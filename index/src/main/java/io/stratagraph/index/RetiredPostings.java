package io.stratagraph.index;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.index.KeyRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The recently retired postings of one index, in memory and in the order of their arrival. A search needs only those
 * retired after its snapshot, which are the last few, so the others cost it nothing however hot their vertices are.
 *
 * <p>Invariant: every posting retired at a timestamp above {@code watermark} is present.
 */
final class RetiredPostings {
    private static final long RETENTION = Timestamps.fromMillis(60_000);
    private static final int CHUNK_BYTES = 2048;
    private static final int TYPICAL_ENTRY_BYTES = 64;

    /** Packed entries of a timestamp and a posting. */
    private static final class Chunk {
        final ByteWriter entries = new ByteWriter(CHUNK_BYTES + TYPICAL_ENTRY_BYTES);
        /** At least every timestamp in this chunk and in all before it. */
        long maxTimestamp;
    }

    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private final long maxByteCount;
    private long byteCount;
    private long watermark;
    private long maxTimestamp;

    RetiredPostings(long watermark, long maxByteCount) {
        this.watermark = watermark;
        this.maxTimestamp = watermark;
        this.maxByteCount = maxByteCount;
    }

    void add(byte[] posting, long timestamp) {
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        if (chunks.isEmpty() || chunks.getLast().entries.getSize() >= CHUNK_BYTES) {
            collect(maxByteCount);
            chunks.add(new Chunk());
        }
        Chunk chunk = chunks.getLast();
        int startSize = chunk.entries.getSize();
        chunk.entries.writeLong(timestamp);
        chunk.entries.writeBytes(posting);
        chunk.maxTimestamp = maxTimestamp;
        byteCount += chunk.entries.getSize() - startSize;
    }

    /** Visits the postings within {@code bounds} that were retired after {@code timestamp}, which must not be below the watermark. */
    void forEachRetiredAfter(long timestamp, KeyRange bounds, Consumer<byte[]> visitor) {
        for (Chunk chunk : chunks.reversed()) {
            if (chunk.maxTimestamp <= timestamp) {
                return;
            }
            byte[] bytes = chunk.entries.getBuffer();
            for (ByteReader reader = new ByteReader(bytes, 0, chunk.entries.getSize()); reader.hasRemaining(); ) {
                boolean isLater = reader.readLong() > timestamp;
                int start = reader.skip(reader.readVarInt());
                int end = reader.getPosition();
                if (isLater
                        && Arrays.compareUnsigned(bytes, start, end, bounds.from(), 0, bounds.from().length) >= 0
                        && Arrays.compareUnsigned(bytes, start, end, bounds.to(), 0, bounds.to().length) < 0) {
                    visitor.accept(Arrays.copyOfRange(bytes, start, end));
                }
            }
        }
    }

    /** Returns the lowest snapshot that can be served. */
    long getWatermark() {
        return watermark;
    }

    /** Returns the watermark that applies after a restart, which loses all entries. */
    long getWatermarkAfterRestart() {
        return maxTimestamp;
    }

    void raiseWatermark(long timestamp) {
        watermark = Math.max(watermark, timestamp);
        maxTimestamp = Math.max(maxTimestamp, timestamp);
    }

    long getByteCount() {
        return byteCount;
    }

    /** Drops the entries that have left the retention, and the oldest ones beyond {@code keptByteCount}. */
    void collect(long keptByteCount) {
        while (!chunks.isEmpty()
                && (byteCount > keptByteCount || chunks.getFirst().maxTimestamp < maxTimestamp - RETENTION)) {
            Chunk oldest = chunks.remove();
            byteCount -= oldest.entries.getSize();
            raiseWatermark(oldest.maxTimestamp);
        }
    }
}
