package io.stratagraph.front.server;

import io.stratagraph.front.server.access.Login;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.TransactionControl;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.SessionClaim;
import io.stratagraph.transaction.TransactionManager;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one user sends with one session id, which run in order, and their {@code g.tx()} transaction. They
 * may arrive over any connections of this front server. Confined to the loop of its {@link SessionTable}.
 *
 * <p>Bytecode opens a transaction implicitly, unless it has {@code manageTransaction}; a script opens one with
 * {@code g.tx().begin()}. Any other request outside a transaction commits by itself.
 * A request that fails or is refused ends the transaction, and every later one fails until a rollback or a
 * begin, so its partial writes cannot be committed.
 *
 * <p>Drivers reconnect silently and pool connections, so other front servers can get requests of the same session. The
 * {@link SessionClaim} keeps that from splitting a transaction: it is stored before the transaction begins, checked
 * before each request, and removed by the commit or a rollback. A request that finds a token that is not this session's
 * marks the claim as aborted and fails.
 */
final class Session {
    private static final long IDLE_TIMEOUT_MINUTES = 10;

    /** How long the error response to a request waits for the claim to be marked as aborted. */
    private static final long ABORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** How long an abort is retried. By then, the snapshot of the failed request's transaction has expired. */
    private static final long ABORT_RETRY_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** A failure that the claim does not show yet. If {@code needsClaim}, the request may have been the first of its transaction. */
    private record PendingAbort(boolean needsClaim, long expiryNanos) {}

    private final SessionKey key;
    private final RecentRollbacks recentRollbacks;
    private final TransactionManager transactions;
    private final EventLoop loop;
    private final QueryExecutor executor;
    private final MemoryPool memory;
    private final SessionClaim claim;
    private final AutocommitMarker autocommitMarker;
    private final RollbackFence rollbackFence;
    private final Consumer<Session> idleListener;

    /** Has each connection that carried a request in progress or of the open transaction. */
    private final Map<ClientConnection, Cancellable> closeListeners = new HashMap<>();

    private final Set<RequestContext> pendingRequests = new LinkedHashSet<>();
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
    private int pendingTaskCount;

    /** The timeout and the memory charge of a transaction between its requests. */
    private Cancellable idleState = () -> {};

    private @Nullable GraphTransaction transaction;

    /** What the claim holds while {@link #transaction} may commit. */
    private long token;

    private @Nullable StratagraphException failure;

    private @Nullable PendingAbort pendingAbort;

    /** The login of the request that began {@link #transaction}. */
    private Login owner = Login.UNRESTRICTED;

    /** The id of the connection that began {@link #transaction}. */
    private int firstConnectionId;

    /** Whether a script has run {@code g.tx().begin()} for the current or the last transaction. */
    private boolean isBegunByScript;

    /** Whether the client must know that it has to commit {@link #transaction}, because it has begun it or written in it. */
    private boolean awaitsCommit;

    /** The last task of {@link #recordRefusal}, which consecutive refusals share. */
    private CompletableFuture<Void> lastRefusal = CompletableFuture.completedFuture(null);

    private boolean lastRefusalOpensTransaction;

    /** Calls {@code idleListener} whenever its last pending task has finished. */
    Session(
            SessionKey key,
            TransactionManager transactions,
            QueryExecutor executor,
            MemoryPool memory,
            RecentRollbacks recentRollbacks,
            LongSupplier wallClockMillis,
            Consumer<Session> idleListener) {
        this.autocommitMarker = new AutocommitMarker(key, transactions, wallClockMillis);
        this.rollbackFence = new RollbackFence(key, transactions);
        this.key = key;
        this.recentRollbacks = recentRollbacks;
        this.memory = memory;
        this.transactions = transactions;
        this.loop = transactions.getLoop();
        this.executor = executor;
        this.claim = new SessionClaim(transactions, key.userName(), key.sessionId());
        this.idleListener = idleListener;
    }

    boolean hasTransaction() {
        return transaction != null;
    }

    /** Returns whether a later request must learn of a failure. */
    boolean hasUnreportedState() {
        return failure != null || hasPendingAbort();
    }

    /** Returns whether another front server may still commit a transaction of which a request has failed here. */
    boolean hasPendingAbort() {
        return pendingAbort != null && loop.getNanos() - pendingAbort.expiryNanos() < 0;
    }

    CompletableFuture<Void> retryPendingAbort() {
        return enqueueTask(this::storePendingAbort);
    }

    CompletableFuture<Void> submit(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        ClientConnection connection = submitted.connection();
        boolean isNewConnection = !closeListeners.containsKey(connection);
        if (isNewConnection) {
            closeListeners.put(
                    connection,
                    connection.addCloseListener(
                            loop, submitted.login().userName(), () -> handleConnectionClose(connection)));
        }
        pendingRequests.add(request.context());
        CompletableFuture<Void> errorBarrier = new CompletableFuture<>();
        request.state().errorBarrier = errorBarrier;
        request.state().getOutcome().whenComplete((_, error) -> {
            pendingRequests.remove(request.context());
            if (error != null && !errorBarrier.isDone()) {
                loop.schedule(ABORT_TIMEOUT_NANOS, () -> errorBarrier.complete(null));
            }
        });
        return enqueueTask(() -> {
                    // The client has reconnected and starts over, or repeats begin() within its transaction.
                    if (isNewConnection
                            && transaction != null
                            && request.query().beginsTransaction()) {
                        throw failTransaction(ErrorCode.RETRYABLE, "another connection began it again");
                    }
                    return runRequest(submitted);
                })
                .whenComplete((_, _) -> errorBarrier.complete(null));
    }

    /** Ends the transaction of a request that was not submitted: on every front server if {@code updatesClaim}, or else at first only on this one. */
    @SuppressWarnings("ReferenceEquality")
    CompletableFuture<Void> recordRefusal(ErrorCode code, boolean opensTransaction, boolean updatesClaim) {
        if (lastTask != lastRefusal || lastRefusal.isDone() || (opensTransaction && !lastRefusalOpensTransaction)) {
            lastRefusalOpensTransaction = opensTransaction;
            lastRefusal = enqueueTask(() -> {
                recordFailure(code, opensTransaction);
                addPendingAbort(opensTransaction);
                return updatesClaim ? storePendingAbort() : CompletableFuture.completedFuture(null);
            });
        }
        return lastRefusal;
    }

    /** Ends the open transaction, if there is one after the requests in progress. */
    CompletableFuture<Void> abort(String reason) {
        return enqueueTask(() -> {
            if (transaction != null) {
                failTransaction(ErrorCode.RETRYABLE, reason);
                // No response has reported this, so a begin() that means to join the transaction must not replace it.
                token = SessionClaim.NONE;
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Aborts the session's transaction on any front server. The first call fails if there was one. */
    CompletableFuture<Void> closeInCluster(long deadlineNanos) {
        LongUnaryOperator update = stored -> stored == SessionClaim.NONE ? stored : SessionClaim.CLOSED;
        return enqueueTask(() -> claim.getAndUpdate(deadlineNanos, update).handle((stored, error) -> {
            if (error != null) {
                throw StratagraphException.unknownOutcome(describeClaimError(error));
            }
            if (stored != SessionClaim.NONE && stored != SessionClaim.CLOSED) {
                throw StratagraphException.retryable("the session's transaction was not committed");
            }
            return null;
        }));
    }

    private static String describeClaimError(Throwable error) {
        return "cannot update the session's state: " + Futures.unwrap(error).getMessage();
    }

    private CompletableFuture<Void> enqueueTask(Supplier<CompletableFuture<Void>> task) {
        pendingTaskCount++;
        idleState.cancel();
        // The hop through the loop keeps a long queue of tasks from recursing.
        CompletableFuture<Void> result = lastTask.handle((_, _) -> task)
                .thenCompose(next -> Futures.callOnLoop(loop, next))
                .whenComplete((_, _) -> finishTask());
        lastTask = result;
        return result;
    }

    private void finishTask() {
        if (--pendingTaskCount > 0) {
            return;
        }
        if (transaction == null) {
            closeListeners.values().forEach(Cancellable::cancel);
            closeListeners.clear();
        } else {
            startIdling(transaction);
        }
        idleListener.accept(this);
    }

    private void startIdling(GraphTransaction current) {
        Cancellable timeout = loop.schedule(
                TimeUnit.MINUTES.toNanos(IDLE_TIMEOUT_MINUTES),
                () -> abort("it was idle for " + IDLE_TIMEOUT_MINUTES + " minutes"));
        MemoryAccount account = memory.openAccount(
                () -> abort("the front server was short of memory, and it was the largest consumer"));
        account.forceReserve(MemoryCharges.limitCharge(memory, current.estimateRetainedBytes()));
        idleState = () -> {
            timeout.cancel();
            account.close();
        };
    }

    private void handleConnectionClose(ClientConnection connection) {
        Cancellable listener = closeListeners.remove(connection);
        if (listener != null) {
            listener.cancel();
            abort("its connection was lost, or had a request refused");
            List.copyOf(pendingRequests)
                    .forEach(request ->
                            request.cancel(StratagraphException.retryable("a connection of the session was lost")));
        }
    }

    private CompletableFuture<Void> runRequest(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        Query query = request.query();
        boolean onlyEnds = !query.hasStatements()
                && !query.beginsTransaction()
                && request.context().getCancellation() == null;
        if (onlyEnds && query.getTransactionEnd() == null) {
            return executor.runAlone(request);
        }
        if (onlyEnds && query.getTransactionEnd() == TransactionControl.ROLLBACK) {
            return rollBack(submitted).thenRun(() -> executor.sendResults(request, List.of()));
        }
        boolean usesTransaction = transaction != null || submitted.opensTransaction();
        boolean needsClaim = submitted.opensTransaction() || (failure != null && query.hasStatements());
        return Futures.callSafely(() -> checkRequest(submitted))
                .exceptionallyCompose(
                        error -> abortClaim(needsClaim).thenCompose(_ -> CompletableFuture.failedFuture(error)))
                .thenCompose(_ -> {
                    // No other front server can commit a transaction of this request.
                    request.state().errorBarrier.complete(null);
                    return runStatements(submitted);
                })
                .whenComplete((_, error) -> {
                    if (error != null) {
                        recordFailure(
                                Futures.unwrap(error) instanceof StratagraphException known
                                        ? known.getCode()
                                        : ErrorCode.UNKNOWN_OUTCOME,
                                usesTransaction);
                    } else if (request.state().getOutcome().isCompletedExceptionally()) {
                        recordFailure(ErrorCode.RETRYABLE, usesTransaction);
                    }
                });
    }

    private CompletableFuture<Void> checkRequest(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        request.context().throwIfCancelled();
        if (failure != null && !request.query().beginsTransaction()) {
            throw failure;
        }
        if (transaction != null && !owner.isValid()) {
            throw new AccessRevokedException();
        }
        if (request.query().isMutating() && recentRollbacks.isOvertaken(key, submitted)) {
            throw StratagraphException.retryable("a rollback on another connection has overtaken the write");
        }
        return checkClaim(submitted);
    }

    private void recordFailure(ErrorCode code, boolean usesTransaction) {
        if (failure == null && (usesTransaction || transaction != null)) {
            failTransaction(code, "an earlier request failed");
        }
    }

    /** Keeps other front servers from committing a transaction that lacks a request. */
    private CompletableFuture<Void> abortClaim(boolean needsClaim) {
        addPendingAbort(needsClaim);
        return storePendingAbort();
    }

    private void addPendingAbort(boolean needsClaim) {
        pendingAbort = new PendingAbort(
                needsClaim || (pendingAbort != null && pendingAbort.needsClaim()), loop.getNanos() + ABORT_RETRY_NANOS);
    }

    /** The update has its own deadline, since that of the failed request may have passed. */
    private CompletableFuture<Void> storePendingAbort() {
        PendingAbort abort = pendingAbort;
        if (abort == null) {
            return CompletableFuture.completedFuture(null);
        }
        return updateClaim(
                        loop.getNanos() + ABORT_TIMEOUT_NANOS,
                        stored -> abort.needsClaim() || stored != SessionClaim.NONE ? SessionClaim.ABORTED : stored)
                .handle((_, _) -> null);
    }

    /** {@code update} must leave no token of another front server, which settles a pending abort. */
    private CompletableFuture<Long> updateClaim(long deadlineNanos, LongUnaryOperator update) {
        return claim.getAndUpdate(deadlineNanos, update).thenApply(stored -> {
            pendingAbort = null;
            return stored;
        });
    }

    /** Verifies that {@code request} belongs to no transaction elsewhere, and stores a token if it opens one. */
    private CompletableFuture<Void> checkClaim(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        Query query = request.query();
        long newToken = submitted.opensTransaction() ? loop.getRandom().nextLong(1, Long.MAX_VALUE) : SessionClaim.NONE;
        LongUnaryOperator update = stored -> {
            if (isOpenTransaction(stored)) {
                return stored;
            }
            return isReplaceable(stored, query) ? newToken : SessionClaim.ABORTED;
        };
        return convertClaimError(updateClaim(request.deadlineNanos(), update)).thenCompose(stored -> {
            if (isOpenTransaction(stored)) {
                return checkFence(submitted);
            }
            boolean isReplaced = isReplaceable(stored, query);
            discardTransaction();
            failure = null;
            token = newToken;
            if (!isReplaced) {
                throw StratagraphException.retryable(
                        "the transaction has ended because its connection was lost, or its requests reached several "
                                + "front servers, which a load balancer must prevent; roll back and run it again");
            }
            // A begin that replaces a transaction also rolls it back.
            return stored == SessionClaim.NONE
                    ? CompletableFuture.completedFuture(null)
                    : convertClaimError(rollbackFence.recordRollback(
                                    submitted.connection().getId(), request.deadlineNanos()))
                            .thenAccept(_ -> {});
        });
    }

    /** Fails if {@code submitted} would write or commit in the open transaction, but may have been sent for an earlier one. */
    private CompletableFuture<Void> checkFence(SessionRequest submitted) {
        Query query = submitted.request().query();
        if (submitted.connection().getId() == firstConnectionId
                || !(isBegunByScript || query.isScript())
                || !(query.isMutating() || query.getTransactionEnd() == TransactionControl.COMMIT)) {
            return CompletableFuture.completedFuture(null);
        }
        return convertClaimError(rollbackFence.tryAdmitToTransaction(submitted)).thenAccept(isAdmitted -> {
            if (!isAdmitted) {
                throw failTransaction(
                        ErrorCode.RETRYABLE,
                        "a request on another connection may belong to an earlier transaction that was rolled back");
            }
        });
    }

    private boolean isOpenTransaction(long storedToken) {
        return transaction != null && storedToken == token;
    }

    /** An open transaction never ends without an error, even if its claim is gone or was aborted, which a request of an earlier
     * transaction may have done. A begin replaces one whose failure was reported. */
    private boolean isReplaceable(long storedToken, Query query) {
        return transaction == null
                && (storedToken == SessionClaim.NONE
                        || (query.beginsTransaction() && (storedToken < 0 || storedToken == token)));
    }

    /** Whatever the outcome of the update, the request has applied nothing to the graph. */
    private static <T> CompletableFuture<T> convertClaimError(CompletableFuture<T> update) {
        return update.exceptionally(error -> {
            throw StratagraphException.retryable(describeClaimError(error));
        });
    }

    private CompletableFuture<Void> rollBack(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        failTransaction(ErrorCode.RETRYABLE, "its rollback did not finish");
        return convertClaimError(fenceDelayedScripts(submitted)
                        .thenCompose(_ -> updateClaim(request.deadlineNanos(), _ -> SessionClaim.NONE)))
                .thenCompose(_ -> updateAutocommitMarker(request, false))
                .thenAccept(hasCommittedAlone -> {
                    failure = null;
                    recentRollbacks.recordRollback(key, submitted, loop.getNanos());
                    // A server that opens a transaction for every script would undo those writes, so success would
                    // mislead.
                    if (hasCommittedAlone) {
                        throw StratagraphException.invalidRequest(
                                "nothing was rolled back: each script of a session commits by itself unless it follows g.tx().begin()");
                    }
                });
    }

    /** Bytecode has no fence: most drivers never commit the transaction that it opens, and one with a pool would use up the refusal itself. */
    private CompletableFuture<?> fenceDelayedScripts(SessionRequest rollback) {
        if (!isBegunByScript && !rollback.request().query().isScript()) {
            return CompletableFuture.completedFuture(null);
        }
        long deadlineNanos = rollback.request().deadlineNanos();
        return claim.getAndUpdate(deadlineNanos, LongUnaryOperator.identity())
                .thenCompose(stored -> stored == SessionClaim.NONE
                        ? CompletableFuture.completedFuture(stored)
                        : rollbackFence.recordRollback(rollback.connection().getId(), deadlineNanos));
    }

    private CompletableFuture<Boolean> updateAutocommitMarker(QueryRequest request, boolean isSet) {
        return convertClaimError(autocommitMarker.getAndSet(isSet, request.deadlineNanos()));
    }

    private CompletableFuture<Void> runWithoutTransaction(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        Query query = request.query();
        boolean hasEnd = query.getTransactionEnd() != null;
        if (!query.isMutating() || query.isExplanation()) {
            return hasEnd
                    ? updateAutocommitMarker(request, false).thenCompose(_ -> executor.runAlone(request))
                    : executor.runAlone(request);
        }
        return convertClaimError(rollbackFence.tryAdmitWrite(submitted))
                .thenCompose(isAdmitted -> {
                    if (!isAdmitted) {
                        throw StratagraphException.retryable(
                                "the write may belong to a transaction that another connection has rolled back; if it does not, send it again");
                    }
                    return updateAutocommitMarker(request, !hasEnd);
                })
                .thenCompose(_ -> executor.runAlone(request));
    }

    private CompletableFuture<Void> runStatements(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        Query query = request.query();
        if (transaction == null && !submitted.opensTransaction()) {
            return runWithoutTransaction(submitted);
        }
        if (request.options().idempotencyKey() != null) {
            throw StratagraphException.invalidRequest("idempotencyKey is not supported inside g.tx()");
        }
        if (transaction == null) {
            owner = submitted.login();
            firstConnectionId = submitted.connection().getId();
            isBegunByScript = false;
            awaitsCommit = false;
        }
        isBegunByScript |= query.beginsTransaction();
        awaitsCommit |= query.beginsTransaction() || (submitted.opensTransaction() && query.isMutating());
        if (query.isMutating() && !awaitsCommit && query.getTransactionEnd() == null) {
            throw StratagraphException.invalidRequest(
                    "the script cannot commit by itself, because bytecode has opened a transaction in its session; end that with g.tx().commit() first, or join it with g.tx().begin()");
        }
        CompletableFuture<?> markerUpdate = query.beginsTransaction()
                ? updateAutocommitMarker(request, false)
                : CompletableFuture.completedFuture(null);
        CompletableFuture<GraphTransaction> opened = markerUpdate.thenCompose(_ -> transaction != null
                ? CompletableFuture.completedFuture(transaction)
                : transactions.begin(GraphTransaction.Mode.INTERACTIVE, request.context()));
        return opened.thenCompose(current -> {
            transaction = current;
            if (query.getTransactionEnd() == null) {
                request.responder().markTransactionOpen();
            }
            current.setContext(request.context());
            request.state().startAttempt(current, false);
            if (!query.hasStatements()) {
                return endTransaction(current, submitted).thenRun(() -> executor.sendResults(request, List.of()));
            }
            return executor.runInTransaction(request, current, query.getTransactionEnd() == null)
                    .thenCompose(results -> endTransaction(current, submitted).thenRun(results::sendHeldMessages));
        });
    }

    private CompletableFuture<?> endTransaction(GraphTransaction current, SessionRequest submitted) {
        QueryRequest request = submitted.request();
        TransactionControl end = request.query().getTransactionEnd();
        if (end == TransactionControl.COMMIT) {
            request.state().startCommit();
            transaction = null;
            // A marker that stays only makes the next rollback fail.
            return claim.commitAndRelease(current, token)
                    .thenCompose(_ -> updateAutocommitMarker(request, false).exceptionally(_ -> false));
        }
        if (end == TransactionControl.ROLLBACK) {
            return rollBack(submitted);
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Makes every request fail until a rollback or a begin, and returns that failure. */
    private StratagraphException failTransaction(ErrorCode code, String reason) {
        discardTransaction();
        failure = new StratagraphException(
                code, "the transaction has ended because " + reason + "; call rollback() before going on");
        return failure;
    }

    private void discardTransaction() {
        if (transaction != null) {
            transactions.rollBack(transaction);
            transaction = null;
        }
    }
}
