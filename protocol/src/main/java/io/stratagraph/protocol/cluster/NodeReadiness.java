package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.EventLoop;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Decides whether a node is ready, for its {@code /health} and for the heartbeats from which the cluster status is derived. */
final class NodeReadiness {
    /** Every replica of the metadata partition probes each storage and index node at least once a second. */
    private static final long MAX_UNPROBED_SECONDS = 5;

    private final EventLoop loop;
    private final NodeConfig config;
    private OptionalLong lastProbeNanos = OptionalLong.empty();

    NodeReadiness(EventLoop loop, NodeConfig config) {
        this.loop = loop;
        this.config = config;
    }

    void recordProbe() {
        lastProbeNanos = OptionalLong.of(loop.getNanos());
    }

    /** Returns why the cluster cannot rely on this node under {@code map}. */
    Optional<String> findProblem(ClusterMap map, boolean areReplicasReady) {
        NodeInfo holder = map.findNode(config.name());
        if (!areReplicasReady || holder == null || !holder.address().equals(config.address())) {
            return Optional.of("not ready");
        }
        boolean expectsProbes = holder.role() != NodeRole.FRONT
                && map.metadata().replicas().stream().anyMatch(name -> !name.equals(config.name()));
        return expectsProbes && !hasRecentProbe()
                ? Optional.of("no other node has reached address=%s for %d s; check its firewall and its certificate"
                        .formatted(config.address(), MAX_UNPROBED_SECONDS))
                : Optional.empty();
    }

    private boolean hasRecentProbe() {
        return lastProbeNanos.isPresent()
                && loop.getNanos() - lastProbeNanos.getAsLong() <= TimeUnit.SECONDS.toNanos(MAX_UNPROBED_SECONDS);
    }
}
