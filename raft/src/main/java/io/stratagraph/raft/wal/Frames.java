package io.stratagraph.raft.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The unit of writing: one frame per sync.
 *
 * <pre>
 * frame  = header payload padding      padded to a multiple of 8 bytes
 * header = "SGW" version:u8 payloadLength:i32 payloadChecksum:i32 headerChecksum:i32
 * </pre>
 *
 * <p>Checksums are CRC-32C. The header's also covers the segment's sequence number and the frame's offset, so frames
 * left in a recycled file are invalid. A frame is written only after the previous one is durable: an invalid frame that
 * is followed by a valid header was therefore corrupted, and not torn by a crash.
 */
final class Frames {
    static final int HEADER_BYTES = 16;
    static final int ALIGNMENT = 8;
    static final int FIRST_VERSION = 1;
    static final int VERSION = 2;
    private static final int MAGIC = 0x534757;
    private static final int CHECKED_HEADER_BYTES = 12;

    private Frames() {}

    /** Fills in the header of the frame that occupies {@code frame[0, length)} without its padding. */
    static void writeHeader(byte[] frame, int length, long sequence, long offset) {
        int payloadLength = length - HEADER_BYTES;
        ByteBuffer header = ByteBuffer.wrap(frame);
        header.putInt(MAGIC << 8 | VERSION).putInt(payloadLength);
        header.putInt(computeChecksum(frame, HEADER_BYTES, payloadLength));
        header.putInt(computeHeaderChecksum(frame, 0, sequence, offset));
    }

    /** Returns true if a header of any version starts at {@code offset} of the segment's {@code content}. */
    static boolean hasHeader(byte[] content, int offset, long sequence) {
        return content.length - offset >= HEADER_BYTES
                && readInt(content, offset) >>> 8 == MAGIC
                && readInt(content, offset + CHECKED_HEADER_BYTES)
                        == computeHeaderChecksum(content, offset, sequence, offset);
    }

    static int getVersion(byte[] content, int offset) {
        return readInt(content, offset) & 0xff;
    }

    static int getPayloadLength(byte[] content, int offset) {
        return readInt(content, offset + 4);
    }

    static boolean isPayloadValid(byte[] content, int offset) {
        int length = getPayloadLength(content, offset);
        return length >= 0
                && length <= content.length - offset - HEADER_BYTES
                && readInt(content, offset + 8) == computeChecksum(content, offset + HEADER_BYTES, length);
    }

    static int align(int length) {
        return (length + ALIGNMENT - 1) & -ALIGNMENT;
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private static int readInt(byte[] content, int offset) {
        return ByteBuffer.wrap(content).getInt(offset);
    }

    private static int computeHeaderChecksum(byte[] bytes, int start, long sequence, long offset) {
        byte[] input = ByteBuffer.allocate(CHECKED_HEADER_BYTES + 2 * Long.BYTES)
                .put(bytes, start, CHECKED_HEADER_BYTES)
                .putLong(sequence)
                .putLong(offset)
                .array();
        return computeChecksum(input, 0, input.length);
    }
}
