package io.stratagraph.front.server.lane;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.front.memory.OutputBacklog;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.RequestTable;
import io.stratagraph.front.server.session.SessionConnection;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RequestContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client socket, and the first handler of its pipeline. Confined to its lane's loop. Messages written during one iteration
 * of the loop share one flush, and on a busy lane those of a few milliseconds do: a flush costs a system call and wakes the client.
 */
public final class ClientConnection extends ChannelInboundHandlerAdapter implements SessionConnection {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** With this many requests in progress on the lane, each takes several flush intervals anyway. */
    private static final int BUSY_REQUEST_COUNT = 64;

    /** No further requests are read from a WebSocket with more unread output. */
    private static final int MAX_BACKLOG_BYTES = 4 << 20;

    /** A request that crosses the close is lost, so draining waits until the client has been silent for this long. */
    private static final long WEBSOCKET_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long HTTP_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A WebSocket client that is never silent gets refusals for this long before its connection closes anyway. */
    private static final long MAX_REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long a draining WebSocket waits for the close of a session whose transaction has ended. */
    private static final long SESSION_CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long CLOSE_HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    private final Channel channel;
    private final ServerLane lane;
    private final List<ServerLane> allLanes;
    private final OutputBacklog backlog;
    private final RequestSource ownSource;
    private final Map<RequestDispatcher, RequestSource> sourcesOnOtherLanes = new LinkedHashMap<>();
    private final RequestIntake intake = new RequestIntake(this);
    private final CommitFailureGuard commitGuard = new CommitFailureGuard();

    /** The queries outside sessions and the operator command in progress, which are cancelled when the connection closes. */
    private int requestCount;

    private @Nullable RequestContext operation;

    /** The session requests in progress and the open transactions. Sessions run on any lane. */
    private final AtomicInteger sessionUseCount = new AtomicInteger();

    private final Set<Runnable> sessionListeners = ConcurrentHashMap.newKeySet();
    private final Runnable flushTask = this::flush;
    private boolean flushScheduled;
    private long lastFlushNanos;
    private long lastReadNanos;
    private long sessionCloseDeadlineNanos;
    private boolean isWebSocket;
    private boolean isDraining;
    private boolean hasSentClose;

    public ClientConnection(Channel channel, ServerLane lane, List<ServerLane> allLanes) {
        this.allLanes = allLanes;
        this.channel = channel;
        this.lane = lane;
        this.ownSource = new RequestSource(channel);
        this.backlog = new OutputBacklog(
                lane.loop(),
                lane.memory(),
                lane.dispatcher().getExemptOutput(),
                () -> abort(
                        ClientError.of(MemoryCharges.createPressureError("the output that the client has not read"))));
        this.lastReadNanos = lane.loop().getNanos();
        this.sessionCloseDeadlineNanos = lastReadNanos;
        this.lastFlushNanos = lastReadNanos - MIN_FLUSH_INTERVAL_NANOS;
        channel.closeFuture().addListener(_ -> sessionListeners.forEach(Runnable::run));
    }

    @Override
    public int getId() {
        return id;
    }

    public ServerLane getLane() {
        return lane;
    }

    public List<ServerLane> getAllLanes() {
        return allLanes;
    }

    CommitFailureGuard getCommitGuard() {
        return commitGuard;
    }

    public RequestIntake getIntake() {
        return intake;
    }

    public OutputBacklog getBacklog() {
        return backlog;
    }

    public void markWebSocket() {
        isWebSocket = true;
    }

    /** Returns the source of the queries that {@code runner} runs for this connection. */
    RequestSource getSource(RequestDispatcher runner) {
        return runner.equals(lane.dispatcher())
                ? ownSource
                : sourcesOnOtherLanes.computeIfAbsent(runner, _ -> new RequestSource(channel));
    }

    void changeRequestCount(int delta) {
        requestCount += delta;
    }

    /** Records the start of an operator command or, with null, its end. */
    public void setOperation(@Nullable RequestContext context) {
        operation = context;
        changeRequestCount(context == null ? -1 : 1);
    }

    public boolean isOpen() {
        return channel.isOpen();
    }

    /** Keeps a draining connection open until the result is cancelled. Thread-safe. */
    public Cancellable keepOpen() {
        sessionUseCount.incrementAndGet();
        return sessionUseCount::decrementAndGet;
    }

    @Override
    public Cancellable addCloseListener(EventLoop loop, Runnable listener) {
        Runnable forwarder = () -> loop.execute(listener);
        sessionListeners.add(forwarder);
        if (!isOpen()) {
            forwarder.run();
        }
        Cancellable use = keepOpen();
        return () -> {
            sessionListeners.remove(forwarder);
            use.cancel();
        };
    }

    public void write(Object message) {
        write(message, channel.voidPromise());
    }

    /** Writes {@code message}; the future completes on the loop when the socket has taken it or has closed. */
    public CompletableFuture<Void> writeAndTrack(Object message) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        write(message, channel.newPromise().addListener(_ -> written.complete(null)));
        return written;
    }

    public void close() {
        channel.flush().close();
    }

    /** Closes the connection and drops its buffers. Only a WebSocket client that has read all output learns the reason. */
    public void abort(ClientError reason) {
        LOG.warn("Closing the connection of client={}: {}", channel.remoteAddress(), reason.message());
        closeWithStatus(WebSocketCloseStatus.TRY_AGAIN_LATER, "the front server is short of memory");
    }

    /** Closes the connection, whatever requests it has in progress. */
    public void closeWithStatus(WebSocketCloseStatus status, String detail) {
        sendClose(status, detail);
        close();
    }

    /** Closes the connection once it has no request in progress and no open transaction. */
    public void startDraining() {
        isDraining = true;
        long startNanos = lane.loop().getNanos();
        // After a stall of the lane, a connection that seems idle can have a request that the next poll reads.
        lane.loop().schedule(RequestTable.TICK_NANOS, () -> closeIfDrained(startNanos));
    }

    /** Sets whether the driver's next request is the close of its session. Losing that terminates a JavaScript process. */
    void setAwaitsSessionClose(boolean awaitsClose) {
        sessionCloseDeadlineNanos = lane.loop().getNanos() + (awaitsClose ? SESSION_CLOSE_TIMEOUT_NANOS : 0);
    }

    public boolean awaitsSessionClose() {
        return lane.loop().getNanos() - sessionCloseDeadlineNanos < 0;
    }

    public boolean isDraining() {
        return isDraining;
    }

    public boolean hasSentClose() {
        return hasSentClose;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        lastReadNanos = lane.loop().getNanos();
        context.fireChannelReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateBacklog();
        context.fireChannelWritabilityChanged();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelRequests();
        updateBacklog();
        context.fireChannelInactive();
    }

    private void cancelRequests() {
        if (requestCount == 0) {
            return;
        }
        StratagraphException reason = StratagraphException.retryable("the connection was closed");
        if (operation != null) {
            operation.cancel(reason);
        }
        lane.dispatcher().cancelQueries(channel, reason);
        sourcesOnOtherLanes.keySet().forEach(runner -> runner.cancelQueries(channel, reason));
    }

    private void closeIfDrained(long drainStartNanos) {
        long nowNanos = lane.loop().getNanos();
        long idleNanos = Math.min(nowNanos - lastReadNanos, nowNanos - lastFlushNanos);
        boolean isDue = isWebSocket
                ? idleNanos >= WEBSOCKET_IDLE_NANOS || nowNanos - drainStartNanos >= MAX_REFUSAL_NANOS
                : idleNanos >= HTTP_IDLE_NANOS && !flushScheduled;
        if (isDue
                && !awaitsSessionClose()
                && requestCount == 0
                && !intake.isDecoding()
                && sessionUseCount.get() == 0
                && channel.isWritable()) {
            sendClose(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE, RequestDispatcher.STOPPING.getDetail());
            // Closing a socket with unread input resets it, which can discard responses that the client has yet to
            // read.
            writeAndTrack(Unpooled.EMPTY_BUFFER)
                    .thenRun(() -> lane.loop().schedule(isWebSocket ? CLOSE_HANDSHAKE_NANOS : 0, this::close));
        } else if (channel.isOpen()) {
            lane.loop().schedule(RequestTable.TICK_NANOS, () -> closeIfDrained(drainStartNanos));
        }
    }

    /**
     * Drivers report the reason of a close frame as the error of each pending request, whose commit may have begun, or which may be the
     * resend of a stored one. With its prefix, {@code detail} must fit in 123 bytes.
     */
    private void sendClose(WebSocketCloseStatus status, String detail) {
        if (isWebSocket && !hasSentClose) {
            ClientError reason =
                    ClientError.of(StratagraphException.unknownOutcome("the connection was closed: " + detail));
            write(new CloseWebSocketFrame(status, reason.message()));
            hasSentClose = true;
        }
    }

    private void write(Object message, ChannelPromise promise) {
        if (hasSentClose && message instanceof WebSocketFrame frame) {
            frame.release();
            promise.trySuccess();
            return;
        }
        channel.write(message, promise);
        updateBacklog();
        if (!flushScheduled) {
            flushScheduled = true;
            long delayNanos = lane.dispatcher().getForegroundCount() < BUSY_REQUEST_COUNT
                    ? 0
                    : lastFlushNanos + getFlushIntervalNanos() - lane.loop().getNanos();
            if (delayNanos > 0) {
                lane.loop().schedule(delayNanos, () -> lane.loop().runBeforeFlush(flushTask));
            } else {
                lane.loop().runBeforeFlush(flushTask);
            }
        }
    }

    /**
     * A response waits half a send interval on average, like each of its request's hops. The interval also grows with the requests
     * in progress, since a saturated lane delays them by more than the flushes that it saves would.
     */
    private long getFlushIntervalNanos() {
        long loadIntervalNanos = MIN_FLUSH_INTERVAL_NANOS * lane.dispatcher().getForegroundCount() / BUSY_REQUEST_COUNT;
        return Math.min(Math.max(lane.sendIntervalNanos().getAsLong(), loadIntervalNanos), MAX_FLUSH_INTERVAL_NANOS);
    }

    private void flush() {
        flushScheduled = false;
        lastFlushNanos = lane.loop().getNanos();
        channel.flush();
        updateBacklog();
    }

    /** Pauses or resumes reading from a WebSocket. */
    void updateAutoRead() {
        boolean isPaused = intake.isDecoding() || channel.bytesBeforeWritable() > MAX_BACKLOG_BYTES;
        if (isWebSocket && channel.config().isAutoRead() == isPaused) {
            channel.config().setAutoRead(!isPaused);
        }
    }

    /** Output below Netty's high water mark of 64 KiB is no backlog. */
    private void updateBacklog() {
        long byteCount = channel.isActive() ? channel.bytesBeforeWritable() : 0;
        updateAutoRead();
        backlog.setByteCount(byteCount);
    }
}
