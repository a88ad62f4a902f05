package io.stratagraph.transaction.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Maps the 32-bit <b>tag</b> of a key to the location of its entry, with linear probing. One thread writes, and any thread reads
 * without a lock. A reader may miss a tag that a removal is moving, but gets no location that was replaced before it got the array.
 */
final class EntryIndex {
    static final int NO_LOCATION = 0;

    interface LocationFunction {
        long apply(int tag, int location);
    }

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    /** Each is 0, or a tag above its location. */
    private volatile long[] words = new long[16];

    private int count;

    /** Keeps the compiler from removing the loads of {@link #prefetchTags}. */
    @SuppressWarnings("unused")
    private long checksum;

    /** Returns the current array, for {@link #findLocation}. Thread-safe. */
    long[] getWords() {
        return words;
    }

    /** Thread-safe. */
    static int findLocation(long[] array, int tag) {
        for (int index = getHome(array, tag); ; index = getNext(array, index)) {
            long word = (long) WORD.getAcquire(array, index);
            if (word == 0 || getTag(word) == tag) {
                return (int) word;
            }
        }
    }

    /** Loads the home of each of the first {@code tagCount} of {@code tags}, so that their cache misses overlap. */
    void prefetchTags(int[] tags, int tagCount) {
        long[] array = words;
        long sum = 0;
        for (int index = 0; index < tagCount; index++) {
            sum += array[getHome(array, tags[index])];
        }
        checksum = sum;
    }

    /** Returns the location that {@code tag} had before, or {@link #NO_LOCATION}. */
    int putLocation(int tag, int location) {
        if (count >= words.length / 8 * 5) {
            grow();
        }
        long[] array = words;
        int index = findIndex(array, tag);
        int previous = (int) array[index];
        count += previous == NO_LOCATION ? 1 : 0;
        WORD.setRelease(array, index, (long) tag << Integer.SIZE | Integer.toUnsignedLong(location));
        return previous;
    }

    /** Returns the location that {@code tag} had, or {@link #NO_LOCATION}. */
    int removeLocation(int tag) {
        long[] array = words;
        int gap = findIndex(array, tag);
        int previous = (int) array[gap];
        if (previous == NO_LOCATION) {
            return NO_LOCATION;
        }
        count--;
        for (int index = getNext(array, gap); array[index] != 0; index = getNext(array, index)) {
            int home = getHome(array, getTag(array[index]));
            if (gap < index ? home <= gap || home > index : home <= gap && home > index) {
                WORD.setRelease(array, gap, array[index]);
                gap = index;
            }
        }
        WORD.setRelease(array, gap, 0L);
        return previous;
    }

    int getCount() {
        return count;
    }

    /** Returns the bitwise or of {@code function} over the tags and locations from the unsigned {@code firstTag} through {@code lastTag}. */
    long combineRange(int firstTag, int lastTag, LocationFunction function) {
        long[] array = words;
        long result = 0;
        int index = getHome(array, firstTag);
        for (int remaining = getHome(array, lastTag) - index;
                remaining > 0 || array[index] != 0;
                remaining--, index = getNext(array, index)) {
            int tag = getTag(array[index]);
            if (array[index] != 0 && Integer.compareUnsigned(tag - firstTag, lastTag - firstTag) <= 0) {
                result |= function.apply(tag, (int) array[index]);
            }
        }
        return result;
    }

    long getByteCount() {
        return (long) words.length * Long.BYTES;
    }

    /** The homes ascend with the tags, so this copy is sequential in both arrays. */
    private void grow() {
        long[] grown = new long[words.length / 2 * 3];
        for (long word : words) {
            if (word != 0) {
                grown[findIndex(grown, getTag(word))] = word;
            }
        }
        words = grown;
    }

    private static int findIndex(long[] array, int tag) {
        int index = getHome(array, tag);
        while (array[index] != 0 && getTag(array[index]) != tag) {
            index = getNext(array, index);
        }
        return index;
    }

    /** Returns the index at which the probe for {@code tag} starts. */
    static int getHome(long[] array, int tag) {
        return (int) ((Integer.toUnsignedLong(tag) * array.length) >>> Integer.SIZE);
    }

    private static int getNext(long[] array, int index) {
        return index + 1 == array.length ? 0 : index + 1;
    }

    private static int getTag(long word) {
        return (int) (word >>> Integer.SIZE);
    }
}
