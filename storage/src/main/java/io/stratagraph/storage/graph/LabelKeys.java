package io.stratagraph.storage.graph;

import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link LabelWriter} stores from one state of the state store. Any thread may use it.
 *
 * <pre>
 * label key = prefix | space | hash of label (4 bytes) | label | hash of id (4 bytes) | id
 * </pre>
 *
 * The keys of one label are in the order of their vertex keys, so a scan has the same order and cursors with and without them.
 */
final class LabelKeys {
    /** Reading a row through its label key costs about as much as scanning this many rows. */
    private static final int SCANNED_ROWS_PER_LOOKUP = 8;

    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final StoredMetadata metadata;

    LabelKeys(KeyValueReader disk, KeyLayout layout) {
        this.disk = disk;
        this.layout = layout;
        this.metadata = new StoredMetadata(layout);
    }

    byte[] getLabelKey(byte[] label, byte[] vertexKey) {
        int hashOffset = getHashOffset();
        return KeyLayout.concatenate(getLabelPrefix(label), vertexKey, hashOffset, vertexKey.length - hashOffset);
    }

    /** Iterates over {@code range}. Unless the encoded {@code vertexLabels} are empty, it may omit the vertices of other labels. */
    EntryCursor scanStored(KeyRange range, byte[][] vertexLabels) {
        return vertexLabels.length > 0 && areLookupsCheaper(vertexLabels)
                ? new RowCursor(range, vertexLabels)
                : EntryCursor.of(disk.scan(range.fromKey(), range.toKey()));
    }

    /** Throws {@code RETRYABLE} while some of the data of release 0.1.0 is not counted. */
    LabelCounts readCounts(NameDictionary names) {
        int percent = LabelWriter.getCountedPercent(layout, metadata.readFirstUncountedKey(disk));
        if (percent < 100) {
            throw StratagraphException.retryable(
                    "A partition is still counting the vertices and edges of an earlier release: percent=" + percent);
        }
        return new LabelCounts(readSpaceCounts(KeySpace.VERTEX, names), readSpaceCounts(KeySpace.OUT_EDGE, names));
    }

    /** Returns the number of outgoing halves with one of the distinct encoded {@code labels}, or with any if that is empty. Returns null unless all are counted. */
    @Nullable
    Long readEdgeCount(byte[][] labels) {
        try (KeyValueIterator uncounted =
                disk.scan(metadata.readFirstUncountedKey(disk), layout.getEndKey(KeySpace.OUT_EDGE))) {
            if (uncounted.next()) {
                return null;
            }
        }
        return Arrays.stream(labels.length == 0 ? new byte[][] {LabelWriter.ANY_LABEL} : labels)
                .mapToLong(label ->
                        StoredMetadata.readLabelCount(disk, metadata.getLabelCountKey(KeySpace.OUT_EDGE, label)))
                .sum();
    }

    private Map<String, Long> readSpaceCounts(KeySpace space, NameDictionary names) {
        byte[] totalKey = metadata.getLabelCountKey(space, LabelWriter.ANY_LABEL);
        Map<String, Long> counts = new TreeMap<>();
        try (KeyValueIterator entries =
                disk.scan(KeyLayout.getSuccessor(totalKey), KeyPrefixes.getPrefixEnd(totalKey))) {
            while (entries.next()) {
                byte[] key = entries.getKey();
                counts.put(
                        names.read(new ByteReader(key, totalKey.length, key.length - totalKey.length)),
                        StoredMetadata.LABEL_COUNT_CODEC.fromBytes(entries.getValue()));
            }
        }
        return counts;
    }

    private boolean areLookupsCheaper(byte[][] labels) {
        return !layout.isVertexKey(metadata.readFirstUncountedKey(disk))
                && Arrays.stream(labels).mapToLong(this::readVertexCount).sum() * SCANNED_ROWS_PER_LOOKUP
                        < readVertexCount(LabelWriter.ANY_LABEL);
    }

    private long readVertexCount(byte[] label) {
        return StoredMetadata.readLabelCount(disk, metadata.getLabelCountKey(KeySpace.VERTEX, label));
    }

    private byte[] getLabelPrefix(byte[] label) {
        long header = KeyLayout.getHeader(KeySpace.VERTEX_BY_LABEL.ordinal(), (int) Slots.hash(label, 0, label.length));
        return layout.getUnitKey(header, Slice.of(label));
    }

    private int getHashOffset() {
        return layout.getOwnerOffset() - Integer.BYTES;
    }

    /** Merges the label keys of distinct labels, and looks up their rows. */
    private final class RowCursor implements EntryCursor {
        private record LabelScan(KeyValueIterator labelKeys, int prefixLength) {}

        private final byte[] spacePrefix = layout.getSpacePrefix(KeySpace.VERTEX);
        private final List<LabelScan> scans = new ArrayList<>();
        private final NavigableMap<byte[], LabelScan> scansByNextKey = new TreeMap<>(Arrays::compareUnsigned);
        private byte @Nullable [] vertexKey;

        RowCursor(KeyRange range, byte[][] labels) {
            for (byte[] label : labels) {
                scans.add(new LabelScan(
                        disk.scan(getLabelKey(label, range.fromKey()), getLabelKey(label, range.toKey())),
                        getLabelPrefix(label).length));
            }
            scans.forEach(this::advanceScan);
        }

        @Override
        public boolean next() {
            Map.Entry<byte[], LabelScan> first = scansByNextKey.pollFirstEntry();
            if (first != null) {
                vertexKey = first.getKey();
                advanceScan(first.getValue());
            }
            return first != null;
        }

        @Override
        public byte[] getKey() {
            return Objects.requireNonNull(vertexKey);
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(disk.get(getKey()), "A label key has no vertex row");
        }

        @Override
        public void close() {
            scans.forEach(scan -> scan.labelKeys.close());
        }

        private void advanceScan(LabelScan scan) {
            if (scan.labelKeys.next()) {
                byte[] key = scan.labelKeys.getKey();
                scansByNextKey.put(
                        KeyLayout.concatenate(spacePrefix, key, scan.prefixLength, key.length - scan.prefixLength),
                        scan);
            }
        }
    }
}
