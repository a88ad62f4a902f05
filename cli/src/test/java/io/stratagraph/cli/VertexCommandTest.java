package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class VertexCommandTest {
    @Test
    void offersItsFirstStepOnceAndOnlyToAServerThatAsksForIt() throws IOException {
        List<String> expectHeaders = new CopyOnWriteArrayList<>();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        boolean isDrop = exchange.getRequestURI().getPath().endsWith("/drop");
                        if (isDrop) {
                            expectHeaders.add(
                                    String.valueOf(exchange.getRequestHeaders().getFirst("Expect"))
                                            .toLowerCase(Locale.ROOT));
                        }
                        exchange.getRequestBody().readAllBytes();
                        exchange.sendResponseHeaders(isDrop ? 502 : 200, 0);
                        exchange.getResponseBody().write("0123456789abcdef".getBytes(StandardCharsets.UTF_8));
                    }
                });
        server.start();
        StringWriter errors = new StringWriter();
        try {
            assertThat(Main.createCommandLine()
                            .setErr(new PrintWriter(errors))
                            .execute(
                                    "vertex",
                                    "drop",
                                    "seller",
                                    "--endpoint=127.0.0.1:"
                                            + server.getAddress().getPort()))
                    .isOne();
        } finally {
            server.stop(0);
        }

        assertThat(expectHeaders).containsExactly("100-continue");
        assertThat(errors.toString()).startsWith("UNKNOWN_OUTCOME: ").contains("may have begun");
    }
}
