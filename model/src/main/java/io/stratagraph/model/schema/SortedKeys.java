package io.stratagraph.model.schema;

import io.stratagraph.model.codec.ByteWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntroSorter;

/** Distinct index keys in ascending order. They share one array, because a text can have millions. {@link #get} returns a copy. */
final class SortedKeys extends AbstractList<byte[]> implements RandomAccess {
    private final ByteWriter bytes = new ByteWriter();

    /** The offset of each key in {@link #bytes}, above its length. */
    private long[] locations = new long[8];

    private int count;

    /** Collects the keys that {@code source} emits, in any order and with repeats. */
    SortedKeys(Consumer<Consumer<byte[]>> source) {
        source.accept(this::appendKey);
        sortKeys();
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            if (distinctCount == 0 || compareKeys(locations[distinctCount - 1], locations[index]) != 0) {
                locations[distinctCount++] = locations[index];
            }
        }
        count = distinctCount;
    }

    @Override
    public byte[] get(int index) {
        long location = locations[Objects.checkIndex(index, count)];
        return Arrays.copyOfRange(bytes.getBuffer(), getStart(location), getEnd(location));
    }

    @Override
    public int size() {
        return count;
    }

    private void appendKey(byte[] key) {
        locations = ArrayUtil.grow(locations, count + 1);
        locations[count++] = (long) bytes.getSize() << Integer.SIZE | key.length;
        bytes.writeRaw(key);
    }

    private void sortKeys() {
        new IntroSorter() {
            private long pivot;

            @Override
            protected void setPivot(int index) {
                pivot = locations[index];
            }

            @Override
            protected int comparePivot(int index) {
                return compareKeys(pivot, locations[index]);
            }

            @Override
            protected void swap(int left, int right) {
                long location = locations[left];
                locations[left] = locations[right];
                locations[right] = location;
            }
        }.sort(0, count);
    }

    private int compareKeys(long left, long right) {
        byte[] buffer = bytes.getBuffer();
        return Arrays.compareUnsigned(buffer, getStart(left), getEnd(left), buffer, getStart(right), getEnd(right));
    }

    private static int getStart(long location) {
        return (int) (location >>> Integer.SIZE);
    }

    private static int getEnd(long location) {
        return getStart(location) + (int) location;
    }
}
