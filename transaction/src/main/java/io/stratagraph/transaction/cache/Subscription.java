package io.stratagraph.transaction.cache;

import io.stratagraph.model.SlotRange;
import io.stratagraph.protocol.stream.StreamMethods;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The position of a front server in the change stream of one partition, within one recovery epoch. Performs no I/O. */
final class Subscription {
    final int partition;
    final SlotRange slots;
    private final Supplier<CacheUpdater> updaterFactory;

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

    Subscription(int partition, SlotRange slots, Supplier<CacheUpdater> updaterFactory) {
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

    /** Starts a call, which {@link #acceptEvents} or {@link #failCall} ends. */
    StreamMethods.Cursor beginCall() {
        boolean isPipelined = openCallCount++ > 0 && !hasLostEvents;
        hasLostEvents = false;
        int nameCount = updater == null ? 0 : updater.cache.getNameCount();
        return new StreamMethods.Cursor(partition, slots, streamId, position, isPipelined, nameCount);
    }

    /** Ends the call that sent {@code cursor} and {@code timestamp}. Responses may arrive in any order. */
    void acceptEvents(StreamMethods.Cursor cursor, long timestamp, StreamMethods.Events response) {
        if (response.isRestart()
                && cursor.streamId() == streamId
                && (streamId != response.streamId() || position < response.startPosition())) {
            discardCache();
            updater = updaterFactory.get();
            streamId = response.streamId();
            position = response.startPosition();
        }
        if (updater == null || response.streamId() != streamId || response.startPosition() > position) {
            failCall(timestamp);
            return;
        }
        openCallCount--;
        long endPosition = response.startPosition() + response.events().length;
        if (endPosition >= position) {
            updater.applyEvents(response.events(), (int) (position - response.startPosition()));
            position = endPosition;
            oldestLockTimestamp = response.oldestLockTimestamp();
            newestLockTimestamp = response.newestLockTimestamp();
        }
        if (response.names() != null && response.names().size() > updater.cache.getNameCount()) {
            updater.cache.setNames(response.names());
        }
        updater.cache.finishSync(timestamp, response.closedTimestamp());
    }

    void failCall(long timestamp) {
        openCallCount--;
        hasLostEvents = true;
        if (updater != null) {
            updater.cache.finishSync(timestamp, 0);
        }
    }

    void discardCache() {
        if (updater != null) {
            updater.cache.close();
        }
        updater = null;
        streamId = StreamMethods.NO_STREAM;
    }
}
