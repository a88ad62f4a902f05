package io.stratagraph.transaction;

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
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.GraphTransaction.Mode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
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
 *
 * <p>A batch aborts as a whole, so it takes only requests of one <b>group</b>. A group's requests read the same ones of the keys
 * on which batches have conflicted, and later readers of those keys join it at once. Each request with a search forms its own. The ungrouped ones get at least every other batch.
 */
final class ContendedWrites {
    private static final int MAX_QUEUE_LENGTH = 4_096;
    private static final int MAX_BATCH_SIZE = 64;
    private static final int MAX_CONFLICT_KEY_COUNT = 16;

    /** A batch takes no more requests after this, so that it commits well before its lock expires. */
    private static final long MAX_BATCH_NANOS = AdvisoryLock.MAX_HOLD_NANOS / 4;

    /** A batch has the earliest deadline of its requests, so a request with less time than this runs alone. */
    private static final long MIN_SHARED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A request that runs longer than this is not worth running twice, and no queue waits for it. */
    private static final long MAX_REQUEST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A write request whose attempts so far have applied nothing. */
    interface Request {
        long getDeadlineNanos();

        /** A batch has the requests of one user, whom the change feed names. */
        String getUserName();

        /** Returns false if the request needs a transaction of its own. */
        boolean isCombinable();

        /** Returns the default options if the request is combinable. */
        WriteOptions getOptions();

        /** Returns the key that made the request's batch conflict, or null. */
        @Nullable
        Object getConflictKey();

        void setConflictKey(Object key);

        /** Runs the request in {@code transaction}, and returns the action that reports its result after the commit. */
        CompletableFuture<Runnable> runBody(GraphTransaction transaction);

        /** Retries or fails the request, which is no longer queued. */
        void handleFailure(Throwable error);
    }

    /** {@code expectedReads} and {@code expectedVertices} are from the request's last attempt. */
    private record Entry(
            Request request,
            boolean isCombinable,
            @Nullable Object group,
            List<ReadCondition> expectedReads,
            Map<ElementId, Boolean> expectedVertices) {
        Entry toUncombinable() {
            return new Entry(request, false, group, List.of(), Map.of());
        }
    }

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
    boolean enqueueIfContended(Request request, GraphTransaction attempt, long attemptStartNanos) {
        if (queues.isEmpty() || attempt.isReadOnly() || loop.getNanos() - attemptStartNanos > MAX_REQUEST_NANOS) {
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

    /** Returns the whole list for a range of edges, whose bounds differ between attempts. */
    private static ReadCondition widenRead(ReadCondition condition) {
        return condition instanceof ReadCondition.AdjacencyRange range ? range.list() : condition;
    }

    /** {@code key} is a vertex or a result of {@link #widenRead}. */
    private static boolean readsKey(List<ReadCondition> reads, Object key) {
        return reads.stream()
                .anyMatch(read -> key.equals(key instanceof ElementId ? findReadVertex(read) : widenRead(read)));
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
        if (widenRead(condition) instanceof ReadCondition.Adjacency list) {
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

        /** The keys of the latest groups, oldest first. A whole vertex is none, since it would also take the readers of its unchanged keys. */
        private final SequencedSet<ReadCondition> conflictKeys = new LinkedHashSet<>();

        /** Whether a batch is waiting for the lock or holding it. */
        private boolean isBusy;

        private long batchCount;
        private boolean wasLastBatchGrouped;

        VertexQueue(ElementId vertex) {
            this.vertex = vertex;
        }

        boolean offer(Request request, GraphTransaction attempt) {
            if (entries.size() >= MAX_QUEUE_LENGTH) {
                return false;
            }
            List<ReadCondition> reads = attempt.getWriteState().reads().collectConditions();
            entries.addLast(new Entry(
                    request,
                    request.isCombinable(),
                    manager.collectSearches(attempt).isEmpty() ? findGroup(request, reads) : request,
                    reads,
                    attempt.getWriteState().cache().sampleVertices()));
            startNextBatch();
            return true;
        }

        /** Returns all conflict keys of the request, so that a further conflict splits any group, or null if it has none. */
        private @Nullable Object findGroup(Request request, List<ReadCondition> reads) {
            Set<Object> keys = new HashSet<>();
            conflictKeys.stream().filter(key -> readsKey(reads, key)).forEach(keys::add);
            if (request.getConflictKey() != null) {
                keys.add(request.getConflictKey());
            }
            return keys.isEmpty() ? null : keys;
        }

        void addConflictKey(ReadCondition key) {
            conflictKeys.addLast(key);
            if (conflictKeys.size() > MAX_CONFLICT_KEY_COUNT) {
                conflictKeys.removeFirst();
            }
        }

        /** Returns entries of a batch to the front of the vertex's queue, which may be a new one by now. */
        void requeue(List<Entry> returned) {
            VertexQueue current = queues.computeIfAbsent(vertex, VertexQueue::new);
            returned.reversed().forEach(current.entries::addFirst);
            current.startNextBatch();
        }

        /** Moves the entries of {@code group} behind all others. A slow group that kept the front would starve the other groups. */
        void deferGroup(Object group) {
            List<Entry> members =
                    entries.stream().filter(entry -> group.equals(entry.group)).toList();
            entries.removeIf(entry -> group.equals(entry.group));
            entries.addAll(members);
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
            Object group = wasLastBatchGrouped && entries.stream().anyMatch(entry -> entry.group == null)
                    ? null
                    : entries.getFirst().group;
            wasLastBatchGrouped = group != null;
            List<Entry> batch = new ArrayList<>();
            for (Iterator<Entry> queued = entries.iterator(); queued.hasNext() && batch.size() < MAX_BATCH_SIZE; ) {
                Entry entry = queued.next();
                if (Objects.equals(entry.group, group)
                        && (batch.isEmpty()
                                || entry.request
                                        .getUserName()
                                        .equals(batch.getFirst().request.getUserName()))) {
                    if (!batch.isEmpty() && !(canShareBatch(batch.getFirst()) && canShareBatch(entry))) {
                        break;
                    }
                    batch.add(entry);
                    queued.remove();
                }
            }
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

        /** Whether the lock is released and all requests but the running one are queued again. */
        private boolean isDetached;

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
            WriteOptions options = entries.getFirst().request.getOptions();
            RequestContext context = manager.createContext(startNanos + remainingNanos);
            manager.begin(Mode.WRITE, options, context).whenComplete((transaction, error) -> {
                if (error == null) {
                    transaction
                            .getContext()
                            .setUserName(entries.getFirst().request.getUserName());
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
            Cancellable timer = loop.schedule(MAX_REQUEST_NANOS, () -> detachRunningRequest(transaction));
            Futures.callSafely(() -> entries.get(completions.size()).request.runBody(transaction))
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
                        if (completions.size() < entries.size() && loop.getNanos() - startNanos < MAX_BATCH_NANOS) {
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
            List<Entry> others = new ArrayList<>(entries);
            others.remove(completions.size());
            queue.requeue(others);
            releaseLock.run();
        }

        /** Unless the request was the first, its transaction holds the writes of requests that have run again. */
        private void finishDetachedRequest(
                GraphTransaction transaction, Runnable completion, @Nullable Throwable error) {
            Entry entry = entries.get(completions.size());
            if (completions.isEmpty() && error == null) {
                completions.add(completion);
                reportOutcome(manager.commit(transaction), List.of(entry));
                return;
            }
            manager.rollBack(transaction);
            if (completions.isEmpty() && error != null) {
                entry.request.handleFailure(Futures.unwrap(error));
            } else {
                queue.requeue(List.of(entry.toUncombinable()));
            }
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
                entries.set(failedIndex, entries.get(failedIndex).toUncombinable());
            }
            queue.requeue(entries);
            releaseLock.run();
        }

        /** The lock is released behind the prepare: the next holder's read then waits for this commit at the leader. */
        private void commitBatch(GraphTransaction transaction) {
            List<Entry> included = entries.subList(0, completions.size());
            CompletableFuture<Void> committed = manager.commit(transaction);
            queue.requeue(entries.subList(completions.size(), entries.size()));
            Object group = entries.getFirst().group;
            if (group != null && completions.size() < entries.size()) {
                queue.deferGroup(group);
            }
            releaseLock.run();
            reportOutcome(committed, included);
        }

        private void reportOutcome(CompletableFuture<Void> committed, List<Entry> included) {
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
                            || failure.getCode() == ErrorCode.INVALID_REQUEST
                            || (failure instanceof AbortedException aborted
                                    && aborted.abort.reason() == AbortReason.VERTEX_MARKED));
            if (isFaultOfOneRequest && included.size() > 1) {
                queue.requeue(included.stream().map(Entry::toUncombinable).toList());
            } else {
                if (error instanceof AbortedException aborted && aborted.isConflict()) {
                    groupReaders(included, aborted.abort.failedCondition());
                }
                included.forEach(entry -> entry.request.handleFailure(error));
            }
        }

        /** Gives the requests that made the read {@code failed} a group, unless all of them did and it is a read of the queue's vertex. */
        private void groupReaders(List<Entry> included, @Nullable ReadCondition failed) {
            if (failed == null) {
                return;
            }
            // A conflict with a lock names only the vertex.
            Object key =
                    failed instanceof ReadCondition.VertexExistence existence ? existence.vertex() : widenRead(failed);
            List<Entry> readers = included.stream()
                    .filter(entry -> readsKey(entry.expectedReads, key))
                    .toList();
            ElementId conflicting = key instanceof ElementId vertex ? vertex : findReadVertex(failed);
            if (readers.size() < included.size() || !queue.vertex.equals(conflicting)) {
                readers.forEach(entry -> entry.request.setConflictKey(key));
                if (key instanceof ReadCondition read) {
                    queue.addConflictKey(read);
                }
            }
        }
    }
}
