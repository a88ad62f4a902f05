package io.stratagraph.front.server.session;

import io.stratagraph.front.server.request.QueryExecutor;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.transaction.SessionClaim;
import io.stratagraph.transaction.TransactionManager;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The sessions whose keys hash to one lane, whichever connections carry their requests. Confined to that lane's loop.
 *
 * <p>A session is kept only while it has requests in progress, an open transaction or something to report. Evicting one
 * is safe, because its {@link SessionClaim} makes later requests of an unfinished transaction fail.
 */
public final class SessionTable {
    private static final int MAX_IDLE_SESSIONS = 4_096;

    /** Refused requests bypass admission, so this bounds the work that they cause in storage. */
    private static final int MAX_PENDING_REFUSALS = 256;

    private static final int MAX_ABORT_RETRY_COUNT = 64;
    private static final long ABORT_RETRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final TransactionManager transactions;
    private final QueryExecutor executor;
    private final MemoryPool memory;
    private final LongSupplier wallClockMillis;
    private final Map<SessionKey, Session> sessions = new HashMap<>();

    /** The sessions without a request in progress, least recently used first. */
    private final SequencedSet<SessionKey> idleWithTransaction = new LinkedHashSet<>();

    private final SequencedSet<SessionKey> idleWithoutTransaction = new LinkedHashSet<>();

    private int pendingRefusalCount;
    private int abortRetryCount;
    private boolean isAbortRetryScheduled;

    public SessionTable(
            TransactionManager transactions, QueryExecutor executor, MemoryPool memory, LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
        this.memory = memory;
        this.transactions = transactions;
        this.executor = executor;
    }

    public boolean hasTransaction(SessionKey key) {
        Session session = sessions.get(key);
        return session != null && session.hasTransaction();
    }

    /** Returns the session {@code key}, to which the caller must submit a task. */
    public Session activateSession(SessionKey key) {
        idleWithTransaction.remove(key);
        idleWithoutTransaction.remove(key);
        return sessions.computeIfAbsent(
                key,
                _ -> new Session(
                        key,
                        transactions,
                        executor,
                        memory,
                        wallClockMillis,
                        session -> handleIdleSession(key, session)));
    }

    /** Ends the transaction of {@code refused}. The future is like {@code ActiveRequest.getErrorBarrier}. */
    public CompletableFuture<Boolean> recordRefusal(SessionKey key, RefusedRequest refused) {
        if (pendingRefusalCount == MAX_PENDING_REFUSALS) {
            return activateSession(key).recordRefusal(refused, false);
        }
        pendingRefusalCount++;
        return activateSession(key).recordRefusal(refused, true).whenComplete((_, _) -> pendingRefusalCount--);
    }

    /** Ends each transaction of {@code userName} whose client may send its requests over several connections. */
    public void abortPooledTransactions(String userName) {
        List<SessionKey> keys = sessions.entrySet().stream()
                .filter(entry -> entry.getKey().userName().equals(userName)
                        && entry.getValue().mayHavePooledTransaction())
                .map(Map.Entry::getKey)
                .toList();
        keys.forEach(key ->
                activateSession(key).abort("a request of its user was refused before its session could be read"));
    }

    private void scheduleAbortRetry() {
        if (!isAbortRetryScheduled) {
            isAbortRetryScheduled = true;
            transactions.getLoop().schedule(ABORT_RETRY_PERIOD_NANOS, this::retryPendingAborts);
        }
    }

    private void retryPendingAborts() {
        isAbortRetryScheduled = false;
        List<SessionKey> keys = idleWithoutTransaction.stream()
                .filter(key -> Objects.requireNonNull(sessions.get(key)).hasPendingAbort())
                .limit(MAX_ABORT_RETRY_COUNT - abortRetryCount)
                .toList();
        for (SessionKey key : keys) {
            abortRetryCount++;
            activateSession(key).retryPendingAbort().whenComplete((_, _) -> {
                abortRetryCount--;
                scheduleAbortRetry();
            });
        }
    }

    private void handleIdleSession(SessionKey key, Session session) {
        idleWithTransaction.remove(key);
        if (session.hasTransaction()) {
            idleWithTransaction.add(key);
            if (idleWithTransaction.size() > MAX_IDLE_SESSIONS) {
                Objects.requireNonNull(sessions.get(idleWithTransaction.removeFirst()))
                        .abort("it was the least recently used of over " + MAX_IDLE_SESSIONS + " open transactions");
            }
        } else if (session.hasUnreportedState()) {
            idleWithoutTransaction.add(key);
            if (idleWithoutTransaction.size() > MAX_IDLE_SESSIONS) {
                sessions.remove(idleWithoutTransaction.removeFirst());
            }
            if (session.hasPendingAbort()) {
                scheduleAbortRetry();
            }
        } else {
            sessions.remove(key);
        }
    }
}
