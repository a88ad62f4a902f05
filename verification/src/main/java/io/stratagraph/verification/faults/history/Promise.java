package io.stratagraph.verification.faults.history;

/** What the fault runner checks; docs/guarantees.md states each in full. */
public enum Promise {
    /** P1 and P6: every later request sees an acknowledged write. */
    DURABILITY,
    /** P2: a search misses no match. */
    SEARCH_FRESHNESS,
    /** P3: a search returns only matches. */
    SEARCH_PRECISION,
    /** P4: the index equals storage within 10 s. */
    INDEX_CONVERGENCE,
    /** P5: a unique value has at most one owner, and is refused only if it has one. */
    UNIQUENESS,
    /** P5: a write, and each edge in it, is applied whole or not at all. */
    ATOMICITY,
    /** P6: one order of all requests explains every answer and respects real time. */
    ISOLATION,
    /** An error has a documented prefix, and "nothing was applied" is true. */
    ERROR_CONTRACT,
    /** A write is applied at most once, however often it is sent with its idempotency key. */
    IDEMPOTENCY,
    /** Requests succeed while a minority fails, and nodes recover by themselves. */
    PROGRESS,
    /** A scenario's limits on latency and on the time to recover; they need an otherwise idle host. */
    TIME_LIMIT,
    /** A corrupt or full disk takes its node out of service with a message that names the cause. */
    DISK_FAILURE,
    /** A backup is one snapshot, or is visibly incomplete. Its restore can be resumed after any fault. */
    BACKUP,
    /** The benchmark that runs in the background gets no wrong answer. */
    BENCHMARK_ANSWERS
}
