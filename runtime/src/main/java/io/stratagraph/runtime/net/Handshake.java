package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks the wire version and proves the cluster secret in both directions, then removes itself from the pipeline.
 *
 * <p>Each side sends a greeting: magic number, version and a random nonce. The client then sends its proof, {@code
 * HMAC(secret, role, own nonce, peer's nonce)}. The server answers a valid proof with its own, and an invalid one with
 * zeros, so an unauthenticated client learns nothing that depends on the secret. No frame is read before that.
 */
final class Handshake extends ByteToMessageDecoder {
    private static final int MAGIC = 0x53475250;
    private static final int WIRE_VERSION = 2;
    private static final int NONCE_BYTES = 32;
    private static final int PROOF_BYTES = 32;
    private static final int GREETING_BYTES = 2 * Integer.BYTES + NONCE_BYTES;
    private static final byte CLIENT_ROLE = 1;
    private static final byte SERVER_ROLE = 2;
    private static final long TIMEOUT_SECONDS = 10;

    private final TransportSecurity security;
    private final boolean isClient;
    private final Runnable onSuccess;
    private final byte[] nonce = new byte[NONCE_BYTES];
    private byte @Nullable [] peerNonce;
    private @Nullable ScheduledFuture<?> timeout;

    Handshake(TransportSecurity security, boolean isClient, Runnable onSuccess) {
        this.security = security;
        this.isClient = isClient;
        this.onSuccess = onSuccess;
        security.fillNonce(nonce);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable fail = () -> context.fireExceptionCaught(
                new ProtocolException("No handshake within timeoutSeconds=" + TIMEOUT_SECONDS));
        timeout = context.executor().schedule(fail, TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.writeAndFlush(context.alloc()
                .buffer(GREETING_BYTES)
                .writeInt(MAGIC)
                .writeInt(WIRE_VERSION)
                .writeBytes(nonce));
        context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws ProtocolException, GeneralSecurityException {
        if (!context.channel().isActive()) {
            input.skipBytes(input.readableBytes());
        } else if (peerNonce == null && input.readableBytes() >= GREETING_BYTES) {
            peerNonce = readGreeting(input);
            if (isClient) {
                send(context, security.computeProof(CLIENT_ROLE, nonce, peerNonce));
            }
        } else if (peerNonce != null && input.readableBytes() >= PROOF_BYTES) {
            byte[] proof = new byte[PROOF_BYTES];
            input.readBytes(proof);
            byte[] expected = security.computeProof(isClient ? SERVER_ROLE : CLIENT_ROLE, peerNonce, nonce);
            boolean isValid = MessageDigest.isEqual(expected, proof);
            if (!isClient) {
                send(context, isValid ? security.computeProof(SERVER_ROLE, nonce, peerNonce) : new byte[PROOF_BYTES]);
            }
            if (!isValid) {
                throw new ProtocolException("The peer has a different cluster secret");
            }
            onSuccess.run();
            context.pipeline().remove(this);
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    private static byte[] readGreeting(ByteBuf input) throws ProtocolException {
        if (input.readInt() != MAGIC) {
            throw new ProtocolException("The peer is not a Stratagraph node, or only one side uses TLS");
        }
        int version = input.readInt();
        if (version != WIRE_VERSION) {
            throw new ProtocolException("The peer has wireVersion=%d, expected %d".formatted(version, WIRE_VERSION));
        }
        byte[] received = new byte[NONCE_BYTES];
        input.readBytes(received);
        return received;
    }

    private static void send(ChannelHandlerContext context, byte[] proof) {
        context.writeAndFlush(Unpooled.wrappedBuffer(proof));
    }
}
