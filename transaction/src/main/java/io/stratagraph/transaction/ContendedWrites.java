package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionMethods.AdvisoryLock;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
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
 * Each lane that takes a turn adds three round trips to the latency, so the other lanes of a front server return their requests with a
 * {@link ForeignVertexException}.
 *
 * <p>A batch aborts as a whole, so it takes only requests of one <b>group</b>. A group's requests read the same ones of the keys
 * on which batches have conflicted, and later readers of those keys join it at once. Each request with a search forms its own. The ungrouped ones get at least every other batch.
 */
final class ContendedWrites {
    private static final int MAX_QUEUE_LENGTH = 4_096;
    private static final int MAX_BATCH_SIZE = 256;
    private static final int MAX_CONFLICT_KEY_COUNT = 16;
    private static final int BATCH_SMOOTHING_COUNT = 8;

    /** A batch runs requests for this long after its first read, or for as long as its timestamp and that read took. */
    private static final long MIN_RUN_NANOS = AdvisoryLock.MIN_LEASE_NANOS / 4;

    /** A batch has the earliest deadline of its requests, so a request with less time than this runs alone. */
    private static final long MIN_SHARED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A request that runs longer than this is not worth running twice, and no queue waits for it. */
    private static final long MAX_REQUEST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A lane that only returns requests gets a small share of them, and knows no batch time. */
    private static final long FOREIGN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A write request whose attempts so far have applied nothing. */
    interface Request {
        RequestContext getContext();

        /** Returns false if the request needs a transaction of its own. */
        boolean isCombinable();

        /** Returns whether an earlier attempt of the idempotent request had an unknown outcome, which only this lane remembers. */
        boolean mayHaveCommitted();

        @Nullable
        ClaimKey findIdempotencyClaim();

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

        /** A batch has the requests of one user, whom the change feed names. */
        String getUserName() {
            return request.getContext().getUserName();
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

    /** Queues or refuses {@code request} and returns true if {@code attempt} reads and writes a vertex known to be contended. */
    boolean enqueueIfContended(Request request, GraphTransaction attempt, long attemptStartNanos) {
        if (queues.isEmpty() || attempt.isReadOnly() || loop.getNanos() - attemptStartNanos > MAX_REQUEST_NANOS) {
            return false;
        }
        for (ReadCondition condition : attempt.getWriteState().reads().collectConditions()) {
            VertexQueue queue = queues.get(findRewrittenVertex(attempt, condition));
            if (queue != null) {
                queue.addRequest(request, attempt);
                return true;
            }
        }
        return false;
    }

    /** Queues or refuses {@code request} and returns true if {@code error} is a conflict on a vertex that it reads and writes. */
    boolean enqueueAfterConflict(Request request, GraphTransaction attempt, Throwable error) {
        if (!(error instanceof AbortedException aborted) || aborted.abort.reason() != AbortReason.CONFLICT) {
            return false;
        }
        ReadCondition failed = aborted.abort.failedCondition();
        ElementId conflicting =
                failed instanceof ReadCondition.VertexExistence existence ? existence.vertex() : findReadVertex(failed);
        for (ReadCondition condition : attempt.getWriteState().reads().collectConditions()) {
            if (conflicting != null && conflicting.equals(findRewrittenVertex(attempt, condition))) {
                queues.computeIfAbsent(conflicting, VertexQueue::new).addRequest(request, attempt);
                return true;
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

    private long getRemainingNanos(Entry entry) {
        return entry.request.getContext().getDeadlineNanos() - loop.getNanos();
    }

    private final class VertexQueue {
        private final ElementId vertex;
        private final Deque<Entry> entries = new ArrayDeque<>();

        /** The keys of the latest groups, oldest first. A whole vertex is none, since it would also take the readers of its unchanged keys. */
        private final SequencedSet<ReadCondition> conflictKeys = new LinkedHashSet<>();

        /** Whether a batch is waiting for the lock or holding it. */
        private boolean isBusy;

        private long batchCount;
        private @Nullable Cancellable removalTimer;
        private boolean wasLastBatchGrouped;

        /** The moving average of the time from requesting the lock to releasing it. */
        private long meanBatchNanos;

        /** How many requests fit into the run time of a batch; {@code 1 <= batchCapacity <= MAX_BATCH_SIZE}. */
        private int batchCapacity = MAX_BATCH_SIZE;

        VertexQueue(ElementId vertex) {
            this.vertex = vertex;
        }

        void addRequest(Request request, GraphTransaction attempt) {
            if (!request.getContext().ownsSlot(vertex.getSlot()) && !request.mayHaveCommitted()) {
                scheduleRemoval(FOREIGN_IDLE_NANOS);
                request.handleFailure(new ForeignVertexException(vertex.getSlot()));
                return;
            }
            List<ReadCondition> reads = attempt.getWriteState().reads().collectConditions();
            Entry entry = new Entry(
                    request,
                    request.isCombinable(),
                    manager.collectSearches(attempt).isEmpty() ? findGroup(request, reads) : request,
                    reads,
                    attempt.getWriteState().cache().sampleVertices());
            if (entries.size() < MAX_QUEUE_LENGTH && canRunInTime(entry)) {
                entries.addLast(entry);
                startNextBatch();
            } else {
                request.handleFailure(StratagraphException.retryable(
                        "a vertex that the request reads and writes is overloaded: queuedRequestCount=%d, remainingTimeoutMillis=%d"
                                .formatted(entries.size(), TimeUnit.NANOSECONDS.toMillis(getRemainingNanos(entry)))));
            }
        }

        /**
         * Returns whether the queued requests of the group of {@code entry} need at most half of its remaining time. Without that
         * margin, requests would reach the head too late to share a batch, and the queue would slow down further.
         */
        private boolean canRunInTime(Entry entry) {
            long maxWaitNanos = Math.max(0, getRemainingNanos(entry) / 2);
            if (entries.size() * meanBatchNanos <= maxWaitNanos) {
                return true;
            }
            long waitNanos = 0;
            for (Entry queued : entries) {
                if (Objects.equals(queued.group, entry.group)) {
                    waitNanos += canShareBatch(queued) ? meanBatchNanos / batchCapacity : meanBatchNanos;
                }
            }
            return waitNanos <= maxWaitNanos;
        }

        /** The capacity changes by a factor of 2 at most, so that one pause of the lane refuses nothing. */
        void recordBatchSize(int runCount, int takenCount) {
            batchCapacity = runCount < takenCount
                    ? Math.max(runCount, batchCapacity / 2)
                    : Math.min(MAX_BATCH_SIZE, 2 * batchCapacity);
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
            long startNanos = loop.getNanos();
            AdvisoryLockRequest lock = new AdvisoryLockRequest(loop, view, vertex);
            Runnable release = () -> {
                lock.release();
                finishBatch(loop.getNanos() - startNanos);
            };
            lock.acquire(this::hasLiveRequest).thenRun(() -> {
                if (hasLiveRequest()) {
                    new Batch(this, takeBatch(), release).start();
                } else {
                    release.run();
                }
            });
        }

        /** First fails the requests that are cancelled or past their deadline, each of which would take a batch of its own. */
        private boolean hasLiveRequest() {
            List<Entry> ended = new ArrayList<>();
            entries.removeIf(entry -> hasEnded(entry) && ended.add(entry));
            for (Entry entry : ended) {
                entry.request.handleFailure(Objects.requireNonNullElseGet(
                        entry.request.getContext().getCancellation(),
                        () -> StratagraphException.retryable(
                                "the request reached its deadline in the queue of a contended vertex")));
            }
            return !entries.isEmpty();
        }

        private boolean hasEnded(Entry entry) {
            return entry.request.getContext().getCancellation() != null || getRemainingNanos(entry) <= 0;
        }

        /** A transaction does not read its own idempotency claims, so a second request with the same key stays queued. */
        private List<Entry> takeBatch() {
            Object group = wasLastBatchGrouped && entries.stream().anyMatch(entry -> entry.group == null)
                    ? null
                    : entries.getFirst().group;
            wasLastBatchGrouped = group != null;
            List<Entry> batch = new ArrayList<>();
            Set<ClaimKey> claims = new HashSet<>();
            for (Iterator<Entry> queued = entries.iterator(); queued.hasNext() && batch.size() < MAX_BATCH_SIZE; ) {
                Entry entry = queued.next();
                if (Objects.equals(entry.group, group)
                        && (batch.isEmpty()
                                || entry.getUserName().equals(batch.getFirst().getUserName()))) {
                    if (!batch.isEmpty() && !(canShareBatch(batch.getFirst()) && canShareBatch(entry))) {
                        break;
                    }
                    ClaimKey claim = entry.request.findIdempotencyClaim();
                    if (claim == null || claims.add(claim)) {
                        batch.add(entry);
                        queued.remove();
                    }
                }
            }
            return batch;
        }

        private boolean canShareBatch(Entry entry) {
            return entry.isCombinable && getRemainingNanos(entry) > MIN_SHARED_TIMEOUT_NANOS;
        }

        private void finishBatch(long durationNanos) {
            meanBatchNanos += (durationNanos - meanBatchNanos) / Math.min(batchCount, BATCH_SMOOTHING_COUNT);
            isBusy = false;
            startNextBatch();
            scheduleRemoval(Math.max(MIN_IDLE_NANOS, 2 * meanBatchNanos));
        }

        /** A lane that forgot the vertex while the others use it would commit without the lock, and abort a batch. */
        private void scheduleRemoval(long idleNanos) {
            if (removalTimer != null) {
                removalTimer.cancel();
            }
            removalTimer = loop.schedule(idleNanos, () -> {
                if (!isBusy) {
                    queues.remove(vertex, this);
                }
            });
        }
    }

    /** One transaction for requests that all arrived before its timestamp was requested. */
    private final class Batch {
        private final VertexQueue queue;
        private final List<Entry> entries;
        private final Runnable releaseLock;
        private final List<Runnable> completions = new ArrayList<>();
        private final long startNanos = loop.getNanos();

        /** The batch starts no request after this. */
        private long closeNanos;

        /** Whether the lock is released and all requests but the running one are queued again. */
        private boolean isDetached;

        Batch(VertexQueue queue, List<Entry> entries, Runnable releaseLock) {
            this.queue = queue;
            this.entries = entries;
            this.releaseLock = releaseLock;
        }

        void start() {
            long remainingNanos = entries.stream()
                    .mapToLong(ContendedWrites.this::getRemainingNanos)
                    .min()
                    .orElseThrow();
            WriteOptions options = entries.getFirst().request.getOptions();
            RequestContext context = manager.createContext(startNanos + remainingNanos);
            manager.beginUnpublished(options, context).whenComplete((transaction, error) -> {
                if (error == null) {
                    transaction.getContext().setUserName(entries.getFirst().getUserName());
                    // After a failure, each request reads for itself and gets its own error.
                    prefetchReads(transaction.getWriteState().cache()).whenComplete((_, _) -> {
                        long nowNanos = loop.getNanos();
                        closeNanos = nowNanos + Math.clamp(nowNanos - startNanos, MIN_RUN_NANOS, MAX_REQUEST_NANOS);
                        runNextRequest(transaction);
                    });
                } else {
                    releaseLock.run();
                    entries.forEach(entry -> entry.request.handleFailure(Futures.unwrap(error)));
                }
            });
        }

        private CompletableFuture<Void> prefetchReads(SnapshotCache cache) {
            List<ClaimKey> claims = entries.stream()
                    .map(entry -> entry.request.findIdempotencyClaim())
                    .filter(Objects::nonNull)
                    .toList();
            return CompletableFuture.allOf(
                    cache.prefetchForBatch(queue.vertex, entries.stream().map(Entry::expectedVertices)),
                    cache.readClaims(claims));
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
            queue.recordBatchSize(completions.size(), entries.size());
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
