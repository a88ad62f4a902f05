package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.front.server.access.Authenticator;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.server.access.UserFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behavior for one of the README's known issues, and fails the build once it passes. */
@Tag("cluster")
@Timeout(300)
class KnownOperatorIssuesTest {
    private static final Set<String> CONNECTION_HEADERS =
            Set.of("connection", "content-length", "expect", "host", "upgrade");

    @TempDir
    Path directory;

    /** A verification can end just before the login and free an entry of the queue, hence the repetitions. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsAFirstLoginDuringGuessingAtItsName() throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of(new UserFile.User("ann", Role.WRITE, PasswordHash.create("password-1"))));
        for (int round = 0; round < 20; round++) {
            try (Authenticator authenticator = new Authenticator(file)) {
                for (int guess = 0; guess < 100; guess++) {
                    var _ = authenticator.authenticate(new Credentials("ann", "guess-" + guess));
                }

                assertThat(authenticator.authenticate(new Credentials("ann", "password-1")))
                        .succeedsWithin(Duration.ofMinutes(1));
            }
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesTheDropOfAFailedCommandThatAProxyDeliversLate() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
                HttpClient client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            GraphTraversalSource g = cluster.connect(0);
            g.addV().property(T.id, "account").iterate();
            CompletableFuture<HttpRequest> delayedDrop = new CompletableFuture<>();
            HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
            proxy.createContext("/", exchange -> {
                try (exchange) {
                    HttpRequest request = copyRequest(exchange, cluster);
                    if (request.uri().getPath().endsWith("vertex/drop")) {
                        delayedDrop.complete(request);
                        return;
                    }
                    HttpResponse<byte[]> response = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                            .join();
                    exchange.getResponseHeaders().putAll(response.headers().map());
                    exchange.sendResponseHeaders(response.statusCode(), response.body().length);
                    exchange.getResponseBody().write(response.body());
                }
            });
            proxy.start();
            try {
                TestCluster.runWithoutEndpoint(Stream.of(
                        "vertex",
                        "drop",
                        "account",
                        "--endpoint=127.0.0.1:" + proxy.getAddress().getPort()));
            } finally {
                proxy.stop(0);
            }
            cluster.runSuccessfully("vertex", "drop", "account");
            g.addV().property(T.id, "account").iterate();

            HttpResponse<String> response = client.send(delayedDrop.resultNow(), HttpResponse.BodyHandlers.ofString());

            assertThat(response.statusCode()).as(response.body()).isNotEqualTo(200);
        }
    }

    private static HttpRequest copyRequest(HttpExchange exchange, TestCluster cluster) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.getEndpoint(0) + exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
                request.header(name, values.getFirst());
            }
        });
        return request.build();
    }
}
