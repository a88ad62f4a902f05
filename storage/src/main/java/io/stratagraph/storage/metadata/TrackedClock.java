package io.stratagraph.storage.metadata;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.expiry.MajorityClock;
import io.stratagraph.runtime.NodeRuntime;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A metadata replica's wall time: its monotonic clock plus an offset, which changes only when it leaves the bounds of the {@link
 * MajorityClock}. Followers track it too, so a new leader has the time even if one node is down and another has a wrong clock.
 */
final class TrackedClock {
    private static final long ROUND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Half of the resolution of a report. */
    private static final long MARGIN_MICROS = 500;

    private static final long MAX_FIRST_WIDTH_MICROS = 250_000;

    private final NodeRuntime runtime;
    private final Supplier<ClusterMap> mapSupplier;
    private MajorityClock.@Nullable Bounds bounds;
    private long offsetMicros = Long.MIN_VALUE;
    private boolean isPolling;

    TrackedClock(NodeRuntime runtime, Supplier<ClusterMap> mapSupplier) {
        this.runtime = runtime;
        this.mapSupplier = mapSupplier;
    }

    /** Polls the storage nodes for as long as the map requires a history. */
    void startPolling() {
        if (isPolling || !RecordedHistory.isRequired(mapSupplier.get())) {
            return;
        }
        isPolling = true;
        MajorityClock.fetchBounds(runtime, mapSupplier.get()).whenComplete((result, error) -> {
            if (error == null && (hasTime() || isConclusive(result))) {
                long candidateMicros = hasTime() ? offsetMicros : readOwnOffsetMicros();
                bounds = result;
                proposeOffset(candidateMicros);
            }
            runtime.getLoop().schedule(ROUND_DELAY_NANOS, () -> {
                isPolling = false;
                startPolling();
            });
        });
    }

    /** The first round of a cold process is slow, so either of its bounds is far from the time. */
    private long readOwnOffsetMicros() {
        return TimeUnit.MILLISECONDS.toMicros(runtime.getEpochMillis())
                + MARGIN_MICROS
                - TimeUnit.NANOSECONDS.toMicros(runtime.getLoop().getNanos());
    }

    /** Beside a silent node, either of two distant bounds may be from the wrong clock. */
    private static boolean isConclusive(MajorityClock.Bounds bounds) {
        return !bounds.hasSilentNode()
                || bounds.upperOffsetMicros() - bounds.lowerOffsetMicros() <= MAX_FIRST_WIDTH_MICROS;
    }

    /** Returns false until all nodes have reported, or a majority that agrees. */
    boolean hasTime() {
        return bounds != null;
    }

    /** Returns the wall time minus the monotonic clock. */
    long getOffsetMicros() {
        return offsetMicros;
    }

    /** Takes the offset within the last bounds that is nearest to {@code candidateMicros}. */
    void proposeOffset(long candidateMicros) {
        if (bounds == null) {
            return;
        }
        long lower = bounds.lowerOffsetMicros();
        long upper = Math.max(lower, bounds.upperOffsetMicros());
        if (candidateMicros < lower) {
            offsetMicros = Math.min(lower + MARGIN_MICROS, upper);
        } else {
            offsetMicros = candidateMicros > upper ? Math.max(upper - MARGIN_MICROS, lower) : candidateMicros;
        }
    }
}
