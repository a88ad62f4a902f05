package io.stratagraph.storage.metadata;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.CommitHistory.TimeAnchor;
import io.stratagraph.protocol.feed.FeedMethods.HistoryRequest;
import io.stratagraph.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends and serves the {@link CommitHistory} during one term of the metadata leader. It logs an anchor whenever the last one would
 * misdate an issued timestamp. No grant waits for that entry, but a read of the history does, so every reader gets the same times.
 */
final class HistoryRecorder {
    private static final long TOLERANCE_MICROS = 500;
    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** An anchor whose time is that of the monotonic clock. */
    private record Sample(TimeAnchor anchor, long previousTimestamp) {}

    private final EventLoop loop;
    private final RecordedHistory recorded;
    private final TrackedClock clock;
    private final Supplier<ClusterMap> mapSupplier;
    private final Function<MetadataCommand, CompletableFuture<Long>> replicator;
    private final List<Sample> unloggedSamples = new ArrayList<>();
    private @Nullable TimeAnchor lastSample;

    /** The highest timestamp that this leader is sure to have been issued, in any term. */
    private long lastTimestamp;

    private long loggedOffsetMicros;
    private boolean hasLoggedOffset;
    private boolean isLoggingSamples;
    private boolean isLoggingSchema;
    private boolean isClosed;

    HistoryRecorder(
            EventLoop loop,
            RecordedHistory recorded,
            TrackedClock clock,
            Supplier<ClusterMap> mapSupplier,
            Function<MetadataCommand, CompletableFuture<Long>> replicator,
            long inheritedTimestamp) {
        this.loop = loop;
        this.recorded = recorded;
        this.clock = clock;
        this.mapSupplier = mapSupplier;
        this.replicator = replicator;
        this.lastTimestamp = inheritedTimestamp;
    }

    void close() {
        isClosed = true;
    }

    /** Notes that {@code timestamp} was issued at {@code nowNanos}, when timestamps were {@code leadNanos} ahead of the clock. */
    void recordTimestamp(long timestamp, long leadNanos, long nowNanos) {
        if (timestamp <= lastTimestamp) {
            return;
        }
        long nowMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos);
        if (RecordedHistory.isRequired(mapSupplier.get()) && needsAnchor(timestamp, nowMicros)) {
            lastSample = new TimeAnchor(
                    timestamp, nowMicros, TimeUnit.NANOSECONDS.toMicros(leadNanos), Long.MIN_VALUE, false);
            unloggedSamples.add(new Sample(lastSample, lastTimestamp));
            if (!isLoggingSamples) {
                logSamples();
            }
        }
        lastTimestamp = timestamp;
    }

    private boolean needsAnchor(long timestamp, long nowMicros) {
        return lastSample == null
                || Math.abs(lastSample.computeEpochMicros(timestamp) - nowMicros) > TOLERANCE_MICROS
                || (!isLoggingSamples
                        && (clock.getOffsetMicros() != loggedOffsetMicros
                                || recorded.getHistory().anchors().isEmpty()
                                || recorded.lacksSchema(mapSupplier.get())));
    }

    private void logSamples() {
        isLoggingSamples = !isClosed && !unloggedSamples.isEmpty();
        if (!isLoggingSamples) {
            return;
        }
        if (!RecordedHistory.isRequired(mapSupplier.get())) {
            unloggedSamples.clear();
            isLoggingSamples = false;
        } else if (clock.hasTime()) {
            replicator.apply(new MetadataCommand.AppendAnchors(dateSamples())).whenComplete((_, error) -> {
                isClosed |= error != null;
                logSamples();
            });
        } else {
            loop.schedule(POLL_DELAY_NANOS, this::logSamples);
        }
    }

    /** Converts and removes the unlogged samples. */
    private List<TimeAnchor> dateSamples() {
        List<TimeAnchor> logged = recorded.getHistory().anchors();
        TimeAnchor previous = logged.isEmpty() ? null : logged.getLast();
        List<TimeAnchor> anchors = new ArrayList<>();
        for (Sample sample : unloggedSamples) {
            long minMicros = previous == null
                    ? 0
                    : previous.computeEpochMicros(Math.max(previous.timestamp(), sample.previousTimestamp));
            long sampleMicros = sample.anchor.epochMicros();
            if (previous != null && sampleMicros + clock.getOffsetMicros() < minMicros - TOLERANCE_MICROS) {
                // The previous leader may have had a higher offset within the same bounds.
                clock.proposeOffset(minMicros - sampleMicros);
            }
            boolean isClockAdjusted = hasLoggedOffset && loggedOffsetMicros != clock.getOffsetMicros();
            hasLoggedOffset = true;
            loggedOffsetMicros = clock.getOffsetMicros();
            previous = new TimeAnchor(
                    sample.anchor.timestamp(),
                    sampleMicros + loggedOffsetMicros,
                    sample.anchor.leadMicros(),
                    minMicros,
                    isClockAdjusted);
            anchors.add(previous);
        }
        unloggedSamples.clear();
        return anchors;
    }

    /** Logs {@code map}, whose schema holds from {@code timestamp} on. No reader may have been given that timestamp yet. */
    CompletableFuture<Long> logSchema(ClusterMap map, long timestamp) {
        isLoggingSchema = true;
        return replicator
                .apply(new MetadataCommand.ReplaceMapAndSchema(map, timestamp))
                .whenComplete((_, error) -> {
                    isClosed |= error != null;
                    isLoggingSchema = false;
                });
    }

    CompletableFuture<CommitHistory> readHistory(HistoryRequest request) {
        return readHistory(request, loop.getNanos() + READ_TIMEOUT_NANOS);
    }

    private CompletableFuture<CommitHistory> readHistory(HistoryRequest request, long deadlineNanos) {
        if (isClosed || request.lastTimestamp() > lastTimestamp) {
            throw StratagraphException.retryable(
                    "The metadata leader has changed since it issued timestamp=" + request.lastTimestamp());
        }
        if (isLoggingSamples || isLoggingSchema) {
            if (loop.getNanos() - deadlineNanos >= 0) {
                throw StratagraphException.retryable(
                        "The times of the latest commits are not yet recorded, which needs all storage nodes, or a majority whose clocks agree");
            }
            return loop.delay(POLL_DELAY_NANOS).thenCompose(_ -> readHistory(request, deadlineNanos));
        }
        CommitHistory history = recorded.getHistory().selectRange(request.firstTimestamp(), request.lastTimestamp());
        if (!request.includesSchemas()) {
            return CompletableFuture.completedFuture(new CommitHistory(history.anchors(), List.of()));
        }
        return CompletableFuture.completedFuture(history);
    }
}
