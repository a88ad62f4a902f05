package io.stratagraph.front.server.websocket;

import io.stratagraph.front.server.lane.RefusedMessage;
import io.stratagraph.front.server.request.RequestCompiler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that one WebSocket had a message refused whose session is unknown, because only its start was kept. The refusal counts
 * once against each session that the connection uses next, until its client rolls back. Confined to the connection's loop.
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
        isPending =
                !request.getMessage().isOperation(GraphOp.TX_ROLLBACK) && affectedSessionIds.size() < MAX_SESSION_COUNT;
        return isNewSession ? new RefusedMessage(sessionIds, opensTransaction) : null;
    }
}
