package io.stratagraph.transaction.expiry;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.read.StorageRefusedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The position of a drop that takes several transactions: one marks the vertex, one removes each page of its edges, and the last
 * one drops it. Any front server can run any step, any number of times.
 *
 * <p>Each step renews the mark, which fails if the id now belongs to another vertex. The last step also removes the edges that
 * the cursor missed because they were committing when the vertex was marked.
 *
 * @param direction that of the next page, or null if only the last step remains
 * @param cursor where the next page starts, so that no step passes the tombstones of earlier ones
 */
public record VertexDrop(ElementId vertex, @Nullable Direction direction, byte @Nullable [] cursor) {
    /** What one step did. {@code next} is null once the vertex is gone. */
    public record Progress(int removedEdgeCount, @Nullable VertexDrop next) {}

    /** Returns the first position for a {@code vertex} that is marked. */
    public static VertexDrop startAt(ElementId vertex) {
        return new VertexDrop(vertex, Direction.OUT, null);
    }

    /** {@code userName} is empty unless the step runs for a user's request. */
    public CompletableFuture<Progress> runStep(TransactionManager transactions, String userName) {
        return runStep(transactions, userName, Integer.MAX_VALUE);
    }

    /** Removes at most {@code maxEdgeCount} edges, and half as many again while they are too large for one transaction. */
    private CompletableFuture<Progress> runStep(TransactionManager transactions, String userName, int maxEdgeCount) {
        int[] plannedCount = {0};
        return RemovalTransactions.runOnce(
                        transactions,
                        userName,
                        transaction -> transaction
                                .getReader()
                                .testVertices(List.of(vertex), VertexQuery.EXISTENCE)
                                .thenCompose(exists -> exists.getFirst()
                                        ? planStep(transaction, maxEdgeCount, count -> plannedCount[0] = count)
                                        : CompletableFuture.completedFuture(new Progress(0, null))))
                .exceptionallyCompose(error -> plannedCount[0] > 1 && RemovalTransactions.isTooLarge(error)
                        ? runStep(transactions, userName, plannedCount[0] / 2)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Progress> planStep(
            GraphTransaction transaction, int maxEdgeCount, IntConsumer countListener) {
        transaction.markVertex(vertex, true);
        if (direction == null) {
            transaction.dropVertex(vertex);
            return CompletableFuture.completedFuture(new Progress(0, null));
        }
        AdjacencyQuery query =
                AdjacencyQuery.of(direction, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.EDGES);
        return transaction
                .getSnapshot()
                .readAdjacencyPage(vertex, query, cursor)
                .thenApply(page -> {
                    int edgeCount = Math.min(maxEdgeCount, page.edges().size());
                    countListener.accept(edgeCount);
                    page.edges().subList(0, edgeCount).forEach(transaction::removeEdge);
                    return new Progress(edgeCount, edgeCount < page.edges().size() ? this : advanceTo(page.cursor()));
                })
                // A change of the edge order voids the cursor.
                .exceptionallyCompose(error -> cursor != null
                                && Futures.unwrap(error) instanceof StorageRefusedException
                        ? CompletableFuture.completedFuture(new Progress(0, new VertexDrop(vertex, direction, null)))
                        : CompletableFuture.failedFuture(error));
    }

    private VertexDrop advanceTo(byte @Nullable [] nextCursor) {
        if (nextCursor != null) {
            return new VertexDrop(vertex, direction, nextCursor);
        }
        return new VertexDrop(vertex, direction == Direction.OUT ? Direction.IN : null, null);
    }
}
