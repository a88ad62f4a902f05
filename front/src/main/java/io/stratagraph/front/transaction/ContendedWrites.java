package io.stratagraph.front.transaction;

import io.stratagraph.front.transaction.GraphTransaction.Mode;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.AdvisoryLock;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Queues a lane's read-modify-writes of a contended vertex, such as a counter or a seller whose newest payments each payment checks, where optimistic retries would commit one
 * request per replication round and starve most of the others.
 *
 * <p>A vertex is contended from a conflict until its queue has been idle for a while. The lane takes an advisory lock at
 * the vertex's leader, which lanes get in arrival order, runs the queued requests one after another in one transaction,
 * and commits once. That equals a serial execution. The lock only avoids conflicts: the commit is validated as usual.
 */
final class ContendedWrites {
    private static final int MAX_QUEUE_LENGTH = 4_096;
    private static final int MAX_BATCH_SIZE = 64;

    /** A batch takes no more requests after this, so that it commits well before its lock expires. */
    private static final long MAX_BATCH_NANOS = AdvisoryLock.MAX_HOLD_NANOS / 4;

    /** A batch has the earliest deadline of its requests, so a request with less time than this runs alone. */
    private static final long MIN_SHARED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A write request whose attempts so far have applied nothing. */
    interface Request {
        long getDeadlineNanos();

        /** Returns false if the request needs a transaction of its own. */
        boolean isCombinable();

        /** Runs the request in {@code transaction}, and returns the action that reports its result after the commit. */
        CompletableFuture<Runnable> runBody(GraphTransaction transaction);

        /** Retries or fails the request, which is no longer queued. */
        void handleFailure(Throwable error);
    }

    private record Entry(Request request, boolean isCombinable, Map<ElementId, Boolean> expectedVertices) {}

    private final EventLoop loop;
    private final ClusterView view;
    private final TransactionManager manager;
    private final Map<ElementId, VertexQueue> queues = new HashMap<>();

    ContendedWrites(NodeRuntime runtime, ClusterView view, TransactionManager manager) {
        this.loop = runtime.getLoop();
        this.view = view;
        this.manager = manager;
    }

    /** Queues {@code request} and returns true if {@code attempt} reads and writes a vertex known to be contended. */
    boolean enqueueIfContended(Request request, GraphTransaction attempt) {
        if (queues.isEmpty() || attempt.isReadOnly()) {
            return false;
        }
        for (ReadCondition condition : attempt.getWriteState().reads().collectConditions()) {
            VertexQueue queue = queues.get(findRewrittenVertex(attempt, condition));
            if (queue != null) {
                return queue.offer(request, attempt);
            }
        }
        return false;
    }

    /** Queues {@code request} and returns true if {@code error} is a conflict on a vertex that it reads and writes. */
    boolean enqueueAfterConflict(Request request, GraphTransaction attempt, Throwable error) {
        if (!(error instanceof AbortedException aborted) || aborted.abort.reason() != AbortReason.CONFLICT) {
            return false;
        }
        ReadCondition failed = aborted.abort.failedCondition();
        ElementId conflicting =
                failed instanceof ReadCondition.VertexExistence existence ? existence.vertex() : findReadVertex(failed);
        for (ReadCondition condition : attempt.getWriteState().reads().collectConditions()) {
            if (conflicting != null && conflicting.equals(findRewrittenVertex(attempt, condition))) {
                return queues.computeIfAbsent(conflicting, VertexQueue::new).offer(request, attempt);
            }
        }
        return false;
    }

    private static @Nullable ElementId findReadVertex(@Nullable ReadCondition condition) {
        return switch (condition) {
            case ReadCondition.Property property -> property.vertex();
            case ReadCondition.AllProperties properties -> properties.vertex();
            case ReadCondition.Adjacency list -> list.neighbor() == null ? list.vertex() : null;
            case ReadCondition.AdjacencyRange range -> range.list().vertex();
            case null, default -> null;
        };
    }

    /** Returns the vertex whose properties or edges {@code condition} read, if {@code attempt} also writes some of them. */
    private static @Nullable ElementId findRewrittenVertex(GraphTransaction attempt, ReadCondition condition) {
        ElementId vertex = findReadVertex(condition);
        if (vertex == null) {
            return null;
        }
        WriteSet writes = attempt.getWriteState().writes();
        ReadCondition widened = condition instanceof ReadCondition.AdjacencyRange range ? range.list() : condition;
        if (widened instanceof ReadCondition.Adjacency list) {
            boolean isRewritten = writes.getEdgeChanges(vertex, list.direction()).stream()
                    .flatMap(edge -> Stream.of(edge.stored, edge.current))
                    .anyMatch(edge -> edge != null && EdgeRanges.coversEdge(condition, list.direction(), edge));
            return isRewritten ? vertex : null;
        }
        VertexChange change = writes.findVertexChange(vertex);
        return change == null || change.hidesStored() ? null : vertex;
    }

    private final class VertexQueue {
        private final ElementId vertex;
        private final Deque<Entry> entries = new ArrayDeque<>();

        /** Whether a batch is waiting for the lock or holding it. */
        private boolean isBusy;

        private long batchCount;

        VertexQueue(ElementId vertex) {
            this.vertex = vertex;
        }

        boolean offer(Request request, GraphTransaction attempt) {
            if (entries.size() >= MAX_QUEUE_LENGTH) {
                return false;
            }
            entries.addLast(new Entry(
                    request,
                    request.isCombinable(),
                    attempt.getWriteState().cache().sampleVertices()));
            startNextBatch();
            return true;
        }

        /** Returns entries of a batch to the front of the vertex's queue, which may be a new one by now. */
        void requeue(List<Entry> returned) {
            VertexQueue current = queues.computeIfAbsent(vertex, VertexQueue::new);
            returned.reversed().forEach(current.entries::addFirst);
            current.startNextBatch();
        }

        private void startNextBatch() {
            if (isBusy || entries.isEmpty()) {
                return;
            }
            isBusy = true;
            batchCount++;
            PartitionRouter router = view.getRouter();
            int partition = view.getMap().getPartitionOfSlot(vertex.getSlot());
            String leader = router.getLeader(partition);
            AdvisoryLock lock =
                    new AdvisoryLock(partition, vertex, loop.getRandom().nextLong());
            Runnable release = () -> {
                router.sendToReplica(partition, leader, TransactionMethods.RELEASE_ADVISORY_LOCK, lock);
                finishBatch();
            };
            router.callReplica(
                            partition,
                            leader,
                            TransactionMethods.ACQUIRE_ADVISORY_LOCK,
                            lock,
                            AdvisoryLock.MAX_WAIT_NANOS)
                    .whenComplete((_, _) -> new Batch(this, takeBatch(), release).start());
        }

        private List<Entry> takeBatch() {
            List<Entry> batch = new ArrayList<>();
            do {
                batch.add(entries.removeFirst());
            } while (batch.size() < MAX_BATCH_SIZE
                    && canShareBatch(batch.getFirst())
                    && !entries.isEmpty()
                    && canShareBatch(entries.getFirst()));
            return batch;
        }

        private boolean canShareBatch(Entry entry) {
            return entry.isCombinable && entry.request.getDeadlineNanos() - loop.getNanos() > MIN_SHARED_TIMEOUT_NANOS;
        }

        private void finishBatch() {
            isBusy = false;
            startNextBatch();
            if (!isBusy) {
                long lastBatch = batchCount;
                loop.schedule(IDLE_NANOS, () -> {
                    if (batchCount == lastBatch) {
                        queues.remove(vertex, this);
                    }
                });
            }
        }
    }

    /** One transaction for requests that all arrived before its timestamp was requested. */
    private final class Batch {
        private final VertexQueue queue;
        private final List<Entry> entries;
        private final Runnable releaseLock;
        private final List<Runnable> completions = new ArrayList<>();
        private final long startNanos = loop.getNanos();

        Batch(VertexQueue queue, List<Entry> entries, Runnable releaseLock) {
            this.queue = queue;
            this.entries = entries;
            this.releaseLock = releaseLock;
        }

        void start() {
            long remainingNanos = entries.stream()
                    .mapToLong(entry -> entry.request.getDeadlineNanos() - startNanos)
                    .min()
                    .orElseThrow();
            manager.begin(Mode.WRITE, startNanos + remainingNanos).whenComplete((transaction, error) -> {
                if (error == null) {
                    // After a failure, each request reads for itself and gets its own error.
                    transaction
                            .getWriteState()
                            .cache()
                            .prefetchForBatch(queue.vertex, entries.stream().map(Entry::expectedVertices))
                            .whenComplete((_, _) -> runNextRequest(transaction));
                } else {
                    releaseLock.run();
                    entries.forEach(entry -> entry.request.handleFailure(Futures.unwrap(error)));
                }
            });
        }

        /** Plans the commit after each request, so that none is excused from a constraint by a later one. */
        private void runNextRequest(GraphTransaction transaction) {
            Futures.callSafely(() -> entries.get(completions.size()).request.runBody(transaction))
                    .thenCompose(completion ->
                            new CommitPlanner(transaction).planMutations().thenApply(_ -> completion))
                    .whenComplete((completion, error) -> {
                        if (error != null) {
                            abandonBatch(transaction, Futures.unwrap(error));
                            return;
                        }
                        completions.add(completion);
                        if (completions.size() < entries.size() && loop.getNanos() - startNanos < MAX_BATCH_NANOS) {
                            runNextRequest(transaction);
                        } else {
                            commitBatch(transaction);
                        }
                    });
        }

        /** Only the first request's error is its own. A later one saw uncommitted writes, so it runs again alone. */
        private void abandonBatch(GraphTransaction transaction, Throwable error) {
            manager.rollBack(transaction);
            int failedIndex = completions.size();
            Request failed = entries.get(failedIndex).request;
            if (failedIndex == 0) {
                entries.removeFirst();
                failed.handleFailure(error);
            } else {
                entries.set(failedIndex, new Entry(failed, false, Map.of()));
            }
            queue.requeue(entries);
            releaseLock.run();
        }

        /** The lock is released behind the prepare: the next holder's read then waits for this commit at the leader. */
        private void commitBatch(GraphTransaction transaction) {
            List<Entry> included = entries.subList(0, completions.size());
            CompletableFuture<Void> committed = manager.commit(transaction);
            queue.requeue(entries.subList(completions.size(), entries.size()));
            releaseLock.run();
            committed.whenComplete((_, error) -> {
                if (error == null) {
                    completions.forEach(Runnable::run);
                } else {
                    handleCommitFailure(included, Futures.unwrap(error));
                }
            });
        }

        private void handleCommitFailure(List<Entry> included, Throwable error) {
            boolean isFaultOfOneRequest = error instanceof StratagraphException failure
                    && (failure.getCode() == ErrorCode.CONSTRAINT_VIOLATION
                            || failure.getCode() == ErrorCode.INVALID_REQUEST);
            if (isFaultOfOneRequest && included.size() > 1) {
                queue.requeue(included.stream()
                        .map(entry -> new Entry(entry.request, false, Map.of()))
                        .toList());
            } else {
                included.forEach(entry -> entry.request.handleFailure(error));
            }
        }
    }
}
