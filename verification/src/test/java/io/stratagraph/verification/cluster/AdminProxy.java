package io.stratagraph.verification.cluster;

import com.sun.net.httpserver.HttpServer;
import io.stratagraph.client.AdminClient;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Runs a command through a loopback proxy that can withhold its requests or change their responses. The status advertises the
 * proxy in place of its target, so a command that discovers front servers sends no request past it.
 */
final class AdminProxy {
    private AdminProxy() {}

    /** Requests for {@code withheldOperation} fail. {@code responseEditor} takes the path and body of each other one. */
    static TestCluster.CommandResult runCommand(
            NodeAddress target,
            String withheldOperation,
            BiFunction<String, byte[], byte[]> responseEditor,
            String... arguments)
            throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String proxyAddress = "127.0.0.1:" + server.getAddress().getPort();
        try (HttpClient http = AdminClient.createHttpBuilder().build()) {
            server.createContext("/", exchange -> {
                try (exchange) {
                    String path = exchange.getRequestURI().getPath();
                    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + target + path))
                            .POST(HttpRequest.BodyPublishers.ofByteArray(
                                    exchange.getRequestBody().readAllBytes()));
                    if (path.equals("/admin/" + withheldOperation)) {
                        exchange.sendResponseHeaders(500, -1);
                        return;
                    }
                    exchange.getRequestHeaders().forEach((name, values) -> {
                        if (name.matches("(?i)accept|content-type|stratagraph-.*")) {
                            request.header(name, values.getFirst());
                        }
                    });
                    HttpResponse<byte[]> response = http.sendAsync(
                                    request.build(), HttpResponse.BodyHandlers.ofByteArray())
                            .join();
                    byte[] body = responseEditor.apply(path, response.body());
                    if (path.equals("/admin/" + AdminProtocol.GET_STATUS.name())) {
                        body = replaceAddress(body, target.toString(), proxyAddress);
                    }
                    exchange.sendResponseHeaders(response.statusCode(), 0);
                    exchange.getResponseBody().write(body);
                }
            });
            server.start();
            String endpoint = "--endpoint=" + proxyAddress;
            return TestCluster.runWithoutEndpoint(Stream.concat(Stream.of(arguments), Stream.of(endpoint)));
        } finally {
            server.stop(0);
        }
    }

    static byte[] replaceAddress(byte[] status, String address, String replacement) {
        return new String(status, StandardCharsets.UTF_8)
                .replace('"' + address + '"', '"' + replacement + '"')
                .getBytes(StandardCharsets.UTF_8);
    }
}
