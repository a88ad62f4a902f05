package io.stratagraph.front.plan;

import io.stratagraph.front.transaction.GraphReader;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the records of vertex values in one batch, unless an earlier step already has. */
final class VertexLoader {
    private VertexLoader() {}

    static List<VertexValue> getVertices(List<Row> rows) {
        List<VertexValue> vertices = new ArrayList<>(rows.size());
        for (Row row : rows) {
            vertices.add(DeclinedException.castOrDecline(row.value(), VertexValue.class));
        }
        return vertices;
    }

    static List<ElementId> getIds(List<Row> rows) {
        List<ElementId> ids = new ArrayList<>(rows.size());
        for (Row row : rows) {
            ids.add(DeclinedException.castOrDecline(row.value(), VertexValue.class).id);
        }
        return ids;
    }

    /** Returns the label and at least {@code keys}, or all keys if that is null, of each of {@code vertices}. */
    static CompletableFuture<List<VertexRecord>> loadRecords(
            QueryContext context, GraphReader reader, List<VertexValue> vertices, @Nullable List<String> keys) {
        VertexRecord[] records = new VertexRecord[vertices.size()];
        List<ElementId> missingIds = new ArrayList<>();
        // A write transaction reads again, to see its own writes and to register the keys.
        boolean reusesRecords = context.transaction.isReadOnly();
        for (int index = 0; index < records.length; index++) {
            VertexRecord record = reusesRecords ? vertices.get(index).findRecord(keys) : null;
            if (record == null) {
                missingIds.add(vertices.get(index).id);
            } else {
                records[index] = record;
            }
        }
        return reader.readVertices(missingIds, new VertexQuery(List.of(), List.of(), true, keys))
                .thenApply(loaded -> {
                    int loadedIndex = 0;
                    for (int index = 0; index < records.length; index++) {
                        if (records[index] == null) {
                            records[index] =
                                    DeclinedException.castOrDecline(loaded.get(loadedIndex++), VertexRecord.class);
                            vertices.get(index).setRecord(records[index], keys);
                        }
                    }
                    return Arrays.asList(records);
                });
    }
}
