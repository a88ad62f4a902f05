package io.stratagraph.query.execution;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.MergeVertex;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan in one transaction, on the transaction's event loop. The query runs in slices: it suspends while it waits
 * for a read or for its client, and yields to other tasks after each slice's work units. It never restarts.
 */
public final class QueryDriver {
    /** A row costs an operator about a quarter of what a key costs storage, in whose units slices are measured. */
    private static final int ROWS_PER_WORK_UNIT = 4;

    /**
     * Beyond this, the slices of a short read already yield to other requests. Otherwise a hundred heavy queries that start
     * together would hold the lane for a second before they become background work.
     */
    private static final long MAX_INLINE_WORK_UNITS = RequestContext.SHORT_READ_WORK_UNITS / 5;

    /** A write does at most about this much work on vertices that may be absent, or on a snapshot that may be stale. */
    private static final long MAX_SPECULATIVE_WORK_UNITS = 512;

    private final EventLoop loop;

    private final RequestContext request;
    private final QueryContext context;

    /** Null once the query has ended. A future that it waited for, such as that of a client that does not read, may live on. */
    private @Nullable ResultWriter writer;

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Runnable cancelListener = this::resumeQuery;
    /** Whether a slice is running or queued. */
    private boolean isActive;
    /** Whether a future has completed during the current pass over the operators, which may have missed it. */
    private boolean hasNewEvent;

    /** Null until the query has passed {@link #MAX_SPECULATIVE_WORK_UNITS}. */
    private @Nullable CompletableFuture<Void> speculationCheck;

    private QueryDriver(
            QueryPlan plan, GraphTransaction transaction, EventLoop loop, RequestContext request, ResultSink sink) {
        this.loop = loop;
        this.request = request;
        this.context = new QueryContext(plan, transaction, loop.getRandom(), request, this::resumeQuery);
        this.writer = new ResultWriter(context, createRoot(plan), sink);
    }

    /**
     * Starts {@code plan}. The future succeeds when {@code sink} has taken all results and the transaction holds all writes,
     * and fails as soon as {@code request} is cancelled. From then on, the query no longer changes the transaction.
     */
    public static CompletableFuture<Void> start(
            QueryPlan plan, GraphTransaction transaction, EventLoop loop, RequestContext request, ResultSink sink) {
        QueryDriver driver = new QueryDriver(plan, transaction, loop, request, sink);
        request.addCancelListener(driver.cancelListener);
        driver.resumeQuery();
        return driver.completion;
    }

    private Operator createRoot(QueryPlan plan) {
        if (plan.statements().size() == 1
                && plan.report() == QueryPlan.Report.RESULTS
                && plan.prefetchedIds().isEmpty()) {
            return Operators.createStatement(
                    new Scope(context), plan.statements().getFirst());
        }
        List<Operator> statements = new ArrayList<>(plan.statements().size());
        for (List<PlanNode> statement : plan.statements()) {
            Scope scope = new Scope(context);
            Operator source = statements.isEmpty()
                    ? Operator.defer(_ -> prefetchVertices(plan))
                    : Operator.defer(_ -> createSource());
            boolean isLast = statements.size() == plan.statements().size() - 1;
            statements.add(
                    switch (isLast ? plan.report() : QueryPlan.Report.RESULTS) {
                        case RESULTS -> Operators.createPipeline(scope, statement, source);
                        case EXPLANATION -> Operator.defer(_ -> PlanReports.explainPlan(context, statement));
                        case PROFILE -> Operator.defer(_ -> PlanReports.profilePlan(scope, statement, source, loop));
                    });
        }
        return statements.size() == 1 ? statements.getFirst() : new UnionOperator(statements, false, false);
    }

    private Operator createSource() {
        context.graph.startStatement();
        return Operator.emitBatch(TraverserBatch.of(context.createStartRow()));
    }

    /** Returns the input of the first statement. A first step that searches runs in parallel with the prefetch. */
    private Operator prefetchVertices(QueryPlan plan) {
        PlanNode first = plan.statements().getFirst().getFirst();
        boolean startsWithSearch = first instanceof Search
                || (first instanceof MergeVertex merge && merge.search().id() == null);
        if (!startsWithSearch
                && !plan.suppliesVertexId()
                && context.transaction.tryExpectVertices(plan.prefetchedIds())) {
            return createSource();
        }
        if (plan.prefetchedIds().size() < (startsWithSearch ? 1 : 2)) {
            return createSource();
        }
        CompletableFuture<?> records = context.transaction
                .getPrefetchReader()
                .readVertices(List.copyOf(plan.prefetchedIds()), VertexQuery.LABEL);
        return startsWithSearch ? createSource() : context.continueAfter(records, _ -> createSource());
    }

    private void resumeQuery() {
        hasNewEvent = true;
        if (isActive || completion.isDone()) {
            return;
        }
        isActive = true;
        if (request.getCancellation() == null && isPastInlineWork()) {
            queueSlice();
        } else {
            runSlice();
        }
    }

    private boolean isPastInlineWork() {
        return request.getWorkClass() == WorkClass.BACKGROUND
                || request.isPaced()
                || request.getWorkUnits() > MAX_INLINE_WORK_UNITS;
    }

    private void queueSlice() {
        if (request.getWorkClass() == WorkClass.BACKGROUND || request.isPaced()) {
            request.executeInBackground(loop::execute, this::runSlice);
        } else {
            loop.execute(isPastInlineWork() ? WorkClass.BACKGROUND : request.getWorkClass(), this::runSlice);
        }
    }

    private void runSlice() {
        long startWorkUnits = context.getTotalWorkUnits();
        context.startSlice((long) loop.getSliceWorkUnits() * ROWS_PER_WORK_UNIT);
        boolean isFinished;
        try {
            do {
                hasNewEvent = false;
                request.throwIfCancelled();
                isFinished =
                        pollSpeculationCheck() && Objects.requireNonNull(writer).poll();
            } while (!isFinished && hasNewEvent && !context.mustYield());
        } catch (RuntimeException | StackOverflowError e) {
            finishQuery();
            completion.completeExceptionally(
                    e instanceof StackOverflowError
                            ? StratagraphException.invalidRequest(
                                    "the traversal chains or nests too many steps; split it")
                            : Futures.unwrap(e));
            return;
        }
        request.recordWork(Math.ceilDiv(context.getTotalWorkUnits() - startWorkUnits, ROWS_PER_WORK_UNIT));
        if (isFinished) {
            finishQuery();
            completion.complete(null);
        } else if (context.mustYield()) {
            queueSlice();
        } else {
            isActive = false;
        }
    }

    /** Returns whether the operators may run. If not, the query must suspend. */
    private boolean pollSpeculationCheck() {
        if (request.getWorkUnits() <= MAX_SPECULATIVE_WORK_UNITS) {
            return true;
        }
        if (speculationCheck == null) {
            speculationCheck = context.watchFuture(context.transaction.verifySpeculation());
        }
        if (!speculationCheck.isDone()) {
            return false;
        }
        speculationCheck.join();
        return true;
    }

    private void finishQuery() {
        request.removeCancelListener(cancelListener);
        context.close();
        writer = null;
    }
}
