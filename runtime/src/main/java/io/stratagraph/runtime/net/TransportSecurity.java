package io.stratagraph.runtime.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.stratagraph.runtime.NodeAddress;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The cluster secret and the optional TLS 1.3 contexts that all connections of a process share. */
public final class TransportSecurity {
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final String TLS_PROTOCOL = "TLSv1.3";

    private final SecureRandom random = new SecureRandom();
    private final SecretKeySpec secret;
    private final @Nullable SslContext clientContext;
    private final @Nullable SslContext serverContext;

    /** Throws {@link IllegalArgumentException} if the secret is empty or a TLS file is unusable. */
    public TransportSecurity(byte[] clusterSecret, @Nullable TlsFiles tls) {
        if (clusterSecret.length == 0) {
            throw new IllegalArgumentException("The cluster secret is empty");
        }
        secret = new SecretKeySpec(clusterSecret, MAC_ALGORITHM);
        try {
            clientContext = tls == null ? null : createClientContext(tls);
            serverContext = tls == null ? null : createServerContext(tls);
        } catch (SSLException e) {
            throw new IllegalArgumentException("Cannot use %s: %s".formatted(tls, e.getMessage()), e);
        }
    }

    /** Adds TLS, if configured, to a connection to {@code server}, or to an accepted one if that is null. */
    void addTls(Channel channel, @Nullable NodeAddress server) {
        if (server != null && clientContext != null) {
            channel.pipeline().addLast(clientContext.newHandler(channel.alloc(), server.host(), server.port()));
        } else if (server == null && serverContext != null) {
            channel.pipeline().addLast(serverContext.newHandler(channel.alloc()));
        }
    }

    void fillNonce(byte[] nonce) {
        random.nextBytes(nonce);
    }

    byte[] computeProof(byte role, Greeting sender, Greeting receiver) throws GeneralSecurityException {
        Mac mac = Mac.getInstance(MAC_ALGORITHM);
        mac.init(secret);
        mac.update(role);
        mac.update(sender.toBytes());
        return mac.doFinal(receiver.toBytes());
    }

    private static SslContext createClientContext(TlsFiles tls) throws SSLException {
        return SslContextBuilder.forClient()
                .keyManager(tls.certificateChain().toFile(), tls.privateKey().toFile())
                .trustManager(tls.trustedCertificates().toFile())
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(TLS_PROTOCOL)
                .build();
    }

    private static SslContext createServerContext(TlsFiles tls) throws SSLException {
        return SslContextBuilder.forServer(
                        tls.certificateChain().toFile(), tls.privateKey().toFile())
                .trustManager(tls.trustedCertificates().toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(TLS_PROTOCOL)
                .build();
    }
}
