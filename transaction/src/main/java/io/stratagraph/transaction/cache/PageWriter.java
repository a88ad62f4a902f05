package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeRuns;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.transaction.read.NeighborLists;
import io.stratagraph.transaction.read.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link CachedEdge}s the only page of one vertex after another. Neighbors go straight into the column of a read that has one.
 * Other results take the form of an {@link AdjacencyPage}, in which the executor keeps edges anyway.
 */
final class PageWriter {
    private static final int BYTES_PER_NEIGHBOR = 6;

    private final AdjacencyQuery query;
    private final KeyLookup lookup;
    private final ByteWriter output;
    private final IdList vertices;
    private final @Nullable NeighborLists neighbors;

    /** Null returns all properties. */
    private final int @Nullable [] returnedKeys;

    private int index;
    private int firstNeighborIndex;
    private int edgeCount;
    private @Nullable NumberSummary summary;
    private int runLabel;

    /** The first edge of the current run, which has its keys. */
    private int runEdge;

    PageWriter(AdjacencyQuery query, KeyLookup lookup, IdList vertices, ResultColumn<?> results) {
        this.query = query;
        this.lookup = lookup;
        this.output = lookup.output;
        this.vertices = vertices;
        this.neighbors = results instanceof NeighborLists column ? column : null;
        this.returnedKeys = query.propertyKeys() == null ? null : lookup.findTokens(query.propertyKeys());
    }

    /** Starts the result at {@code newIndex}, all of whose edges must be in one array. */
    void beginPage(int newIndex) {
        index = newIndex;
        edgeCount = 0;
        if (neighbors != null) {
            firstNeighborIndex = neighbors.getIds().size();
            return;
        }
        output.truncate(0);
        AdjacencyPage.beginPage(output);
        summary = query.getSummarizedKey() == null ? null : new NumberSummary();
        runLabel = NameTable.NO_TOKEN;
    }

    boolean isFull() {
        return edgeCount >= query.limit();
    }

    /** Adds the edges from {@code start} to {@code end}, until the page is full. */
    void addEdges(int label, byte[] array, int start, int end) {
        for (int edge = start; edge < end && !isFull(); edge = Fields.getEnd(array, edge)) {
            addEdge(label, array, edge);
        }
    }

    void addEdge(int label, byte[] array, int edge) {
        edgeCount++;
        if (neighbors != null) {
            neighbors.getIds().addEncoded(array, CachedEdge.getIdsOffset(edge));
        } else {
            encodeEdge(label, array, edge);
        }
    }

    void endPage() {
        if (neighbors != null) {
            neighbors.endList(index, firstNeighborIndex);
            lookup.resultBytes += edgeCount * BYTES_PER_NEIGHBOR;
            return;
        }
        int neighborCount = query.output() == AdjacencyQuery.Output.NEIGHBORS ? edgeCount : 0;
        AdjacencyPage.endPage(output, 0, neighborCount, edgeCount, summary, null);
        lookup.setEncodedResult(index);
    }

    void discardPage() {
        if (neighbors != null) {
            neighbors.getIds().truncate(firstNeighborIndex);
        }
    }

    private void encodeEdge(int label, byte[] array, int edge) {
        if (query.output() == AdjacencyQuery.Output.NEIGHBORS) {
            ByteReader reader = Fields.openContent(array, edge);
            int start = reader.getPosition();
            ElementId.skip(reader);
            output.writeRaw(array, start, reader.getPosition() - start);
        } else if (query.output() == AdjacencyQuery.Output.EDGES) {
            writeWholeEdge(label, array, edge);
        } else if (summary != null && returnedKeys != null) {
            summary.addValue(CachedEdge.findProperty(array, edge, returnedKeys[0]));
        }
    }

    private void writeWholeEdge(int label, byte[] array, int edge) {
        if (label != runLabel || !hasKeysOfRun(array, edge)) {
            beginRun(label, array, edge);
        }
        int start = CachedEdge.getIdsOffset(edge);
        int properties = CachedEdge.getPropertiesOffset(array, edge);
        EdgeRuns.beginEdge(output, array[properties - 1] != 0);
        output.writeRaw(array, start, properties - 1 - start);
        for (int field = properties; field < Fields.getEnd(array, edge); field = Fields.getEnd(array, field)) {
            if (isReturned(array, field)) {
                output.writeRaw(array, field + Fields.HEADER_BYTES, Fields.getLength(array, field));
            }
        }
    }

    private void beginRun(int label, byte[] array, int edge) {
        runLabel = label;
        runEdge = edge;
        List<String> keys = new ArrayList<>(2);
        int end = Fields.getEnd(array, edge);
        for (int field = CachedEdge.getPropertiesOffset(array, edge);
                field < end;
                field = Fields.getEnd(array, field)) {
            if (isReturned(array, field)) {
                keys.add(lookup.names.getName(Fields.getToken(array, field)));
            }
        }
        EdgeRuns.beginRun(output, query.direction(), vertices.get(index), lookup.names.getName(label), keys);
    }

    private boolean hasKeysOfRun(byte[] array, int edge) {
        int end = Fields.getEnd(array, edge);
        int runEnd = Fields.getEnd(array, runEdge);
        int field = CachedEdge.getPropertiesOffset(array, edge);
        int runField = CachedEdge.getPropertiesOffset(array, runEdge);
        while (field < end && runField < runEnd && Fields.getToken(array, field) == Fields.getToken(array, runField)) {
            field = Fields.getEnd(array, field);
            runField = Fields.getEnd(array, runField);
        }
        return field == end && runField == runEnd;
    }

    private boolean isReturned(byte[] array, int field) {
        return returnedKeys == null || NameTable.containsToken(returnedKeys, Fields.getToken(array, field));
    }
}
