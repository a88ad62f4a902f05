package io.stratagraph.storage.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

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

    int getEntryCount() {
        return array[start] & 0xFF;
    }

    /** Returns the first entry from {@code fromIndex} on with the {@link #TAG_BITS} of {@code tag}, or -1. Compares 8 tags at once. */
    int findTag(int tag, int fromIndex) {
        int count = getEntryCount();
        long pattern = (tag & 0xFF) * LOW_BITS;
        for (int firstIndex = fromIndex; firstIndex < count; firstIndex += Long.BYTES) {
            long difference = (long) LONG.get(array, start + 1 + firstIndex) ^ pattern;
            for (long matches = (difference - LOW_BITS) & ~difference & HIGH_BITS;
                    matches != 0;
                    matches &= matches - 1) {
                int index = firstIndex + (Long.numberOfTrailingZeros(matches) >>> 3);
                if (index < count && getTag(index) == tag) {
                    return index;
                }
            }
        }
        return -1;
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
