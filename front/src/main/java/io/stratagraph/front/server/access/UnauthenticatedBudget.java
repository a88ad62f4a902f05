package io.stratagraph.front.server.access;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.util.ReferenceCountUtil;
import io.stratagraph.front.server.wire.RequestHeader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory, the processor time and the connection slots that the connections of one server take before their login. Thread-safe.
 *
 * <p>Each read from a socket, each part of an HTTP request and each WebSocket frame costs at least one <b>unit</b>, whatever its kind. A unit covers
 * the held request or the unread response that results. A connection that needs more units than remain is closed. One that closes without
 * a login returns its units after a delay, which bounds the rate of such input however often its client reconnects.
 *
 * <p>So that one client cannot take the units of the others, an address holds at most half of the shared ones, and control frames, which no
 * login needs, have a small limit of their own. Behind a proxy all clients have one address, so a connection that finds no shared unit takes a
 * <b>reserve</b>, which covers a driver's burst. The oldest holder is closed if none is free.
 */
public final class UnauthenticatedBudget {
    /** Lets a connection authenticate with a few requests while others have exhausted the shared units. */
    static final int UNSHARED_UNITS = 64;

    static final int SHARED_UNITS = 65_536;
    static final int MAX_ADDRESS_UNITS = SHARED_UNITS / 2;
    static final int RESERVE_UNITS = 1_024;
    static final int RESERVE_COUNT = 32;
    static final int MAX_CONTROL_FRAMES = 32;
    static final long RELEASE_DELAY_SECONDS = 5;

    /** A connection has this long for its login before a new one can take its slot. */
    static final long MIN_EVICTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int READ_BYTES_PER_UNIT = 16 << 10;

    /** For the bytes that are parsed: the headers of a request, and the prefix of a frame. */
    private static final int PARSED_BYTES_PER_UNIT = 512;

    private static final int HEADER_OVERHEAD_BYTES = 128;

    /** With its unshared units and TLS, a connection takes up to a quarter of this. */
    private static final int HEAP_BYTES_PER_CONNECTION = 256 << 10;

    private final long maxConnectionCount;

    /** The shared units in use, whose sum is {@code usedUnitCount <= SHARED_UNITS}. Guarded by {@code this}. */
    private final Map<String, Integer> unitCountByAddress = new HashMap<>();

    private int usedUnitCount;

    /** The open connections without a login, oldest first. Guarded by {@code this}. */
    private final SequencedMap<Channel, Long> acceptNanosByChannel = new LinkedHashMap<>();

    /** The open connections without a login that hold a reserve, oldest first. Guarded by {@code this}. */
    private final SequencedSet<Channel> reserveHolders = new LinkedHashSet<>();

    public UnauthenticatedBudget(long heapBytes) {
        this.maxConnectionCount = heapBytes / HEAP_BYTES_PER_CONNECTION;
    }

    /** Lets a new connection take the slot of {@code channel} until {@code login} has completed. */
    public void addSlot(Channel channel, CompletableFuture<?> login, long nowNanos) {
        synchronized (this) {
            while (acceptNanosByChannel.size() >= maxConnectionCount) {
                if (!tryEvictConnection(nowNanos)) {
                    break;
                }
            }
            acceptNanosByChannel.put(channel, nowNanos);
        }
        login.thenRun(() -> removeChannel(channel));
        channel.closeFuture().addListener(_ -> removeChannel(channel));
    }

    /** Opens the account of {@code channel}, which charges nothing once {@code login} has completed. */
    public Account openAccount(Channel channel, String clientAddress, CompletableFuture<?> login) {
        Account account = new Account(channel, clientAddress, login);
        login.thenRun(account::releaseUnits);
        channel.closeFuture().addListener(_ -> {
            if (account.sharedUnitCount > 0) {
                channel.eventLoop().schedule(account::releaseUnits, RELEASE_DELAY_SECONDS, TimeUnit.SECONDS);
            }
        });
        return account;
    }

    /** Closes the oldest connection without a login, and returns false if none is old enough. */
    public synchronized boolean tryEvictConnection(long nowNanos) {
        Map.Entry<Channel, Long> oldest = acceptNanosByChannel.firstEntry();
        if (oldest == null || nowNanos - oldest.getValue() < MIN_EVICTION_AGE_NANOS) {
            return false;
        }
        acceptNanosByChannel.pollFirstEntry();
        oldest.getKey().close();
        return true;
    }

    private synchronized void removeChannel(Channel channel) {
        acceptNanosByChannel.remove(channel);
    }

    private synchronized void takeReserve(Channel channel) {
        if (reserveHolders.size() == RESERVE_COUNT) {
            reserveHolders.removeFirst().close();
        }
        reserveHolders.add(channel);
    }

    private synchronized void releaseReserve(Channel channel) {
        reserveHolders.remove(channel);
    }

    /** Takes {@code delta} shared units for {@code address}, or returns them if it is negative. */
    private synchronized boolean tryChangeUnits(String address, int delta) {
        int addressUnitCount = unitCountByAddress.getOrDefault(address, 0) + delta;
        if (usedUnitCount + delta > SHARED_UNITS || addressUnitCount > MAX_ADDRESS_UNITS) {
            return false;
        }
        usedUnitCount += delta;
        unitCountByAddress.compute(address, (_, _) -> addressUnitCount == 0 ? null : addressUnitCount);
        return true;
    }

    private static int countSizeUnits(Object message) {
        return switch (message) {
            case ByteBuf bytes -> bytes.readableBytes() / READ_BYTES_PER_UNIT;
            case WebSocketFrame frame ->
                Math.min(frame.content().readableBytes(), RequestHeader.PREFIX_BYTES) / PARSED_BYTES_PER_UNIT;
            case HttpRequest request -> {
                int byteCount = request.uri().length();
                for (Map.Entry<String, String> header : request.headers()) {
                    byteCount += HEADER_OVERHEAD_BYTES
                            + header.getKey().length()
                            + header.getValue().length();
                }
                yield byteCount / PARSED_BYTES_PER_UNIT;
            }
            default -> 0;
        };
    }

    /** The units of one connection. Confined to its loop. */
    public final class Account {
        private final Channel channel;
        private final CompletableFuture<?> login;
        private final String address;
        private int controlFrameCount;
        private int unitCount;
        private int sharedUnitCount;
        private boolean hasReserve;

        private Account(Channel channel, String address, CompletableFuture<?> login) {
            this.address = address;
            this.channel = channel;
            this.login = login;
        }

        /** Returns a handler that charges each message at its position in the pipeline, and leaves it after the login. */
        public ChannelHandler createMeter() {
            return new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    if (login.isDone()) {
                        context.pipeline().remove(this);
                    } else if (!channel.isOpen() || !tryChargeMessage(message)) {
                        ReferenceCountUtil.release(message);
                        // From this position, the close of TLS would wait behind the unread output.
                        context.pipeline().firstContext().close();
                        return;
                    }
                    context.fireChannelRead(message);
                }
            };
        }

        private boolean tryChargeMessage(Object message) {
            if (message instanceof PingWebSocketFrame || message instanceof PongWebSocketFrame) {
                return ++controlFrameCount <= MAX_CONTROL_FRAMES;
            }
            unitCount += 1 + countSizeUnits(message);
            int newSharedUnitCount = Math.max(0, unitCount - UNSHARED_UNITS);
            if (newSharedUnitCount > 0 && !tryChangeUnits(address, newSharedUnitCount - sharedUnitCount)) {
                return tryUseReserve();
            }
            sharedUnitCount = newSharedUnitCount;
            return true;
        }

        private boolean tryUseReserve() {
            if (unitCount > RESERVE_UNITS) {
                return false;
            }
            if (!hasReserve) {
                hasReserve = true;
                takeReserve(channel);
                login.thenRun(() -> releaseReserve(channel));
                channel.closeFuture().addListener(_ -> releaseReserve(channel));
            }
            return true;
        }

        private void releaseUnits() {
            tryChangeUnits(address, -sharedUnitCount);
            sharedUnitCount = 0;
        }
    }
}
