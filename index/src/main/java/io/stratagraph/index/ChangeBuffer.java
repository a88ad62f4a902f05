package io.stratagraph.index;

import io.stratagraph.protocol.index.Postings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map from posting to {@link PostingChange}. Its entries are packed into small leaves, because a tree of
 * single entries costs two cache misses per level, which limited catch-up; see journal/decisions/index-freshness.md.
 */
final class ChangeBuffer {
    private static final int LEAF_CAPACITY = 64;
    private static final int TYPICAL_POSTING_BYTES = 16;
    private static final byte[] LOWEST_KEY = new byte[0];

    /** Computes the new change of a posting from the old one; null stands for none. */
    @FunctionalInterface
    interface Update {
        @Nullable
        PostingChange apply(@Nullable PostingChange old);
    }

    /** Each leaf holds the postings from its key up to the next leaf's. Only the first leaf may be empty. */
    private final TreeMap<byte[], PackedChanges> leaves = new TreeMap<>(Postings.ASCENDING);

    private int size;

    /** Returns a read-only view of {@code parts}, which must ascend and not overlap. It has at least one leaf. */
    static ChangeBuffer wrap(List<PackedChanges> parts) {
        ChangeBuffer buffer = new ChangeBuffer();
        buffer.leaves.put(LOWEST_KEY, PackedChanges.EMPTY);
        for (PackedChanges part : parts) {
            if (part.size() > 0) {
                buffer.leaves.put(buffer.size == 0 ? LOWEST_KEY : part.copyPosting(0), part);
                buffer.size += part.size();
            }
        }
        return buffer;
    }

    List<PackedChanges> getLeaves() {
        return List.copyOf(leaves.values());
    }

    /** Returns a copy of all entries. */
    PackedChanges pack() {
        return PackedChanges.concatenate(getLeaves());
    }

    int size() {
        return size;
    }

    void put(byte[] posting, PostingChange change) {
        update(posting, old -> change);
    }

    void update(byte[] posting, Update update) {
        if (leaves.isEmpty()) {
            leaves.put(LOWEST_KEY, createLeaf());
        }
        Map.Entry<byte[], PackedChanges> entry = leaves.floorEntry(posting);
        PackedChanges leaf = entry.getValue();
        int index = leaf.search(posting);
        PostingChange change = update.apply(index < 0 ? null : leaf.getChange(index));
        if (index >= 0 && change != null) {
            leaf.setChange(index, change);
        } else if (index >= 0) {
            leaf.remove(index);
            size--;
            if (leaf.size() == 0 && entry.getKey().length > 0) {
                leaves.remove(entry.getKey());
            }
        } else if (change != null) {
            leaf.insert(-index - 1, posting, change);
            size++;
            if (leaf.isFull()) {
                PackedChanges upperHalf = createLeaf();
                leaf.moveUpperHalf(upperHalf);
                leaves.put(upperHalf.copyPosting(0), upperHalf);
            }
        }
    }

    private static PackedChanges createLeaf() {
        return new PackedChanges(LEAF_CAPACITY, LEAF_CAPACITY * TYPICAL_POSTING_BYTES);
    }

    void forEach(BiConsumer<byte[], PostingChange> visitor) {
        for (PackedChanges leaf : leaves.values()) {
            for (int index = 0; index < leaf.size(); index++) {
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
        private Map.@Nullable Entry<byte[], PackedChanges> entry;
        private int index;

        private Cursor(byte[] start, boolean descending) {
            this.descending = descending;
            entry = leaves.floorEntry(start);
            if (entry != null) {
                int countBelow = entry.getValue().countBelow(start);
                index = descending ? countBelow : countBelow - 1;
            }
        }

        /** Returns the next posting, or null at the end. */
        byte @Nullable [] next() {
            index += descending ? -1 : 1;
            while (entry != null && (index < 0 || index >= entry.getValue().size())) {
                entry = descending ? leaves.lowerEntry(entry.getKey()) : leaves.higherEntry(entry.getKey());
                index = descending && entry != null ? entry.getValue().size() - 1 : 0;
            }
            return entry == null ? null : entry.getValue().copyPosting(index);
        }

        PostingChange getChange() {
            return Objects.requireNonNull(entry).getValue().getChange(index);
        }
    }
}
