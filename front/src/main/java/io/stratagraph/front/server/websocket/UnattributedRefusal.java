package io.stratagraph.front.server.websocket;

import io.stratagraph.front.server.lane.RefusedMessage;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.wire.IdempotencyKeySearch.Keys;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that one WebSocket had a message refused whose session is unknown, because only its start was kept. The refusal counts
 * once against each session that the connection uses next, since no later request shows which one it was. Confined to the connection's loop.
 */
final class UnattributedRefusal {
    private static final int MAX_SESSION_COUNT = 256;

    private final Set<String> affectedSessionIds = new HashSet<>(0);
    private boolean isPending;
    private boolean opensTransaction;

    void recordRefusal(RefusedMessage message) {
        opensTransaction = (isPending && opensTransaction) || message.opensTransaction();
        isPending = true;
        affectedSessionIds.clear();
    }

    /** Returns the refusal that must precede {@code request} in its session, or null. */
    @Nullable
    RefusedMessage takeRefusal(RequestCompiler request) {
        if (!isPending) {
            return null;
        }
        List<String> sessionIds = RefusedMessage.of(request).sessionIds();
        boolean isNewSession = affectedSessionIds.addAll(sessionIds);
        isPending = affectedSessionIds.size() < MAX_SESSION_COUNT;
        return isNewSession
                ? new RefusedMessage(sessionIds, opensTransaction, /* mayCommit= */ false, Keys.NONE)
                : null;
    }
}
