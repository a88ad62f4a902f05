package io.stratagraph.front.server.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.wire.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * The frame header of RFC 6455, section 5.2.
 *
 * @param flags the first byte, which has the opcode
 * @param length that of the payload
 * @param byteCount the length of the header itself
 */
record FrameHeader(int flags, boolean isMasked, int maskingKey, long length, int byteCount) {
    /** A continuation frame without a payload. */
    static final FrameHeader EMPTY_CONTINUATION = new FrameHeader(0, true, 0, 0, Short.BYTES + Integer.BYTES);

    private static final int FINAL_BIT = 0x80;
    private static final int CONTROL_BIT = 0x08;
    private static final int MASK_BIT = 0x80;
    private static final int LENGTH_64_BITS = 127;

    /** Returns the header at the start of {@code input}, or null if it is incomplete. Consumes nothing. */
    static @Nullable FrameHeader peekHeader(ByteBuf input) {
        if (input.readableBytes() < Short.BYTES) {
            return null;
        }
        int start = input.readerIndex();
        int lengthCode = input.getUnsignedByte(start + 1) & ~MASK_BIT;
        boolean isMasked = (input.getByte(start + 1) & MASK_BIT) != 0;
        int keyOffset = Short.BYTES
                + switch (lengthCode) {
                    case FrameBatcher.EXTENDED_LENGTH -> Short.BYTES;
                    case LENGTH_64_BITS -> Long.BYTES;
                    default -> 0;
                };
        int byteCount = keyOffset + (isMasked ? Integer.BYTES : 0);
        if (input.readableBytes() < byteCount) {
            return null;
        }
        long length = switch (lengthCode) {
            case FrameBatcher.EXTENDED_LENGTH -> input.getUnsignedShort(start + Short.BYTES);
            case LENGTH_64_BITS -> input.getLong(start + Short.BYTES);
            default -> lengthCode;
        };
        return new FrameHeader(
                input.getUnsignedByte(start),
                isMasked,
                isMasked ? input.getInt(start + keyOffset) : 0,
                length,
                byteCount);
    }

    boolean isValid() {
        return isMasked && length >= 0 && (isData() || length < FrameBatcher.EXTENDED_LENGTH);
    }

    boolean isData() {
        return (flags & CONTROL_BIT) == 0;
    }

    boolean isFinal() {
        return (flags & FINAL_BIT) != 0;
    }

    /** Returns the length of the payload after a truncation. */
    int getPrefixLength() {
        return (int) Math.min(length, RequestHeader.PREFIX_BYTES);
    }

    /** Returns the header of a frame that has only the prefix of this one's payload, and ends its message. */
    ByteBuf encodeTruncated() {
        ByteBuf header = Unpooled.buffer().writeByte(flags | FINAL_BIT);
        if (length < FrameBatcher.EXTENDED_LENGTH) {
            header.writeByte(MASK_BIT | getPrefixLength());
        } else {
            header.writeByte(MASK_BIT | FrameBatcher.EXTENDED_LENGTH).writeShort(getPrefixLength());
        }
        return header.writeInt(maskingKey);
    }
}
