package io.stratagraph.front.admin.schema;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.ClaimBackfill;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionManager;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the indexes of an earlier {@link KeyFormat} to the current one in the background. Every front server runs one.
 *
 * <ol>
 *   <li>A schema change adds a <b>rebuild</b> beside each index whose keys change. That index keeps serving.
 *   <li>Index replicas build the postings, as for any new index.
 *   <li>For a unique index, transactions claim the values in key order. Vertices whose values have become equal share a claim.
 *   <li>The rebuild becomes ready, and the earlier index is dropped.
 * </ol>
 *
 * <p>Every step is idempotent and all progress is in the cluster, so any front server continues the work of another. Each
 * claiming transaction advances a stored cursor, and a server that finds the cursor moved by another one backs off.
 */
public final class IndexUpgrader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IndexUpgrader.class);
    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TRANSACTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The cursor that is stored after a transaction, and the number of postings that it passed. */
    private record ClaimStep(byte[] storedCursor, int finishedCount) {
        /** The {@code finishedCount} if another server had moved the cursor. */
        static final int CURSOR_MOVED = -1;
    }

    private final EventLoop loop;
    private final ClusterView view;
    private final TransactionManager transactions;
    private final SchemaStore schemas;
    private final BuildSteps steps;
    private final StaleClaimCleaner cleaner;
    private final BuildResumer resumer;

    /** The last stored cursor that this server saw, for each rebuild whose postings are known to be built. */
    private final Map<Integer, byte[]> cursorsByIndexId = new HashMap<>();

    private boolean isRunning;
    private boolean isClosed;

    public IndexUpgrader(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
        this.loop = runtime.getLoop();
        this.view = view;
        this.transactions = transactions;
        this.schemas = new SchemaStore(view);
        this.steps = new BuildSteps(runtime, view);
        this.cleaner = new StaleClaimCleaner(view, transactions);
        this.resumer = new BuildResumer(runtime, view, transactions);
    }

    /** Works whenever the map has an index of an earlier format. Also starts the {@link StaleClaimCleaner} and the {@link BuildResumer}. */
    public void start() {
        cleaner.schedulePass();
        resumer.start();
        view.addListener(_ -> loop.execute(this::runStepIfNeeded));
        runStepIfNeeded();
    }

    @Override
    public void close() {
        isClosed = true;
        cleaner.stopPasses();
        resumer.close();
    }

    private void runStepIfNeeded() {
        ClusterMap map = view.getMap();
        if (isRunning
                || isClosed
                || map.schema().indexes().stream().allMatch(index -> index.keyFormat() == KeyFormat.CANONICAL)) {
            return;
        }
        isRunning = true;
        schemas.read()
                .thenCompose(this::runStep)
                .exceptionallyCompose(error -> {
                    LOG.warn(
                            "Repeating a failed step of the index upgrade: {}",
                            Futures.unwrap(error).toString());
                    return loop.delay(BACKOFF_NANOS);
                })
                .thenRun(() -> {
                    isRunning = false;
                    runStepIfNeeded();
                });
    }

    private CompletableFuture<Void> runStep(Schema schema) {
        if (BuildSteps.hasRemovableDrops(schema)) {
            return steps.removeSettledDrops(schema)
                    .thenCompose(isSettled -> loop.delay(isSettled ? 0 : POLL_DELAY_NANOS));
        }
        if (!schema.upgradeKeyFormats().equals(schema)) {
            return schemas.update(Schema::upgradeKeyFormats)
                    .thenRun(() -> LOG.info("Upgrading the indexes of schemaVersion={}", schema.version()));
        }
        List<IndexDefinition> rebuilds =
                schema.indexes().stream().filter(schema::isRebuild).toList();
        if (rebuilds.isEmpty()) {
            return loop.delay(POLL_DELAY_NANOS);
        }
        return cursorsByIndexId.containsKey(rebuilds.getFirst().id())
                ? claimNextBatch(rebuilds.getFirst())
                : advanceIfBuilt(rebuilds);
    }

    private CompletableFuture<Void> advanceIfBuilt(List<IndexDefinition> rebuilds) {
        return steps.getStatusesByShard().thenCompose(statuses -> {
            if (BuildSteps.countBuiltShards(rebuilds, statuses) < statuses.size()) {
                return loop.delay(POLL_DELAY_NANOS);
            }
            List<IndexDefinition> plainIndexes =
                    rebuilds.stream().filter(index -> !index.unique()).toList();
            return plainIndexes.isEmpty() ? claimNextBatch(rebuilds.getFirst()) : markReady(plainIndexes);
        });
    }

    private CompletableFuture<Void> claimNextBatch(IndexDefinition index) {
        byte[] cursor = cursorsByIndexId.computeIfAbsent(index.id(), _ -> new byte[0]);
        return steps.readClaimBatch(index, cursor)
                .thenCompose(batch -> transactions
                        .runWrite(
                                loop.getNanos() + TRANSACTION_TIMEOUT_NANOS,
                                transaction -> claimIfAtCursor(transaction, index, cursor, batch.postings()))
                        .thenCompose(step -> {
                            cursorsByIndexId.put(index.id(), step.storedCursor);
                            if (step.finishedCount == ClaimStep.CURSOR_MOVED) {
                                return loop.delay(BACKOFF_NANOS);
                            }
                            return batch.endsBackfill(step.finishedCount)
                                    ? markReady(List.of(index))
                                    : CompletableFuture.completedFuture(null);
                        }));
    }

    /** If the stored cursor equals {@code cursor}, claims the first of {@code postings} and moves it past them. */
    private static CompletableFuture<ClaimStep> claimIfAtCursor(
            GraphTransaction transaction, IndexDefinition index, byte[] cursor, List<byte[]> postings) {
        return ClaimBackfill.readCursor(transaction, index).thenCompose(storedCursor -> {
            if (!Arrays.equals(storedCursor, cursor)) {
                return CompletableFuture.completedFuture(new ClaimStep(storedCursor, ClaimStep.CURSOR_MOVED));
            }
            if (postings.isEmpty()) {
                return CompletableFuture.completedFuture(new ClaimStep(storedCursor, 0));
            }
            return ClaimBackfill.shareValues(transaction, index, postings).thenApply(finishedCount -> {
                ClaimBackfill.writeCursor(transaction, index, postings.get(finishedCount - 1));
                return new ClaimStep(postings.get(finishedCount - 1), finishedCount);
            });
        });
    }

    private CompletableFuture<Void> markReady(List<IndexDefinition> indexes) {
        return steps.markReady(indexes)
                .thenRun(() -> LOG.info(
                        "Rebuilt indexIds={}",
                        indexes.stream().map(IndexDefinition::id).toList()));
    }
}
