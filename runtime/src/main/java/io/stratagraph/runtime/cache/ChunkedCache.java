package io.stratagraph.runtime.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.CacheTable.Insertion;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Caches keys and values of any length in a {@link CacheTable}, so that small and large ones compete for the same memory.
 *
 * <p>A key and value that exceed one entry are stored as numbered chunks. The key's own entry is then marked and holds a {@link
 * Chunks}; a long key is represented there by its hash. The key is absent once its own entry is evicted, or a
 * chunk is and the value has no copy among the {@link AssembledValues}.
 */
public final class ChunkedCache {
    /** Callers use the namespaces above this one. */
    public static final int CHUNK_NAMESPACE = 0;

    /** Below the limit of a single entry, since smaller entries fill the buckets more evenly. */
    private static final int CHUNK_BYTES = 448;

    private static final int MAX_CHUNK_COUNT = 256;

    /** One in this many uses of a value reads its chunks despite a copy, which keeps them from being evicted. */
    private static final int USES_PER_CHUNK_READ = 17;

    /**
     * The chunks hold the value and then the key, and are numbered from the end, so that an insertion changes none of those after
     * it: a new edge is usually the first of its list. No {@code serialNumber} is used for two keys.
     */
    private record Chunks(long serialNumber, int valueLength, int keyLength) {
        static Chunks decode(Slice encoded) {
            ByteReader reader = encoded.newReader();
            return new Chunks(reader.readLong(), reader.readInt(), reader.readInt());
        }

        Slice encode() {
            ByteWriter writer = new ByteWriter(2 * Long.BYTES);
            writer.writeLong(serialNumber);
            writer.writeInt(valueLength);
            writer.writeInt(keyLength);
            return Slice.of(writer);
        }

        int getCount() {
            return Math.ceilDiv(valueLength + keyLength, CHUNK_BYTES);
        }

        /** Returns the part of {@code contents}, a value and its key, that {@code chunk} holds. */
        static Slice getPart(byte[] contents, int chunk) {
            int end = contents.length - chunk * CHUNK_BYTES;
            int start = Math.max(0, end - CHUNK_BYTES);
            return new Slice(contents, start, end - start);
        }

        Slice createKey(int chunk) {
            return encodeKey(serialNumber * MAX_CHUNK_COUNT + chunk);
        }
    }

    private final CacheTable table;
    private final AssembledValues assembled;
    private final long[] chunkHashes = new long[MAX_CHUNK_COUNT];
    private long nextSerialNumber;
    private long chunkedUseCount;

    public ChunkedCache(EventLoop loop, long capacityBytes) {
        table = new CacheTable(loop, capacityBytes);
        assembled = new AssembledValues(capacityBytes);
    }

    /** Returns the table for batched look-ups, in which a marked entry is not the key's value, and for its fill level. */
    public CacheTable getTable() {
        return table;
    }

    /** Returns the value of {@code key}, or null. With {@code isUse}, the look-up delays the key's eviction. */
    @Nullable
    public Slice get(int namespace, Slice key, boolean isUse) {
        long address = table.find(namespace, toTableKey(namespace, key));
        if (address == CacheTable.ABSENT) {
            return null;
        }
        if (isUse) {
            table.recordUse(address);
        }
        if (!table.isMarked(address)) {
            return key.length() <= CacheTable.MAX_KEY_BYTES ? table.getValue(address) : null;
        }
        Slice value = readChunks(Chunks.decode(table.getValue(address)), key, isUse);
        if (value == null) {
            remove(namespace, key);
        }
        return value;
    }

    /** May return true for a key that has lost a chunk, until a {@link #get} notices that. */
    public boolean contains(int namespace, Slice key) {
        return table.find(namespace, toTableKey(namespace, key)) != CacheTable.ABSENT;
    }

    /** Sets the value of {@code key}. Otherwise removes the key and returns false. {@code value} is not part of this cache. */
    public boolean put(int namespace, Slice key, Slice value, Insertion insertion) {
        Slice tableKey = toTableKey(namespace, key);
        long address = table.find(namespace, tableKey);
        Chunks oldChunks = findChunks(address);
        if (key.length() <= CacheTable.MAX_KEY_BYTES && value.length() <= CacheTable.MAX_VALUE_BYTES) {
            boolean isStored = table.put(address, namespace, tableKey, value, false, insertion);
            removeChunks(oldChunks, 0);
            return isStored;
        }
        Chunks chunks = new Chunks(
                oldChunks == null ? nextSerialNumber++ : oldChunks.serialNumber, value.length(), key.length());
        if (chunks.getCount() > MAX_CHUNK_COUNT) {
            remove(namespace, key);
            return false;
        }
        if (!table.put(address, namespace, tableKey, chunks.encode(), true, insertion)) {
            return false;
        }
        byte[] oldContents = assembled.findCopy(chunks.serialNumber);
        removeChunks(oldChunks, chunks.getCount());
        byte[] contents =
                Arrays.copyOfRange(value.array(), value.offset(), value.offset() + value.length() + key.length());
        System.arraycopy(key.array(), key.offset(), contents, value.length(), key.length());
        int firstChunk = oldContents == null ? 0 : countEqualChunks(oldContents, contents);
        prefetchChunks(chunks, firstChunk);
        for (int chunk = firstChunk; chunk < chunks.getCount(); chunk++) {
            Slice chunkKey = chunks.createKey(chunk);
            Slice part = Chunks.getPart(contents, chunk);
            if (!table.put(table.find(CHUNK_NAMESPACE, chunkKey), CHUNK_NAMESPACE, chunkKey, part, false, insertion)) {
                remove(namespace, key);
                return false;
            }
        }
        if (oldContents != null) {
            assembled.offerCopy(chunks.serialNumber, contents);
        }
        return true;
    }

    public void remove(int namespace, Slice key) {
        long address = table.find(namespace, toTableKey(namespace, key));
        if (address != CacheTable.ABSENT) {
            Chunks chunks = findChunks(address);
            table.remove(address);
            removeChunks(chunks, 0);
        }
    }

    /** Returns how many full chunks, from the first, are the same in both. */
    private static int countEqualChunks(byte[] oldContents, byte[] contents) {
        int maxCount = Math.min(oldContents.length, contents.length) / CHUNK_BYTES;
        int count = 0;
        while (count < maxCount
                && Slice.compare(Chunks.getPart(oldContents, count), Chunks.getPart(contents, count)) == 0) {
            count++;
        }
        return count;
    }

    private @Nullable Chunks findChunks(long address) {
        return address != CacheTable.ABSENT && table.isMarked(address) ? Chunks.decode(table.getValue(address)) : null;
    }

    /** Returns null if a chunk is missing, or if the chunks belong to another key with the same hash. */
    private @Nullable Slice readChunks(Chunks chunks, Slice key, boolean isUse) {
        byte[] contents =
                isUse && ++chunkedUseCount % USES_PER_CHUNK_READ == 0 ? null : assembled.findCopy(chunks.serialNumber);
        if (contents == null) {
            contents = assembleChunks(chunks, isUse);
        }
        return contents != null && Slice.compare(Slice.of(contents).skip(chunks.valueLength), key) == 0
                ? new Slice(contents, 0, chunks.valueLength)
                : null;
    }

    private byte @Nullable [] assembleChunks(Chunks chunks, boolean isUse) {
        prefetchChunks(chunks, 0);
        byte[] contents = new byte[chunks.valueLength + chunks.keyLength];
        for (int chunk = 0; chunk < chunks.getCount(); chunk++) {
            long address = table.find(CHUNK_NAMESPACE, chunks.createKey(chunk));
            if (address == CacheTable.ABSENT) {
                return null;
            }
            if (isUse) {
                table.recordUse(address);
            }
            Slice part = table.getValue(address);
            System.arraycopy(
                    part.array(),
                    part.offset(),
                    contents,
                    Chunks.getPart(contents, chunk).offset(),
                    part.length());
        }
        assembled.offerCopy(chunks.serialNumber, contents);
        return contents;
    }

    private void prefetchChunks(Chunks chunks, int firstChunk) {
        for (int chunk = firstChunk; chunk < chunks.getCount(); chunk++) {
            chunkHashes[chunk - firstChunk] = CacheTable.computeHash(
                    CHUNK_NAMESPACE, chunks.createKey(chunk).array(), 0, Long.BYTES);
        }
        table.probe(chunkHashes, chunks.getCount() - firstChunk);
    }

    private void removeChunks(@Nullable Chunks chunks, int firstChunk) {
        if (chunks == null) {
            return;
        }
        assembled.removeCopy(chunks.serialNumber);
        for (int chunk = firstChunk; chunk < chunks.getCount(); chunk++) {
            long address = table.find(CHUNK_NAMESPACE, chunks.createKey(chunk));
            if (address != CacheTable.ABSENT) {
                table.remove(address);
            }
        }
    }

    private static Slice toTableKey(int namespace, Slice key) {
        return key.length() <= CacheTable.MAX_KEY_BYTES
                ? key
                : encodeKey(CacheTable.computeHash(namespace, key.array(), key.offset(), key.length()));
    }

    private static Slice encodeKey(long number) {
        return Slice.of(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
}
