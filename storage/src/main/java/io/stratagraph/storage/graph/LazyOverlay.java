package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeaps;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Overlay} of one bucket of a {@link StoreView}. A supernode can have millions of changes, of which a page needs a few
 * thousand. This class therefore holds 4 bytes per change, and sorts and copies only the keys that an iterator reaches.
 */
final class LazyOverlay implements OverlayEntries {
    private final StoreView view;
    private final ChangeChains chains;

    /** From {@link ChangeChains#findPositions}. */
    private final IntArrayList positions;

    LazyOverlay(StoreView view, IntArrayList positions) {
        this.view = view;
        this.chains = view.chains();
        this.positions = positions;
    }

    @Override
    public Iterator<Map.Entry<byte[], byte @Nullable []>> iterateRange(KeyRange range, boolean reverse) {
        return new EntryIterator(range, reverse);
    }

    @Override
    public void visitKeys(Consumer<Slice> visitor) {
        for (int index = 0; index < positions.size(); index++) {
            visitor.accept(chains.getChangeAt(positions.getInt(index)).getKey());
        }
    }

    @Override
    public boolean isEmpty() {
        return positions.isEmpty();
    }

    private int compareKeys(int leftPosition, int rightPosition) {
        return Change.compareKeys(chains.getChangeAt(leftPosition), chains.getChangeAt(rightPosition));
    }

    /** Returns the entry for the {@code changes} of one key, which are ordered newest first, or null if the stored value is right. */
    private Map.@Nullable Entry<byte[], byte @Nullable []> resolveKey(List<Change> changes, boolean isUnwritten) {
        Change newest = changes.getFirst();
        Map.Entry<byte[], byte @Nullable []> undone = Overlay.undo(
                        changes,
                        view.timestamp(),
                        key -> Slice.emptyIfNull(
                                isUnwritten
                                        ? getUnwrittenValue(key, newest)
                                        : view.disk().get(key)))
                .firstEntry();
        if (undone != null || !isUnwritten) {
            return undone;
        }
        byte[] key = newest.copyKey();
        return new AbstractMap.SimpleImmutableEntry<byte[], byte @Nullable []>(key, getUnwrittenValue(key, newest));
    }

    private byte @Nullable [] getUnwrittenValue(byte[] key, Change newest) {
        byte[] longRow = view.unwrittenRows().get(key);
        return longRow != null ? longRow : newest.copyAfter();
    }

    /** An incremental heapsort. */
    private final class EntryIterator implements Iterator<Map.Entry<byte[], byte @Nullable []>> {
        /** A heap of {@link #heapSize} positions, followed by the ones that were removed from it. */
        private final int[] heap = new int[positions.size()];

        private final IntComparator order;
        private int heapSize;
        private Map.@Nullable Entry<byte[], byte @Nullable []> nextEntry;

        EntryIterator(KeyRange range, boolean reverse) {
            order = reverse ? (left, right) -> compareKeys(right, left) : LazyOverlay.this::compareKeys;
            for (int index = 0; index < heap.length; index++) {
                if (chains.getChangeAt(positions.getInt(index)).isInRange(range)) {
                    heap[heapSize++] = positions.getInt(index);
                }
            }
            IntHeaps.makeHeap(heap, heapSize, order);
        }

        @Override
        public boolean hasNext() {
            while (nextEntry == null && heapSize > 0) {
                nextEntry = removeFirstKey();
            }
            return nextEntry != null;
        }

        @Override
        public Map.Entry<byte[], byte @Nullable []> next() {
            Map.Entry<byte[], byte @Nullable []> entry = hasNext() ? nextEntry : null;
            if (entry == null) {
                throw new NoSuchElementException();
            }
            nextEntry = null;
            return entry;
        }

        private Map.@Nullable Entry<byte[], byte @Nullable []> removeFirstKey() {
            int endIndex = heapSize;
            do {
                int first = heap[0];
                heap[0] = heap[--heapSize];
                heap[heapSize] = first;
                if (heapSize > 0) {
                    IntHeaps.downHeap(heap, heapSize, 0, order);
                }
            } while (heapSize > 0 && compareKeys(heap[0], heap[heapSize]) == 0);
            Arrays.sort(heap, heapSize, endIndex);
            int changeCount = endIndex - heapSize;
            List<Change> changes = new AbstractList<>() {
                @Override
                public Change get(int index) {
                    return chains.getChangeAt(heap[endIndex - 1 - index]);
                }

                @Override
                public int size() {
                    return changeCount;
                }
            };
            return resolveKey(changes, chains.getAddress(heap[endIndex - 1]) >= view.writtenAddress());
        }
    }
}
