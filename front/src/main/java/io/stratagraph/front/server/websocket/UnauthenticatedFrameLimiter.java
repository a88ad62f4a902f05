package io.stratagraph.front.server.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Bounds the message bytes that reach the frame decoder of a WebSocket before it has authenticated.
 *
 * <p>A driver sends its first request before it is challenged, so a large message is no reason to close the connection.
 * A frame that does not fit in the budget is instead cut to a prefix and marked as final, and the rest of its message is
 * discarded. The prefix has the request id, by which the request can be refused.
 */
public final class UnauthenticatedFrameLimiter extends ByteToMessageDecoder {
    /** The budget of all connections of a server together, beyond {@link #UNSHARED_BYTES} each. */
    public static final int MAX_SHARED_BYTES = 32 << 20;

    static final int MAX_CONNECTION_BYTES = 4 << 20;

    /** Lets a connection authenticate with a typical request while others have exhausted the shared budget. */
    static final int UNSHARED_BYTES = 8 << 10;

    private final Semaphore sharedBytes;
    private int admittedByteCount;
    private int sharedByteCount;

    /** What remains of the current frame: first the bytes to pass on, then those to discard. */
    private long passedRemainder;

    private long discardedRemainder;
    private boolean isDiscardingMessage;
    private boolean isMessageTruncated;
    private boolean isLimitLifted;

    public UnauthenticatedFrameLimiter(Semaphore sharedBytes) {
        this.sharedBytes = sharedBytes;
    }

    /** Returns whether the message that the pipeline is handling did not fit in the budget. */
    boolean isMessageTruncated() {
        return isMessageTruncated;
    }

    /** Returns this connection's share of the budget. The handler leaves the pipeline before the next whole frame. */
    void liftLimit() {
        isLimitLifted = true;
        sharedBytes.release(sharedByteCount);
        sharedByteCount = 0;
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        liftLimit();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (passedRemainder > 0) {
            int length = (int) Math.min(passedRemainder, input.readableBytes());
            passedRemainder -= length;
            output.add(input.readRetainedSlice(length));
        } else if (discardedRemainder > 0) {
            int length = (int) Math.min(discardedRemainder, input.readableBytes());
            discardedRemainder -= length;
            input.skipBytes(length);
        } else if (isLimitLifted && !isDiscardingMessage) {
            isMessageTruncated = false;
            context.pipeline().remove(this);
        } else {
            readHeader(input, output);
        }
    }

    private void readHeader(ByteBuf input, List<Object> output) {
        FrameHeader header = FrameHeader.peekHeader(input);
        if (header == null) {
            return;
        }
        if (!header.isValid()) {
            input.skipBytes(input.readableBytes());
            throw new CorruptedFrameException("A frame is not masked, or has an invalid length=" + header.length());
        }
        ByteBuf headerBytes = input.readSlice(header.byteCount());
        if (header.isData() && isDiscardingMessage) {
            discardedRemainder = header.length();
            isDiscardingMessage = !header.isFinal();
            return;
        }
        isMessageTruncated = header.isData() && !tryAdmit(header.length());
        passedRemainder = isMessageTruncated ? header.getPrefixLength() : header.length();
        discardedRemainder = header.length() - passedRemainder;
        if (isMessageTruncated) {
            isDiscardingMessage = !header.isFinal();
        }
        output.add(
                isMessageTruncated
                        ? header.encodeTruncated()
                        : Unpooled.buffer().writeBytes(headerBytes));
    }

    private boolean tryAdmit(long length) {
        if (length > MAX_CONNECTION_BYTES - admittedByteCount) {
            return false;
        }
        int newByteCount = admittedByteCount + (int) length;
        int newSharedByteCount = Math.max(0, newByteCount - UNSHARED_BYTES);
        if (!sharedBytes.tryAcquire(newSharedByteCount - sharedByteCount)) {
            return false;
        }
        admittedByteCount = newByteCount;
        sharedByteCount = newSharedByteCount;
        return true;
    }
}
