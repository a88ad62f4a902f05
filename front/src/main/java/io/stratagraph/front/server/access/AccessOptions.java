package io.stratagraph.front.server.access;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the Gremlin port is protected.
 *
 * @param userFile null lets every client act as an administrator
 * @param certificateFile the server's PEM certificate chain; null disables TLS
 * @param privateKeyFile its PKCS #8 PEM key
 * @param trustedNetwork whether the operator accepts passwords and data in clear text beyond loopback
 */
public record AccessOptions(
        @Nullable Path userFile,
        @Nullable Path certificateFile,
        @Nullable Path privateKeyFile,
        boolean trustedNetwork,
        List<String> allowedOrigins,
        List<String> allowedHosts) {

    public AccessOptions {
        if ((certificateFile == null) != (privateKeyFile == null)) {
            throw new IllegalArgumentException("TLS needs both a certificate and a private key");
        }
    }

    /** Throws {@link IllegalArgumentException} if listening on {@code address} would expose the server. */
    public void checkListenAddress(InetAddress address) {
        if (address.isLoopbackAddress()) {
            return;
        }
        String refusal = "Refusing to serve Gremlin on " + address.getHostAddress();
        if (userFile == null) {
            throw new IllegalArgumentException(refusal + " without authentication: pass --users");
        }
        if (certificateFile == null && !trustedNetwork) {
            throw new IllegalArgumentException(
                    refusal + " without TLS: pass --tls-certificate and --tls-key, or --trusted-network");
        }
    }
}
