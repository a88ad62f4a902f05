package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.EdgeRuns;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.runtime.cache.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes edges of {@link CachedList}s as the only {@link AdjacencyPage} of one vertex. */
final class PageWriter {
    private final AdjacencyQuery query;
    private final ElementId vertex;
    private final ByteWriter output;
    private final int pageOffset;
    private final @Nullable NumberSummary summary;
    private int edgeCount;
    private @Nullable String runLabel;
    private List<String> runKeys = List.of();

    PageWriter(AdjacencyQuery query, ElementId vertex, ByteWriter output) {
        this.query = query;
        this.vertex = vertex;
        this.output = output;
        this.pageOffset = AdjacencyPage.beginPage(output);
        this.summary = query.getSummarizedKey() == null ? null : new NumberSummary();
    }

    boolean isFull() {
        return edgeCount >= query.limit();
    }

    /** Adds {@code edge} of the list with {@code label} and {@code keys}. */
    void addEdge(String label, List<String> keys, Slice edge) {
        edgeCount++;
        if (query.output() == AdjacencyQuery.Output.NEIGHBORS) {
            ByteReader reader = edge.newReader();
            ElementId.skip(reader);
            output.writeRaw(edge.array(), edge.offset(), reader.getPosition() - edge.offset());
        } else if (query.output() == AdjacencyQuery.Output.EDGES) {
            writeEdge(label, keys, edge);
        } else if (summary != null) {
            summary.addValue(CachedList.findProperty(edge, keys.indexOf(query.getSummarizedKey())));
        }
    }

    void endPage() {
        int neighborCount = query.output() == AdjacencyQuery.Output.NEIGHBORS ? edgeCount : 0;
        AdjacencyPage.endPage(output, pageOffset, neighborCount, edgeCount, summary, null);
    }

    private void writeEdge(String label, List<String> keys, Slice edge) {
        List<String> returnedKeys = new ArrayList<>(keys.size());
        ByteReader properties = CachedList.openProperties(edge);
        int flagOffset = properties.getPosition() - 1;
        for (; properties.hasRemaining(); ValueCodec.skipValue(properties)) {
            String key = keys.get(properties.readVarInt());
            if (isReturned(key)) {
                returnedKeys.add(key);
            }
        }
        if (!label.equals(runLabel) || !returnedKeys.equals(runKeys)) {
            runLabel = label;
            runKeys = returnedKeys;
            EdgeRuns.beginRun(output, query.direction(), vertex, label, runKeys);
        }
        EdgeRuns.beginEdge(output, edge.array()[flagOffset] != 0);
        output.writeRaw(edge.array(), edge.offset(), flagOffset - edge.offset());
        for (ByteReader values = CachedList.openProperties(edge); values.hasRemaining(); ) {
            String key = keys.get(values.readVarInt());
            int valueOffset = values.getPosition();
            ValueCodec.skipValue(values);
            if (isReturned(key)) {
                output.writeRaw(edge.array(), valueOffset, values.getPosition() - valueOffset);
            }
        }
    }

    private boolean isReturned(String key) {
        return query.propertyKeys() == null || query.propertyKeys().contains(key);
    }
}
