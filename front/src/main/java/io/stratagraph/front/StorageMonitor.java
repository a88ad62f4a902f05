package io.stratagraph.front;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Checks that a lane reaches the storage tier, also while it has no requests. Confined to the lane's loop. */
final class StorageMonitor {
    static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than an election, which every front server would otherwise report at the same time. */
    private static final long MAX_SILENCE_SECONDS = 4;

    private final EventLoop loop;
    private final ClusterView view;
    private long lastTimestampNanos;

    StorageMonitor(EventLoop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
        this.lastTimestampNanos = loop.getNanos();
        view.addListener(_ -> lastTimestampNanos = loop.getNanos());
    }

    void checkStorage() {
        view.getReadTimestamp().thenRun(() -> lastTimestampNanos = loop.getNanos());
    }

    Optional<String> findProblem() {
        if (loop.getNanos() - lastTimestampNanos > TimeUnit.SECONDS.toNanos(MAX_SILENCE_SECONDS)) {
            return Optional.of("no snapshot from the storage nodes for over %d s; run `cluster status`"
                    .formatted(MAX_SILENCE_SECONDS));
        }
        // The loss of a few partitions affects every front server alike, and most requests still succeed.
        List<Integer> unavailable = view.getRouter().listUnavailablePartitions();
        if (2 * unavailable.size() <= view.getMap().slots().getServingCount()) {
            return Optional.empty();
        }
        return Optional.of("%sno replica serves partitions=%s; run `cluster status`"
                .formatted(
                        view.hasLastTimestampRoundFailed() ? "no snapshot from the storage nodes, and " : "",
                        unavailable));
    }
}
