package io.stratagraph.transaction.cache;

import io.stratagraph.model.SlotRange;
import io.stratagraph.protocol.stream.StreamMethods;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The position of a front server in the change stream of one partition, within one recovery epoch. Performs no I/O. */
final class Subscription {
    /** One partition's share of a sync, which began under {@code updater}. */
    record Call(
            StreamMethods.Cursor cursor,
            long timestamp,
            @Nullable CacheUpdater updater) {}

    final int partition;
    final SlotRange slots;
    private final Function<StreamMethods.ListLayout, CacheUpdater> updaterFactory;

    /** Null until the first response, and after {@link #discardCache}. */
    private @Nullable CacheUpdater updater;

    private long streamId = StreamMethods.NO_STREAM;
    private long position;
    private int openCallCount;

    /** Whether the leader may believe that events have arrived which have not. */
    private boolean hasLostEvents;

    /** The bounds of the locks that were held at {@code position}. */
    private long oldestLockTimestamp;

    private long newestLockTimestamp;

    /** The state of the calls, which {@link StreamClient} keeps. */
    long requestedTimestamp;

    long lastSendNanos;
    long lastSuccessNanos;
    boolean isQueued;
    boolean isFailing;

    /** The node of the last successful call. */
    @Nullable
    String leaderName;

    Subscription(int partition, SlotRange slots, Function<StreamMethods.ListLayout, CacheUpdater> updaterFactory) {
        this.partition = partition;
        this.slots = slots;
        this.updaterFactory = updaterFactory;
    }

    @Nullable
    CacheUpdater findUpdater() {
        return updater;
    }

    int getOpenCallCount() {
        return openCallCount;
    }

    /** Returns what {@link #hasReleasedLocks} needs to tell when the writes that were locked until now have ended. */
    long getNewestLockTimestamp() {
        return newestLockTimestamp;
    }

    boolean hasReleasedLocks(long lockTimestamp) {
        return oldestLockTimestamp > lockTimestamp;
    }

    /** Returns whether the leader has closed less than it was asked to, as an idle one does until it has renewed its lease. */
    boolean lacksLease() {
        return updater != null && updater.cache.getClosedTimestamp() < requestedTimestamp;
    }

    /** Starts a call, which {@link #acceptEvents} or {@link #failCall} ends. */
    Call beginCall(long timestamp, String nodeName) {
        boolean isPipelined = openCallCount++ > 0 && !hasLostEvents;
        hasLostEvents = false;
        boolean mayRestart = isFailing || !nodeName.equals(leaderName);
        StreamMethods.Cursor cursor = new StreamMethods.Cursor(
                partition,
                slots,
                streamId,
                position,
                isPipelined,
                updater == null ? 0 : updater.getNameCount(),
                updater == null ? null : updater.interest.beginUpdate(),
                updater == null || !mayRestart ? null : updater.createResumePoint());
        return new Call(cursor, timestamp, updater);
    }

    /** Responses may arrive in any order. */
    void acceptEvents(Call call, StreamMethods.Events response) {
        if (response.isRestart()
                && call.cursor.streamId() == streamId
                && (streamId != response.streamId() || position < response.startPosition())) {
            updater = replaceUpdater(call, response);
            streamId = response.streamId();
            position = response.startPosition();
        }
        if (updater == null || response.streamId() != streamId || response.startPosition() > position) {
            failCall(call);
            return;
        }
        if (response.names() != null && response.names().size() > updater.getNameCount()) {
            updater.setNames(response.names());
        }
        if (response.endPosition() >= position) {
            updater.applyEvents(response, position);
            position = response.endPosition();
            oldestLockTimestamp = response.oldestLockTimestamp();
            newestLockTimestamp = response.newestLockTimestamp();
        }
        updater.cache.finishSync(call.timestamp, response.closedTimestamp());
        endCall(call, true);
    }

    void failCall(Call call) {
        hasLostEvents = true;
        if (updater != null) {
            updater.cache.finishSync(call.timestamp, 0);
        }
        endCall(call, false);
    }

    private void endCall(Call call, boolean isApplied) {
        openCallCount--;
        if (call.updater != null && call.cursor.interest() != null) {
            call.updater.interest.finishUpdate(isApplied);
        }
    }

    /** Returns the updater for the stream that {@code response} starts, with the old entries if the leader has told which are stale. */
    private CacheUpdater replaceUpdater(Call call, StreamMethods.Events response) {
        StreamMethods.ListLayout layout = Objects.requireNonNull(response.layout());
        StreamMethods.MissedWrites missed = response.missedWrites();
        if (missed != null && updater != null && updater.equals(call.updater) && updater.layout.equals(layout)) {
            return updater.resumeStream(Objects.requireNonNull(call.cursor.resumePoint()), missed);
        }
        discardCache();
        return updaterFactory.apply(layout);
    }

    void discardCache() {
        if (updater != null) {
            updater.cache.close();
        }
        updater = null;
        streamId = StreamMethods.NO_STREAM;
    }
}
