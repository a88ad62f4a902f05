package io.stratagraph.bench.storage;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.graph.GraphEngine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A prototype of packed adjacency, for measurement only: it stores the edge keys of a vertex in pages of up to 2 KiB and
 * rewrites each page that a batch touches. It supports sorted batches of puts, and ascending scans within one vertex.
 *
 * <p>A page's key is its lowest possible edge key; the first page has the group's Bloom prefix as its key. Its value is
 * a flag that says whether the group has several pages, then prefix-compressed entries.
 */
final class PackedPageStore implements KeyValueStore {
    private static final int MAX_PAGE_BYTES = 2048;

    private record Page(byte[] key, boolean isSplit, List<WriteBatch.Put> entries) {}

    private final KeyValueStore store;
    private final int spaceOffset;
    private final int groupLength;
    private final String packedSpaces;

    /** {@code packedSpaces} has one digit per packed key space: 2 is outgoing, 3 incoming, 4 by target. */
    PackedPageStore(KeyValueStore store, int graphPrefixLength, String packedSpaces) {
        this.store = store;
        this.spaceOffset = graphPrefixLength;
        this.groupLength = GraphEngine.getBloomPrefixLength(graphPrefixLength);
        this.packedSpaces = packedSpaces;
    }

    @Override
    public void write(WriteBatch batch) {
        WriteBatch pages = new WriteBatch();
        Page page = null;
        for (WriteBatch.Operation operation : batch.getOperations()) {
            WriteBatch.Put put = (WriteBatch.Put) operation;
            if (!isPacked(put.key())) {
                pages.put(put.key(), put.value());
                continue;
            }
            if (page == null || page.isSplit || !Arrays.equals(page.key, 0, groupLength, put.key(), 0, groupLength)) {
                Page target = findPage(put.key());
                if (page == null || !Arrays.equals(page.key, target.key)) {
                    writePage(pages, page);
                    page = target;
                }
            }
            page.entries.add(put);
        }
        writePage(pages, page);
        store.write(pages);
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        return isPacked(fromKey) ? new PageIterator(fromKey, toKey) : store.scan(fromKey, toKey);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public List<byte @Nullable []> multiGet(List<byte[]> keys) {
        return store.multiGet(keys);
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        throw new UnsupportedOperationException("The prototype has no reverse scan");
    }

    @Override
    public CompletableFuture<Void> flush() {
        return store.flush();
    }

    @Override
    public KeyValueSnapshot createSnapshot() {
        throw new UnsupportedOperationException("The prototype has no snapshots");
    }

    @Override
    public boolean isOverloaded() {
        return store.isOverloaded();
    }

    @Override
    public void close() {
        store.close();
    }

    private boolean isPacked(byte[] key) {
        return packedSpaces.indexOf('0' + key[spaceOffset]) >= 0;
    }

    private Page findPage(byte[] key) {
        byte[] groupKey = Arrays.copyOf(key, groupLength);
        byte[] value = store.get(groupKey);
        if (value == null || value[0] == 0) {
            return decodePage(groupKey, value == null ? new byte[1] : value);
        }
        try (KeyValueIterator pages = store.scanReverse(groupKey, Arrays.copyOf(key, key.length + 1))) {
            pages.next();
            return decodePage(pages.getKey(), pages.getValue());
        }
    }

    private static Page decodePage(byte[] pageKey, byte[] value) {
        ByteReader reader = new ByteReader(value);
        Page page = new Page(pageKey, reader.readBoolean(), new ArrayList<>());
        for (byte[] key = pageKey; reader.hasRemaining(); ) {
            int sharedLength = reader.readVarInt();
            int restLength = reader.readVarInt();
            key = Arrays.copyOf(key, sharedLength + restLength);
            System.arraycopy(value, reader.skip(restLength), key, sharedLength, restLength);
            page.entries.add(new WriteBatch.Put(key, reader.readBytes()));
        }
        return page;
    }

    private static void writePage(WriteBatch batch, @Nullable Page page) {
        if (page == null) {
            return;
        }
        page.entries.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
        ByteWriter writer = new ByteWriter(512);
        writer.writeBoolean(page.isSplit);
        byte[] previousKey = page.key;
        for (WriteBatch.Put entry : page.entries) {
            int sharedLength = Arrays.mismatch(previousKey, entry.key());
            sharedLength = sharedLength < 0 ? previousKey.length : sharedLength;
            writer.writeVarInt(sharedLength);
            writer.writeVarInt(entry.key().length - sharedLength);
            writer.writeRaw(entry.key(), sharedLength, entry.key().length - sharedLength);
            writer.writeBytes(entry.value());
            previousKey = entry.key();
        }
        if (writer.getSize() <= MAX_PAGE_BYTES) {
            batch.put(page.key, writer.toByteArray());
        } else {
            int middle = page.entries.size() / 2;
            List<WriteBatch.Put> upperHalf = new ArrayList<>(page.entries.subList(middle, page.entries.size()));
            writePage(batch, new Page(page.key, true, page.entries.subList(0, middle)));
            writePage(batch, new Page(upperHalf.getFirst().key(), true, upperHalf));
        }
    }

    private final class PageIterator implements KeyValueIterator {
        private final byte[] toKey;
        private Page page;
        private int index;

        PageIterator(byte[] fromKey, byte[] toKey) {
            this.toKey = toKey;
            page = findPage(fromKey);
            skipTo(fromKey);
        }

        @Override
        public boolean next() {
            if (++index >= page.entries.size() && page.isSplit) {
                try (KeyValueIterator pages = store.scan(Arrays.copyOf(page.key, page.key.length + 1), toKey)) {
                    if (pages.next()) {
                        page = decodePage(pages.getKey(), pages.getValue());
                        index = 0;
                    }
                }
            }
            return index < page.entries.size() && Arrays.compareUnsigned(getKey(), toKey) < 0;
        }

        @Override
        public void seek(byte[] key) {
            page = findPage(key);
            skipTo(key);
        }

        @Override
        public byte[] getKey() {
            return page.entries.get(index).key();
        }

        @Override
        public byte[] getValue() {
            return page.entries.get(index).value();
        }

        @Override
        public void close() {}

        private void skipTo(byte[] key) {
            index = -1;
            while (index + 1 < page.entries.size()
                    && Arrays.compareUnsigned(page.entries.get(index + 1).key(), key) < 0) {
                index++;
            }
        }
    }
}
