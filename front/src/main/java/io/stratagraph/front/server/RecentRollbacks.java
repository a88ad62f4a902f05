package io.stratagraph.front.server;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The last rollbacks of one lane's sessions. Confined to its loop. A rollback on one connection can overtake a request that is
 * still being read or decoded on another, and that request would then begin or join the session's next transaction.
 */
final class RecentRollbacks {
    private static final int MAX_COUNT = 16_384;

    private record Rollback(int connectionId, long endNanos) {}

    private final SequencedMap<SessionKey, Rollback> rollbacks = new LinkedHashMap<>();

    /** Must precede the response to {@code rollback}. */
    void recordRollback(SessionKey session, SessionRequest rollback, long nowNanos) {
        rollbacks.putLast(session, new Rollback(rollback.connection().getId(), nowNanos));
        if (rollbacks.size() > MAX_COUNT) {
            rollbacks.pollFirstEntry();
        }
    }

    /** Returns whether {@code submitted} began to arrive before a rollback on another connection had its response. */
    boolean isOvertaken(SessionKey session, SessionRequest submitted) {
        Rollback rollback = rollbacks.get(session);
        return rollback != null
                && rollback.connectionId() != submitted.connection().getId()
                && submitted.request().responder().hasArrivedBefore(rollback.endNanos());
    }
}
