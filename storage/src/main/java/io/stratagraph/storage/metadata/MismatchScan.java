package io.stratagraph.storage.metadata;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds the ready indexes that a stored value does not fit, because the write that had corrected it is lost. Searches would omit that element. */
final class MismatchScan {
    private final NodeRuntime runtime;
    private final List<IndexDefinition> indexes;
    private final Map<IndexDefinition, String> examples = new LinkedHashMap<>();

    private MismatchScan(NodeRuntime runtime, List<IndexDefinition> indexes) {
        this.runtime = runtime;
        this.indexes = indexes;
    }

    /** Returns each such index with the id of one element of {@code partitions}. */
    static CompletableFuture<Map<IndexDefinition, String>> findMismatches(
            NodeRuntime runtime, ClusterView view, Schema schema, List<Integer> partitions) {
        List<IndexDefinition> indexes = schema.indexes().stream()
                .filter(index -> !index.isBuilding() && !index.isDropping())
                .toList();
        if (indexes.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        MismatchScan mismatchScan = new MismatchScan(runtime, indexes);
        List<Integer> indexIds = indexes.stream().map(IndexDefinition::id).toList();
        // One partition at a time bounds the pages on the leader's heap.
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (int partition : partitions) {
            result = result.thenCompose(_ -> {
                PostingScan scan = new PostingScan(runtime, view, partition, schema.version(), indexIds);
                CompletableFuture<Void> completion = new CompletableFuture<>();
                mismatchScan.readPages(scan, completion);
                return completion.whenComplete((_, _) -> scan.close());
            });
        }
        return result.thenApply(_ -> mismatchScan.examples);
    }

    private void readPages(PostingScan scan, CompletableFuture<Void> completion) {
        scan.readPage(PostingScan.PAGE_VERTEX_COUNT)
                .thenAccept(page -> {
                    recordMismatches(page);
                    scan.advance(page);
                    if (scan.isFinished()) {
                        completion.complete(null);
                    } else {
                        runtime.getLoop().execute(() -> readPages(scan, completion));
                    }
                })
                .exceptionally(error -> {
                    completion.completeExceptionally(Futures.unwrap(error));
                    return null;
                });
    }

    private void recordMismatches(PostingScanResponse.Page page) {
        page.postings().stream()
                .filter(posting -> posting.key()[0] == IndexKeys.TYPE_MISMATCH)
                .forEach(posting -> indexes.stream()
                        .filter(index -> index.id() == posting.indexId())
                        .forEach(index -> examples.computeIfAbsent(
                                index, _ -> Postings.formatElementId(index, Postings.encode(posting)))));
    }
}
