package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are each within every limit, and together far beyond the heap of the front server, fail no small request. */
@Tag("cluster")
@Tag("large")
@Timeout(120)
class FrontMemoryTest {
    private static final int DOCUMENT_COUNT = 500;
    private static final String FALLBACK_SOURCE = "g.withoutStrategies(CountStrategy)";
    private static final Pattern OVERLOAD_REFUSAL =
            Pattern.compile("RETRYABLE: Partition=\\d+ is overloaded: a read waited for waitMillis=(\\d+)");

    private static TestCluster cluster;
    private static HttpProbe http;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<AutoCloseable> connections = new ArrayList<>();
    private final AtomicBoolean isRunning = new AtomicBoolean(true);
    private Future<?> payments;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(
                directory,
                new ClusterLayout(
                        1,
                        ClusterShape.of(1, 1, 1),
                        TestCluster.findFreeBasePort(),
                        2_000L << 20,
                        List.of("--lanes=1")));
        http = HttpProbe.of(cluster.getEndpoint(0));
        http.query("g.addV().property(id, 'owner').addV().property(id, 'buyer')");
        http.query("g.inject(1..%d).unfold().addV().property('body', '%s').addE('has').from(V('owner')).count()"
                .formatted(DOCUMENT_COUNT, "x".repeat(2_000)));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void startPayments() {
        payments = threads.submit(() -> {
            while (isRunning.get()) {
                http.query("g.V('buyer').property('paid', true).count()");
            }
            return null;
        });
    }

    @AfterEach
    void checkThatNoPaymentFailedAndAllMemoryIsReleased() throws Exception {
        isRunning.set(false);
        for (AutoCloseable connection : connections) {
            connection.close();
        }
        threads.close();
        payments.get();
        waitUntil("stratagraph_front_memory_reserved_bytes", value -> value == 0);
        assertThat(Files.readString(cluster.getCluster().getDirectory().resolve("logs/front1.log")))
                .doesNotContain("OutOfMemoryError", "ERROR");
    }

    /** Each repetition has 1 MB of results. */
    private static String buildRead(String source, int repetitionCount) {
        return "%s.inject(1..%d).unfold().local(V('owner').out().valueMap())".formatted(source, repetitionCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"g", FALLBACK_SOURCE})
    void refusesAResultThatExceedsTheHeap(String source) throws Exception {
        assertThat(http.postScript(buildRead(source, 1_000)).body()).contains("INVALID_REQUEST:", "memory");
    }

    /** The input has a million distinct paths. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "path().sample(10).count() | [10]",
                "simplePath().in().group().by(label).by(dedup().count()).select(values) | [[1]]",
                "group().by(label).by(dedup().count()).select(values) | [[500]]"
            })
    void keepsLittleOfALargeInputOnTheFallback(String steps, String expected) throws Exception {
        String paths = ".inject(1..2000).unfold().as('number').V('owner').out().";

        assertThat(http.query(FALLBACK_SOURCE + paths + steps)).hasToString(expected);
    }

    /** Preparing this on the fallback would hold a carrier thread for minutes. */
    @Test
    void refusesThousandsOfBranchesOnTheFallback() throws Exception {
        String union = ".V('owner').union(%slabel()).count()".formatted("label(), ".repeat(4_999));

        assertThat(http.postScript(FALLBACK_SOURCE + union).body()).contains("INVALID_REQUEST:", "500 branches");
    }

    @Test
    void completesOrRefusesEachOfManyUnionsAtTheBranchLimit() throws Exception {
        String union = ".V('owner').union(%slabel()).count()".formatted("label(), ".repeat(498));
        Callable<String> read = () -> http.postScript(FALLBACK_SOURCE + union, "Accept", HttpProbe.PLAIN_JSON)
                .body();

        assertThat(read.call()).contains("[499]");
        assertThat(threads.invokeAll(Collections.nCopies(20, read)))
                .map(Future::resultNow)
                .allMatch(body -> body.contains("[499]") || body.contains("RETRYABLE:"))
                .anyMatch(body -> body.contains("[499]"));
    }

    @Test
    void completesOrRefusesEachOfManyLargeResults() throws Exception {
        Callable<HttpResponse<String>> read = () -> http.postScript(buildRead("g", 20), "Accept", HttpProbe.PLAIN_JSON);
        int successCount = 0;
        for (Future<HttpResponse<String>> future : threads.invokeAll(Collections.nCopies(30, read))) {
            HttpResponse<String> response = future.get();
            Matcher overload = OVERLOAD_REFUSAL.matcher(response.body());
            if (response.statusCode() == 200) {
                successCount++;
                assertCompleteResult(response);
            } else if (overload.find()) {
                // The manual limits the wait for an overloaded partition to 0.5 s, which a starved storage node
                // exceeds.
                assertThat(Long.parseLong(overload.group(1))).isGreaterThanOrEqualTo(500);
                assertCompleteResult(read.call());
            } else {
                assertThat(response.body()).contains("RETRYABLE:", "memory");
            }
        }
        assertThat(successCount).isPositive();
    }

    private static void assertCompleteResult(HttpResponse<String> response) throws Exception {
        assertThat(HttpProbe.JSON.readTree(response.body()).at("/result/data").size())
                .isEqualTo(20 * DOCUMENT_COUNT);
    }

    @Test
    void endsTheLargestOfManyOpenTransactionsAndCommitsNoPartOfThem() throws Exception {
        String write = "g.inject(1..2500).unfold().addV('item').property('text', constant('%s').concat('x')).count()"
                .formatted("x".repeat(2_000));
        List<String> outcomes = new ArrayList<>();
        List<WebSocketProbe> clients = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            WebSocketProbe client = new WebSocketProbe(cluster.getEndpoint(0), "test");
            connections.add(client);
            clients.add(client);
            for (String script : List.of("g.tx().begin();" + write, write)) {
                outcomes.add(client.submit("session" + index, script));
            }
        }

        List<String> failures = new ArrayList<>();
        for (int index = 0; index < clients.size(); index++) {
            String outcome = clients.get(index).submit("session" + index, "g.inject(1)");
            if (!outcome.equals(WebSocketProbe.OK)) {
                failures.add(outcome);
                assertThat(clients.get(index).submit("session" + index, "g.tx().commit()"))
                        .startsWith("RETRYABLE:");
            }
        }
        assertThat(failures).hasSizeBetween(20, 39);
        outcomes.addAll(failures);
        assertThat(outcomes)
                .allMatch(outcome -> outcome.matches("OK|RETRYABLE:.*"))
                .anyMatch(failure -> failure.contains("of memory"));
        assertThat(http.query("g.V().hasLabel('item').count()").toString()).isEqualTo("[0]");
    }

    @ParameterizedTest
    @CsvSource({"g, 1, 1000", "g, 150, 1", FALLBACK_SOURCE + ", 10, 15"})
    void endsTheRequestsOfClientsThatDoNotRead(String source, int connectionCount, int pipelinedCount)
            throws Exception {
        sendWithoutReading(buildRead(source, 100), connectionCount, pipelinedCount, 3_000);
    }

    /** Each query holds 30 MB of sorted rows when it times out, and its connection stays open. */
    @Test
    void freesTheStateOfAQueryWhoseClientStillDoesNotRead() throws Exception {
        String script = "g.inject(1..1500).unfold().asString().concat('%s').order()".formatted("x".repeat(20_000));
        for (int count = 0; count < 8; count++) {
            sendWithoutReading(script, 1, 1, 700);
        }
    }

    /** The responses are 6 MB each, and together exceed the memory pool. */
    @Test
    void readersThatDoNotReadTheirChangesBlockNoOtherReader() throws Exception {
        cluster.applySchema("change_feed: {retention: 1h}");
        try {
            http.query("g.inject(1..3000).unfold().addV('note').property('body', '%s').count()"
                    .formatted("x".repeat(2_000)));
            for (int index = 0; index < 50; index++) {
                Socket socket = new Socket();
                connections.add(socket);
                socket.setReceiveBufferSize(4_096);
                socket.connect(new InetSocketAddress(
                        cluster.getEndpoint(0).host(), cluster.getEndpoint(0).port()));
                socket.getOutputStream()
                        .write("GET /changes?cursor=earliest&labels=note HTTP/1.1\r\nHost: localhost\r\n\r\n"
                                .getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream().read()).isEqualTo('H');
            }

            HttpResponse<String> response = http.get("/changes?cursor=earliest&labels=note");
            for (int attempt = 0; attempt < 10 && response.statusCode() == 503; attempt++) {
                Thread.sleep(1_000);
                response = http.get("/changes?cursor=earliest&labels=note");
            }
            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.body().length()).isGreaterThan(6_000_000);
        } finally {
            cluster.applySchema("indexes: []");
        }
    }

    /** Returns when all requests have ended. */
    private void sendWithoutReading(String script, int connectionCount, int pipelinedCount, int timeoutMillis)
            throws Exception {
        String readCount = "stratagraph_front_requests_seconds_count{kind=\"read\"}";
        double expectedReadCount = readMetric(readCount) + connectionCount * pipelinedCount;
        Map<String, Object> arguments = Map.of("gremlin", script, "evaluationTimeout", timeoutMillis);
        for (int index = 0; index < connectionCount; index++) {
            WebSocket socket = HttpClient.newHttpClient()
                    .newWebSocketBuilder()
                    .buildAsync(URI.create("ws://" + cluster.getEndpoint(0) + "/gremlin"), new WebSocket.Listener() {
                        // Requests no message.
                        @Override
                        public void onOpen(WebSocket opened) {}
                    })
                    .join();
            connections.add(socket::abort);
            for (int count = 0; count < pipelinedCount; count++) {
                socket.sendText(
                                HttpProbe.JSON.writeValueAsString(
                                        Map.of("requestId", UUID.randomUUID(), "op", "eval", "args", arguments)),
                                true)
                        .join();
            }
        }

        waitUntil(readCount, value -> value >= expectedReadCount);
        assertThat(readMetric(readCount)).isEqualTo(expectedReadCount);
    }

    private static void waitUntil(String metric, Predicate<Double> condition) throws Exception {
        while (!condition.test(readMetric(metric))) {
            Thread.sleep(50);
        }
    }

    /** Returns the sum of the series that start with {@code prefix}. */
    private static double readMetric(String prefix) throws Exception {
        return HttpProbe.of(cluster.getCluster().getNode("front1").toAdminAddress())
                .get("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' '))))
                .reduce(Double::sum)
                .orElseThrow();
    }
}
