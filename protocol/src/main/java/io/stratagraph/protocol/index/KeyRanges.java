package io.stratagraph.protocol.index;

import io.stratagraph.model.Slots;
import io.stratagraph.model.schema.IndexKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A set of byte strings. Invariant: {@code ranges} ascend, and none is empty or overlaps another. */
public record KeyRanges(List<KeyRange> ranges) {
    public static final KeyRanges EMPTY = new KeyRanges(List.of());

    /** The keys of all values, without markers and derived terms. */
    public static final KeyRanges ALL_VALUES =
            of(new KeyRange(IndexKeys.encodeTag(IndexKeys.BOOLEAN), IndexKeys.encodeTag(IndexKeys.IPV4)));

    /** Returns the keys with {@code tag}. */
    public static KeyRanges ofTag(int tag) {
        return of(KeyRange.ofPrefix(IndexKeys.encodeTag(tag)));
    }

    public static KeyRanges of(KeyRange range) {
        return range.isEmpty() ? EMPTY : new KeyRanges(List.of(range));
    }

    /** Returns the union of {@code ranges}, which may overlap and be in any order. */
    public static KeyRanges unionOf(List<KeyRange> ranges) {
        List<KeyRange> sorted = new ArrayList<>(ranges);
        sorted.removeIf(KeyRange::isEmpty);
        sorted.sort((left, right) -> Arrays.compareUnsigned(left.from(), right.from()));
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange range : sorted) {
            if (merged.isEmpty() || Arrays.compareUnsigned(merged.getLast().to(), range.from()) < 0) {
                merged.add(range);
            } else if (Arrays.compareUnsigned(merged.getLast().to(), range.to()) < 0) {
                merged.add(new KeyRange(merged.removeLast().from(), range.to()));
            }
        }
        return new KeyRanges(merged);
    }

    public boolean isEmpty() {
        return ranges.isEmpty();
    }

    /** Returns a hash that is the same in every process. */
    public long getContentHash() {
        return isEmpty() ? 0 : Slots.hash(Arrays.hashCode(ranges.getFirst().from()));
    }

    public KeyRanges union(KeyRanges other) {
        List<KeyRange> all = new ArrayList<>(ranges);
        all.addAll(other.ranges);
        return unionOf(all);
    }

    public KeyRanges intersect(KeyRanges other) {
        List<KeyRange> common = new ArrayList<>();
        int left = 0;
        int right = 0;
        while (left < ranges.size() && right < other.ranges.size()) {
            KeyRange range = ranges.get(left).intersect(other.ranges.get(right));
            if (!range.isEmpty()) {
                common.add(range);
            }
            if (Arrays.equals(range.to(), ranges.get(left).to())) {
                left++;
            } else {
                right++;
            }
        }
        return new KeyRanges(common);
    }

    /** Returns the part that a scan in the given direction visits after {@code bytes}. */
    public KeyRanges getRemainder(byte[] bytes, boolean descending) {
        if (isEmpty()) {
            return this;
        }
        return intersect(of(
                descending
                        ? new KeyRange(ranges.getFirst().from(), bytes)
                        : new KeyRange(
                                Arrays.copyOf(bytes, bytes.length + 1),
                                ranges.getLast().to())));
    }

    public boolean contains(byte[] bytes) {
        int low = 0;
        int high = ranges.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(bytes, ranges.get(middle).to()) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low == high && ranges.get(low).contains(bytes);
    }
}
