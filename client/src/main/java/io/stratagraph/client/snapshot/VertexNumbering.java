package io.stratagraph.client.snapshot;

import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.backup.BackupMethods;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Numbers the selected vertices of a snapshot from 0, in about 16 bytes per vertex plus its id. Immutable. */
public final class VertexNumbering {
    /** The length of the longest array. */
    private static final int MAX_VERTEX_COUNT = Integer.MAX_VALUE - 8;

    private final List<PartitionVertices> partitions;

    /** The number of each partition's first vertex, and then the vertex count. Strictly ascending. */
    private final int[] firstVertices;

    private final int[] partitionsBySlot = new int[Slots.SLOT_COUNT];

    private VertexNumbering(List<PartitionVertices> allPartitions) {
        partitions = allPartitions.stream()
                .filter(partition -> partition.getVertexCount() > 0)
                .toList();
        firstVertices = new int[partitions.size() + 1];
        Arrays.fill(partitionsBySlot, -1);
        for (int index = 0; index < partitions.size(); index++) {
            long vertexCount =
                    (long) firstVertices[index] + partitions.get(index).getVertexCount();
            if (vertexCount > MAX_VERTEX_COUNT) {
                throw new CommandException("The snapshot has more than maxVertexCount=" + MAX_VERTEX_COUNT);
            }
            firstVertices[index + 1] = (int) vertexCount;
            for (int slot : partitions.get(index).getSlots().toArray()) {
                partitionsBySlot[slot] = index;
            }
        }
    }

    public static VertexNumbering readVertices(SnapshotSource snapshot, BackupMethods.Vertices selection)
            throws IOException, InterruptedException {
        return new VertexNumbering(snapshot.scanPartitions(
                "Reading vertices", (_, reader) -> new PartitionVertices(reader.readPages(selection))));
    }

    public int getVertexCount() {
        return firstVertices[partitions.size()];
    }

    /** Reads an encoded id, and returns the number of its vertex, or -1. */
    public int readVertex(ByteReader reader) {
        int start = reader.getPosition();
        long hash = ElementId.readHash(reader);
        int index = partitionsBySlot[Slots.getSlot(hash)];
        int vertex = index < 0
                ? -1
                : partitions.get(index).findVertex(hash, reader.getBuffer(), start, reader.getPosition());
        return vertex < 0 ? -1 : firstVertices[index] + vertex;
    }

    public boolean containsId(ElementId id) {
        return readVertex(new ByteReader(ElementId.CODEC.toBytes(id))) >= 0;
    }

    public ElementId getId(int vertex) {
        int index = findPartition(vertex);
        return partitions.get(index).getId(vertex - firstVertices[index]);
    }

    public String getLabel(int vertex) {
        int index = findPartition(vertex);
        return partitions.get(index).getLabel(vertex - firstVertices[index]);
    }

    /** Returns whether {@code vertex} has one of the selected properties. */
    public boolean hasProperties(int vertex) {
        int index = findPartition(vertex);
        return partitions.get(index).hasProperties(vertex - firstVertices[index]);
    }

    private int findPartition(int vertex) {
        int index = Arrays.binarySearch(firstVertices, vertex);
        return index >= 0 ? index : -index - 2;
    }
}
