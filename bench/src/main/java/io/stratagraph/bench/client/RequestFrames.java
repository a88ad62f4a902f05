package io.stratagraph.bench.client;

import io.netty.buffer.ByteBuf;

/** Encodes a client's WebSocket frames (RFC 6455, section 5.2) into a shared buffer, where Netty's encoder allocates one for each. */
final class RequestFrames {
    private static final int FINAL_BINARY_FRAME = 0x82;
    private static final int MASKED = 0x80;
    private static final int SHORT_LENGTH = 126;
    private static final int LONG_LENGTH = 127;

    private RequestFrames() {}

    /** Appends the readable bytes of {@code payload} to {@code frames}, as one frame with {@code maskingKey}. */
    static void appendFrame(ByteBuf frames, ByteBuf payload, int maskingKey) {
        int length = payload.readableBytes();
        frames.writeByte(FINAL_BINARY_FRAME);
        if (length < SHORT_LENGTH) {
            frames.writeByte(MASKED | length);
        } else if (length <= Character.MAX_VALUE) {
            frames.writeByte(MASKED | SHORT_LENGTH).writeShort(length);
        } else {
            frames.writeByte(MASKED | LONG_LENGTH).writeLong(length);
        }
        frames.writeInt(maskingKey);
        long mask = (long) maskingKey << Integer.SIZE | Integer.toUnsignedLong(maskingKey);
        while (payload.readableBytes() >= Long.BYTES) {
            frames.writeLong(payload.readLong() ^ mask);
        }
        while (payload.isReadable()) {
            mask = Long.rotateLeft(mask, Byte.SIZE);
            frames.writeByte(payload.readByte() ^ (byte) mask);
        }
    }
}
