package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.stratagraph.model.ClusterId;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks the wire version, proves the cluster secret in both directions and compares the cluster ids, then removes itself
 * from the pipeline.
 *
 * <p>Each side sends a {@link Greeting}. The client then sends its proof, {@code HMAC(secret, role, own greeting, peer's
 * greeting)}. The server responds to a valid proof with its own, and to an invalid one with zeros, so an unauthenticated
 * client learns nothing that depends on the secret. No frame is read before that.
 */
final class Handshake extends ByteToMessageDecoder {
    private static final int PROOF_BYTES = 32;
    private static final byte CLIENT_ROLE = 1;
    private static final byte SERVER_ROLE = 2;
    private static final long TIMEOUT_SECONDS = 10;

    private final TransportSecurity security;
    private final ClusterMembership membership;
    private final @Nullable NodeAddress server;
    private final Runnable onSuccess;
    private final Greeting greeting;
    private @Nullable Greeting peerGreeting;
    private @Nullable ScheduledFuture<?> timeout;

    /** Creates the client's side of a connection to {@code server}, or the server's side if that is null. */
    Handshake(
            TransportSecurity security,
            ClusterMembership membership,
            @Nullable NodeAddress server,
            Runnable onSuccess) {
        this.security = security;
        this.membership = membership;
        this.server = server;
        this.onSuccess = onSuccess;
        this.greeting = new Greeting(
                Greeting.MAX_WIRE_VERSION,
                Greeting.MIN_WIRE_VERSION,
                membership.getClusterId(),
                new byte[Greeting.NONCE_BYTES]);
        security.fillNonce(greeting.nonce());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable fail = () -> context.fireExceptionCaught(
                new ProtocolException("No handshake within timeoutSeconds=" + TIMEOUT_SECONDS));
        timeout = context.executor().schedule(fail, TIMEOUT_SECONDS, TimeUnit.SECONDS);
        sendBytes(context, greeting.toBytes());
        context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws IOException, GeneralSecurityException {
        if (!context.channel().isActive()) {
            input.skipBytes(input.readableBytes());
        } else if (peerGreeting == null) {
            peerGreeting = Greeting.readFrom(input);
            if (peerGreeting != null && server != null) {
                sendBytes(context, security.computeProof(CLIENT_ROLE, greeting, peerGreeting));
            }
        } else if (input.readableBytes() >= PROOF_BYTES) {
            verifyProof(context, input, peerGreeting);
            verifyClusterId(peerGreeting.clusterId());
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

    private void verifyProof(ChannelHandlerContext context, ByteBuf input, Greeting peer)
            throws ProtocolException, GeneralSecurityException {
        byte[] proof = new byte[PROOF_BYTES];
        input.readBytes(proof);
        byte[] expected = security.computeProof(server == null ? CLIENT_ROLE : SERVER_ROLE, peer, greeting);
        boolean isValid = MessageDigest.isEqual(expected, proof);
        if (server == null) {
            sendBytes(context, isValid ? security.computeProof(SERVER_ROLE, greeting, peer) : new byte[PROOF_BYTES]);
        }
        if (!isValid) {
            throw new ProtocolException("The peer has a different cluster secret");
        }
    }

    private void verifyClusterId(ClusterId peerClusterId) throws IOException {
        // Read first, since a refusal can make this node join the peer's cluster.
        ClusterId clusterId = membership.getClusterId();
        if (membership.admitPeer(server, peerClusterId)) {
            return;
        }
        String message =
                "The peer has clusterId=%s, but this node has clusterId=%s".formatted(peerClusterId, clusterId);
        // Only a ProtocolException is logged. A node without an id learns it from this routine refusal.
        throw clusterId.isAssigned() && peerClusterId.isAssigned()
                ? new ProtocolException(message)
                : new IOException(message);
    }

    private static void sendBytes(ChannelHandlerContext context, byte[] bytes) {
        context.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    }
}
