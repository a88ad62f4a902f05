package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stratagraph.cli.cluster.ClusterLayout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that a proxy delivers after its command has failed has no effect. */
@Tag("cluster")
@Timeout(300)
class DelayedCommandTest {
    private static final Set<String> CONNECTION_HEADERS =
            Set.of("connection", "content-length", "expect", "host", "upgrade");

    @TempDir
    Path directory;

    /** With {@code passedCount} = 1, the delayed request has a lease. */
    @ParameterizedTest(name = "passedCount={0}")
    @ValueSource(ints = {0, 1})
    void refusesTheDropOfAFailedCommandThatAProxyDeliversLate(int passedCount) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
                HttpClient client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            GraphTraversalSource g = cluster.connect(0);
            g.addV().property(T.id, "account").iterate();
            CompletableFuture<HttpRequest> delayedDrop = new CompletableFuture<>();
            AtomicInteger dropCount = new AtomicInteger();
            HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
            proxy.createContext("/", exchange -> {
                try (exchange) {
                    HttpRequest request = copyRequest(exchange, cluster);
                    if (request.uri().getPath().endsWith("vertex/drop") && dropCount.getAndIncrement() >= passedCount) {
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
            assertThat(g.V("account").toList()).hasSize(1);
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
