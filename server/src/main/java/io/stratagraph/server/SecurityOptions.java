package io.stratagraph.server;

import io.stratagraph.front.server.access.AccessOptions;
import io.stratagraph.runtime.net.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code node run} that protect its ports. */
@SuppressWarnings("NullAway.Init")
final class SecurityOptions {
    private static final int MIN_SECRET_LENGTH = 16;

    @Option(
            names = "--secret-file",
            required = true,
            paramLabel = "FILE",
            description = "The secret that all nodes share: at least 16 random characters.")
    private Path secretFile;

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "This node's PEM certificate chain. A front server presents it to clients.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PKCS #8 PEM private key.")
    private @Nullable Path privateKeyFile;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "The PEM certificates that sign all nodes. Turns on mutual TLS between nodes.")
    private @Nullable Path authorityFile;

    @Option(names = "--trusted-network", description = "Allow traffic without TLS beyond loopback.")
    private boolean trustedNetwork;

    @Option(
            names = "--users",
            paramLabel = "FILE",
            description = "The users that may connect to a front server. Required beyond loopback.")
    private @Nullable Path userFile;

    @Option(names = "--allow-origin", paramLabel = "ORIGIN", description = "A web origin that may call a front server.")
    private List<String> allowedOrigins = new ArrayList<>();

    @Option(
            names = "--allow-host",
            paramLabel = "NAME",
            description = "A further Host name under which a front server on loopback is reached.")
    private List<String> allowedHosts = new ArrayList<>();

    byte[] readSecret() throws IOException {
        String secret = Files.readString(secretFile).strip();
        if (secret.length() < MIN_SECRET_LENGTH) {
            throw new IllegalArgumentException("--secret-file=%s holds length=%d characters; at least %d are required"
                    .formatted(secretFile, secret.length(), MIN_SECRET_LENGTH));
        }
        return secret.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the files for TLS between nodes, or null where plain TCP to {@code hosts} is allowed. */
    @Nullable
    TlsFiles getNodeTls(List<String> hosts) {
        if (authorityFile != null) {
            if (certificateFile == null || privateKeyFile == null) {
                throw new IllegalArgumentException("--tls-ca needs --tls-certificate and --tls-key");
            }
            return new TlsFiles(certificateFile, privateKeyFile, authorityFile);
        }
        for (String host : hosts) {
            if (!trustedNetwork && !isLoopback(host)) {
                throw new IllegalArgumentException(
                        ("Refusing traffic between nodes on host=%s without TLS: pass --tls-ca,"
                                        + " --tls-certificate and --tls-key, or --trusted-network")
                                .formatted(host));
            }
        }
        return null;
    }

    CertificateMonitor createCertificateMonitor() throws IOException {
        return new CertificateMonitor(certificateFile, authorityFile);
    }

    AccessOptions getClientAccess() {
        return new AccessOptions(
                userFile, certificateFile, privateKeyFile, trustedNetwork, allowedOrigins, allowedHosts);
    }

    private static boolean isLoopback(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("Cannot resolve host=" + host, e);
        }
    }
}
