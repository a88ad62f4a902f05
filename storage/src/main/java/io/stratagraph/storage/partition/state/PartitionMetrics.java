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
    public final Counter blockedReads;
    public final Counter refusedReads;
    public final Counter prepares;
    public final Counter recoveries;
    public final Counter logEntries;
    private final Map<AbortReason, Counter> rejections = new EnumMap<>(AbortReason.class);

    public PartitionMetrics(MeterRegistry registry) {
        reads = registry.counter("stratagraph.storage.reads");
        readKeys = registry.counter("stratagraph.storage.read.keys");
        blockedReads = registry.counter("stratagraph.storage.reads.blocked");
        refusedReads = registry.counter("stratagraph.storage.reads.refused");
        prepares = registry.counter("stratagraph.storage.prepares");
        recoveries = registry.counter("stratagraph.storage.recoveries");
        logEntries = registry.counter("stratagraph.storage.log.entries");
        for (AbortReason reason : AbortReason.values()) {
            rejections.put(
                    reason,
                    registry.counter(
                            "stratagraph.storage.rejections",
                            "reason",
                            reason.name().toLowerCase(Locale.ROOT)));
        }
    }

    public void countRejection(AbortReason reason) {
        Objects.requireNonNull(rejections.get(reason)).increment();
    }
}
