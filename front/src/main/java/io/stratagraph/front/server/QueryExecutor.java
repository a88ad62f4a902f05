package io.stratagraph.front.server;

import io.stratagraph.front.execution.QueryDriver;
import io.stratagraph.front.fallback.TraversalTask;
import io.stratagraph.front.plan.QueryPlan;
import io.stratagraph.front.plan.build.Compilation;
import io.stratagraph.front.query.Query;
import io.stratagraph.front.query.TransactionControl;
import io.stratagraph.front.server.wire.ResultListCodec;
import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.front.transaction.IdempotencyKey;
import io.stratagraph.front.transaction.TransactionManager;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Runs admitted requests and sends their results. A returned future fails if the caller has yet to send an error.
 *
 * <p>A read streams its results. A write holds them, already encoded, until it has committed, so that a client never
 * sees a result that was not applied, nor an encoding error for a write that was.
 */
final class QueryExecutor {
    private final TransactionManager transactions;
    private final EventLoop loop;
    private final RequestMetrics metrics;
    private final MemoryPool memory;

    QueryExecutor(TransactionManager transactions, RequestMetrics metrics, MemoryPool memory) {
        this.memory = memory;
        this.transactions = transactions;
        this.loop = transactions.getLoop();
        this.metrics = metrics;
    }

    /** Runs {@code request} as one transaction. */
    CompletableFuture<Void> runAlone(QueryRequest request) {
        Query query = request.query();
        if (query.getTransactionEnd() == TransactionControl.ROLLBACK
                || (query.beginsTransaction() && query.getTransactionEnd() == null)) {
            throw StratagraphException.invalidRequest(
                    "no transaction is open: g.tx() needs a session, and a script starts one with g.tx().begin()");
        }
        if (!query.hasStatements()) {
            // Drivers probe a server with the script '', whose value is the empty string.
            sendResults(request, query.getTransactionEnd() == null ? List.of("") : List.of());
            return CompletableFuture.completedFuture(null);
        }
        if (request.query().isMutating()) {
            return runWrite(request, (transaction, stream) -> runTask(request, transaction, stream));
        }
        return transactions
                .runRead(request.deadlineNanos(), transaction -> {
                    if (request.responder().hasSentPartial()) {
                        throw StratagraphException.retryable(
                                "the snapshot became unavailable while results were streaming");
                    }
                    return runInTransaction(request, transaction, true);
                })
                .thenAccept(ResultStream::sendHeldMessages);
    }

    /** Commits the writes of {@code body}, which passes its results to the stream that it is given and returns. */
    private CompletableFuture<Void> runWrite(
            QueryRequest request, BiFunction<GraphTransaction, ResultStream, CompletableFuture<ResultStream>> body) {
        String idempotencyKey = request.options().idempotencyKey();
        if (idempotencyKey == null) {
            return transactions
                    .runWrite(
                            request.deadlineNanos(),
                            transaction ->
                                    body.apply(transaction, new ResultStream(request, ResultStream.Mode.HOLDING)))
                    .thenAccept(ResultStream::sendHeldMessages);
        }
        IdempotencyKey key = new IdempotencyKey(idempotencyKey, request.query().computeFingerprints());
        return transactions
                .runWriteOnce(request.deadlineNanos(), key, ResultListCodec.INSTANCE, transaction -> {
                    ResultStream stream = new ResultStream(request, ResultStream.Mode.RETAINING);
                    return body.apply(transaction, stream).thenApply(ResultStream::getRetainedResults);
                })
                .thenAccept(results -> sendResults(request, results));
    }

    /** Runs the statements of {@code request} without committing. The caller sends the messages that are held. */
    CompletableFuture<ResultStream> runInTransaction(
            QueryRequest request, GraphTransaction transaction, boolean streams) {
        return runTask(
                request,
                transaction,
                new ResultStream(request, streams ? ResultStream.Mode.STREAMING : ResultStream.Mode.HOLDING));
    }

    private CompletableFuture<ResultStream> runTask(
            QueryRequest request, GraphTransaction transaction, ResultStream stream) {
        if (request.compilation() instanceof Compilation.Planned(QueryPlan plan)) {
            RequestContext context = new RequestContext(memory, WorkClass.SHORT_READ, request.deadlineNanos());
            CompletableFuture<Void> completion = QueryDriver.start(plan, transaction, loop, context, stream);
            return superviseTask(request, stream, completion.whenComplete((_, _) -> context.close()), context::cancel);
        }
        Compilation.Fallback fallback = (Compilation.Fallback) request.compilation();
        metrics.recordFallback(fallback.step());
        TraversalTask task = TraversalTask.start(loop, transaction, request.query(), fallback.describeCause(), stream);
        return superviseTask(request, stream, task.getCompletion(), task::cancel);
    }

    /** Calls {@code canceller} at the deadline or when the connection closes, unless {@code completion} is done by then. */
    private CompletableFuture<ResultStream> superviseTask(
            QueryRequest request,
            ResultStream stream,
            CompletableFuture<Void> completion,
            Consumer<StratagraphException> canceller) {
        Cancellable timeout = loop.schedule(
                Math.max(0, request.deadlineNanos() - loop.getNanos()),
                () -> canceller.accept(
                        StratagraphException.retryable("the request did not finish within evaluationTimeout=%d ms"
                                .formatted(request.options().timeoutMillis()))));
        request.cancellations()
                .register(
                        () -> canceller.accept(StratagraphException.retryable("the connection was closed")),
                        completion);
        return completion
                .whenComplete((_, _) -> {
                    timeout.cancel();
                    stream.stopStreaming();
                })
                .thenApply(_ -> stream);
    }

    /** Sends {@code results}, which are all that the request has, after its transaction has ended. */
    void sendResults(QueryRequest request, List<?> results) {
        Responder responder = request.responder();
        try {
            responder.encodeMessages(results, request.options().batchSize(), true, responder::send);
        } catch (StratagraphException e) {
            throw request.query().isMutating()
                    ? StratagraphException.unknownOutcome("the write was applied, but: " + e.getDetail())
                    : e;
        }
    }
}
