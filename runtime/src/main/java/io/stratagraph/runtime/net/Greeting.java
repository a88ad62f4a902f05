package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.stratagraph.model.ClusterId;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes that each side of a connection sends. Every later release keeps this layout.
 *
 * @param minWireVersion with {@code maxWireVersion}, the range of message formats that the sender supports
 */
record Greeting(int maxWireVersion, int minWireVersion, ClusterId clusterId, byte[] nonce) {
    static final int MIN_WIRE_VERSION = 4;
    static final int MAX_WIRE_VERSION = 6;
    static final int NONCE_BYTES = 32;
    static final int BYTES = 3 * Integer.BYTES + Long.BYTES + NONCE_BYTES;

    private static final int MAGIC = 0x53475250;

    /** Returns null while {@code input} is too short, and throws if the peer supports none of this release's versions. */
    static @Nullable Greeting readFrom(ByteBuf input) throws ProtocolException {
        if (input.readableBytes() < 2 * Integer.BYTES) {
            return null;
        }
        if (input.getInt(input.readerIndex()) != MAGIC) {
            throw new ProtocolException("The peer is not a Stratagraph node, or only one side uses TLS");
        }
        // Checked first, because the greeting of release 0.1.0 is shorter.
        int maxVersion = input.getInt(input.readerIndex() + Integer.BYTES);
        if (maxVersion < MIN_WIRE_VERSION) {
            throw new ProtocolException(
                    "The peer has maxWireVersion=%d, below this node's minWireVersion=%d; upgrade the peer"
                            .formatted(maxVersion, MIN_WIRE_VERSION));
        }
        if (input.readableBytes() < BYTES) {
            return null;
        }
        int minVersion = input.skipBytes(2 * Integer.BYTES).readInt();
        if (minVersion > MAX_WIRE_VERSION) {
            throw new ProtocolException(
                    "The peer has minWireVersion=%d, above this node's maxWireVersion=%d; upgrade this node"
                            .formatted(minVersion, MAX_WIRE_VERSION));
        }
        Greeting greeting =
                new Greeting(maxVersion, minVersion, new ClusterId(input.readLong()), new byte[NONCE_BYTES]);
        input.readBytes(greeting.nonce);
        return greeting;
    }

    byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putInt(MAGIC)
                .putInt(maxWireVersion)
                .putInt(minWireVersion)
                .putLong(clusterId.value())
                .put(nonce)
                .array();
    }
}
