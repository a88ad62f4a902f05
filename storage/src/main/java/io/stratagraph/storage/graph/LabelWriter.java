package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link LabelKeys} and the counts per label of one write-back batch, so that they cost the loop nothing. Used once, on
 * any thread, when the state store has all earlier batches.
 *
 * <p>Invariant: the label keys and counts of the state store describe exactly its vertices and outgoing halves below the
 * {@linkplain StoredMetadata#readFirstUncountedKey first uncounted key}. Release 0.1.0 stored neither, so each batch advances that
 * key by a bounded step, until it is the end of the outgoing halves.
 */
final class LabelWriter {
    static final byte[] ANY_LABEL = new byte[0];

    static final List<KeySpace> COUNTED_SPACES = List.of(KeySpace.VERTEX, KeySpace.OUT_EDGE);

    static final int MAX_MIGRATED_KEY_COUNT = 1 << 16;
    private static final int MAX_MIGRATED_BYTES = 8 << 20;

    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final StoredMetadata metadata;
    private final LabelKeys labelKeys;
    private final Map<byte[], Long> vertexDeltas = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<byte[], Long> edgeDeltas = new TreeMap<>(Arrays::compareUnsigned);
    private final boolean restartsCounting;
    private byte[] firstUncountedKey;

    /** With {@code restartsCounting}, the batch deletes all label keys and counts, which later batches derive again. */
    LabelWriter(KeyValueReader disk, KeyLayout layout, byte[] firstUncountedKey, boolean restartsCounting) {
        this.restartsCounting = restartsCounting;
        this.disk = disk;
        this.layout = layout;
        this.metadata = new StoredMetadata(layout);
        this.labelKeys = new LabelKeys(disk, layout);
        this.firstUncountedKey = firstUncountedKey;
    }

    /** Returns 100 only if nothing is left to count. Vertices and edges weigh half each. */
    static int getCountedPercent(KeyLayout layout, byte[] firstUncountedKey) {
        if (Arrays.equals(firstUncountedKey, layout.getEndKey(KeySpace.OUT_EDGE))) {
            return 100;
        }
        long hashCount = layout.getHeader(firstUncountedKey) - KeyLayout.getHeader(KeySpace.VERTEX.ordinal(), 0);
        return (int) ((50 * hashCount) >>> Integer.SIZE);
    }

    byte[] getFirstUncountedKey() {
        return firstUncountedKey;
    }

    /** {@code changes} are sorted by key and then in apply order. {@code longRows} has the rows that the changes omit. */
    void writeTo(WriteBatch batch, List<Change> changes, Map<byte[], byte @Nullable []> longRows) {
        if (restartsCounting) {
            deleteDerivedKeys(batch);
            return;
        }
        migrateStoredKeys(batch);
        for (int startIndex = 0, endIndex = 0; startIndex < changes.size(); startIndex = endIndex) {
            Change first = changes.get(endIndex++);
            int space = first.getSpaceOrdinal(layout);
            if (first.hasDelta() || first.compareKey(firstUncountedKey) >= 0) {
                continue;
            }
            if (space == KeySpace.OUT_EDGE.ordinal()) {
                countEdge(first.copyKey(), first.isDeletion() ? -1 : 1);
            } else if (space == KeySpace.VERTEX.ordinal()) {
                while (endIndex < changes.size() && Change.compareKeys(first, changes.get(endIndex)) == 0) {
                    endIndex++;
                }
                byte[] key = first.copyKey();
                replaceVertex(
                        batch,
                        key,
                        first.copyBefore(),
                        longRows.getOrDefault(key, changes.get(endIndex - 1).copyAfter()));
            }
        }
        writeCounts(batch, KeySpace.VERTEX, vertexDeltas);
        writeCounts(batch, KeySpace.OUT_EDGE, edgeDeltas);
    }

    private void deleteDerivedKeys(WriteBatch batch) {
        batch.deleteRange(layout.getFirstKey(KeySpace.VERTEX_BY_LABEL), layout.getEndKey(KeySpace.VERTEX_BY_LABEL));
        for (KeySpace space : COUNTED_SPACES) {
            KeyRange counts = KeyRange.ofPrefix(metadata.getLabelCountKey(space, ANY_LABEL));
            batch.deleteRange(counts.fromKey(), counts.toKey());
        }
        firstUncountedKey = layout.getFirstKey(KeySpace.VERTEX);
        metadata.writeFirstUncountedKey(batch, firstUncountedKey);
    }

    private void migrateStoredKeys(WriteBatch batch) {
        byte[] endKey = layout.getEndKey(KeySpace.OUT_EDGE);
        if (Arrays.equals(firstUncountedKey, endKey)) {
            return;
        }
        try (KeyValueIterator entries = disk.scan(firstUncountedKey, endKey)) {
            boolean hasEntry = entries.next();
            long byteCount = 0;
            for (int keyCount = 0;
                    hasEntry && keyCount < MAX_MIGRATED_KEY_COUNT && byteCount < MAX_MIGRATED_BYTES;
                    keyCount++) {
                byte[] key = entries.getKey();
                byte[] value = entries.getValue();
                if (layout.isVertexKey(key)) {
                    replaceVertex(batch, key, null, value);
                } else {
                    countEdge(key, 1);
                }
                byteCount += key.length + value.length;
                hasEntry = entries.next();
            }
            firstUncountedKey = hasEntry ? entries.getKey() : endKey;
        }
        metadata.writeFirstUncountedKey(batch, firstUncountedKey);
    }

    /** Uses only the labels of the rows; null is an absent vertex. */
    private void replaceVertex(WriteBatch batch, byte[] key, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
        if (oldRow != null) {
            byte[] label = copyLabel(oldRow, 0);
            batch.delete(labelKeys.getLabelKey(label, key));
            vertexDeltas.merge(label, -1L, Long::sum);
        }
        if (newRow != null) {
            byte[] label = copyLabel(newRow, 0);
            batch.put(labelKeys.getLabelKey(label, key), Slice.EMPTY.array());
            vertexDeltas.merge(label, 1L, Long::sum);
        }
    }

    private void countEdge(byte[] key, long delta) {
        edgeDeltas.merge(copyLabel(key, layout.getUnitLength(key)), delta, Long::sum);
    }

    private void writeCounts(WriteBatch batch, KeySpace space, Map<byte[], Long> deltas) {
        deltas.put(
                ANY_LABEL, deltas.values().stream().mapToLong(Long::longValue).sum());
        deltas.values().removeIf(delta -> delta == 0);
        deltas.forEach((label, delta) -> {
            byte[] countKey = metadata.getLabelCountKey(space, label);
            long count = StoredMetadata.readLabelCount(disk, countKey) + delta;
            if (count == 0) {
                batch.delete(countKey);
            } else {
                batch.put(countKey, StoredMetadata.LABEL_COUNT_CODEC.toBytes(count));
            }
        });
    }

    static byte[] copyLabel(byte[] bytes, int offset) {
        ByteReader reader = new ByteReader(bytes, offset, bytes.length - offset);
        NameDictionary.skip(reader);
        return Arrays.copyOfRange(bytes, offset, reader.getPosition());
    }
}
