package io.stratagraph.index;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.index.KeyRange;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The recently retired postings of one index, in memory and in chunks by their arrival. A search needs only those
 * retired after its snapshot, so older chunks cost it nothing however hot their vertices are. Each chunk is sorted, because a search
 * that has waited must not cost much more than a prompt one; see journal/bugs/index/search-overload.md.
 *
 * <p>Invariant: every posting retired at a timestamp above {@code watermark} is present.
 */
final class RetiredPostings {
    private static final long RETENTION = Timestamps.fromMillis(60_000);
    private static final int MIN_CHUNK_BYTES = 2048;
    private static final int MAX_CHUNK_BYTES = 16_384;
    private static final int MIN_CHUNKS_PER_BUDGET = 64;

    /** Packed entries of a timestamp and a posting. */
    private static final class Chunk {
        private final ByteWriter entries = new ByteWriter(MIN_CHUNK_BYTES);
        /** The offsets of the entries, in the order of their postings. */
        private final CharArrayList offsets = new CharArrayList();
        /** At least every timestamp in this chunk and in all before it. */
        long maxTimestamp;

        void addEntry(byte[] posting, long timestamp) {
            offsets.add(findFirstIndex(posting), (char) entries.getSize());
            entries.writeLong(timestamp);
            entries.writeBytes(posting);
        }

        void forEachRetiredAfter(long timestamp, KeyRange bounds, Consumer<byte[]> visitor) {
            int endIndex = findFirstIndex(bounds.to());
            for (int index = findFirstIndex(bounds.from()); index < endIndex; index++) {
                ByteReader reader = openEntry(index);
                if (reader.readLong() > timestamp) {
                    visitor.accept(reader.readBytes());
                }
            }
        }

        int getByteCount() {
            return entries.getSize() + offsets.size() * Character.BYTES;
        }

        /** Returns the number of postings below {@code key}. */
        private int findFirstIndex(byte[] key) {
            int low = 0;
            int high = offsets.size();
            while (low < high) {
                int middle = (low + high) >>> 1;
                ByteReader reader = openEntry(middle);
                reader.skip(Long.BYTES);
                int start = reader.skip(reader.readVarInt());
                if (Arrays.compareUnsigned(entries.getBuffer(), start, reader.getPosition(), key, 0, key.length) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        private ByteReader openEntry(int index) {
            int offset = offsets.getChar(index);
            return new ByteReader(entries.getBuffer(), offset, entries.getSize() - offset);
        }
    }

    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private final long maxByteCount;
    private final int chunkBytes;
    private long byteCount;
    private long watermark;
    private long maxTimestamp;

    RetiredPostings(long watermark, long maxByteCount) {
        this.watermark = watermark;
        this.maxTimestamp = watermark;
        this.maxByteCount = maxByteCount;
        this.chunkBytes = Math.clamp(maxByteCount / MIN_CHUNKS_PER_BUDGET, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }

    void add(byte[] posting, long timestamp) {
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        if (chunks.isEmpty() || chunks.getLast().getByteCount() >= chunkBytes) {
            collect(maxByteCount);
            chunks.add(new Chunk());
        }
        Chunk chunk = chunks.getLast();
        int startSize = chunk.getByteCount();
        chunk.addEntry(posting, timestamp);
        chunk.maxTimestamp = maxTimestamp;
        byteCount += chunk.getByteCount() - startSize;
    }

    /** Visits the postings within {@code bounds} that were retired after {@code timestamp}, which must not be below the watermark. */
    void forEachRetiredAfter(long timestamp, KeyRange bounds, Consumer<byte[]> visitor) {
        for (Chunk chunk : chunks.reversed()) {
            if (chunk.maxTimestamp <= timestamp) {
                return;
            }
            chunk.forEachRetiredAfter(timestamp, bounds, visitor);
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
            byteCount -= oldest.getByteCount();
            raiseWatermark(oldest.maxTimestamp);
        }
    }
}
