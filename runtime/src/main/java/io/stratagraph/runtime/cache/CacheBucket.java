package io.stratagraph.runtime.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * A view of one bucket of a {@link CacheTable}: byte strings that are packed without gaps, numbered from the oldest.
 *
 * <pre>
 * bucket     = count:u8 | tag:u8 per entry | descriptor:u16 per entry | free bytes | entries, the oldest last
 * descriptor = 3 more bits of the tag | use count (2 bits) | offset of the entry (11 bits)
 * </pre>
 */
record CacheBucket(byte[] array, int start) {
    /** An odd number of cache lines, so that the tags of different buckets use all sets of the processor's cache. */
    static final int LENGTH = 31 * 64;

    static final int BLOCK_ENTRY_COUNT = Long.SIZE;
    static final int TAG_BITS = 11;
    static final int OVERHEAD_BYTES_PER_ENTRY = 1 + Character.BYTES;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_ENTRY_COUNT = 255;
    private static final int OFFSET_BITS = 11;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    private static final int MAX_USE_COUNT = 3;
    private static final int TAG_SHIFT = OFFSET_BITS + 2;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** Per count, the set of the entries below it. */
    private static final long[] FIRST_ENTRY_SETS = IntStream.rangeClosed(0, BLOCK_ENTRY_COUNT)
            .mapToLong(count -> IntStream.range(0, count)
                    .mapToLong(index -> 1L << transpose(index))
                    .sum())
            .toArray();

    int getEntryCount() {
        return array[start] & 0xFF;
    }

    /**
     * Returns a set with every entry that has the low byte of {@code tag}, and few others, among the {@link #BLOCK_ENTRY_COUNT} from
     * {@code firstIndex} on. It compares 8 tags at a time, without a branch that the processor could mispredict.
     */
    long matchTag(int tag, int firstIndex) {
        long pattern = (tag & 0xFF) * LOW_BITS;
        long matches = 0;
        for (int word = 0; word < Long.BYTES; word++) {
            long difference = (long) LONG.get(array, start + 1 + firstIndex + word * Long.BYTES) ^ pattern;
            matches = matches >>> 1 | ((difference - LOW_BITS) & ~difference & HIGH_BITS);
        }
        return matches & FIRST_ENTRY_SETS[Math.min(BLOCK_ENTRY_COUNT, getEntryCount() - firstIndex)];
    }

    /** Returns the entry for the lowest bit of a {@link #matchTag}, relative to its first index. */
    static int getFirstMatch(long matches) {
        return transpose(Long.numberOfTrailingZeros(matches));
    }

    /** Converts between an index and its bit in a set. */
    private static int transpose(int number) {
        return (number & 7) << 3 | number >>> 3;
    }

    int getTag(int index) {
        return getDescriptor(index) >>> TAG_SHIFT << Byte.SIZE | (array[start + 1 + index] & 0xFF);
    }

    /** Returns the position of an entry in {@link #array}. */
    int getEntryStart(int index) {
        return start + (getDescriptor(index) & OFFSET_MASK);
    }

    /** {@code index} may be the entry count, which gives the end of the free bytes. */
    int getEntryEnd(int index) {
        return index == 0 ? start + LENGTH : getEntryStart(index - 1);
    }

    int getUseCount(int index) {
        return (getDescriptor(index) >>> OFFSET_BITS) & MAX_USE_COUNT;
    }

    void recordUse(int index) {
        if (getUseCount(index) < MAX_USE_COUNT) {
            addToDescriptor(index, 1 << OFFSET_BITS);
        }
    }

    boolean hasRoom(int entryLength) {
        int count = getEntryCount();
        return count < MAX_ENTRY_COUNT
                && start + 1 + (count + 1) * OVERHEAD_BYTES_PER_ENTRY + entryLength <= getEntryEnd(count);
    }

    /** Returns the newest entry whose use count is 0, after decrementing all counts until there is one. The bucket is not empty. */
    int chooseVictim() {
        while (true) {
            for (int index = getEntryCount() - 1; index >= 0; index--) {
                if (getUseCount(index) == 0) {
                    return index;
                }
            }
            for (int index = 0; index < getEntryCount(); index++) {
                addToDescriptor(index, -(1 << OFFSET_BITS));
            }
        }
    }

    /** Adds an entry for which the bucket {@link #hasRoom}, and returns the position in {@link #array} for its bytes. */
    int addEntry(int tag, int useCount, int entryLength) {
        int count = getEntryCount();
        int entryStart = getEntryEnd(count) - entryLength;
        int tagsEnd = start + 1 + count;
        System.arraycopy(array, tagsEnd, array, tagsEnd + 1, count * Character.BYTES);
        array[tagsEnd] = (byte) tag;
        array[start] = (byte) (count + 1);
        CHAR.set(array, getDescriptorPosition(count), (char)
                (tag >>> Byte.SIZE << TAG_SHIFT | useCount << OFFSET_BITS | (entryStart - start)));
        return entryStart;
    }

    /** Removes an entry, which renumbers the newer ones, and returns its length. */
    int removeEntry(int index) {
        int count = getEntryCount();
        int entryStart = getEntryStart(index);
        int length = getEntryEnd(index) - entryStart;
        int newestStart = getEntryEnd(count);
        System.arraycopy(array, newestStart, array, newestStart + length, entryStart - newestStart);
        for (int newer = index + 1; newer < count; newer++) {
            addToDescriptor(newer, length);
        }
        int tagPosition = start + 1 + index;
        int position = getDescriptorPosition(index);
        System.arraycopy(array, tagPosition + 1, array, tagPosition, position - tagPosition - 1);
        System.arraycopy(array, position + Character.BYTES, array, position - 1, (count - index - 1) * Character.BYTES);
        array[start] = (byte) (count - 1);
        return length;
    }

    void clear() {
        array[start] = 0;
    }

    private int getDescriptor(int index) {
        return (char) CHAR.get(array, getDescriptorPosition(index));
    }

    private void addToDescriptor(int index, int increment) {
        CHAR.set(array, getDescriptorPosition(index), (char) (getDescriptor(index) + increment));
    }

    private int getDescriptorPosition(int index) {
        return start + 1 + getEntryCount() + index * Character.BYTES;
    }
}
