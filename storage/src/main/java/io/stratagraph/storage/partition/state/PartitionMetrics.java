package io.stratagraph.storage.partition.state;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.protocol.transaction.AbortReason;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The counters of all partition replicas of a node. */
public final class PartitionMetrics {
    public final Counter reads;
    public final Counter readKeys;
    public final Counter followerReads;
    public final Counter blockedReads;
    public final Counter refusedReads;
    public final Counter prepares;
    public final Counter recoveries;
    public final Counter logEntries;
    private final Map<AbortReason, Counter> rejections = new EnumMap<>(AbortReason.class);

    public PartitionMetrics(MeterRegistry registry) {
        reads = Counter.builder("stratagraph.storage.reads")
                .description("Read requests")
                .register(registry);
        readKeys = Counter.builder("stratagraph.storage.read.keys")
                .description("Keys in read requests")
                .register(registry);
        followerReads = Counter.builder("stratagraph.storage.reads.follower")
                .description("Read requests that arrived at a follower")
                .register(registry);
        blockedReads = Counter.builder("stratagraph.storage.reads.blocked")
                .description("Reads that waited for a pending write")
                .register(registry);
        refusedReads = Counter.builder("stratagraph.storage.reads.refused")
                .description("Read requests that were refused")
                .register(registry);
        prepares = Counter.builder("stratagraph.storage.prepares")
                .description("Prepare requests, and confirmations at a witness")
                .register(registry);
        recoveries = Counter.builder("stratagraph.storage.recoveries")
                .description("Transactions that storage set out to finish for a front server")
                .register(registry);
        logEntries = Counter.builder("stratagraph.storage.log.entries")
                .description("Raft log entries proposed")
                .register(registry);
        for (AbortReason reason : AbortReason.values()) {
            rejections.put(
                    reason,
                    Counter.builder("stratagraph.storage.rejections")
                            .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                            .description("Rejected prepare requests, by reason")
                            .register(registry));
        }
    }

    public void countRejection(AbortReason reason) {
        Objects.requireNonNull(rejections.get(reason)).increment();
    }
}
