package io.stratagraph.front.server.request;

import io.stratagraph.front.server.scheduling.HeavyQueryScheduler;
import io.stratagraph.front.server.wire.ResultListCodec;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.execution.QueryDriver;
import io.stratagraph.query.fallback.TraversalTask;
import io.stratagraph.query.fallback.structure.WorkThrottle;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.TransactionControl;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.IdempotencyKey;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;

/**
 * Runs admitted requests and sends their results. A returned future fails if the caller has yet to send an error.
 *
 * <p>A read streams its results. A write holds them, already encoded, until it has committed, so that a client never
 * sees a result that was not applied, nor an encoding error for a write that was.
 */
public final class QueryExecutor {
    private final TransactionManager transactions;
    private final EventLoop loop;
    private final RequestMetrics metrics;
    private final HeavyQueryScheduler heavyQueries;
    private final WorkThrottle fallbackThrottle = new WorkThrottle();

    public QueryExecutor(TransactionManager transactions, RequestMetrics metrics, HeavyQueryScheduler heavyQueries) {
        this.heavyQueries = heavyQueries;
        this.transactions = transactions;
        this.loop = transactions.getLoop();
        this.metrics = metrics;
    }

    /** Runs {@code request} as one transaction. */
    public CompletableFuture<Void> runAlone(QueryRequest request) {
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
            return runWrite(
                    request,
                    (transaction, stream) -> runTask(request, transaction, stream)
                            .thenApply(_ -> {
                                transaction.addAbortListener(request.state().startRepeatableCommit());
                                return stream;
                            }));
        }
        ReadAttempts attempts = new ReadAttempts();
        return transactions
                .runRead(request.context(), transaction -> {
                    attempts.startAttempt(loop.getNanos(), request.responder().hasSentPartial());
                    return runInTransaction(request, transaction, true)
                            .whenComplete((_, failure) -> attempts.setFailure(failure));
                })
                .thenAccept(ResultStream::sendHeldMessages);
    }

    /** Commits the writes of {@code body}, which passes its results to the stream that it is given and returns. */
    private CompletableFuture<Void> runWrite(
            QueryRequest request, BiFunction<GraphTransaction, ResultStream, CompletableFuture<ResultStream>> body) {
        String idempotencyKey = request.options().idempotencyKey();
        if (idempotencyKey == null || request.query().isExplanation()) {
            return transactions
                    .runWrite(
                            request.context(),
                            transaction ->
                                    body.apply(transaction, new ResultStream(request, ResultStream.Mode.HOLDING)))
                    .thenAccept(ResultStream::sendHeldMessages);
        }
        IdempotencyKey key = new IdempotencyKey(idempotencyKey, request.query().computeFingerprints());
        return transactions
                .runWriteOnce(request.context(), key, ResultListCodec.INSTANCE, transaction -> {
                    ResultStream stream = new ResultStream(request, ResultStream.Mode.RETAINING);
                    return body.apply(transaction, stream)
                            .thenApply(ResultStream::getRetainedResults)
                            .thenApply(ResultListCodec.INSTANCE::toStoredForm);
                })
                .thenAccept(results -> sendResults(request, results));
    }

    /** Runs the statements of {@code request} without committing. The caller sends the messages that are held. */
    public CompletableFuture<ResultStream> runInTransaction(
            QueryRequest request, GraphTransaction transaction, boolean streams) {
        return runTask(
                request,
                transaction,
                new ResultStream(request, streams ? ResultStream.Mode.STREAMING : ResultStream.Mode.HOLDING));
    }

    private CompletableFuture<ResultStream> runTask(
            QueryRequest request, GraphTransaction transaction, ResultStream stream) {
        request.state().startAttempt(transaction, request.options().idempotencyKey() != null);
        transaction.setIsolation(request.options().isolation());
        HeavyQueryScheduler.Query tasks =
                request.compilation() instanceof Compilation.Planned ? heavyQueries.openQuery(request.context()) : null;
        return startQuery(request, transaction, stream).handle((_, failure) -> {
            if (tasks != null) {
                tasks.close();
            }
            stream.stopStreaming(failure != null);
            if (failure != null) {
                throw new CompletionException(Futures.unwrap(failure));
            }
            request.state().chargeTransaction();
            return stream;
        });
    }

    private CompletableFuture<Void> startQuery(
            QueryRequest request, GraphTransaction transaction, ResultStream stream) {
        if (request.compilation() instanceof Compilation.Planned(QueryPlan plan)) {
            return QueryDriver.start(plan, transaction, loop, request.context(), stream);
        }
        Compilation.Fallback fallback = (Compilation.Fallback) request.compilation();
        metrics.recordFallback(fallback.step());
        return new TraversalTask(loop, transaction, request.context(), fallbackThrottle, stream)
                .start(request.query(), fallback.describeCause());
    }

    /** Sends {@code results}, which are all that the request has, after its transaction has ended. */
    public void sendResults(QueryRequest request, List<?> results) {
        Responder responder = request.responder();
        try {
            if (request.state().tryStartResponse()) {
                responder.sendLastMessages(
                        responder.encodeMessages(results, request.options().batchSize(), true));
            }
        } catch (StratagraphException e) {
            throw request.query().isMutating()
                    ? StratagraphException.unknownOutcome("the write was applied, but: " + e.getDetail())
                    : e;
        }
    }
}
