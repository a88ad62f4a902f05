package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Splits a connection's bytes into frames, and tells a frame that arrives slowly from silence. */
final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    /** Shorter transfers delay nothing noticeably, and occur all the time on a busy connection. */
    private static final long MIN_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final LongSupplier clock;
    private volatile boolean hasPartialFrame;
    private volatile long frameStartNanos;
    private volatile long lastReadNanos;

    /** {@code clock} returns nanoseconds. */
    FrameDecoder(int maxFrameBytes, LongSupplier clock) {
        super(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES);
        this.clock = clock;
    }

    /** Thread-safe. */
    boolean isFrameInTransit() {
        long nowNanos = clock.getAsLong();
        return hasPartialFrame
                && lastReadNanos - frameStartNanos >= MIN_TRANSIT_NANOS
                && nowNanos - lastReadNanos < MAX_SILENCE_NANOS;
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        Object frame = super.decode(context, input);
        if (frame == null) {
            lastReadNanos = clock.getAsLong();
            if (!hasPartialFrame) {
                frameStartNanos = lastReadNanos;
            }
        }
        hasPartialFrame = frame == null;
        return frame;
    }
}
