package io.stratagraph.storage.partition.state;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.storage.graph.GraphEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The layout of a node's state store: {@code 1 | partition (2 bytes) | section | suffix}, or {@code 0} for metadata. */
public record PartitionKeys(int partition) {
    private static final int METADATA_TAG = 0;
    private static final int PARTITION_TAG = 1;
    private static final int SECTION_PREFIX_LENGTH = 4;

    /** The ordinal is part of the stored format. */
    enum Section {
        /** One key: the applied index and the other scalars. */
        HEADER,
        /** One key per transaction that was prepared and unresolved at the last write-back. */
        PREPARED,
        /** One key per segment of outcomes. */
        OUTCOMES,
        /** One key per segment of the intent log. */
        INTENTS,
        GRAPH,
        /** The header and the marks of the feed log, and one key per segment. Empty until the log is first turned on. */
        FEED,
        /** One key, and only in a partition that a split has read or created. */
        SPLIT,
        /** One key, from feature version 5: the {@link LogHistory}. */
        HISTORY
    }

    public static byte[] getMetadataPrefix() {
        return new byte[] {METADATA_TAG};
    }

    public static int getBloomPrefixLength() {
        return GraphEngine.getBloomPrefixLength(SECTION_PREFIX_LENGTH);
    }

    /** Returns the ids of the partitions that have a key in {@code store}, in order. */
    public static List<Integer> listStoredPartitions(KeyValueReader store) {
        List<Integer> partitions = new ArrayList<>();
        for (int next = 0; next < SlotTable.PARTITION_ID_COUNT; next = partitions.getLast() + 1) {
            try (KeyValueIterator iterator =
                    store.scan(new PartitionKeys(next).getPrefix(), new byte[] {PARTITION_TAG + 1})) {
                if (!iterator.next()) {
                    break;
                }
                partitions.add((int) ByteBuffer.wrap(iterator.getKey()).getChar(1));
            }
        }
        return partitions;
    }

    public byte[] getPrefix() {
        return new byte[] {PARTITION_TAG, (byte) (partition >> Byte.SIZE), (byte) partition};
    }

    public byte[] getGraphPrefix() {
        return getPrefix(Section.GRAPH);
    }

    byte[] getPrefix(Section section) {
        return createSectionPrefix(section.ordinal());
    }

    byte[] getKey(Section section, long suffix) {
        ByteWriter writer = new ByteWriter(SECTION_PREFIX_LENGTH + Long.BYTES);
        writer.writeRaw(getPrefix(section));
        writer.writeLong(suffix);
        return writer.toByteArray();
    }

    void forEachValue(KeyValueReader store, Section section, Consumer<byte[]> action) {
        try (KeyValueIterator iterator = store.scan(getPrefix(section), createSectionPrefix(section.ordinal() + 1))) {
            while (iterator.next()) {
                action.accept(iterator.getValue());
            }
        }
    }

    private byte[] createSectionPrefix(int section) {
        return new byte[] {PARTITION_TAG, (byte) (partition >> Byte.SIZE), (byte) partition, (byte) section};
    }
}
