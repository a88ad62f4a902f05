package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.cluster.Certificates;
import java.io.BufferedReader;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the connector of docs/change-feed.md in a real worker, against two front servers with users and TLS. */
@Timeout(180)
@Tag("cluster")
class KafkaConnectorTest {
    private static final String USER = "kafka";
    private static final String PASSWORD = "correct:horse";
    private static final String[] LOGIN_HEADER = {
        "Authorization",
        "Basic " + Base64.getEncoder().encodeToString((USER + ":" + PASSWORD).getBytes(StandardCharsets.UTF_8))
    };
    private static final int WRITES_PER_STEP = 50;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private static KafkaServers kafka;
    private static TestCluster cluster;
    private static Path certificate;
    private static HttpProbe secondFront;
    private static String expiredCursor;

    @BeforeAll
    static void startServers() throws Exception {
        kafka = new KafkaServers(directory);
        kafka.startServers();
        certificate = Certificates.createCertificate(directory, "server", "IP:127.0.0.1");
        Path users = directory.resolve("users");
        UserFile.write(users, List.of(new UserFile.User(USER, Role.ADMIN, PasswordHash.create(PASSWORD))));
        cluster = TestCluster.start(
                directory,
                ClusterLayout.createSmall(2, 1, 1, 1, TestCluster.findFreeBasePort())
                        .withNodeArgument("--users=" + users)
                        .withNodeArgument("--tls-certificate=" + certificate)
                        .withNodeArgument("--tls-key=" + directory.resolve("server.key")));
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate.toFile())
                .build();
        secondFront = new HttpProbe(
                HttpClient.newBuilder().sslContext(tls.context()).build(), "https://" + cluster.getEndpoint(1));
        setRetention(3600);
        expiredCursor = secondFront
                .get("/changes", LOGIN_HEADER)
                .headers()
                .firstValue("Stratagraph-Cursor")
                .orElseThrow();
        writeTransactions(1);
        setRetention(0);
        setRetention(3600);
    }

    @AfterAll
    static void stopServers() throws Exception {
        kafka.close();
        cluster.close();
    }

    @Test
    void copiesEachTransactionOnceAndInOrderWhileTheWorkerAndAFrontServerAreKilled() throws Exception {
        writeTransactions(WRITES_PER_STEP);
        Map<String, String> settings = readSettingsOfManual();
        assertThat(kafka.putConnector("graph", settings).statusCode()).isEqualTo(201);
        BufferedReader consumer = kafka.openConsumer(settings.get("topic"));
        List<String> records = new ArrayList<>();
        readRecords(consumer, WRITES_PER_STEP, records);

        writeTransactions(WRITES_PER_STEP);
        kafka.killWorker();
        writeTransactions(WRITES_PER_STEP);
        kafka.startWorker();
        readRecords(consumer, 2 * WRITES_PER_STEP, records);
        cluster.getCluster().killNode("front1");
        writeTransactions(WRITES_PER_STEP);
        readRecords(consumer, WRITES_PER_STEP, records);

        List<String> expected = new ArrayList<>();
        for (String line : secondFront
                .get("/changes?cursor=earliest", LOGIN_HEADER)
                .body()
                .lines()
                .toList()) {
            expected.add(HttpProbe.JSON.readTree(line).get("cursor").asText() + "\t" + line);
        }
        assertThat(records).isEqualTo(expected).allMatch(record -> record.contains("\"user\":\"kafka\""));
    }

    @Test
    void namesTheCauseOfARefusal() throws Exception {
        assertThat(putConnector("url", "stratagraph.urls", "front1:8182").body())
                .contains("expected a list of http://HOST:PORT");
        putConnector("expired", "stratagraph.start", expiredCursor);
        putConnector("login", "stratagraph.password", "wrong");
        putConnector("untrusted", "stratagraph.tls.ca", "");

        assertThat(kafka.waitForFailure("expired"))
                .contains("cursor=" + expiredCursor, "The cursor has expired", "set stratagraph.start");
        assertThat(kafka.waitForFailure("login")).contains("Check stratagraph.user and stratagraph.password");
        assertThat(kafka.waitForFailure("untrusted")).contains("is refused; check stratagraph.tls.ca");
    }

    private static HttpResponse<String> putConnector(String name, String key, String value) throws Exception {
        Map<String, String> settings = readSettingsOfManual();
        settings.putAll(Map.of("topic", name, key, value));
        return kafka.putConnector(name, settings);
    }

    private static Map<String, String> readSettingsOfManual() throws Exception {
        String json = Pattern.compile("/config -d '([^']*)'")
                .matcher(Files.readString(Path.of("../docs/change-feed.md")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        Map<String, String> settings = HttpProbe.JSON.readValue(json, new TypeReference<>() {});
        settings.replace("stratagraph.urls", "https://" + cluster.getEndpoint(0) + "," + secondFront.baseUrl());
        settings.replace("stratagraph.password", PASSWORD);
        settings.replace("stratagraph.tls.ca", certificate.toString());
        return settings;
    }

    /** 0 turns the feed off. */
    private static void setRetention(long seconds) throws Exception {
        SchemaSpec schema =
                new SchemaSpec(List.of(), List.of()).withFeed(seconds == 0 ? null : new FeedConfig(seconds));
        HttpResponse<String> response = secondFront.post(
                "/admin/" + AdminProtocol.APPLY_SCHEMA.name(),
                Json.MAPPER.writeValueAsString(new AdminProtocol.ApplyRequest(schema, ApplyOptions.ALLOW_DROP)),
                LOGIN_HEADER);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }

    private static void writeTransactions(int count) throws Exception {
        for (int index = 0; index < count; index++) {
            HttpResponse<String> response = secondFront.postScript(
                    "g.addV('card').as('card').addV('shop').addE('paid').from('card')", LOGIN_HEADER);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        }
    }

    private static void readRecords(BufferedReader consumer, int count, List<String> records) throws Exception {
        for (int index = 0; index < count; index++) {
            records.add(consumer.readLine());
            assertThat(records.getLast()).as("See the logs in %s", directory).isNotNull();
        }
    }
}
