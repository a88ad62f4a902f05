package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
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
 * and commits once; see {@link ContendedBatch}. The lock only avoids conflicts: the commit is validated as usual.
 * Each lane that takes a turn adds three round trips to the latency, so the other lanes of a front server return their requests with a
 * {@link ForeignVertexException}.
 *
 * <p>A batch aborts as a whole, so it takes only requests of one <b>group</b>. A group's requests read the same ones of the keys
 * on which batches have conflicted, and later readers of those keys join it at once. Each request with a search forms its own, and those with weak reads are
 * apart from the others. The ungrouped ones get at least every other batch.
 */
final class ContendedWrites {
    private static final int MAX_QUEUE_LENGTH = 4_096;
    private static final int MAX_BATCH_SIZE = 256;
    private static final int MAX_CONFLICT_KEY_COUNT = 16;
    private static final int BATCH_SMOOTHING_COUNT = 8;

    /** The most requests with weak reads that run alone between two of their shared batches. */
    private static final int MAX_UNSHARED_COUNT = 31;

    /** A request with less time than this runs alone, since the others of a batch would use up too much of it. */
    private static final long MIN_SHARED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Part of the group of each request with {@link ReadSet#hasWeakReads weak reads}. */
    private static final String WEAK_READS = "weak reads";

    /** A request that runs longer than this is not worth running twice, and no queue waits for it. */
    static final long MAX_REQUEST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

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
        ElementId conflicting = failed == null ? null : failed.findConflictVertex();
        for (ReadCondition condition : attempt.getWriteState().reads().collectConditions()) {
            if (conflicting != null && conflicting.equals(findRewrittenVertex(attempt, condition))) {
                queues.computeIfAbsent(conflicting, VertexQueue::new).addRequest(request, attempt);
                return true;
            }
        }
        return false;
    }

    /** Returns the whole list for a range of edges, whose bounds differ between attempts. */
    static ReadCondition widenRead(ReadCondition condition) {
        return condition instanceof ReadCondition.AdjacencyRange range ? range.list() : condition;
    }

    /** {@code key} is a vertex or a result of {@link #widenRead}. */
    static boolean readsKey(List<ReadCondition> reads, Object key) {
        return reads.stream()
                .anyMatch(read -> key.equals(key instanceof ElementId ? read.findReadVertex() : widenRead(read)));
    }

    /** Returns the vertex whose properties or edges {@code condition} read, if {@code attempt} also writes some of them. */
    private static @Nullable ElementId findRewrittenVertex(GraphTransaction attempt, ReadCondition condition) {
        ElementId vertex = condition.findReadVertex();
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

    private long getRemainingNanos(QueuedWrite entry) {
        return entry.getRemainingNanos(loop.getNanos());
    }

    /** The queued requests of one vertex. */
    final class VertexQueue {
        final ElementId vertex;
        private final Deque<QueuedWrite> entries = new ArrayDeque<>();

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

        /** How many shared batches with weak reads have conflicted in a row, and how many such requests run alone before the next. */
        private int weakConflictCount;

        private int unsharedCount;

        VertexQueue(ElementId vertex) {
            this.vertex = vertex;
        }

        void addRequest(Request request, GraphTransaction attempt) {
            if (!request.getContext().ownsSlot(vertex.getSlot()) && !request.mayHaveCommitted()) {
                scheduleRemoval(FOREIGN_IDLE_NANOS);
                request.handleFailure(new ForeignVertexException(vertex.getSlot()));
                return;
            }
            WriteState state = attempt.getWriteState();
            List<ReadCondition> reads = state.reads().collectConditions();
            boolean hasWeakReads = state.reads().hasWeakReads();
            QueuedWrite entry = new QueuedWrite(
                    request,
                    request.isCombinable(),
                    state.reads().hasSearches() ? request : findGroup(request, reads, hasWeakReads),
                    hasWeakReads,
                    state.isConfinedTo(vertex),
                    reads,
                    state.cache().sampleVertices());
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
        private boolean canRunInTime(QueuedWrite entry) {
            long maxWaitNanos = Math.max(0, getRemainingNanos(entry) / 2);
            if (entries.size() * meanBatchNanos <= maxWaitNanos) {
                return true;
            }
            // A few single requests precede a shared batch, unless those keep conflicting.
            boolean runsAlone = entry.hasWeakReads() && (1L << weakConflictCount) > MAX_UNSHARED_COUNT;
            long waitNanos = 0;
            for (QueuedWrite queued : entries) {
                if (Objects.equals(queued.group(), entry.group())) {
                    waitNanos += !runsAlone && isCombinable(queued) ? meanBatchNanos / batchCapacity : meanBatchNanos;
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
        private @Nullable Object findGroup(Request request, List<ReadCondition> reads, boolean hasWeakReads) {
            Set<Object> keys = new HashSet<>();
            if (hasWeakReads) {
                keys.add(WEAK_READS);
            }
            conflictKeys.stream().filter(key -> readsKey(reads, key)).forEach(keys::add);
            if (request.getConflictKey() != null) {
                keys.add(request.getConflictKey());
            }
            return keys.isEmpty() ? null : keys;
        }

        /** Sharing validates weak reads. While that keeps failing, as beside blind writes, more and more of their requests run alone. */
        void recordWeakBatch(boolean isConflict) {
            weakConflictCount = isConflict ? Math.min(weakConflictCount + 1, Integer.SIZE - 1) : 0;
            unsharedCount = isConflict ? Math.min((1 << (weakConflictCount - 1)) - 1, MAX_UNSHARED_COUNT) : 0;
        }

        boolean isInPartition(int partition) {
            return view.getMap().getPartitionOfSlot(vertex.getSlot()) == partition;
        }

        void addConflictKey(ReadCondition key) {
            conflictKeys.addLast(key);
            if (conflictKeys.size() > MAX_CONFLICT_KEY_COUNT) {
                conflictKeys.removeFirst();
            }
        }

        /** Returns entries of a batch to the front of the vertex's queue, which may be a new one by now. */
        void requeue(List<QueuedWrite> returned) {
            VertexQueue current = queues.computeIfAbsent(vertex, VertexQueue::new);
            returned.reversed().forEach(current.entries::addFirst);
            current.startNextBatch();
        }

        /** Moves the entries of {@code group} behind all others. A slow group that kept the front would starve the other groups. */
        void deferGroup(Object group) {
            List<QueuedWrite> members = entries.stream()
                    .filter(entry -> group.equals(entry.group()))
                    .toList();
            entries.removeIf(entry -> group.equals(entry.group()));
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
                    new ContendedBatch(manager, this, takeBatch(), release).start();
                } else {
                    release.run();
                }
            });
        }

        /** First fails the requests that are cancelled or past their deadline, each of which would take a batch of its own. */
        private boolean hasLiveRequest() {
            List<QueuedWrite> ended = new ArrayList<>();
            entries.removeIf(entry -> hasEnded(entry) && ended.add(entry));
            for (QueuedWrite entry : ended) {
                entry.request()
                        .handleFailure(Objects.requireNonNullElseGet(
                                entry.request().getContext().getCancellation(),
                                () -> StratagraphException.retryable(
                                        "the request reached its deadline in the queue of a contended vertex")));
            }
            return !entries.isEmpty();
        }

        private boolean hasEnded(QueuedWrite entry) {
            return entry.request().getContext().getCancellation() != null || getRemainingNanos(entry) <= 0;
        }

        /** A transaction does not read its own idempotency claims, so a second request with the same key stays queued. */
        private List<QueuedWrite> takeBatch() {
            Object group = wasLastBatchGrouped && entries.stream().anyMatch(entry -> entry.group() == null)
                    ? null
                    : entries.getFirst().group();
            wasLastBatchGrouped = group != null;
            List<QueuedWrite> batch = new ArrayList<>();
            Set<ClaimKey> claims = new HashSet<>();
            for (Iterator<QueuedWrite> queued = entries.iterator();
                    queued.hasNext() && batch.size() < MAX_BATCH_SIZE; ) {
                QueuedWrite entry = queued.next();
                if (Objects.equals(entry.group(), group)
                        && (batch.isEmpty() || entry.isCompatible(batch.getFirst(), loop.getNanos()))) {
                    if (!batch.isEmpty() && !(canShareBatch(batch.getFirst()) && canShareBatch(entry))) {
                        break;
                    }
                    ClaimKey claim = entry.request().findIdempotencyClaim();
                    if (claim == null || claims.add(claim)) {
                        batch.add(entry);
                        queued.remove();
                    }
                }
            }
            if (batch.getFirst().hasWeakReads() && unsharedCount > 0) {
                unsharedCount--;
            }
            return batch;
        }

        private boolean canShareBatch(QueuedWrite entry) {
            return isCombinable(entry) && !(entry.hasWeakReads() && unsharedCount > 0);
        }

        private boolean isCombinable(QueuedWrite entry) {
            return entry.isCombinable() && getRemainingNanos(entry) > MIN_SHARED_TIMEOUT_NANOS;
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
}
