package io.stratagraph.front.server.session;

import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.request.AccessRevokedException;
import io.stratagraph.front.server.request.QueryExecutor;
import io.stratagraph.front.server.request.QueryRequest;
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
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one user sends with one session id, which run in order, and their {@code g.tx()} transaction. They
 * may arrive over any connections of this front server. Confined to the loop of its {@link SessionTable}.
 *
 * <p>Bytecode opens a transaction implicitly, unless it has {@code manageTransaction}; a script opens one with
 * {@code g.tx().begin()}. Any other request outside a transaction commits by itself.
 * A request that fails or is refused ends the transaction, and every later one fails until a rollback, so its partial
 * writes cannot be committed.
 *
 * <p>Drivers reconnect silently and pool connections, so other front servers can get requests of the same session. The
 * {@link SessionClaim} keeps that from splitting a transaction: it is stored before the transaction begins, checked
 * before each request, and removed by the commit or a rollback. A request that finds a token that is not this session's
 * marks the claim as aborted and fails.
 *
 * <p>Only one connection orders requests, so one that arrives on another may belong to an earlier transaction. A commit or
 * a rollback therefore binds the session to its connection. On any other, every request but a rollback fails.
 */
public final class Session {
    private static final long IDLE_TIMEOUT_MINUTES = 10;

    /** How long the error response to a request waits for the claim to be marked as aborted. */
    private static final long ABORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** How long an abort is retried. By then, the snapshot of the failed request's transaction has expired. */
    private static final long ABORT_RETRY_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** A failure that the claim does not show yet. If {@code needsClaim}, the request may have been the first of its transaction. */
    private record PendingAbort(boolean needsClaim, long expiryNanos) {}

    private final TransactionManager transactions;
    private final EventLoop loop;
    private final QueryExecutor executor;
    private final MemoryPool memory;
    private final SessionClaim claim;
    private final LongSupplier wallClockMillis;
    private final CommitTracker commits = new CommitTracker();
    private final Consumer<Session> idleListener;

    /** Has each connection that carried a request in progress or of the open transaction. */
    private final Map<SessionConnection, Cancellable> closeListeners = new HashMap<>();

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

    /** The connection of the request that began {@link #transaction}. */
    private int ownerConnectionId;

    /** Whether the client must know that it has to commit {@link #transaction}, because it has begun it or written in it. */
    private boolean awaitsCommit;

    /** The last task of {@link #recordRefusal}, which consecutive refusals share. */
    private CompletableFuture<SessionClaim.@Nullable State> lastRefusal = CompletableFuture.completedFuture(null);

    private boolean lastRefusalOpensTransaction;

    /** Whether the client of the last request may use several connections, and no later task of {@link #abort} is queued. */
    private boolean isPooled;

    /** Calls {@code idleListener} whenever its last pending task has finished. */
    Session(
            SessionKey key,
            TransactionManager transactions,
            QueryExecutor executor,
            MemoryPool memory,
            LongSupplier wallClockMillis,
            Consumer<Session> idleListener) {
        this.wallClockMillis = wallClockMillis;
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

    boolean mayHavePooledTransaction() {
        return isPooled && (transaction != null || pendingTaskCount > 0);
    }

    /** Returns whether a later request must learn of a failure. */
    boolean hasUnreportedState() {
        return failure != null || hasPendingAbort();
    }

    /** Returns whether another front server may still commit a transaction of which a request has failed here. */
    boolean hasPendingAbort() {
        return pendingAbort != null && loop.getNanos() - pendingAbort.expiryNanos() < 0;
    }

    CompletableFuture<?> retryPendingAbort() {
        return enqueueTask(this::storePendingAbort);
    }

    public CompletableFuture<Void> submit(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        SessionConnection connection = submitted.connection();
        boolean isNewConnection = !closeListeners.containsKey(connection);
        if (isNewConnection) {
            closeListeners.put(connection, connection.addCloseListener(loop, () -> handleConnectionClose(connection)));
        }
        isPooled = !usesOneWebSocket(request);
        pendingRequests.add(request.context());
        boolean isCommit = request.query().getTransactionEnd() == TransactionControl.COMMIT;
        CommitTracker.Verdict verdict = commits.createVerdict(isCommit, connection.getId());
        if (isCommit) {
            commits.addCommit(request.state().getOutcome());
        }
        CompletableFuture<Boolean> errorBarrier = new CompletableFuture<>();
        Consumer<SessionClaim.@Nullable State> errorRelease =
                stored -> errorBarrier.complete(verdict.isInDoubt(stored));
        request.state().setErrorBarrier(errorBarrier);
        request.state().getOutcome().whenComplete((_, error) -> {
            pendingRequests.remove(request.context());
            if (error != null && !errorBarrier.isDone()) {
                loop.schedule(ABORT_TIMEOUT_NANOS, () -> errorRelease.accept(null));
            }
        });
        return enqueueTask(() -> {
                    // The client has reconnected and starts over, or repeats begin() within its transaction.
                    if (isNewConnection
                            && transaction != null
                            && request.query().beginsTransaction()) {
                        failTransaction(ErrorCode.RETRYABLE, "another connection began it again");
                    }
                    return runRequest(submitted, errorRelease);
                })
                .whenComplete((_, _) -> errorRelease.accept(null));
    }

    /**
     * Ends the transaction of a request that was not submitted: on every front server if {@code updatesClaim}, or else at
     * first only on this one. Yields whether the transaction may have been committed.
     */
    @SuppressWarnings("ReferenceEquality")
    CompletableFuture<Boolean> recordRefusal(RefusedRequest refused, boolean updatesClaim) {
        boolean opensTransaction = refused.opensTransaction();
        if (lastTask != lastRefusal || lastRefusal.isDone() || (opensTransaction && !lastRefusalOpensTransaction)) {
            lastRefusalOpensTransaction = opensTransaction;
            lastRefusal = enqueueTask(() -> {
                recordFailure(refused.code(), opensTransaction);
                addPendingAbort(opensTransaction);
                return updatesClaim ? storePendingAbort() : CompletableFuture.completedFuture(null);
            });
        }
        CommitTracker.Verdict verdict = commits.createVerdict(refused.mayCommit(), refused.connectionId());
        return updatesClaim
                ? lastRefusal.thenApply(verdict::isInDoubt)
                : CompletableFuture.completedFuture(verdict.isInDoubt(null));
    }

    /** Ends the open transaction, if there is one after the requests in progress. */
    public CompletableFuture<Void> abort(String reason) {
        isPooled = false;
        return enqueueTask(() -> {
            if (transaction != null) {
                failTransaction(ErrorCode.RETRYABLE, reason);
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Aborts the session's transaction on any front server. The first call fails if there was one. */
    public CompletableFuture<Void> closeInCluster(long deadlineNanos) {
        UnaryOperator<SessionClaim.State> update =
                stored -> stored.token() == SessionClaim.NONE ? stored : stored.withToken(SessionClaim.CLOSED);
        return enqueueTask(() -> claim.getAndUpdate(deadlineNanos, update).handle((stored, error) -> {
            if (error != null) {
                throw StratagraphException.unknownOutcome(describeClaimError(error));
            }
            if (stored.token() != SessionClaim.NONE && stored.token() != SessionClaim.CLOSED) {
                throw stored.hasCommitted()
                        ? StratagraphException.unknownOutcome(
                                "a request of the session failed after one of its commits")
                        : StratagraphException.retryable("the session's transaction was not committed");
            }
            return null;
        }));
    }

    private static String describeClaimError(Throwable error) {
        return "cannot update the session's state: " + Futures.unwrap(error).getMessage();
    }

    private <T extends @Nullable Object> CompletableFuture<T> enqueueTask(Supplier<CompletableFuture<T>> task) {
        pendingTaskCount++;
        idleState.cancel();
        // The hop through the loop keeps a long queue of tasks from recursing.
        CompletableFuture<T> result = lastTask.handle((_, _) -> task)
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

    private void handleConnectionClose(SessionConnection connection) {
        Cancellable listener = closeListeners.remove(connection);
        if (listener != null) {
            listener.cancel();
            abort("its connection was lost");
            List.copyOf(pendingRequests)
                    .forEach(request ->
                            request.cancel(StratagraphException.retryable("a connection of the session was lost")));
        }
    }

    /** Passes the stored state to {@code errorRelease} once no other front server can commit a transaction of this request. */
    private CompletableFuture<Void> runRequest(
            SessionRequest submitted, Consumer<SessionClaim.@Nullable State> errorRelease) {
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
                .exceptionallyCompose(error -> abortClaim(needsClaim).thenCompose(stored -> {
                    errorRelease.accept(stored);
                    return CompletableFuture.failedFuture(error);
                }))
                .thenCompose(stored -> {
                    errorRelease.accept(stored);
                    return runStatements(submitted);
                })
                .whenComplete((_, error) -> {
                    if (error != null) {
                        recordFailure(getErrorCode(error), usesTransaction);
                    } else if (request.state().getOutcome().isCompletedExceptionally()) {
                        // A commit can succeed after its client was sent UNKNOWN_OUTCOME.
                        recordFailure(getErrorCode(request.state().getOutcome().exceptionNow()), usesTransaction);
                    }
                });
    }

    private static ErrorCode getErrorCode(Throwable error) {
        return Futures.unwrap(error) instanceof StratagraphException known
                ? known.getCode()
                : ErrorCode.UNKNOWN_OUTCOME;
    }

    private CompletableFuture<SessionClaim.State> checkRequest(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        request.context().throwIfCancelled();
        if (failure != null) {
            throw failure;
        }
        if (!submitted.login().isValid() || (transaction != null && !owner.isValid())) {
            throw new AccessRevokedException();
        }
        if (transaction != null && submitted.connection().getId() != ownerConnectionId && usesOneWebSocket(request)) {
            // The driver has reconnected, so an earlier request may have failed where this server cannot see it.
            throw StratagraphException.retryable(
                    "the transaction has ended because it began on another connection; roll back and run it again");
        }
        return checkClaim(submitted);
    }

    private static boolean usesOneWebSocket(QueryRequest request) {
        return request.responder().isStreaming()
                && request.responder().getDriver().usesOneWebSocketPerSession();
    }

    private void recordFailure(ErrorCode code, boolean usesTransaction) {
        if (failure == null && (usesTransaction || transaction != null)) {
            failTransaction(code, "an earlier request failed");
            if (code == ErrorCode.UNKNOWN_OUTCOME) {
                commits.recordUnknownOutcome();
            }
        }
    }

    /** Keeps other front servers from committing a transaction that lacks a request. */
    private CompletableFuture<SessionClaim.@Nullable State> abortClaim(boolean needsClaim) {
        addPendingAbort(needsClaim);
        return storePendingAbort();
    }

    private void addPendingAbort(boolean needsClaim) {
        pendingAbort = new PendingAbort(
                needsClaim || (pendingAbort != null && pendingAbort.needsClaim()), loop.getNanos() + ABORT_RETRY_NANOS);
    }

    /** The update has its own deadline, since that of the failed request may have passed. Yields null if it fails. */
    private CompletableFuture<SessionClaim.@Nullable State> storePendingAbort() {
        PendingAbort abort = pendingAbort;
        if (abort == null) {
            return CompletableFuture.completedFuture(null);
        }
        return updateClaim(
                        loop.getNanos() + ABORT_TIMEOUT_NANOS,
                        stored -> abort.needsClaim()
                                ? stored.withToken(SessionClaim.ABORTED)
                                : abortStoredTransaction(stored))
                .handle((stored, _) -> stored);
    }

    private static SessionClaim.State abortStoredTransaction(SessionClaim.State stored) {
        return stored.token() == SessionClaim.NONE ? stored : stored.withToken(SessionClaim.ABORTED);
    }

    /** {@code update} must leave no token of another front server, which settles a pending abort. */
    private CompletableFuture<SessionClaim.State> updateClaim(
            long deadlineNanos, UnaryOperator<SessionClaim.State> update) {
        return claim.getAndUpdate(deadlineNanos, update).thenApply(stored -> {
            pendingAbort = null;
            return stored;
        });
    }

    /** Verifies that {@code submitted} belongs to no earlier transaction and to none elsewhere, and stores a token if it opens one. */
    private CompletableFuture<SessionClaim.State> checkClaim(SessionRequest submitted) {
        Query query = submitted.request().query();
        int connectionId = submitted.connection().getId();
        long expectedToken = transaction == null ? SessionClaim.NONE : token;
        boolean opensTransaction = transaction == null && submitted.opensTransaction();
        if (opensTransaction) {
            token = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        }
        UnaryOperator<SessionClaim.State> update = stored -> {
            if (stored.token() != expectedToken || !stored.admitsConnection(connectionId)) {
                return abortStoredTransaction(stored);
            }
            if (opensTransaction) {
                return stored.withToken(token);
            }
            // A commit outside a transaction can be resent into the next one too.
            return expectedToken == SessionClaim.NONE && query.getTransactionEnd() == TransactionControl.COMMIT
                    ? stored.endTransaction(connectionId, query.hasStatements())
                    : stored;
        };
        return convertClaimError(updateClaim(submitted.request().deadlineNanos(), update))
                .thenApply(stored -> {
                    if (!stored.admitsConnection(connectionId)) {
                        throw StratagraphException.retryable(
                                "the session is bound to another connection, which sent its last commit or rollback; call rollback() on "
                                        + "this connection or, with a connection pool, use a new session or g.tx() for each transaction");
                    }
                    if (stored.token() != expectedToken) {
                        throw StratagraphException.retryable(
                                "the transaction has ended because its connection was lost, or its requests reached several "
                                        + "front servers, which a load balancer must prevent; roll back and run it again");
                    }
                    if (opensTransaction) {
                        commits.recordBegin();
                    }
                    return stored;
                });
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
        int connectionId = submitted.connection().getId();
        return convertClaimError(
                        updateClaim(request.deadlineNanos(), stored -> stored.endTransaction(connectionId, false)))
                .thenCompose(_ -> updateAutocommitMarker(request, false))
                .thenAccept(hasCommittedAlone -> {
                    failure = null;
                    commits.recordEnd();
                    // A server that opens a transaction for every script would undo those writes, so success would
                    // mislead.
                    if (hasCommittedAlone) {
                        throw StratagraphException.invalidRequest(
                                "nothing was rolled back: each script of a session commits by itself unless it follows g.tx().begin()");
                    }
                });
    }

    private CompletableFuture<Boolean> updateAutocommitMarker(QueryRequest request, boolean isSet) {
        return convertClaimError(
                claim.getAndSetAutocommitMarker(isSet, wallClockMillis.getAsLong(), request.deadlineNanos()));
    }

    private CompletableFuture<Void> runWithoutTransaction(QueryRequest request) {
        Query query = request.query();
        boolean hasEnd = query.getTransactionEnd() != null;
        return hasEnd || (query.isMutating() && !query.isExplanation())
                ? updateAutocommitMarker(request, !hasEnd).thenCompose(_ -> executor.runAlone(request))
                : executor.runAlone(request);
    }

    private CompletableFuture<Void> runStatements(SessionRequest submitted) {
        QueryRequest request = submitted.request();
        Query query = request.query();
        if (transaction == null && !submitted.opensTransaction()) {
            return runWithoutTransaction(request);
        }
        if (request.options().idempotencyKey() != null) {
            throw StratagraphException.invalidRequest("idempotencyKey is not supported inside g.tx()");
        }
        if (transaction == null) {
            owner = submitted.login();
            ownerConnectionId = submitted.connection().getId();
            awaitsCommit = false;
        }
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
            return claim.commitAndRelease(current, token, submitted.connection().getId())
                    .thenRun(commits::recordEnd)
                    .thenCompose(_ -> updateAutocommitMarker(request, false).exceptionally(_ -> false));
        }
        if (end == TransactionControl.ROLLBACK) {
            return rollBack(submitted);
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Makes every request fail until a rollback. */
    private void failTransaction(ErrorCode code, String reason) {
        failure = new StratagraphException(
                code, "the transaction has ended because " + reason + "; call rollback() before going on");
        if (transaction != null) {
            transactions.rollBack(transaction);
            transaction = null;
        }
    }
}
