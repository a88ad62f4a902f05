package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.EdgeRuns;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.storage.format.EdgeFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes stored edge halves as one encoded {@link AdjacencyPage}, without creating their records. */
final class AdjacencyPageWriter {
    private final AdjacencyQuery query;
    private final EdgeFormat format;
    private final ByteWriter output;
    private final int pageOffset;
    private final @Nullable NumberSummary summary;
    private int edgeCount;

    /** The list prefix of the current run of {@link EdgeRuns}, and its property keys. */
    private byte @Nullable [] runPrefix;

    private List<String> runKeys = List.of();
    private @Nullable String runOrderProperty;

    AdjacencyPageWriter(AdjacencyQuery query, EdgeFormat format, ByteWriter output) {
        this.query = query;
        this.format = format;
        this.output = output;
        this.pageOffset = AdjacencyPage.beginPage(output);
        this.summary = query.getSummarizedKey() == null ? null : new NumberSummary();
    }

    int getEdgeCount() {
        return edgeCount;
    }

    /** Returns whether {@link #addEdge} reads its {@code value}. */
    boolean needsValues() {
        return summary != null || query.output() == AdjacencyQuery.Output.EDGES;
    }

    /**
     * Adds the half that is stored as {@code key} and {@code value} in {@code list}.
     *
     * @param orderValue the value by which {@code list} is sorted, if any
     * @param neighborOffset the position in {@code key} after that value
     */
    void addEdge(EdgeList list, byte[] key, byte[] value, @Nullable Object orderValue, int neighborOffset) {
        edgeCount++;
        if (summary != null) {
            summary.addValue(format.findProperty(key, value, Objects.requireNonNull(query.getSummarizedKey())));
        }
        if (query.output() == AdjacencyQuery.Output.COUNT) {
            return;
        }
        ByteReader ids = new ByteReader(key, neighborOffset, key.length - neighborOffset);
        ElementId.skip(ids);
        if (query.output() == AdjacencyQuery.Output.NEIGHBORS) {
            output.writeRaw(key, neighborOffset, ids.getPosition() - neighborOffset);
            return;
        }
        ElementId.skip(ids);
        int edgeOffset = output.getSize();
        if (!isInRun(list) || !tryWriteEdge(ids, neighborOffset, value, orderValue)) {
            output.truncate(edgeOffset);
            beginRun(list, value);
            tryWriteEdge(ids, neighborOffset, value, orderValue);
        }
    }

    void endPage(byte @Nullable [] cursor) {
        int neighborCount = query.output() == AdjacencyQuery.Output.NEIGHBORS ? edgeCount : 0;
        AdjacencyPage.endPage(output, pageOffset, neighborCount, edgeCount, summary, cursor);
    }

    @SuppressWarnings("ReferenceEquality") // A snapshot has one prefix array per list.
    private boolean isInRun(EdgeList list) {
        return list.prefix() == runPrefix;
    }

    private void beginRun(EdgeList list, byte[] value) {
        runPrefix = list.prefix();
        runKeys = new ArrayList<>(2);
        for (ByteReader values = new ByteReader(value); values.hasRemaining(); ValueCodec.skipValue(values)) {
            runKeys.add(format.readName(values));
        }
        runKeys.removeIf(name -> !isReturned(name));
        runOrderProperty = format.getOrderProperty(runPrefix);
        if (runOrderProperty != null && isReturned(runOrderProperty)) {
            runKeys.add(runOrderProperty);
        } else {
            runOrderProperty = null;
        }
        EdgeRuns.beginRun(
                output, format.getHalf(runPrefix), format.getVertex(runPrefix), format.getLabel(runPrefix), runKeys);
    }

    /** Returns false if the edge has other keys than the current run. {@code ids} is positioned after the local id. */
    private boolean tryWriteEdge(ByteReader ids, int neighborOffset, byte[] value, @Nullable Object orderValue) {
        EdgeRuns.beginEdge(output, ids.hasRemaining());
        output.writeRaw(ids.getBuffer(), neighborOffset, ids.getPosition() - neighborOffset);
        int keyCount = 0;
        for (ByteReader values = new ByteReader(value); values.hasRemaining(); ) {
            String name = format.readName(values);
            int valueOffset = values.getPosition();
            ValueCodec.skipValue(values);
            if (isReturned(name)) {
                if (keyCount == runKeys.size() || !runKeys.get(keyCount++).equals(name)) {
                    return false;
                }
                output.writeRaw(value, valueOffset, values.getPosition() - valueOffset);
            }
        }
        if (runOrderProperty != null) {
            ValueCodec.INSTANCE.encode(output, Objects.requireNonNull(orderValue));
            keyCount++;
        }
        return keyCount == runKeys.size();
    }

    private boolean isReturned(String name) {
        return query.propertyKeys() == null || query.propertyKeys().contains(name);
    }
}
