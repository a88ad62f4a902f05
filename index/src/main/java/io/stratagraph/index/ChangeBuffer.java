package io.stratagraph.index;

import io.stratagraph.protocol.index.Postings;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map from posting to {@link PostingChange}. Its entries are packed into small leaves, because a tree of
 * single entries costs two cache misses per level, which limited catch-up; see journal/index-freshness.md.
 */
final class ChangeBuffer {
    private static final int LEAF_CAPACITY = 64;
    private static final int TYPICAL_POSTING_BYTES = 16;
    private static final byte[] LOWEST_KEY = new byte[0];
    private static final PostingChange[] CHANGES = PostingChange.values();

    /** Computes the new change of a posting from the old one; null stands for none. */
    @FunctionalInterface
    interface Update {
        @Nullable
        PostingChange apply(@Nullable PostingChange old);
    }

    /** Each leaf holds the postings from its key up to the next leaf's. Only the first leaf may be empty. */
    private final TreeMap<byte[], Leaf> leaves = new TreeMap<>(Postings.ASCENDING);

    private int size;

    int size() {
        return size;
    }

    void put(byte[] posting, PostingChange change) {
        update(posting, old -> change);
    }

    void update(byte[] posting, Update update) {
        if (leaves.isEmpty()) {
            leaves.put(LOWEST_KEY, new Leaf(LOWEST_KEY));
        }
        Leaf leaf = leaves.floorEntry(posting).getValue();
        int index = leaf.search(posting);
        PostingChange change = update.apply(index < 0 ? null : leaf.getChange(index));
        if (index >= 0 && change != null) {
            leaf.changes[index] = (byte) change.ordinal();
        } else if (index >= 0) {
            leaf.remove(index);
            size--;
            if (leaf.count == 0 && leaf.key.length > 0) {
                leaves.remove(leaf.key);
            }
        } else if (change != null) {
            leaf.insert(-index - 1, posting, 0, posting.length, (byte) change.ordinal());
            size++;
            if (leaf.count == LEAF_CAPACITY) {
                Leaf upperHalf = leaf.split();
                leaves.put(upperHalf.key, upperHalf);
            }
        }
    }

    void forEach(BiConsumer<byte[], PostingChange> visitor) {
        for (Leaf leaf : leaves.values()) {
            for (int index = 0; index < leaf.count; index++) {
                visitor.accept(leaf.copyPosting(index), leaf.getChange(index));
            }
        }
    }

    /** Opens a cursor over the postings from {@code start} up, or below {@code start} down. */
    Cursor openCursor(byte[] start, boolean descending) {
        return new Cursor(start, descending);
    }

    /** Starts before its first entry. The buffer must not change while it is in use. */
    final class Cursor {
        private final boolean descending;
        private @Nullable Leaf leaf;
        private int index;

        private Cursor(byte[] start, boolean descending) {
            this.descending = descending;
            Map.Entry<byte[], Leaf> entry = leaves.floorEntry(start);
            if (entry != null) {
                leaf = entry.getValue();
                int found = leaf.search(start);
                int countBelow = found < 0 ? -found - 1 : found;
                index = descending ? countBelow : countBelow - 1;
            }
        }

        /** Returns the next posting, or null at the end. */
        byte @Nullable [] next() {
            index += descending ? -1 : 1;
            while (leaf != null && (index < 0 || index >= leaf.count)) {
                Map.Entry<byte[], Leaf> entry = descending ? leaves.lowerEntry(leaf.key) : leaves.higherEntry(leaf.key);
                leaf = entry == null ? null : entry.getValue();
                index = descending && leaf != null ? leaf.count - 1 : 0;
            }
            return leaf == null ? null : leaf.copyPosting(index);
        }

        PostingChange getChange() {
            return Objects.requireNonNull(leaf).getChange(index);
        }
    }

    /** Entry {@code i} is the bytes of {@code data} from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private static final class Leaf {
        final byte[] key;
        final byte[] changes = new byte[LEAF_CAPACITY];
        final int[] offsets = new int[LEAF_CAPACITY + 1];
        byte[] data = new byte[LEAF_CAPACITY * TYPICAL_POSTING_BYTES];
        int count;

        Leaf(byte[] key) {
            this.key = key;
        }

        /** Has the result of {@link Arrays#binarySearch}. */
        int search(byte[] posting) {
            int low = 0;
            int high = count - 1;
            while (low <= high) {
                int middle = (low + high) >>> 1;
                int order =
                        Arrays.compareUnsigned(data, offsets[middle], offsets[middle + 1], posting, 0, posting.length);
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

        byte[] copyPosting(int index) {
            return Arrays.copyOfRange(data, offsets[index], offsets[index + 1]);
        }

        PostingChange getChange(int index) {
            return CHANGES[changes[index]];
        }

        void insert(int index, byte[] source, int sourceOffset, int length, byte change) {
            if (offsets[count] + length > data.length) {
                data = Arrays.copyOf(data, 2 * (offsets[count] + length));
            }
            System.arraycopy(data, offsets[index], data, offsets[index] + length, offsets[count] - offsets[index]);
            System.arraycopy(source, sourceOffset, data, offsets[index], length);
            System.arraycopy(changes, index, changes, index + 1, count - index);
            changes[index] = change;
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

        /** Moves the upper half of the entries to a new leaf. */
        Leaf split() {
            int keptCount = count / 2;
            Leaf upperHalf = new Leaf(copyPosting(keptCount));
            for (int i = keptCount; i < count; i++) {
                upperHalf.insert(upperHalf.count, data, offsets[i], offsets[i + 1] - offsets[i], changes[i]);
            }
            count = keptCount;
            return upperHalf;
        }
    }
}
