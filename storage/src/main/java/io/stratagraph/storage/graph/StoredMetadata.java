package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The keys of {@link KeySpace#METADATA}: a header, the state of the sweeps, dictionary tokens, label counts and marks. */
final class StoredMetadata {
    static final int FORMAT_VERSION = 1;

    private static final Codec<EdgeLayouts.State> LAYOUTS_CODEC = Codecs.forType(EdgeLayouts.State.class);
    private static final Codec<Integer> COUNT_CODEC = Codecs.forType(Integer.class);
    static final Codec<Long> LABEL_COUNT_CODEC = Codecs.forType(Long.class);

    private static final int HEADER = 0;
    private static final int EDGE_LAYOUTS = 1;
    private static final int NAME = 2;
    private static final int SWEPT_INDEX_COUNT = 3;
    private static final int LABEL_COUNT = 4;
    private static final int FIRST_UNCOUNTED_KEY = 5;
    private static final int MARKED_VERTEX = 6;

    private final KeyLayout layout;

    StoredMetadata(KeyLayout layout) {
        this.layout = layout;
    }

    byte[] getHeaderKey() {
        return startKey(HEADER).toByteArray();
    }

    /** {@code maxTimestamp} is the highest applied commit timestamp, and so the history floor after a restart. */
    static byte[] encodeHeader(long maxTimestamp) {
        ByteWriter writer = new ByteWriter();
        writer.writeVarInt(FORMAT_VERSION);
        writer.writeLong(maxTimestamp);
        return writer.toByteArray();
    }

    /** Returns 0 for a new partition. Throws {@link IllegalStateException} for another format version. */
    long readMaxTimestamp(KeyValueReader disk) {
        byte[] header = disk.get(getHeaderKey());
        if (header == null) {
            return 0;
        }
        ByteReader reader = new ByteReader(header);
        int formatVersion = reader.readVarInt();
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException("The stored graph has formatVersion=%d, but this release reads version=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        return reader.readLong();
    }

    EdgeLayouts.State readEdgeLayouts(KeyValueReader disk) {
        byte[] value = disk.get(startKey(EDGE_LAYOUTS).toByteArray());
        return value == null ? EdgeLayouts.State.INITIAL : LAYOUTS_CODEC.fromBytes(value);
    }

    void writeEdgeLayouts(VersionedStore store, EdgeLayouts.State state) {
        store.writeUnversioned(startKey(EDGE_LAYOUTS).toByteArray(), LAYOUTS_CODEC.toBytes(state));
    }

    int readSweptIndexCount(KeyValueReader disk) {
        byte[] value = disk.get(startKey(SWEPT_INDEX_COUNT).toByteArray());
        return value == null ? 0 : COUNT_CODEC.fromBytes(value);
    }

    void writeSweptIndexCount(VersionedStore store, int count) {
        store.writeUnversioned(startKey(SWEPT_INDEX_COUNT).toByteArray(), COUNT_CODEC.toBytes(count));
    }

    /** Returns the dictionary's names in token order. */
    List<String> readNames(KeyValueReader disk) {
        return readEntries(disk, NAME, entry -> Codecs.STRING.fromBytes(entry.getValue()));
    }

    List<ElementId> readMarkedVertices(KeyValueReader disk) {
        return readEntries(disk, MARKED_VERTEX, entry -> {
            ByteReader reader = layout.readOwner(entry.getKey());
            reader.skip(1);
            return ElementId.readFrom(reader);
        });
    }

    byte[] getMarkKey(ElementId vertex) {
        ByteWriter key = startKey(MARKED_VERTEX);
        vertex.writeTo(key);
        return key.toByteArray();
    }

    void writeName(VersionedStore store, String name, int token) {
        ByteWriter key = startKey(NAME);
        key.writeInt(token);
        store.writeUnversioned(key.toByteArray(), Codecs.STRING.toBytes(name));
    }

    /** Returns the key that counts the entries of {@code space} with the encoded {@code label}, or all of them if that is empty. */
    byte[] getLabelCountKey(KeySpace space, byte[] label) {
        ByteWriter key = startKey(LABEL_COUNT);
        key.writeByte(space.ordinal());
        key.writeRaw(label);
        return key.toByteArray();
    }

    static long readLabelCount(KeyValueReader disk, byte[] countKey) {
        byte[] value = disk.get(countKey);
        return value == null ? 0 : LABEL_COUNT_CODEC.fromBytes(value);
    }

    /** Returns the key below which all vertices and outgoing halves are counted, and all vertices have their label key. */
    byte[] readFirstUncountedKey(KeyValueReader disk) {
        byte[] value = disk.get(startKey(FIRST_UNCOUNTED_KEY).toByteArray());
        return value == null ? layout.getFirstKey(KeySpace.VERTEX) : value;
    }

    void writeFirstUncountedKey(WriteBatch batch, byte[] key) {
        batch.put(startKey(FIRST_UNCOUNTED_KEY).toByteArray(), key);
    }

    private ByteWriter startKey(int kind) {
        ByteWriter writer = new ByteWriter();
        layout.startKey(writer, KeySpace.METADATA);
        writer.writeByte(kind);
        return writer;
    }

    private <T> List<T> readEntries(KeyValueReader disk, int kind, Function<KeyValueIterator, T> decoder) {
        byte[] keyPrefix = startKey(kind).toByteArray();
        List<T> entries = new ArrayList<>();
        try (KeyValueIterator iterator = disk.scan(keyPrefix, KeyPrefixes.getPrefixEnd(keyPrefix))) {
            while (iterator.next()) {
                entries.add(decoder.apply(iterator));
            }
        }
        return entries;
    }
}
