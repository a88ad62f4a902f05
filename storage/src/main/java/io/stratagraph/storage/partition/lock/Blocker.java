package io.stratagraph.storage.partition.lock;

import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;

/** What keeps a prepare from taking its locks. */
public sealed interface Blocker {
    Blocker NONE = new None();

    /** It may take them in the current task. */
    record None() implements Blocker {}

    /** It must ask again once {@code holder} has released its locks, or at its deadline. */
    record Wait(PendingTransaction holder) implements Blocker {}

    record Reject(Aborted rejection) implements Blocker {}

    /** Its test of the search locks is incomplete. It must call {@link LockManager#testNextSlice} in later tasks, and then ask again. */
    record Yield() implements Blocker {}
}
