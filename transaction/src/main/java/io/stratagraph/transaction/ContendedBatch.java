package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.transaction.TransactionMethods.AdvisoryLock;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One transaction for queued requests of a contended vertex, which all arrived before its timestamp was requested.
 *
 * <p>A request sees the writes of those before it, which take effect at the commit, and every other key at the snapshot. That is a state of
 * the graph only if nothing that it read changes in between. A <b>shared</b> batch, which has several requests, therefore validates all reads,
 * also those under snapshot isolation and the properties of returned vertices, and equals a serial execution at its commit.
 *
 * <p>A request gets only errors that it would get alone, or an unknown outcome. After any other error it runs again, in a smaller batch.
 */
final class ContendedBatch {
    /** A batch runs requests for this long after its first read, or for as long as its timestamp and that read took. */
    private static final long MIN_RUN_NANOS = AdvisoryLock.MIN_LEASE_NANOS / 4;

    private final TransactionManager manager;
    private final EventLoop loop;
    private final ContendedWrites.VertexQueue queue;
    private final List<QueuedWrite> entries;
    private final Runnable releaseLock;
    private final List<Runnable> completions = new ArrayList<>();
    private final long startNanos;
    private final boolean isShared;

    /** Whether the batch validates reads that its requests alone would not. */
    private final boolean validatesWeakReads;

    /** The batch starts no request after this. */
    private long closeNanos;

    /** Whether the lock is released and all requests but the running one are queued again. */
    private boolean isDetached;

    ContendedBatch(
            TransactionManager manager,
            ContendedWrites.VertexQueue queue,
            List<QueuedWrite> entries,
            Runnable releaseLock) {
        this.manager = manager;
        this.loop = manager.getLoop();
        this.queue = queue;
        this.entries = entries;
        this.releaseLock = releaseLock;
        this.startNanos = loop.getNanos();
        this.isShared = entries.size() > 1;
        this.validatesWeakReads = isShared && entries.getFirst().hasWeakReads();
    }

    /** The owner of a request with an earlier deadline than the batch ends it at that deadline. */
    void start() {
        long remainingNanos = entries.stream()
                .mapToLong(entry -> entry.getRemainingNanos(startNanos))
                .max()
                .orElseThrow();
        WriteOptions options = entries.getFirst().request().getOptions();
        RequestContext context = manager.createContext(startNanos + remainingNanos);
        context.setUserName(entries.getFirst().getUserName());
        manager.beginUnpublished(options, context).whenComplete((transaction, error) -> {
            if (error != null) {
                releaseLock.run();
                entries.forEach(entry -> entry.request().handleFailure(Futures.unwrap(error)));
                return;
            }
            if (isShared) {
                transaction.getWriteState().reads().validateAllReads();
            }
            prefetchReads(transaction).thenRun(() -> {
                long nowNanos = loop.getNanos();
                closeNanos =
                        nowNanos + Math.clamp(nowNanos - startNanos, MIN_RUN_NANOS, ContendedWrites.MAX_REQUEST_NANOS);
                runNextRequest(transaction);
            });
        });
    }

    /** Never fails. After a failure or a timeout, each request reads for itself and gets its own error. */
    private CompletableFuture<Void> prefetchReads(GraphTransaction transaction) {
        List<ClaimKey> claims = entries.stream()
                .map(entry -> entry.request().findIdempotencyClaim())
                .filter(Objects::nonNull)
                .toList();
        SnapshotCache cache = transaction.getWriteState().cache();
        RequestContext batchContext = transaction.getContext();
        // A prefetch that exceeds the memory limit cancels its context.
        RequestContext prefetchContext = batchContext.createSibling();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        Cancellable timer = loop.schedule(ContendedWrites.MAX_REQUEST_NANOS, () -> ended.complete(null));
        transaction.setContext(prefetchContext);
        CompletableFuture<Void> prefetched = Futures.callSafely(() -> CompletableFuture.allOf(
                cache.prefetchForBatch(queue.vertex, entries.stream().map(QueuedWrite::expectedVertices)),
                cache.readClaims(claims)));
        transaction.setContext(batchContext);
        prefetched.whenComplete((_, _) -> {
            timer.cancel();
            prefetchContext.close();
            ended.complete(null);
        });
        return ended;
    }

    /** Plans the commit after each request, so that none is excused from a constraint by a later one. */
    private void runNextRequest(GraphTransaction transaction) {
        Cancellable timer = loop.schedule(ContendedWrites.MAX_REQUEST_NANOS, () -> detachRunningRequest(transaction));
        Futures.callSafely(() -> entries.get(completions.size()).request().runBody(transaction))
                .thenCompose(completion ->
                        new CommitPlanner(transaction).planMutations().thenApply(_ -> completion))
                .whenComplete((completion, error) -> {
                    timer.cancel();
                    if (isDetached) {
                        finishDetachedRequest(transaction, completion, error);
                        return;
                    }
                    if (error != null) {
                        abandonBatch(transaction, Futures.unwrap(error));
                        return;
                    }
                    completions.add(completion);
                    if (completions.size() < entries.size() && loop.getNanos() - closeNanos < 0) {
                        runNextRequest(transaction);
                    } else {
                        commitBatch(transaction);
                    }
                });
    }

    private void detachRunningRequest(GraphTransaction transaction) {
        isDetached = true;
        // The first request may still commit this transaction.
        if (!completions.isEmpty()) {
            transaction.reportAbort();
        }
        List<QueuedWrite> others = new ArrayList<>(entries);
        others.remove(completions.size());
        queue.requeue(others);
        releaseLock.run();
    }

    /** Unless the request was the first, its transaction holds the writes of requests that have run again. */
    private void finishDetachedRequest(GraphTransaction transaction, Runnable completion, @Nullable Throwable error) {
        QueuedWrite entry = entries.get(completions.size());
        if (completions.isEmpty() && error == null) {
            completions.add(completion);
            reportOutcome(manager.commit(transaction), List.of(entry));
            return;
        }
        manager.rollBack(transaction);
        if (error != null && runsAsIfAlone()) {
            entry.request().handleFailure(Futures.unwrap(error));
        } else {
            queue.requeue(List.of(entry.toUncombinable()));
        }
    }

    /** Returns whether an error of the running request is its own. A later request than the first saw uncommitted writes. */
    private boolean runsAsIfAlone() {
        return completions.isEmpty() && !validatesWeakReads;
    }

    private void abandonBatch(GraphTransaction transaction, Throwable error) {
        manager.rollBack(transaction);
        int failedIndex = completions.size();
        if (runsAsIfAlone()) {
            entries.removeFirst().request().handleFailure(error);
        } else {
            entries.set(failedIndex, entries.get(failedIndex).toUncombinable());
        }
        queue.requeue(entries);
        releaseLock.run();
    }

    /** The lock is released behind the prepare: the next holder's read then waits for this commit at the leader. */
    private void commitBatch(GraphTransaction transaction) {
        List<QueuedWrite> included = entries.subList(0, completions.size());
        CompletableFuture<Void> committed = manager.commit(transaction);
        queue.recordBatchSize(completions.size(), entries.size());
        queue.requeue(entries.subList(completions.size(), entries.size()));
        Object group = entries.getFirst().group();
        if (group != null && completions.size() < entries.size()) {
            queue.deferGroup(group);
        }
        releaseLock.run();
        reportOutcome(committed, included);
    }

    private void reportOutcome(CompletableFuture<Void> committed, List<QueuedWrite> included) {
        committed.whenComplete((_, failure) -> {
            Throwable error = failure == null ? null : Futures.unwrap(failure);
            if (validatesWeakReads) {
                queue.recordWeakBatch(error instanceof AbortedException aborted && aborted.isConflict());
            }
            if (error == null) {
                completions.forEach(Runnable::run);
            } else {
                handleCommitFailure(included, error);
            }
        });
    }

    private void handleCommitFailure(List<QueuedWrite> included, Throwable error) {
        if ((included.size() > 1 || validatesWeakReads) && mayBeCausedByOneRequest(error)) {
            requeueInHalves(included);
            return;
        }
        if (error instanceof AbortedException aborted && aborted.isConflict()) {
            groupReaders(included, aborted.abort.failedCondition());
        }
        included.forEach(entry -> entry.request().handleFailure(error));
    }

    /** Is false for an unknown outcome, and for aborts that each request retries or that the partition of the contended vertex causes. */
    private boolean mayBeCausedByOneRequest(Throwable error) {
        if (!(error instanceof AbortedException aborted)) {
            return error instanceof StratagraphException failure && failure.getCode() != ErrorCode.UNKNOWN_OUTCOME;
        }
        return switch (aborted.abort.reason()) {
            case OVERLOADED, UNAVAILABLE -> !queue.isInPartition(aborted.abort.partition());
            case VERTEX_MARKED, VERTEX_NOT_MARKED, TOO_LARGE -> true;
            case CONFLICT, READ_LOCKED, ID_TAKEN, SCHEMA_CHANGED, EXPIRED, WRONG_PARTITION -> false;
        };
    }

    /** Each half becomes a group, so one failing request of n costs the others about 2 log n batches. */
    private void requeueInHalves(List<QueuedWrite> included) {
        Object[] groups = {new Object(), new Object()};
        List<QueuedWrite> halves = new ArrayList<>();
        for (QueuedWrite entry : included) {
            halves.add(entry.withGroup(groups[2 * halves.size() / included.size()]));
        }
        queue.requeue(halves);
    }

    /** Gives the requests that made the read {@code failed} a group, unless all of them did and it is a read of the queue's vertex. */
    private void groupReaders(List<QueuedWrite> included, @Nullable ReadCondition failed) {
        if (failed == null) {
            return;
        }
        // A conflict with a lock names only the vertex.
        Object key = failed instanceof ReadCondition.VertexExistence existence
                ? existence.vertex()
                : ContendedWrites.widenRead(failed);
        List<QueuedWrite> readers = included.stream()
                .filter(entry -> ContendedWrites.readsKey(entry.expectedReads(), key))
                .toList();
        ElementId conflicting = failed.findConflictVertex();
        if (readers.size() < included.size() || !queue.vertex.equals(conflicting)) {
            readers.forEach(entry -> entry.request().setConflictKey(key));
            if (key instanceof ReadCondition read) {
                queue.addConflictKey(read);
            }
        }
    }
}
