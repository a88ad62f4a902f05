package io.stratagraph.client.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.stratagraph.client.AdminClient;
import io.stratagraph.model.Version;
import io.stratagraph.protocol.backup.ArchiveHistory;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class HistoryReaderTest {
    @Test
    void returnsNoHistoryFromAServerOfThePreviousRelease() throws IOException {
        byte[] refusal = "{\"message\": \"INVALID_REQUEST: unknown operation backup/history\"}".getBytes(UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(404, refusal.length);
                exchange.getResponseBody().write(refusal);
            }
        });
        server.start();
        try {
            AdminClient client = new AdminClient(
                    new NodeAddress("127.0.0.1", server.getAddress().getPort()));
            HistoryReader reader = new HistoryReader((operation, body) -> client.call(operation, body.getBytes(UTF_8)));
            FeedCursor cursor = new FeedCursor(1, Version.ZERO);

            assertThat(reader.fetchHistory(cursor, cursor)).isEqualTo(ArchiveHistory.EMPTY);
        } finally {
            server.stop(0);
        }
    }
}
