package io.stratagraph.transaction.search;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One event loop's access to the index tier. All its methods, and those of its cursors, run on that loop. */
public final class IndexClient {
    private final NodeRuntime runtime;
    private final ClusterView view;
    private final ShardRouter router;
    private final FanOutPredictor predictor = new FanOutPredictor();

    public IndexClient(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
        this.router = new ShardRouter(runtime, view);
    }

    /**
     * Starts the search that {@code plan} describes at the snapshot {@code timestamp}. The cursor fails as retryable
     * when some shard has no fresh replica, and with any failure of {@code reader}.
     *
     * @param propertyKeys the keys that the results must have at least; null for all
     */
    public SearchCursor openCursor(
            SearchPlan plan, long timestamp, @Nullable List<String> propertyKeys, VertexReader reader) {
        return new SearchCursor(
                plan,
                propertyKeys,
                reader,
                (scan, order) -> new CandidateSource(scan, router, predictor, timestamp, order));
    }

    /**
     * Returns the first {@code count} postings in {@code ranges} in ascending order, unverified: a superset of those
     * that are live at {@code timestamp}. The index need not be ready, but some replica of each shard must have built it.
     * The result also ends with the posting that takes it to {@code maxByteCount}.
     */
    public CompletableFuture<List<byte[]>> readCandidates(
            IndexDefinition index, KeyRanges ranges, long timestamp, int count, long maxByteCount) {
        IndexScan scan = new IndexScan(index, ranges, IndexScan.Shape.ALL_VALUES);
        return new CandidateSource(scan, router, predictor, timestamp, CandidateSource.Order.ASCENDING)
                .take(count, maxByteCount);
    }

    /** Sends the intent records that a commit returned to the replicas of their shard. A lost batch is pulled. */
    public void forwardIntents(IntentBatch batch) {
        if (batch.records().isEmpty()) {
            return;
        }
        for (ShardPlacement shard : view.getMap().shards()) {
            if (shard.partitions().contains(batch.partitionId())) {
                for (String nodeName : shard.replicas()) {
                    runtime.getRpc().send(view.getRouter().getAddress(nodeName), IndexMethods.PUSH, batch);
                }
            }
        }
    }
}
