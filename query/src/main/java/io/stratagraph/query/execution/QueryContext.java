package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.ResultUse;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.EdgeTest;
import io.stratagraph.transaction.GraphTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/** The state that all operators of one run of a plan share. */
final class QueryContext {
    /** The request's account is charged in steps of at most this size. */
    private static final long RESERVATION_BYTES = 32 << 10;

    private static final int BYTES_PER_WORK_UNIT = 512;

    final GraphTransaction transaction;
    final RandomGenerator random;
    final GraphView graph;

    private final QueryPlan plan;
    private final RequestContext request;
    private final BiConsumer<Object, Throwable> resumeAction;
    private @Nullable Map<PlanNode, ResultUse> resultUses;
    private @Nullable Map<String, BulkSet<@Nullable Object>> aggregates;
    private long totalWorkUnits;
    private long sliceEndWorkUnits;
    private boolean isClosed;
    /** At most {@code reservedBytes}. */
    private long usedBytes;

    private long reservedBytes;

    /** {@code resumeAction} runs whenever a watched future completes. */
    QueryContext(
            QueryPlan plan,
            GraphTransaction transaction,
            RandomGenerator random,
            RequestContext request,
            Runnable resumeAction) {
        this.plan = plan;
        this.transaction = transaction;
        this.random = random;
        this.request = request;
        this.resumeAction = (_, _) -> resumeAction.run();
        this.graph = new GraphView(transaction, this::changeMemory);
    }

    /** Returns the input of a statement, whose value no step uses. */
    Row createStartRow() {
        return new Row(false, 0, 1, getEmptyPath(), plan.initialSack());
    }

    /** Returns a traverser without history at {@code value}. */
    Row createRow(@Nullable Object value, int invocation) {
        return new Row(value, invocation, 1, createPath(value), plan.initialSack());
    }

    @Nullable
    PathNode createPath(@Nullable Object value) {
        PathNode path = getEmptyPath();
        return path == null ? null : path.moveTo(value);
    }

    @Nullable
    Object getInitialSack() {
        return plan.initialSack();
    }

    private @Nullable PathNode getEmptyPath() {
        return switch (plan.pathMode()) {
            case NONE -> null;
            case LABELS -> PathNode.EMPTY_LABELED;
            case LABEL_HISTORY -> PathNode.EMPTY_LABEL_HISTORY;
            case FULL -> PathNode.EMPTY_FULL;
        };
    }

    /** Makes the query resume when {@code future} completes, and returns it. */
    <V> CompletableFuture<V> watchFuture(CompletableFuture<V> future) {
        if (!future.isDone()) {
            future.whenComplete(resumeAction);
        }
        return future;
    }

    /** Returns the operator whose whole output is {@code function} of the result of {@code read}. */
    <V> Operator emitAfter(CompletableFuture<V> read, Function<V, TraverserBatch> function) {
        watchFuture(read);
        return new Operator() {
            private boolean hasEmitted;

            @Override
            public @Nullable TraverserBatch poll(Demand demand) {
                if (hasEmitted || !read.isDone()) {
                    return hasEmitted ? END : null;
                }
                TraverserBatch rows = function.apply(read.join());
                hasEmitted = true;
                return rows;
            }
        };
    }

    /** Returns the operator that {@code continuation} creates from the result of {@code read}. */
    <V> Operator continueAfter(CompletableFuture<V> read, Function<V, Operator> continuation) {
        watchFuture(read);
        return Operator.defer(_ -> read.isDone() ? continuation.apply(read.join()) : null);
    }

    /** Returns what the rest of the request requires of the edges of {@code node}, if the isolation depends on that. */
    EdgeTest findLaterFilters(PlanNode.Expand node) {
        if (!transaction.getReader().hasSnapshotIsolation()) {
            return EdgeTest.NONE;
        }
        resultUses = Objects.requireNonNullElseGet(resultUses, () -> ResultUse.findUses(plan.statements()));
        return node.laterFilters().withUse(resultUses.getOrDefault(node, ResultUse.CLIENT));
    }

    /** Returns the side effect of {@code aggregate(key)}, or null if the query has no such step. */
    @Nullable
    BulkSet<@Nullable Object> findAggregate(String key) {
        if (aggregates == null) {
            aggregates = new HashMap<>();
            addAggregates(plan.statements().getFirst(), aggregates);
        }
        return aggregates.get(key);
    }

    private static void addAggregates(List<PlanNode> nodes, Map<String, BulkSet<@Nullable Object>> found) {
        for (PlanNode node : nodes) {
            if (node instanceof PlanNode.Aggregate aggregate) {
                found.put(aggregate.key(), new BulkSet<>());
            } else if (node instanceof PlanNode.Repeat loop) {
                addAggregates(loop.body(), found);
            }
        }
    }

    boolean isMutating() {
        return plan.isMutating();
    }

    void throwIfCancelled() {
        request.throwIfCancelled();
    }

    void startSlice(long workUnits) {
        sliceEndWorkUnits = totalWorkUnits + workUnits;
    }

    long getTotalWorkUnits() {
        return totalWorkUnits;
    }

    /** A unit is one row in one operator. */
    void recordWork(long units) {
        totalWorkUnits += units;
    }

    /** Returns the size of {@code value}, and records the work of visiting its members. */
    long measureValue(@Nullable Object value) {
        long byteCount = Values.estimateBytes(value);
        totalWorkUnits += byteCount / BYTES_PER_WORK_UNIT;
        return byteCount;
    }

    boolean mustYield() {
        return totalWorkUnits >= sliceEndWorkUnits;
    }

    /** Returns whether work that cannot yield has overrun the slice by a batch, and must be split. */
    boolean isFarPastSlice() {
        return totalWorkUnits >= sliceEndWorkUnits + TraverserBatch.MAX_SIZE;
    }

    /** Throws if the request's account cannot grow by {@code deltaBytes}. */
    void changeMemory(long deltaBytes) {
        if (isClosed) {
            return;
        }
        usedBytes += deltaBytes;
        if (usedBytes > reservedBytes) {
            long byteCount = usedBytes - reservedBytes + Math.min(usedBytes, RESERVATION_BYTES);
            request.reserveMemory(byteCount);
            reservedBytes += byteCount;
        } else if (reservedBytes - usedBytes > 2 * RESERVATION_BYTES) {
            releaseReservation(reservedBytes - usedBytes - RESERVATION_BYTES);
        }
    }

    /** Releases all memory. A read that completes later charges none. */
    void close() {
        isClosed = true;
        releaseReservation(reservedBytes);
    }

    private void releaseReservation(long byteCount) {
        reservedBytes -= byteCount;
        request.getMemory().release(byteCount);
    }
}
