package io.stratagraph.model.graph;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a received page, each decoded at its first use. A record is about ten objects, so a reader that keeps many
 * edges, or needs few of their parts, takes the {@linkplain EdgeRun encoded edges} instead.
 */
public final class EncodedEdges extends AbstractList<EdgeRecord> implements RandomAccess {
    private final List<EdgeRun> runs = new ArrayList<>();
    private final List<byte[]> edges = new ArrayList<>();
    private @Nullable EdgeRecord @Nullable [] records;

    EncodedEdges() {}

    /** Must precede all other calls. */
    void addEdge(EdgeRun run, byte[] edge) {
        runs.add(run);
        edges.add(edge);
    }

    public EdgeRun getRun(int index) {
        return runs.get(index);
    }

    public byte[] getEncodedEdge(int index) {
        return edges.get(index);
    }

    @Override
    public int size() {
        return edges.size();
    }

    @Override
    public EdgeRecord get(int index) {
        @Nullable EdgeRecord[] decoded = records == null ? new EdgeRecord[size()] : records;
        records = decoded;
        EdgeRecord record = decoded[index];
        if (record == null) {
            record = getRun(index).decodeRecord(getEncodedEdge(index));
            decoded[index] = record;
        }
        return record;
    }
}
