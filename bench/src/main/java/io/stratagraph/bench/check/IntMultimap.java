package io.stratagraph.bench.check;

import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** An immutable multimap from small integers to integers in compressed sparse row form, in insertion order per key. */
final class IntMultimap {
    /** Receives the entries of a multimap. */
    interface EntrySink {
        void add(int key, int value);
    }

    /** The values of {@code key} are at positions {@code offsets[key]} to {@code offsets[key + 1]}, exclusive. */
    private final int[] offsets;

    private final int[] values;

    /** Builds the multimap in two passes; {@code entries} must produce the same sequence both times. */
    IntMultimap(int keyCount, Consumer<EntrySink> entries) {
        int[] cursors = new int[keyCount + 2];
        entries.accept((key, _) -> cursors[key + 2]++);
        for (int index = 1; index < cursors.length; index++) {
            cursors[index] += cursors[index - 1];
        }
        int[] storedValues = new int[cursors[keyCount + 1]];
        entries.accept((key, value) -> storedValues[cursors[key + 1]++] = value);
        this.offsets = cursors;
        this.values = storedValues;
    }

    int getSize() {
        return values.length;
    }

    int getStart(int key) {
        return offsets[key];
    }

    int getEnd(int key) {
        return offsets[key + 1];
    }

    int getValue(int position) {
        return values[position];
    }

    /** Returns the position of the first value of {@code key} that is at least {@code bound}; values must ascend. */
    int getEndBelow(int key, int bound) {
        return findFirst(key, value -> value >= bound);
    }

    /** Counts the ascending values of {@code key} below {@code bound}, but returns at most {@code maxCount + 1}. */
    int countBelow(int key, int bound, int maxCount) {
        int start = getStart(key);
        int count = (int) Math.min(getEnd(key) - start, maxCount + 1L);
        while (count > 0 && values[start + count - 1] >= bound) {
            count--;
        }
        return count;
    }

    /** Returns the position of the first value of {@code key} for which the monotonic {@code predicate} holds. */
    int findFirst(int key, IntPredicate predicate) {
        int low = getStart(key);
        int high = getEnd(key);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(values[middle])) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
