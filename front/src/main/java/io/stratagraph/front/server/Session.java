package io.stratagraph.front.server;

import io.stratagraph.front.query.Query;
import io.stratagraph.front.query.TransactionControl;
import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.front.transaction.IdempotencyKey;
import io.stratagraph.front.transaction.TransactionManager;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The requests with one session id on one connection, which run in order, and their {@code g.tx()} transaction.
 *
 * <p>Bytecode opens a transaction implicitly; a script opens one with {@code g.tx().begin()} and otherwise commits by
 * itself. A request that fails while it runs ends the transaction, and every later one fails until a rollback or a
 * begin, so its partial writes cannot be committed. A request that is refused before it runs changes nothing.
 *
 * <p>Drivers reconnect silently and keep the session id, which would split a transaction in two. So the first
 * transaction of a session stores its id in the cluster, and a session that finds its id stored starts out failed.
 */
final class Session {
    /** Keeps session ids apart from the idempotency keys of clients. */
    private static final String CLAIM_PREFIX = "\0session:";

    /** Ends an attempt to store the session id that only had to look for it. */
    private static final class IdNotStoredException extends RuntimeException {
        IdNotStoredException() {
            super(null, null, false, false);
        }
    }

    private final String id;
    private final TransactionManager transactions;
    private final QueryExecutor executor;
    private CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(null);
    private boolean idChecked;
    private boolean idStored;
    private @Nullable GraphTransaction transaction;
    private @Nullable StratagraphException failure;
    private boolean closed;

    /** Whether a script has committed a write by itself since the client last ended or began a transaction. */
    private boolean hasCommittedAlone;

    Session(String id, TransactionManager transactions, QueryExecutor executor) {
        this.id = id;
        this.transactions = transactions;
        this.executor = executor;
    }

    CompletableFuture<Void> submit(QueryRequest request) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        // The hop through the loop keeps a long queue of requests from recursing.
        lastRequest.whenComplete((_, _) -> transactions
                .getLoop()
                .execute(() -> Futures.forward(
                        Futures.callSafely(() -> checkId(request).thenCompose(_ -> runRequest(request))), result)));
        lastRequest = result;
        return result;
    }

    void close() {
        closed = true;
        discardTransaction();
    }

    private boolean usesTransaction(Query query) {
        return transaction != null || query.beginsTransaction() || (!query.isScript() && query.hasStatements());
    }

    private CompletableFuture<?> checkId(QueryRequest request) {
        Query query = request.query();
        boolean stores = !idStored && usesTransaction(query);
        boolean irrelevant = !query.hasStatements()
                && !query.beginsTransaction()
                && query.getTransactionEnd() != TransactionControl.COMMIT;
        if (irrelevant || (idChecked && !stores)) {
            return CompletableFuture.completedFuture(null);
        }
        long token = transactions.getLoop().getRandom().nextLong();
        return transactions
                .runWriteOnce(
                        request.deadlineNanos(),
                        new IdempotencyKey(CLAIM_PREFIX + id, List.of()),
                        Codecs.forType(Long.class),
                        _ -> stores
                                ? CompletableFuture.completedFuture(token)
                                : CompletableFuture.failedFuture(new IdNotStoredException()))
                .handle((storedToken, error) -> {
                    if (error != null && !(Futures.unwrap(error) instanceof IdNotStoredException)) {
                        failure = StratagraphException.retryable("cannot open the session: "
                                + Futures.unwrap(error).getMessage());
                        return null;
                    }
                    if (error == null && storedToken != token && !idChecked) {
                        failure = StratagraphException.retryable(
                                "the session's connection was lost, which ends its transaction; roll back and run it again");
                    }
                    idChecked = true;
                    idStored = error == null;
                    return null;
                });
    }

    private CompletableFuture<Void> runRequest(QueryRequest request) {
        Query query = request.query();
        boolean onlyRollsBack = !query.hasStatements() && query.getTransactionEnd() == TransactionControl.ROLLBACK;
        if (closed) {
            throw StratagraphException.retryable("the session is closed");
        }
        if (onlyRollsBack || (query.beginsTransaction() && idChecked)) {
            failure = null;
        }
        if (!query.hasStatements() && !query.beginsTransaction() && query.getTransactionEnd() == null) {
            return executor.runAlone(request);
        }
        if (failure != null) {
            throw failure;
        }
        boolean followsCommittedWrite = hasCommittedAlone;
        hasCommittedAlone = (hasCommittedAlone || query.isMutating())
                && !usesTransaction(query)
                && query.getTransactionEnd() == null;
        if (usesTransaction(query)) {
            return Futures.callSafely(() -> runInTransaction(request)).whenComplete((_, error) -> {
                if (error != null) {
                    abortTransaction(
                            Futures.unwrap(error) instanceof StratagraphException known
                                    ? known.getCode()
                                    : ErrorCode.UNKNOWN_OUTCOME);
                }
            });
        }
        if (onlyRollsBack) {
            // A server that opens a transaction for every script would undo those writes, so success would mislead.
            if (followsCommittedWrite) {
                throw StratagraphException.invalidRequest(
                        "nothing was rolled back: each script of a session commits by itself unless it follows g.tx().begin()");
            }
            executor.sendResults(request, List.of());
            return CompletableFuture.completedFuture(null);
        }
        return executor.runAlone(request);
    }

    private CompletableFuture<Void> runInTransaction(QueryRequest request) {
        Query query = request.query();
        if (request.options().idempotencyKey() != null) {
            throw StratagraphException.invalidRequest("idempotencyKey is not supported inside g.tx()");
        }
        CompletableFuture<GraphTransaction> opened = transaction != null
                ? CompletableFuture.completedFuture(transaction)
                : transactions.begin(GraphTransaction.Mode.INTERACTIVE, request.deadlineNanos());
        return opened.thenCompose(current -> {
            transaction = current;
            current.setDeadlineNanos(request.deadlineNanos());
            TransactionControl end = query.getTransactionEnd();
            if (!query.hasStatements()) {
                return endTransaction(current, end).thenRun(() -> executor.sendResults(request, List.of()));
            }
            return executor.runInTransaction(request, current, end == null)
                    .thenCompose(results -> endTransaction(current, end).thenRun(results::sendHeldMessages));
        });
    }

    private CompletableFuture<Void> endTransaction(GraphTransaction current, @Nullable TransactionControl end) {
        if (closed) {
            throw StratagraphException.retryable("the session is closed");
        }
        if (end == TransactionControl.COMMIT) {
            transaction = null;
            return transactions.commit(current);
        }
        if (end == TransactionControl.ROLLBACK) {
            discardTransaction();
        }
        return CompletableFuture.completedFuture(null);
    }

    private void abortTransaction(ErrorCode code) {
        discardTransaction();
        failure = new StratagraphException(
                code, "an earlier request of this transaction failed, which ended it; call rollback() before going on");
    }

    private void discardTransaction() {
        if (transaction != null) {
            transactions.rollBack(transaction);
            transaction = null;
        }
    }
}
