package io.stratagraph.index;

import java.util.Arrays;
import java.util.List;

/** A sorted list of postings with their {@link PostingChange}, in three arrays and with a fixed capacity in entries. */
final class PackedChanges {
    static final PackedChanges EMPTY = new PackedChanges(0, 0);

    private static final PostingChange[] CHANGES = PostingChange.values();

    private final byte[] changes;

    /** Entry {@code i} is the bytes of {@code data} from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private final int[] offsets;

    private byte[] data;
    private int count;

    PackedChanges(int capacity, int expectedPostingBytes) {
        changes = new byte[capacity];
        offsets = new int[capacity + 1];
        data = new byte[expectedPostingBytes];
    }

    /** Returns the entries of {@code parts}, which must ascend and not overlap. */
    static PackedChanges concatenate(List<PackedChanges> parts) {
        PackedChanges whole = allocateFor(parts);
        parts.forEach(part -> whole.appendRange(part, 0, part.count));
        return whole;
    }

    /**
     * Returns the entries of both lists; {@code newer} decides a posting that is in both.
     *
     * @param dropsRetired whether to omit the retired postings of {@code newer}, because no layer is below the result
     */
    static PackedChanges merge(PackedChanges newer, PackedChanges older, boolean dropsRetired) {
        PackedChanges merged = allocateFor(List.of(newer, older));
        int olderIndex = 0;
        for (int index = 0; index < newer.count; index++) {
            int found = older.searchForward(olderIndex, newer.copyPosting(index));
            int countBelow = found < 0 ? -found - 1 : found;
            merged.appendRange(older, olderIndex, countBelow);
            olderIndex = found < 0 ? countBelow : found + 1;
            if (!dropsRetired || newer.getChange(index) != PostingChange.RETIRED) {
                merged.appendRange(newer, index, index + 1);
            }
        }
        merged.appendRange(older, olderIndex, older.count);
        return merged;
    }

    private static PackedChanges allocateFor(List<PackedChanges> sources) {
        return new PackedChanges(
                sources.stream().mapToInt(PackedChanges::size).sum(),
                Math.toIntExact(sources.stream()
                        .mapToLong(PackedChanges::getPostingBytes)
                        .sum()));
    }

    /** Returns the entries from {@code from} to {@code to - 1}, without spare capacity. */
    PackedChanges copyRange(int from, int to) {
        PackedChanges copy = new PackedChanges(to - from, offsets[to] - offsets[from]);
        copy.appendRange(this, from, to);
        return copy;
    }

    int size() {
        return count;
    }

    boolean isFull() {
        return count == changes.length;
    }

    int getPostingBytes() {
        return offsets[count];
    }

    long getAllocatedBytes() {
        return data.length + changes.length + (long) Integer.BYTES * offsets.length;
    }

    /** Has the result of {@link Arrays#binarySearch}. */
    int search(byte[] posting) {
        return searchBetween(0, count - 1, posting);
    }

    int countBelow(byte[] posting) {
        int found = search(posting);
        return found < 0 ? -found - 1 : found;
    }

    /** Like {@link #search} for a posting that belongs at or after {@code start}, and fastest if it is near. */
    private int searchForward(int start, byte[] posting) {
        int low = start;
        int distance = 1;
        while (low + distance < count && compareEntry(low + distance, posting) < 0) {
            low += distance;
            distance *= 2;
        }
        return searchBetween(low, Math.min(low + distance, count - 1), posting);
    }

    private int searchBetween(int first, int last, byte[] posting) {
        int low = first;
        int high = last;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compareEntry(middle, posting);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    private int compareEntry(int index, byte[] posting) {
        return Arrays.compareUnsigned(data, offsets[index], offsets[index + 1], posting, 0, posting.length);
    }

    byte[] copyPosting(int index) {
        return Arrays.copyOfRange(data, offsets[index], offsets[index + 1]);
    }

    PostingChange getChange(int index) {
        return CHANGES[changes[index]];
    }

    void setChange(int index, PostingChange change) {
        changes[index] = (byte) change.ordinal();
    }

    void insert(int index, byte[] posting, PostingChange change) {
        int length = posting.length;
        reserveBytes(length);
        System.arraycopy(data, offsets[index], data, offsets[index] + length, offsets[count] - offsets[index]);
        System.arraycopy(posting, 0, data, offsets[index], length);
        System.arraycopy(changes, index, changes, index + 1, count - index);
        setChange(index, change);
        for (int i = count; i >= index; i--) {
            offsets[i + 1] = offsets[i] + length;
        }
        count++;
    }

    void remove(int index) {
        int length = offsets[index + 1] - offsets[index];
        System.arraycopy(data, offsets[index + 1], data, offsets[index], offsets[count] - offsets[index + 1]);
        System.arraycopy(changes, index + 1, changes, index, count - index - 1);
        for (int i = index + 1; i < count; i++) {
            offsets[i] = offsets[i + 1] - length;
        }
        count--;
    }

    /** Moves the upper half of the entries to {@code target}, which must be empty. */
    void moveUpperHalf(PackedChanges target) {
        target.appendRange(this, count / 2, count);
        count /= 2;
    }

    private void appendRange(PackedChanges source, int from, int to) {
        int length = source.offsets[to] - source.offsets[from];
        int shift = offsets[count] - source.offsets[from];
        reserveBytes(length);
        System.arraycopy(source.data, source.offsets[from], data, offsets[count], length);
        System.arraycopy(source.changes, from, changes, count, to - from);
        for (int i = from; i < to; i++) {
            offsets[++count] = source.offsets[i + 1] + shift;
        }
    }

    private void reserveBytes(int length) {
        if (offsets[count] + length > data.length) {
            data = Arrays.copyOf(data, 2 * (offsets[count] + length));
        }
    }
}
