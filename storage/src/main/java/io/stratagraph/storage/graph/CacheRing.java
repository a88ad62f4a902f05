package io.stratagraph.storage.graph;

import io.stratagraph.runtime.EventLoop;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A byte-to-byte cache that has no object per entry, so the garbage collector's work does not grow with its size.
 *
 * <p>Entries are appended to a ring of large arrays, which evicts the oldest array when it is full. A hit on an entry
 * that is close to eviction appends it again, which approximates LRU. An update overwrites the entry if the new value
 * fits. The index is an 8-way set-associative table of (16-bit tag, 48-bit address); a slot whose address is below
 * {@link #oldestAddress} is free, so eviction does not touch the index.
 *
 * <p>Invariant: at most one live slot refers to an entry with a given (namespace, key). Not thread-safe.
 */
final class CacheRing {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    // Entry: namespace (4), key length (2), value capacity (2), value length (2), key, value.
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int VALUE_CAPACITY_OFFSET = 6;
    private static final int VALUE_LENGTH_OFFSET = 8;
    private static final int KEY_OFFSET = 10;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int SLOTS_PER_SET = 8;

    /** A large array starts on a cache line, with a header of 16 bytes. After these slots, each set is one line. */
    private static final int PADDING_SLOT_COUNT = 6;

    private static final int CAPACITY_BYTES_PER_SLOT = 64;
    private static final int ADDRESS_BITS = 48;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final int ALIGNMENT_BITS = 2;
    private static final int MIN_SEGMENT_BITS = 12;
    private static final int MAX_SEGMENT_BITS = 25;
    private static final int MIN_SEGMENT_COUNT = 8;
    /** Keeps a segment with its object header within a power of two, which is the size of a G1 region. */
    private static final int ARRAY_HEADER_BYTES = 32;

    /** An address below that of every entry. */
    static final long ABSENT = 0;

    private final EventLoop loop;
    private final long[] slots;
    private final byte[][] segments;
    private final int segmentBits;
    private final int segmentLength;
    private final int maxEntryLength;
    private final long ringBytes;

    /** 2^64 divided by the segment count, rounded up. */
    private final long segmentCountReciprocal;

    /** {@code 0 < oldestAddress <= nextAddress <= oldestAddress + ringBytes}. */
    private long oldestAddress;

    private long nextAddress;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of probe.
    private long probeChecksum;

    CacheRing(EventLoop loop, long capacityBytes) {
        this.loop = loop;
        long setCount = Math.clamp(capacityBytes / CAPACITY_BYTES_PER_SLOT / SLOTS_PER_SET, 1, 1 << 27);
        slots = new long[PADDING_SLOT_COUNT + (int) setCount * SLOTS_PER_SET];
        long dataBytes = Math.max(1, capacityBytes - (long) slots.length * Long.BYTES);
        // Segments are few and large. Every access reads its array's length, and the page-aligned headers of many
        // arrays would evict each other from the processor's cache.
        segmentBits = Math.clamp(59 - Long.numberOfLeadingZeros(dataBytes), MIN_SEGMENT_BITS, MAX_SEGMENT_BITS);
        segmentLength = (1 << segmentBits) - ARRAY_HEADER_BYTES;
        maxEntryLength = Math.min(segmentLength, Character.MAX_VALUE);
        segments = new byte[(int) Math.max(MIN_SEGMENT_COUNT, dataBytes >> segmentBits)][];
        ringBytes = (long) segments.length << segmentBits;
        segmentCountReciprocal = Long.divideUnsigned(-1, segments.length) + 1;
        oldestAddress = ringBytes;
        nextAddress = ringBytes;
    }

    /** Returns the value of {@code key}, or null. {@code hash} is any 64-bit function of the key. */
    @Nullable
    Slice get(int namespace, long hash, Slice key) {
        int slot = findSlot(namespace, mixHash(namespace, hash), key);
        if (slot < 0) {
            return null;
        }
        long address = getAddress(slots[slot]);
        Slice value = getValueAt(address);
        if (isCloseToEviction(address)) {
            value = Slice.of(value.toByteArray());
            slots[slot] = append(namespace, mixHash(namespace, hash), key, value, value.length());
        }
        return value;
    }

    boolean contains(int namespace, long hash, Slice key) {
        return findSlot(namespace, mixHash(namespace, hash), key) >= 0;
    }

    /** Returns whether a key with {@code hash} can be added without taking the index slot of another. */
    boolean hasFreeSlot(int namespace, long hash) {
        return getAddress(slots[chooseVictimSlot(mixHash(namespace, hash))]) < oldestAddress;
    }

    /**
     * Replaces each of the first {@code count} {@link #mixHash}es by the address of the entry that it probably has, or by
     * {@link #ABSENT}, and brings those entries into the processor's cache. No branch depends on a load within its phase,
     * so the loads of all keys overlap.
     */
    void probe(long[] mixedHashes, int count) {
        long checksum = 0;
        for (int index = 0; index < count; index++) {
            checksum += slots[getFirstSlot(mixedHashes[index])];
        }
        for (int index = 0; index < count; index++) {
            int firstSlot = getFirstSlot(mixedHashes[index]);
            long tag = mixedHashes[index] << ADDRESS_BITS;
            long address = 0;
            for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
                long difference = slots[slot] ^ tag;
                long matchMask = ((difference >>> ADDRESS_BITS) - 1) >> (Long.SIZE - 1);
                address = Math.max(address, difference & matchMask);
            }
            mixedHashes[index] = getAddress(address);
        }
        for (int index = 0; index < count; index++) {
            long address = mixedHashes[index];
            if (address >= oldestAddress) {
                byte[] segment = getSegment(address);
                int offset = getOffset(address);
                checksum += segment[offset]
                        + segment[Math.min(offset + CACHE_LINE_BYTES, segmentLength - 1)]
                        + segment[Math.min(offset + 2 * CACHE_LINE_BYTES, segmentLength - 1)];
            } else {
                mixedHashes[index] = ABSENT;
            }
        }
        probeChecksum = checksum;
    }

    /**
     * Returns whether {@link #getValueAt} may take the place of {@link #get} for a key. {@code address} is from a {@link
     * #probe} since which no value has changed.
     */
    boolean isEntryAt(long address, int namespace, byte[] key, int keyOffset, int keyLength) {
        return !isCloseToEviction(address) && hasKey(address, namespace, key, keyOffset, keyLength);
    }

    Slice getValueAt(long address) {
        byte[] segment = getSegment(address);
        int offset = getOffset(address);
        return new Slice(segment, offset + KEY_OFFSET + (char) CHAR.get(segment, offset + KEY_LENGTH_OFFSET), (char)
                CHAR.get(segment, offset + VALUE_LENGTH_OFFSET));
    }

    private boolean isCloseToEviction(long address) {
        return nextAddress - address > ringBytes - ringBytes / 6;
    }

    /** Sets the value of {@code key}, or removes the entry if it is too large. {@code value} is not part of the cache. */
    void put(int namespace, long hash, Slice key, Slice value) {
        long mixedHash = mixHash(namespace, hash);
        int slot = findSlot(namespace, mixedHash, key);
        int maxValueLength = maxEntryLength - KEY_OFFSET - key.length();
        if (value.length() > maxValueLength) {
            remove(namespace, hash, key);
        } else if (slot < 0) {
            slots[chooseVictimSlot(mixedHash)] = append(namespace, mixedHash, key, value, value.length());
        } else {
            long address = getAddress(slots[slot]);
            byte[] segment = getSegment(address);
            int offset = getOffset(address);
            int oldCapacity = (char) CHAR.get(segment, offset + VALUE_CAPACITY_OFFSET);
            if (value.length() <= oldCapacity) {
                writeValue(segment, offset, key, value);
            } else {
                // An entry that grew once is likely to grow again; spare capacity bounds the garbage that it leaves.
                int valueCapacity = Math.min(maxValueLength, value.length() + oldCapacity / 4);
                slots[slot] = append(namespace, mixedHash, key, value, valueCapacity);
            }
        }
    }

    void remove(int namespace, long hash, Slice key) {
        int slot = findSlot(namespace, mixHash(namespace, hash), key);
        if (slot >= 0) {
            slots[slot] = 0;
        }
    }

    /** Returns the bytes of the ring that hold entries, replaced ones included. */
    long getUsedBytes() {
        return nextAddress - oldestAddress;
    }

    long getRingBytes() {
        return ringBytes;
    }

    /** Returns whether the ring has been full. Each eviction frees a whole array, so {@link #getUsedBytes} cannot tell. */
    boolean hasEvicted() {
        return oldestAddress > ringBytes;
    }

    private int findSlot(int namespace, long mixedHash, Slice key) {
        int firstSlot = getFirstSlot(mixedHash);
        long tag = mixedHash << ADDRESS_BITS;
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            if ((slots[slot] & ~ADDRESS_MASK) == tag
                    && hasKey(getAddress(slots[slot]), namespace, key.array(), key.offset(), key.length())) {
                return slot;
            }
        }
        return -1;
    }

    private boolean hasKey(long address, int namespace, byte[] key, int keyOffset, int keyLength) {
        if (address < oldestAddress) {
            return false;
        }
        byte[] segment = getSegment(address);
        int offset = getOffset(address);
        if ((int) INT.get(segment, offset) != namespace
                || (char) CHAR.get(segment, offset + KEY_LENGTH_OFFSET) != keyLength) {
            return false;
        }
        int keyStart = offset + KEY_OFFSET;
        if (keyLength < Long.BYTES && keyStart <= segment.length - Long.BYTES && keyOffset <= key.length - Long.BYTES) {
            long difference = (long) LONG.get(segment, keyStart) ^ (long) LONG.get(key, keyOffset);
            return (difference & ((1L << (Byte.SIZE * keyLength)) - 1)) == 0;
        }
        return Arrays.equals(segment, keyStart, keyStart + keyLength, key, keyOffset, keyOffset + keyLength);
    }

    private int chooseVictimSlot(long mixedHash) {
        int firstSlot = getFirstSlot(mixedHash);
        int victim = firstSlot;
        for (int slot = firstSlot + 1; slot < firstSlot + SLOTS_PER_SET; slot++) {
            if (getAddress(slots[slot]) < getAddress(slots[victim])) {
                victim = slot;
            }
        }
        return victim;
    }

    /** Appends an entry and returns the contents of its slot. */
    private long append(int namespace, long mixedHash, Slice key, Slice value, int valueCapacity) {
        int entryLength = KEY_OFFSET + key.length() + valueCapacity;
        if (getOffset(nextAddress) + entryLength > segmentLength) {
            nextAddress = ((nextAddress >> segmentBits) + 1) << segmentBits;
        }
        long address = nextAddress;
        int offset = getOffset(address);
        if (offset == 0) {
            oldestAddress = Math.max(oldestAddress, address + (1L << segmentBits) - ringBytes);
            allocateSegment(getSegmentIndex(address));
        }
        nextAddress += (entryLength + (1 << ALIGNMENT_BITS) - 1) & -(1 << ALIGNMENT_BITS);
        byte[] segment = getSegment(address);
        INT.set(segment, offset, namespace);
        CHAR.set(segment, offset + KEY_LENGTH_OFFSET, (char) key.length());
        CHAR.set(segment, offset + VALUE_CAPACITY_OFFSET, (char) valueCapacity);
        System.arraycopy(key.array(), key.offset(), segment, offset + KEY_OFFSET, key.length());
        writeValue(segment, offset, key, value);
        return mixedHash << ADDRESS_BITS | address >> ALIGNMENT_BITS;
    }

    /** Ensures that segment {@code index} exists, and allocates the next in the background, as that takes milliseconds. */
    private void allocateSegment(int index) {
        if (segments[index] == null) {
            segments[index] = new byte[segmentLength];
        }
        int nextIndex = index + 1;
        if (nextIndex < segments.length && segments[nextIndex] == null) {
            loop.runInBackground(() -> new byte[segmentLength]).thenAccept(segment -> {
                if (segments[nextIndex] == null) {
                    segments[nextIndex] = segment;
                }
            });
        }
    }

    private static void writeValue(byte[] segment, int offset, Slice key, Slice value) {
        CHAR.set(segment, offset + VALUE_LENGTH_OFFSET, (char) value.length());
        System.arraycopy(value.array(), value.offset(), segment, offset + KEY_OFFSET + key.length(), value.length());
    }

    static long mixHash(int namespace, long hash) {
        long mixed = (hash ^ (long) namespace << 40) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 29);
    }

    private int getFirstSlot(long mixedHash) {
        return PADDING_SLOT_COUNT
                + (int) Math.unsignedMultiplyHigh(mixedHash, slots.length / SLOTS_PER_SET) * SLOTS_PER_SET;
    }

    private static long getAddress(long slotContents) {
        return (slotContents & ADDRESS_MASK) << ALIGNMENT_BITS;
    }

    private int getSegmentIndex(long address) {
        long number = address >> segmentBits;
        // The remainder by the segment count, without a division.
        return (int) Math.unsignedMultiplyHigh(number * segmentCountReciprocal, segments.length);
    }

    private byte[] getSegment(long address) {
        return segments[getSegmentIndex(address)];
    }

    private int getOffset(long address) {
        return (int) address & ((1 << segmentBits) - 1);
    }
}
