package io.stratagraph.front.admin.schema;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.ClaimBackfill;
import io.stratagraph.transaction.DuplicateRegistry;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionManager;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically removes the claims of ready unique indexes that copy a value and would outlive it: the cursor of a finished rebuild,
 * and the {@link DuplicateRegistry} entries of values that are no longer shared.
 */
final class StaleClaimCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(StaleClaimCleaner.class);

    /** The mean time between two passes in the whole cluster. */
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long TRANSACTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ClusterView view;
    private final TransactionManager transactions;
    private boolean isStopped;

    StaleClaimCleaner(ClusterView view, TransactionManager transactions) {
        this.view = view;
        this.transactions = transactions;
    }

    void schedulePass() {
        long delayNanos =
                Math.clamp(PERIOD_NANOS * view.getMap().getNodes(NodeRole.FRONT).size(), PERIOD_NANOS, MAX_DELAY_NANOS);
        transactions.getLoop().schedule(delayNanos, this::runPass);
    }

    void stopPasses() {
        isStopped = true;
    }

    private void runPass() {
        if (isStopped) {
            return;
        }
        CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
        for (IndexDefinition index : view.getMap().schema().indexes()) {
            if (index.unique() && !index.isBuilding() && !index.isDropping()) {
                pass = pass.thenCompose(_ -> cleanIndex(index));
            }
        }
        pass.thenRun(this::schedulePass);
    }

    private CompletableFuture<Void> cleanIndex(IndexDefinition index) {
        return runWrite(transaction -> ClaimBackfill.removeCursor(transaction, index))
                .thenCompose(_ -> removeStaleEntries(index, Integer.MAX_VALUE))
                .exceptionally(error -> {
                    LOG.info(
                            "The stale claims of indexId={} wait for the next pass: {}",
                            index.id(),
                            Futures.unwrap(error).toString());
                    return null;
                });
    }

    private CompletableFuture<Void> removeStaleEntries(IndexDefinition index, int maxPosition) {
        return maxPosition == 0
                ? CompletableFuture.completedFuture(null)
                : runWrite(transaction -> DuplicateRegistry.removeStaleEntries(transaction, index, maxPosition))
                        .thenCompose(position -> removeStaleEntries(index, position));
    }

    private <T> CompletableFuture<T> runWrite(Function<GraphTransaction, CompletableFuture<T>> body) {
        return transactions.runWrite(transactions.getLoop().getNanos() + TRANSACTION_TIMEOUT_NANOS, body);
    }
}
