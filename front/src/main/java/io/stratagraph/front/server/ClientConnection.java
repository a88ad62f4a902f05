package io.stratagraph.front.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One client socket and its sessions. Confined to its lane's loop. Messages written during one iteration of the loop
 * share one flush, and on a busy lane those of a millisecond do: a flush costs a system call and wakes the client.
 */
final class ClientConnection {
    private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** With this many requests in progress on the lane, each takes several flush intervals anyway. */
    private static final int BUSY_REQUEST_COUNT = 64;

    private final Channel channel;
    private final ServerLane lane;
    private final Map<String, Session> sessions = new HashMap<>();
    private final CancellationScope cancellations = new CancellationScope();
    private final Runnable flushTask = this::flush;
    private boolean flushScheduled;
    private long nextFlushNanos;

    ClientConnection(Channel channel, ServerLane lane) {
        this.channel = channel;
        this.lane = lane;
        this.nextFlushNanos = lane.loop().getNanos();
    }

    ServerLane getLane() {
        return lane;
    }

    Map<String, Session> getSessions() {
        return sessions;
    }

    /** Returns the work that stops when the connection closes. */
    CancellationScope getCancellations() {
        return cancellations;
    }

    void write(Object message) {
        write(message, channel.voidPromise());
    }

    /** Writes {@code message}; the future completes on the loop when the socket has taken it or has closed. */
    CompletableFuture<Void> writeAndTrack(Object message) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        write(message, channel.newPromise().addListener(_ -> written.complete(null)));
        return written;
    }

    private void write(Object message, ChannelPromise promise) {
        channel.write(message, promise);
        if (!flushScheduled) {
            flushScheduled = true;
            long delayNanos = lane.dispatcher().getActiveCount() < BUSY_REQUEST_COUNT
                    ? 0
                    : nextFlushNanos - lane.loop().getNanos();
            if (delayNanos > 0) {
                lane.loop().schedule(delayNanos, () -> lane.loop().runBeforeFlush(flushTask));
            } else {
                lane.loop().runBeforeFlush(flushTask);
            }
        }
    }

    private void flush() {
        flushScheduled = false;
        nextFlushNanos = lane.loop().getNanos() + MIN_FLUSH_INTERVAL_NANOS;
        channel.flush();
    }

    /** Cancels the running requests and rolls back the open transactions. */
    void handleClose() {
        cancellations.cancelAll();
        List.copyOf(sessions.values()).forEach(Session::close);
    }
}
