package io.stratagraph.cli.options;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stratagraph.client.AdminClient;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.model.CommandException;
import io.stratagraph.runtime.NodeAddress;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command authenticates a front server, and itself to that server. */
public final class CredentialOptions {
    private static final String PASSWORD_VARIABLE = "STRATAGRAPH_PASSWORD";

    @Option(names = "--user", description = "The user name. The password is read from " + PASSWORD_VARIABLE + ".")
    private @Nullable String user;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "Connect with TLS and trust the certificates in this PEM file.")
    private @Nullable Path trustedCertificates;

    public AdminClient createClient(NodeAddress endpoint) {
        HttpClient.Builder builder = AdminClient.createHttpBuilder();
        JdkSslContext sslContext = createSslContext();
        if (sslContext != null) {
            builder.sslContext(sslContext.context());
        }
        return new AdminClient(builder.build(), sslContext == null ? "http" : "https", endpoint, getAuthorization());
    }

    /** Returns null without {@code --tls-ca}. */
    public @Nullable JdkSslContext createSslContext() {
        if (trustedCertificates == null) {
            return null;
        }
        try {
            return (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(trustedCertificates.toFile())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new CommandException("Cannot read --tls-ca=%s: %s".formatted(trustedCertificates, e.getMessage()), e);
        }
    }

    /** Returns these options as the arguments of a child process, which inherits the password. */
    public List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        if (user != null) {
            arguments.add("--user=" + user);
        }
        if (trustedCertificates != null) {
            arguments.add("--tls-ca=" + trustedCertificates);
        }
        return arguments;
    }

    public @Nullable String getUser() {
        return user;
    }

    /** Returns null without {@code --user}. */
    public @Nullable String getPassword() {
        if (user == null) {
            return null;
        }
        String password = System.getenv(PASSWORD_VARIABLE);
        if (password == null) {
            throw new CommandException("--user needs the password in the environment variable " + PASSWORD_VARIABLE);
        }
        return password;
    }

    /** Returns the value of the {@code Authorization} header, or null without {@code --user}. */
    public @Nullable String getAuthorization() {
        return user == null ? null : new Credentials(user, Objects.requireNonNull(getPassword())).toBasicHeader();
    }
}
