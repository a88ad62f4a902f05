package io.stratagraph.front.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One client socket. Confined to its lane's loop. Messages written during one iteration of the loop
 * share one flush, and on a busy lane those of a millisecond do: a flush costs a system call and wakes the client.
 */
final class ClientConnection {
    private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** With this many requests in progress on the lane, each takes several flush intervals anyway. */
    private static final int BUSY_REQUEST_COUNT = 64;

    private final Channel channel;
    private final ServerLane lane;
    private final List<ServerLane> allLanes;
    private final CommitFailureGuard commitGuard = new CommitFailureGuard();
    private final CancellationScope cancellations = new CancellationScope();
    private final Runnable flushTask = this::flush;
    private boolean flushScheduled;
    private long nextFlushNanos;

    ClientConnection(Channel channel, ServerLane lane, List<ServerLane> allLanes) {
        this.allLanes = allLanes;
        this.channel = channel;
        this.lane = lane;
        this.nextFlushNanos = lane.loop().getNanos();
    }

    ServerLane getLane() {
        return lane;
    }

    /** Returns the table of the lane that runs the session {@code key}, which is the same for every connection. */
    SessionTable getSessionTable(SessionKey key) {
        return allLanes.get(Math.floorMod(key.hashCode(), allLanes.size()))
                .dispatcher()
                .getSessions();
    }

    CommitFailureGuard getCommitGuard() {
        return commitGuard;
    }

    /** Runs {@code listener} on {@code loop} once the connection has closed. Thread-safe. */
    Cancellable addCloseListener(EventLoop loop, Runnable listener) {
        ChannelFutureListener forwarder = _ -> loop.execute(listener);
        channel.closeFuture().addListener(forwarder);
        return () -> channel.closeFuture().removeListener(forwarder);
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

    void close() {
        channel.flush().close();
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

    /** Cancels the running requests outside sessions. */
    void handleClose() {
        cancellations.cancelAll();
    }
}
