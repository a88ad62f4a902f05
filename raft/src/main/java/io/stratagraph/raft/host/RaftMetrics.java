package io.stratagraph.raft.host;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import java.util.List;
import java.util.function.ToLongFunction;

/** The host's meters. Gauges read a copy that the loop refreshes once a second, because scrapes run on other threads. */
final class RaftMetrics {
    private final MeterRegistry registry;
    private final String loopTag;
    private final Counter syncCounter;
    private final Counter leadershipCounter;
    private volatile List<GroupStatus> statuses = List.of();
    private volatile long logBytes;

    RaftMetrics(MeterRegistry registry, int loopIndex) {
        this.loopTag = Integer.toString(loopIndex);
        this.registry = registry;
        syncCounter = Counter.builder("stratagraph.raft.log.syncs")
                .description("Syncs of the write-ahead log")
                .register(registry);
        leadershipCounter = Counter.builder("stratagraph.raft.elections.won")
                .description("Terms in which a replica of this node became a ready leader")
                .register(registry);
        Gauge.builder("stratagraph.raft.log.bytes", () -> logBytes)
                .description("Bytes in the live segments of the write-ahead log")
                .tag("loop", loopTag)
                .register(registry);
        registerSum("replicas", "Replicas on this node", status -> 1);
        registerSum("leaders", "Replicas that lead", status -> status.isLeader() ? 1 : 0);
        registerSum("replicas.recovering", "Replicas that are not active", status -> status.isActive() ? 0 : 1);
        registerSum("replicas.leaderless", "Replicas without a leader", status -> status.leaderName() == null ? 1 : 0);
        registerSum(
                "apply.lag.entries",
                "Committed entries that are not yet applied",
                status -> Math.max(0, status.commitIndex() - status.appliedIndex()));
        registerSum(
                "replication.lag.entries",
                "Entries that followers of this node's leaders lack",
                status -> status.followers().stream()
                        .mapToLong(follower -> status.lastIndex() - follower.matchIndex())
                        .sum());
        registerSum(
                "followers.unresponsive",
                "Followers of this node's leaders that do not respond",
                status -> status.followers().stream()
                        .filter(follower -> !follower.isResponsive())
                        .count());
    }

    void countSync() {
        syncCounter.increment();
    }

    void countLeadership() {
        leadershipCounter.increment();
    }

    void update(List<RaftGroup> groups, long newLogBytes) {
        statuses = groups.stream().map(RaftGroup::getStatus).toList();
        logBytes = newLogBytes;
    }

    private void registerSum(String name, String description, ToLongFunction<GroupStatus> value) {
        Gauge.builder(
                        "stratagraph.raft." + name,
                        () -> statuses.stream().mapToLong(value).sum())
                .description(description)
                .tag("loop", loopTag)
                .register(registry);
    }
}
