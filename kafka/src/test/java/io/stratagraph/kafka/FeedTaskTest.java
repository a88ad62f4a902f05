package io.stratagraph.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTaskTest {
    private static final String SMALL_LINE = formatLine(1);
    private static final String LARGE_LINE = formatLine(1_100_000);

    private final FeedTask task = new FeedTask();
    private HttpServer server;
    private volatile int status = 200;

    private static String formatLine(int valueLength) {
        return "{\"cursor\":\"%s\",\"value\":\"%s\"}".formatted("0".repeat(48), "x".repeat(valueLength));
    }

    @BeforeEach
    void startTask() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getResponseHeaders().set("Stratagraph-Cursor", "0".repeat(48));
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody()
                    .write(String.join("\n", SMALL_LINE, LARGE_LINE, SMALL_LINE).getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        task.initialize(createStub(SourceTaskContext.class, createStub(OffsetStorageReader.class, null)));
        task.start(Map.of(
                ConnectorConfig.URLS,
                "http://127.0.0.1:" + server.getAddress().getPort(),
                ConnectorConfig.TOPIC,
                "changes"));
    }

    /** Every method returns {@code result}. */
    private static <T> T createStub(Class<T> type, Object result) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> result));
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void sendsNothingAfterALargeRecordUntilItIsAcknowledged() throws InterruptedException {
        List<SourceRecord> records = task.poll();
        assertThat(records.size()).isEqualTo(2);
        task.commitRecord(records.get(0), null);
        assertThat(task.poll()).isEmpty();

        task.commitRecord(records.get(1), null);

        assertThat(task.poll()).map(SourceRecord::value).containsExactly(SMALL_LINE);
    }

    @ParameterizedTest
    @ValueSource(ints = {408, 429})
    void retriesAfterTheTransientErrorOfAProxy(int proxyStatus) throws InterruptedException {
        status = proxyStatus;
        assertThat(task.poll()).isEmpty();

        status = 200;
        assertThat(task.poll()).isNotEmpty();
    }
}
