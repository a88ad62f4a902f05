package io.stratagraph.client.snapshot;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.backup.BackupMethods;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The ids and labels of one partition's vertices, numbered from 0, without an object per vertex. One thread fills it. */
final class PartitionVertices {
    private final ByteWriter encodedIds = new ByteWriter();

    /** The start of each id in {@link #encodedIds}, and then the end of the last. */
    private final IntArrayList idOffsets = IntArrayList.of(0);

    private final List<String> labels = new ArrayList<>();
    private final BitSet verticesWithProperties = new BitSet();
    private final BitSet slots = new BitSet();

    /** A hash table with linear probing, of vertex numbers plus 1. Invariant: a third of the buckets are 0, which is empty. */
    private final int[] buckets;

    PartitionVertices(Iterable<BackupMethods.Page> pages) {
        Map<String, String> sharedLabels = new HashMap<>();
        for (BackupMethods.Page page : pages) {
            for (VertexRecord vertex : BackupMethods.VERTICES_CODEC.fromBytes(page.records())) {
                verticesWithProperties.set(labels.size(), !vertex.properties().isEmpty());
                labels.add(sharedLabels.computeIfAbsent(vertex.label(), label -> label));
                slots.set(vertex.id().getSlot());
                vertex.id().writeTo(encodedIds);
                idOffsets.add(encodedIds.getSize());
            }
        }
        idOffsets.trim();
        buckets = new int[Math.toIntExact(labels.size() * 3L / 2 + 1)];
        ByteReader ids = new ByteReader(encodedIds.getBuffer());
        for (int vertex = 0; vertex < labels.size(); vertex++) {
            int bucket = getFirstBucket(ElementId.readHash(ids));
            while (buckets[bucket] != 0) {
                bucket = getNextBucket(bucket);
            }
            buckets[bucket] = vertex + 1;
        }
    }

    /** Returns the number of the vertex whose encoded id is {@code source[start, end)} and has {@code hash}, or -1. */
    int findVertex(long hash, byte[] source, int start, int end) {
        for (int bucket = getFirstBucket(hash); buckets[bucket] != 0; bucket = getNextBucket(bucket)) {
            int vertex = buckets[bucket] - 1;
            if (Arrays.equals(
                    encodedIds.getBuffer(),
                    idOffsets.getInt(vertex),
                    idOffsets.getInt(vertex + 1),
                    source,
                    start,
                    end)) {
                return vertex;
            }
        }
        return -1;
    }

    int getVertexCount() {
        return labels.size();
    }

    /** Returns the slots that have a vertex. */
    IntStream getSlots() {
        return slots.stream();
    }

    ElementId getId(int vertex) {
        int offset = idOffsets.getInt(vertex);
        return ElementId.readFrom(new ByteReader(encodedIds.getBuffer(), offset, encodedIds.getSize() - offset));
    }

    String getLabel(int vertex) {
        return labels.get(vertex);
    }

    boolean hasProperties(int vertex) {
        return verticesWithProperties.get(vertex);
    }

    /** Scans are ordered by the low half of the hash, so they visit the buckets in order. */
    private int getFirstBucket(long hash) {
        return (int) ((Integer.toUnsignedLong((int) hash) * buckets.length) >>> Integer.SIZE);
    }

    private int getNextBucket(int bucket) {
        return bucket + 1 == buckets.length ? 0 : bucket + 1;
    }
}
