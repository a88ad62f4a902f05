package io.stratagraph.storage.metadata;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.runtime.NodeAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a process may take a name that is registered at another address: it may once the holder is down, and is
 * refused once the holder has shown that it still runs. Performs no I/O.
 */
final class NameConflicts {
    /** One heartbeat proves nothing, since the holder may have sent it just before it stopped. */
    private static final int PROVING_HEARTBEAT_COUNT = 2;

    /** By name, the holder's heartbeats since another process first asked for the name. */
    private final Map<String, Integer> heartbeatCounts = new HashMap<>();

    /** Returns if the heartbeat of {@code sender} may be recorded, and throws otherwise. */
    void checkHeartbeat(NodeInfo sender, NodeReport holder) {
        String name = sender.name();
        NodeAddress holderAddress = holder.node().address();
        if (sender.address().equals(holderAddress)) {
            // A process that has stopped asking is forgotten, so that it is not refused for old heartbeats later.
            heartbeatCounts.computeIfPresent(name, (_, count) -> count > PROVING_HEARTBEAT_COUNT ? null : count + 1);
        } else if (holder.silentMillis() >= NodeReport.DOWN_MILLIS) {
            heartbeatCounts.remove(name);
        } else if (heartbeatCounts.computeIfAbsent(name, _ -> 0) < PROVING_HEARTBEAT_COUNT) {
            throw StratagraphException.retryable(
                    "It is not yet known whether node=%s still runs at address=%s".formatted(name, holderAddress));
        } else {
            heartbeatCounts.remove(name);
            throw StratagraphException.invalidRequest(
                    "name=%s is held by a running node at address=%s, so address=%s cannot take it; stop that node or choose another name"
                            .formatted(name, holderAddress, sender.address()));
        }
    }
}
