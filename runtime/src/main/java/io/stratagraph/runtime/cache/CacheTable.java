package io.stratagraph.runtime.cache;

import io.stratagraph.model.Slots;
import io.stratagraph.runtime.EventLoop;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of short keys and values that evicts within a {@link CacheBucket}. An entry costs 5 bytes beyond its key and value,
 * and no object, so the garbage collector's work does not grow with the table.
 *
 * <p>A hash selects one of as many <b>slots</b> as the capacity has buckets. A bucket serves a range of slots, and is split when
 * it is full, so memory grows with the contents. Only a bucket with a single slot evicts.
 *
 * <p>An entry is {@code namespace:varint | key length << 1 | marked | key | value}. Its <b>address</b> is valid until the next
 * change of the table. Invariant: at most one entry has a given namespace and key. Not thread-safe.
 */
public final class CacheTable {
    static final long ABSENT = 0;
    static final int MAX_KEY_BYTES = 127;
    public static final int MAX_VALUE_BYTES = 704;

    /**
     * How {@link #put} treats a new key whose bucket is full.
     *
     * @param isEvicting whether it evicts the least used entries. It then counts as used once, and otherwise as unused
     * @param isReplaceable the namespaces whose unused entries it replaces if it does not evict
     */
    public record Insertion(boolean isEvicting, IntPredicate isReplaceable) {
        public static final Insertion IF_FREE = new Insertion(false, _ -> false);
        public static final Insertion EVICTING = new Insertion(true, _ -> false);
    }

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MIN_SLOT_COUNT = 32;
    /** Bounds the slots that one split rewrites. */
    private static final int INITIAL_SLOTS_PER_BUCKET = 1024;

    private static final int TAG_MASK = (1 << CacheBucket.TAG_BITS) - 1;
    private static final int INDEX_BITS = 8;
    private static final int CACHE_LINE_BYTES = 64;

    private final BucketAllocator buckets;
    /** Per slot, the id of its bucket. The slots of a bucket are adjacent. */
    private final int[] bucketIds;

    private final CacheBucket splitBuffer = new CacheBucket(new byte[CacheBucket.LENGTH], 0);
    private long usedBytes;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of probe.
    private long probeChecksum;

    public CacheTable(EventLoop loop, long capacityBytes) {
        bucketIds = new int
                [Math.clamp(
                        capacityBytes / (CacheBucket.LENGTH + Integer.BYTES),
                        MIN_SLOT_COUNT,
                        BucketAllocator.MAX_BUCKET_COUNT)];
        buckets = new BucketAllocator(loop, bucketIds.length);
        for (int slot = 0; slot < bucketIds.length; slot += INITIAL_SLOTS_PER_BUCKET) {
            Arrays.fill(
                    bucketIds,
                    slot,
                    Math.min(bucketIds.length, slot + INITIAL_SLOTS_PER_BUCKET),
                    buckets.allocateBucket());
        }
    }

    /** Accepts keys of any length. */
    public static long computeHash(int namespace, byte[] array, int offset, int length) {
        long word = length > Long.BYTES ? Slots.hash(array, offset, length) : readWord(array, offset, length);
        return HashCommon.murmurHash3(word + ((long) namespace << Byte.SIZE | length) * 0x9E3779B97F4A7C15L);
    }

    /** Returns the address of {@code key}, or {@link #ABSENT}. */
    long find(int namespace, Slice key) {
        long hash = computeHash(namespace, key.array(), key.offset(), key.length());
        int bucketId = bucketIds[getSlot(hash)];
        CacheBucket bucket = buckets.getBucket(bucketId);
        int tag = (int) hash & TAG_MASK;
        for (int first = 0; first < bucket.getEntryCount(); first += CacheBucket.BLOCK_ENTRY_COUNT) {
            for (long matches = bucket.matchTag(tag, first); matches != 0; matches &= matches - 1) {
                int index = first + CacheBucket.getFirstMatch(matches);
                if (bucket.getTag(index) == tag && hasKey(bucket, index, namespace, key)) {
                    return toAddress(bucketId, index);
                }
            }
        }
        return ABSENT;
    }

    /**
     * Replaces each of the first {@code count} {@link #computeHash}es by the address that its key probably has, or by {@link
     * #ABSENT}, and brings those entries into the processor's cache. Within each phase, the loads of all keys overlap.
     */
    public void probe(long[] hashes, int count) {
        long checksum = 0;
        for (int key = 0; key < count; key++) {
            hashes[key] = (long) bucketIds[getSlot(hashes[key])] << Integer.SIZE | (hashes[key] & TAG_MASK);
        }
        for (int key = 0; key < count; key++) {
            CacheBucket bucket = getBucket(hashes[key]);
            checksum += bucket.array()[bucket.start()] + bucket.array()[bucket.start() + CACHE_LINE_BYTES];
        }
        for (int key = 0; key < count; key++) {
            hashes[key] = findTag((int) (hashes[key] >>> Integer.SIZE), (int) hashes[key]);
        }
        for (int key = 0; key < count; key++) {
            CacheBucket bucket = getBucket(hashes[key]);
            int entryOffset = (int) hashes[key] >>> INDEX_BITS;
            checksum += bucket.array()[bucket.start() + entryOffset]
                    + bucket.array()[bucket.start() + Math.min(entryOffset + CACHE_LINE_BYTES, CacheBucket.LENGTH - 1)];
        }
        probeChecksum = checksum;
    }

    /**
     * Returns the value at {@code address} and records its use. Returns null instead unless the key is there now, unmarked. {@code
     * address} is from a {@link #probe}, and may be outdated or {@link #ABSENT}.
     */
    @Nullable
    public Slice useValueAt(long address, int namespace, byte[] key, int keyOffset, int keyLength) {
        CacheBucket bucket = getBucket(address);
        int index = getIndex(address);
        if (index < 0 || index >= bucket.getEntryCount()) {
            return null;
        }
        byte[] array = bucket.array();
        int entryStart = bucket.getEntryStart(index);
        int lengthPosition = skipNamespace(array, entryStart, namespace);
        if (lengthPosition < 0
                || (array[lengthPosition] & 0xFF) != keyLength << 1
                || !areEqual(array, lengthPosition + 1, key, keyOffset, keyLength)) {
            return null;
        }
        int valueStart = lengthPosition + 1 + keyLength;
        int valueLength = bucket.getEntryEnd(index) - valueStart;
        bucket.recordUse(index);
        return new Slice(array, valueStart, valueLength);
    }

    Slice getValue(long address) {
        CacheBucket bucket = getBucket(address);
        int lengthPosition = findKeyLength(bucket, getIndex(address));
        int valueStart = lengthPosition + 1 + ((bucket.array()[lengthPosition] & 0xFF) >>> 1);
        return new Slice(bucket.array(), valueStart, bucket.getEntryEnd(getIndex(address)) - valueStart);
    }

    boolean isMarked(long address) {
        CacheBucket bucket = getBucket(address);
        return (bucket.array()[findKeyLength(bucket, getIndex(address))] & 1) != 0;
    }

    void recordUse(long address) {
        getBucket(address).recordUse(getIndex(address));
    }

    /**
     * Sets the value of {@code key}, and returns false if {@code insertion} refuses it. A key that is present is never refused.
     * {@code address} is the result of {@link #find}. Neither slice is part of the table.
     */
    boolean put(long address, int namespace, Slice key, Slice value, boolean isMarked, Insertion insertion) {
        if (key.length() > MAX_KEY_BYTES || value.length() > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "An entry has keyBytes=%d and valueBytes=%d".formatted(key.length(), value.length()));
        }
        int useCount = insertion.isEvicting ? 1 : 0;
        if (address != ABSENT) {
            Slice oldValue = getValue(address);
            if (oldValue.length() == value.length() && isMarked(address) == isMarked) {
                System.arraycopy(value.array(), value.offset(), oldValue.array(), oldValue.offset(), value.length());
                return true;
            }
            useCount = getBucket(address).getUseCount(getIndex(address));
            remove(address);
        }
        long hash = computeHash(namespace, key.array(), key.offset(), key.length());
        int namespaceLength = getNamespaceLength(namespace);
        int entryLength = namespaceLength + 1 + key.length() + value.length();
        int slot = getSlot(hash);
        if (!makeRoom(slot, entryLength, address == ABSENT ? insertion : Insertion.EVICTING)) {
            return false;
        }
        CacheBucket bucket = buckets.getBucket(bucketIds[slot]);
        byte[] array = bucket.array();
        int position = bucket.addEntry((int) hash & TAG_MASK, useCount, entryLength);
        for (int shift = 7 * (namespaceLength - 1); shift >= 0; shift -= 7) {
            array[position++] = (byte) (((namespace >>> shift) & 0x7F) | (shift > 0 ? 0x80 : 0));
        }
        array[position++] = (byte) (key.length() << 1 | (isMarked ? 1 : 0));
        System.arraycopy(key.array(), key.offset(), array, position, key.length());
        System.arraycopy(value.array(), value.offset(), array, position + key.length(), value.length());
        usedBytes += entryLength + CacheBucket.OVERHEAD_BYTES_PER_ENTRY;
        return true;
    }

    void remove(long address) {
        removeEntry(getBucket(address), getIndex(address));
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getCapacityBytes() {
        return (long) bucketIds.length * CacheBucket.LENGTH;
    }

    private void removeEntry(CacheBucket bucket, int index) {
        usedBytes -= bucket.removeEntry(index) + CacheBucket.OVERHEAD_BYTES_PER_ENTRY;
    }

    private boolean makeRoom(int slot, int entryLength, Insertion insertion) {
        while (true) {
            CacheBucket bucket = buckets.getBucket(bucketIds[slot]);
            if (bucket.hasRoom(entryLength)) {
                return true;
            }
            if (!trySplitBucket(slot)) {
                int victim = insertion.isEvicting ? bucket.chooseVictim() : findReplaceable(bucket, insertion);
                if (victim < 0) {
                    return false;
                }
                removeEntry(bucket, victim);
            }
        }
    }

    private static int findReplaceable(CacheBucket bucket, Insertion insertion) {
        int index = insertion.equals(Insertion.IF_FREE) ? -1 : bucket.getEntryCount() - 1;
        while (index >= 0
                && (bucket.getUseCount(index) > 0
                        || !insertion.isReplaceable.test(readNamespace(bucket.array(), bucket.getEntryStart(index))))) {
            index--;
        }
        return index;
    }

    /** Gives the upper half of the slots that share the bucket of {@code slot} a new one. Returns false if it has no other slot. */
    private boolean trySplitBucket(int slot) {
        int bucketId = bucketIds[slot];
        int firstSlot = slot;
        while (firstSlot > 0 && bucketIds[firstSlot - 1] == bucketId) {
            firstSlot--;
        }
        int endSlot = slot + 1;
        while (endSlot < bucketIds.length && bucketIds[endSlot] == bucketId) {
            endSlot++;
        }
        if (endSlot - firstSlot == 1) {
            return false;
        }
        Arrays.fill(bucketIds, (firstSlot + endSlot) >>> 1, endSlot, buckets.allocateBucket());
        CacheBucket bucket = buckets.getBucket(bucketId);
        byte[] entries = splitBuffer.array();
        System.arraycopy(bucket.array(), bucket.start(), entries, 0, CacheBucket.LENGTH);
        bucket.clear();
        for (int index = 0; index < splitBuffer.getEntryCount(); index++) {
            int entryStart = splitBuffer.getEntryStart(index);
            int entryLength = splitBuffer.getEntryEnd(index) - entryStart;
            int lengthPosition = findKeyLength(splitBuffer, index);
            long hash = computeHash(
                    readNamespace(entries, entryStart),
                    entries,
                    lengthPosition + 1,
                    (entries[lengthPosition] & 0xFF) >>> 1);
            CacheBucket target = buckets.getBucket(bucketIds[getSlot(hash)]);
            int position = target.addEntry(splitBuffer.getTag(index), splitBuffer.getUseCount(index), entryLength);
            System.arraycopy(entries, entryStart, target.array(), position, entryLength);
        }
        return true;
    }

    /** Returns the address of an entry with {@code tag}, which also holds the entry's offset, or {@link #ABSENT}. */
    private long findTag(int bucketId, int tag) {
        CacheBucket bucket = buckets.getBucket(bucketId);
        int first = 0;
        do {
            for (long matches = bucket.matchTag(tag, first); matches != 0; matches &= matches - 1) {
                int index = first + CacheBucket.getFirstMatch(matches);
                if (bucket.getTag(index) == tag) {
                    return toAddress(bucketId, index)
                            | (long) (bucket.getEntryStart(index) - bucket.start()) << INDEX_BITS;
                }
            }
            first += CacheBucket.BLOCK_ENTRY_COUNT;
        } while (first < bucket.getEntryCount());
        return ABSENT;
    }

    private static boolean hasKey(CacheBucket bucket, int index, int namespace, Slice key) {
        byte[] array = bucket.array();
        int lengthPosition = skipNamespace(array, bucket.getEntryStart(index), namespace);
        return lengthPosition >= 0
                && (array[lengthPosition] & 0xFF) >>> 1 == key.length()
                && areEqual(array, lengthPosition + 1, key.array(), key.offset(), key.length());
    }

    private static boolean areEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        return length <= Long.BYTES
                ? readWord(left, leftOffset, length) == readWord(right, rightOffset, length)
                : Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }

    /** Returns the position after the namespace of the entry at {@code entryStart}, or -1 if that is not {@code namespace}. */
    private static int skipNamespace(byte[] array, int entryStart, int namespace) {
        if (array[entryStart] == namespace) {
            return entryStart + 1;
        }
        return readNamespace(array, entryStart) == namespace ? entryStart + getNamespaceLength(namespace) : -1;
    }

    private static int getNamespaceLength(int namespace) {
        return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(namespace | 1), 7);
    }

    /** Returns the position of the byte with the key's length. */
    private static int findKeyLength(CacheBucket bucket, int index) {
        int position = bucket.getEntryStart(index);
        while (bucket.array()[position] < 0) {
            position++;
        }
        return position + 1;
    }

    private static int readNamespace(byte[] array, int entryStart) {
        int namespace = array[entryStart] & 0x7F;
        for (int position = entryStart; array[position] < 0; position++) {
            namespace = namespace << 7 | (array[position + 1] & 0x7F);
        }
        return namespace;
    }

    /** Returns up to 8 bytes as a little-endian number. */
    private static long readWord(byte[] array, int offset, int length) {
        if (length > 0 && offset <= array.length - Long.BYTES) {
            return (long) LONG.get(array, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * length));
        }
        long word = 0;
        for (int index = length - 1; index >= 0; index--) {
            word = word << Byte.SIZE | (array[offset + index] & 0xFF);
        }
        return word;
    }

    private int getSlot(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, bucketIds.length);
    }

    private static long toAddress(int bucketId, int index) {
        return (long) bucketId << Integer.SIZE | (index + 1);
    }

    private CacheBucket getBucket(long address) {
        return buckets.getBucket((int) (address >>> Integer.SIZE));
    }

    private static int getIndex(long address) {
        return ((int) address & ((1 << INDEX_BITS) - 1)) - 1;
    }
}
