package io.stratagraph.index;

import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates in order over the postings of one index within a range, across in-memory layers and the state store. Where
 * layers hold the same posting, the first decides whether it is live. The layers must not change meanwhile.
 */
final class LayeredCursor implements AutoCloseable {
    private final List<Layer> layers = new ArrayList<>();
    private @Nullable KeyValueIterator storeIterator;
    private final Comparator<byte[]> order;
    private byte @Nullable [] posting;
    private boolean live;

    /** Creates a cursor that is positioned before the first posting. Without {@code store}, it reads memory alone. */
    LayeredCursor(
            List<ChangeBuffer> memoryLayers,
            @Nullable KeyValueReader store,
            byte[] indexPrefix,
            KeyRange range,
            boolean descending) {
        order = Postings.getOrder(descending);
        for (ChangeBuffer changes : memoryLayers) {
            if (changes.size() > 0) {
                layers.add(new MemoryLayer(changes, range, descending));
            }
        }
        if (store != null) {
            byte[] fromKey = StoreKeys.getPostingKey(indexPrefix, range.from());
            byte[] toKey = StoreKeys.getPostingKey(indexPrefix, range.to());
            storeIterator = descending ? store.scanReverse(fromKey, toKey) : store.scan(fromKey, toKey);
            layers.add(new StoreLayer(storeIterator, indexPrefix));
        }
        layers.forEach(Layer::advance);
    }

    /** Returns the next posting, which may be retired, or null at the end. */
    byte @Nullable [] next() {
        byte[] previous = posting;
        byte[] first = null;
        for (Layer layer : layers) {
            if (previous != null && Arrays.equals(layer.posting, previous)) {
                layer.advance();
            }
            if (layer.posting != null && (first == null || order.compare(layer.posting, first) < 0)) {
                first = layer.posting;
                live = layer.live;
            }
        }
        posting = first;
        return first;
    }

    /** Returns whether the posting that {@link #next} returned is live. */
    boolean isLive() {
        return live;
    }

    /**
     * Makes {@link #next} skip the postings before {@code target}, which must be within the range. A descending cursor may
     * also skip {@code target} itself.
     */
    void skipTo(byte[] target) {
        for (Layer layer : layers) {
            if (layer.posting != null && order.compare(layer.posting, target) < 0) {
                layer.seek(target);
                layer.advance();
            }
        }
    }

    @Override
    public void close() {
        if (storeIterator != null) {
            storeIterator.close();
        }
    }

    private abstract static class Layer {
        byte @Nullable [] posting;
        boolean live = true;

        abstract void advance();

        abstract void seek(byte[] target);
    }

    private static final class MemoryLayer extends Layer {
        private final ChangeBuffer changes;
        private final KeyRange range;
        private final boolean descending;
        private ChangeBuffer.Cursor cursor;

        MemoryLayer(ChangeBuffer changes, KeyRange range, boolean descending) {
            this.changes = changes;
            this.range = range;
            this.descending = descending;
            this.cursor = changes.openCursor(descending ? range.to() : range.from(), descending);
        }

        @Override
        void advance() {
            byte[] next = cursor.next();
            posting = next != null && range.contains(next) ? next : null;
            live = posting != null && cursor.getChange() != PostingChange.RETIRED;
        }

        @Override
        void seek(byte[] target) {
            cursor = changes.openCursor(target, descending);
        }
    }

    private static final class StoreLayer extends Layer {
        private final KeyValueIterator iterator;
        private final byte[] indexPrefix;

        StoreLayer(KeyValueIterator iterator, byte[] indexPrefix) {
            this.iterator = iterator;
            this.indexPrefix = indexPrefix;
        }

        @Override
        void advance() {
            posting = iterator.next() ? StoreKeys.getPosting(indexPrefix, iterator.getKey()) : null;
        }

        @Override
        void seek(byte[] target) {
            iterator.seek(StoreKeys.getPostingKey(indexPrefix, target));
        }
    }
}
