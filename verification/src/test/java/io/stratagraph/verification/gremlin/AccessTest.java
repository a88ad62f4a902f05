package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.cluster.Certificates;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.apache.tinkerpop.gremlin.driver.Channelizer;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.ResultSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A front server with TLS and one user per role, named after the role. */
@Tag("cluster")
class AccessTest {
    private static final String PASSWORD = "correct:horse";

    private static TestCluster cluster;
    private static SslContext trustingContext;
    private static HttpProbe https;
    private static Path users;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Path certificate = createCertificate(directory, "server");
        users = directory.resolve("users");
        PasswordHash hash = PasswordHash.create(PASSWORD);
        UserFile.write(
                users,
                Arrays.stream(Role.values())
                        .map(role -> new UserFile.User(role.name().toLowerCase(Locale.ROOT), role, hash))
                        .toList());
        List<String> arguments = List.of(
                "--users=" + users,
                "--allow-origin=https://explorer.example",
                "--tls-certificate=" + certificate,
                "--tls-key=" + directory.resolve("server.key"));
        cluster = TestCluster.start(
                directory,
                new ClusterLayout(
                        1, ClusterShape.of(1, 1, 1), TestCluster.findFreeBasePort(), 2_000L << 20, arguments));
        trustingContext = createClientContext(certificate);
        https = createProbe(trustingContext);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    private static Path createCertificate(Path directory, String name) throws Exception {
        return Certificates.createCertificate(directory, name, "DNS:localhost");
    }

    private static SslContext createClientContext(Path trusted) throws SSLException {
        return SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(trusted.toFile())
                .build();
    }

    private static HttpProbe createProbe(SslContext context) {
        HttpClient client = HttpClient.newBuilder()
                .sslContext(((JdkSslContext) context).context())
                .build();
        return new HttpProbe(
                client, "https://localhost:" + cluster.getEndpoint(0).port());
    }

    private static Cluster openDriver(String user, String password) {
        return Cluster.build("localhost")
                .port(cluster.getEndpoint(0).port())
                .enableSsl(true)
                .sslContext(trustingContext)
                .credentials(user, password)
                .minConnectionPoolSize(1)
                .maxConnectionPoolSize(1)
                .create();
    }

    /** Sends {@code script} several times at once, so that some requests wait for the authentication of the first. */
    private static void submitScript(String user, String password, String script) {
        Cluster driver = openDriver(user, password);
        try {
            Client client = driver.connect();
            IntStream.range(0, 4)
                    .mapToObj(_ -> client.submitAsync(script).thenCompose(ResultSet::all))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            driver.close();
        }
    }

    private static String[] createAuthorizationHeader(String user, String password) {
        byte[] pair = (user + ":" + password).getBytes(StandardCharsets.UTF_8);
        return new String[] {"Authorization", "Basic " + Base64.getEncoder().encodeToString(pair)};
    }

    @Test
    void namesTheWriterOfEachTransactionToAnyLogin() throws Exception {
        String[] admin = createAuthorizationHeader("admin", PASSWORD);
        String[] reader = createAuthorizationHeader("read", PASSWORD);
        assertThat(https.post("/admin/schema/apply", """
                {"schema": {"indexes": [], "edge_orders": [], "expiry_rules": [], "feed_retention_seconds": 600},
                 "options": {"keep_existing": true, "allow_drop": false, "dry_run": false}}""", admin).statusCode()).isEqualTo(200);
        https.postScript("g.addV('audited').property(id, 'counter').property('total', 0)", admin);
        // Contended increments share transactions, but only those of one user.
        IntStream.range(0, 64).parallel().forEach(index -> {
            String user = index % 2 == 0 ? "write" : "admin";
            submitScript(
                    user,
                    PASSWORD,
                    "g.V('counter').property('total', values('total').math('_ + 1')).addV('audited').property('by', '%s')"
                            .formatted(user));
        });
        byte[] continuation = {};
        do {
            String request = HttpProbe.JSON.writeValueAsString(
                    Map.of("id", "counter", "id_type", "STRING", "continuation", continuation));
            continuation = HttpProbe.JSON
                    .readTree(https.post("/admin/vertex/drop", request, admin).body())
                    .get("continuation")
                    .binaryValue();
        } while (continuation.length > 0);

        assertThat(https.get("/changes").statusCode()).isEqualTo(401);
        List<JsonNode> lines = HttpProbe.JSON
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(https.get("/changes?cursor=earliest&labels=audited", reader)
                        .body())
                .readAll();
        assertThat(lines.stream().flatMap(line -> line.findValuesAsText("by").stream()))
                .hasSize(256);
        assertThat(lines)
                .allSatisfy(line -> assertThat(line.findValuesAsText("by"))
                        .allMatch(line.get("user").asText()::equals));
        assertThat(lines.getLast().at("/changes/0/op").asText()).isEqualTo("delete");
        assertThat(lines.getLast().get("user").asText()).isEqualTo("admin");
    }

    @Test
    void authenticatesDriversBySasl() {
        submitScript("read", PASSWORD, "g.V().count()");
        submitScript("write", PASSWORD, "g.addV()");
        assertRefused(401, () -> submitScript("write", "wrong-password", "g.V()"));
        assertRefused(401, () -> submitScript("nobody", PASSWORD, "g.V()"));
    }

    @Test
    @Timeout(60)
    void refusesOpenConnectionOfDemotedOrRemovedUser() throws Exception {
        setRole("ann", Role.WRITE, 200);
        assertConnectionRefusedAfterChange("g.addV()", Role.READ, 403);
        assertConnectionRefusedAfterChange("g.V()", null, 401);
    }

    private static void assertConnectionRefusedAfterChange(String script, Role newRole, int httpStatus)
            throws Exception {
        Cluster driver = openDriver("ann", PASSWORD);
        try {
            Client client = driver.connect();
            client.submit(script).all().join();
            setRole("ann", newRole, httpStatus);
            assertRefused(401, () -> client.submit(script).all().join());
        } finally {
            driver.close();
        }
    }

    /** Removes the user if {@code role} is null. Returns when a write over HTTP gets {@code expectedStatus}. */
    private static void setRole(String name, Role role, int expectedStatus) throws Exception {
        Map<String, UserFile.User> usersByName = UserFile.read(users);
        usersByName.compute(
                name, (_, _) -> role == null ? null : new UserFile.User(name, role, PasswordHash.create(PASSWORD)));
        UserFile.write(users, usersByName.values());
        while (https.postScript("g.addV()", createAuthorizationHeader(name, PASSWORD))
                        .statusCode()
                != expectedStatus) {
            Thread.sleep(100);
        }
    }

    @Test
    @Timeout(120)
    void endsTheOpenTransactionOfADemotedUser() throws Exception {
        setRole("bob", Role.WRITE, 200);
        Cluster firstDriver = openDriver("bob", PASSWORD);
        Cluster secondDriver = openDriver("bob", PASSWORD);
        try {
            firstDriver
                    .connect("demoted")
                    .submit("g.tx().begin(); g.addV().property(id, 'demoted')")
                    .all()
                    .join();
            setRole("bob", Role.READ, 403);

            assertRefused(
                    403,
                    () -> secondDriver
                            .connect("demoted")
                            .submit("g.tx().commit()")
                            .all()
                            .join());
            assertThat(secondDriver.connect().submit("g.V('demoted')").all().join())
                    .isEmpty();
        } finally {
            firstDriver.close();
            secondDriver.close();
        }
    }

    /** The Python driver ignores an error with the id of its close, and raises a KeyError with any other id. */
    @Test
    void refusesPythonsHttpCloseWithAnIdThatMakesItRaise() throws Exception {
        HttpRequest close = HttpRequest.newBuilder(
                        URI.create("https://localhost:" + cluster.getEndpoint(0).port()))
                .headers("Content-Type", "application/vnd.graphbinary-v1.0", "User-Agent", "Gremlin-Python.3.8.1")
                .headers(createAuthorizationHeader("write", "wrong-password"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(WebSocketProbe.encodeRequest("session", null)))
                .build();
        HttpResponse<String> response = https.client().send(close, HttpResponse.BodyHandlers.ofString());

        assertThat(response.statusCode()).isEqualTo(401);
        assertThat(HttpProbe.JSON.readTree(response.body()).get("requestId").asText())
                .startsWith("UNKNOWN_OUTCOME: ");
    }

    /** Without credentials, the Go driver takes the challenge for an empty result. It reports any other status as an error. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesAGoDriverWithoutCredentials() throws Exception {
        CompletableFuture<String> response = new CompletableFuture<>();
        WebSocket socket = https.client()
                .newWebSocketBuilder()
                .header("User-Agent", "app Gremlin-Go.3.8.1")
                .buildAsync(
                        URI.create("wss://localhost:" + cluster.getEndpoint(0).port()), new WebSocket.Listener() {
                            @Override
                            public CompletionStage<?> onText(WebSocket source, CharSequence data, boolean last) {
                                response.complete(data.toString());
                                return null;
                            }
                        })
                .join();
        try {
            socket.sendText(
                            "{\"requestId\": \"%s\", \"op\": \"eval\", \"args\": {\"gremlin\": \"g.addV()\"}}"
                                    .formatted(new UUID(0, 1)),
                            true)
                    .join();
            assertThat(response.get(60, TimeUnit.SECONDS)).contains("\"code\":401");
        } finally {
            socket.abort();
        }
    }

    /** A driver authenticates a pooled connection with its first request, which is lost if it crosses the close. */
    @Test
    @Timeout(120)
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsAnIdlePooledConnectionOpenUntilItsFirstRequest() throws Exception {
        Socket connection = ((JdkSslContext) trustingContext)
                .context()
                .getSocketFactory()
                .createSocket("localhost", cluster.getEndpoint(0).port());
        try (BlockingWebSocket socket = new BlockingWebSocket(connection, "app Gremlin-Go.3.8.1")) {
            assertThatThrownBy(socket::readFrame).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void keepsTheSessionsOfUsersApart() {
        Cluster ownerDriver = openDriver("write", PASSWORD);
        Cluster otherDriver = openDriver("admin", PASSWORD);
        try {
            Client owner = ownerDriver.connect("same-id");
            Client other = otherDriver.connect("same-id");
            owner.submit("g.tx().begin(); g.addV().property(id, 'private')")
                    .all()
                    .join();
            other.submit("g.tx().commit()").all().join();
            assertThat(other.submit("g.V('private')").all().join()).isEmpty();
            other.submit("g.tx().rollback()").all().join();
            other.close();
            owner.submit("g.tx().commit()").all().join();
            assertThat(owner.submit("g.V('private')").all().join()).hasSize(1);
        } finally {
            ownerDriver.close();
            otherDriver.close();
        }
    }

    @Test
    void acceptsAVeryLargeRequestOnlyAfterAuthentication() {
        Cluster driver = openDriver("read", PASSWORD);
        try {
            Client client = driver.connect("one-connection");
            Map<String, Object> bindings = Map.of("text", "x".repeat(5 << 20));
            assertRefused(
                            596,
                            () -> driver.<Client>connect()
                                    .submit("g.inject(1)", bindings)
                                    .all()
                                    .join())
                    .contains("send it again");
            // In a session, the unread part of a script may resend a commit.
            assertRefused(
                            500,
                            () -> client.submit("g.inject(1)", bindings).all().join())
                    .contains("UNKNOWN_OUTCOME: ", "send it again");
            assertThat(client.submit("g.inject(1)", bindings).all().join()).hasSize(1);
        } finally {
            driver.close();
        }
    }

    @Test
    @Timeout(60)
    void refusesTheHttpDriverWithAnErrorThatItReads() {
        Cluster driver = Cluster.build("localhost")
                .port(cluster.getEndpoint(0).port())
                .enableSsl(true)
                .sslContext(trustingContext)
                .channelizer(Channelizer.HttpChannelizer.class)
                .create();
        try {
            // This driver gives every HTTP error the status 500.
            assertRefused(500, () -> driver.connect().submit("g.V()").all().join())
                    .startsWith("INVALID_REQUEST: the user name or password");
        } finally {
            driver.close();
        }
    }

    @Test
    void authenticatesHttpByBasic() throws Exception {
        assertThat(https.postScript("g.V()", createAuthorizationHeader("read", PASSWORD))
                        .statusCode())
                .isEqualTo(200);
        assertThat(https.postScript("g.V()", createAuthorizationHeader("read", "wrong-password"))
                        .statusCode())
                .isEqualTo(401);
        assertThat(https.postScript("g.V()").statusCode()).isEqualTo(401);
        assertThat(https.post("/admin/status", "").statusCode()).isEqualTo(401);
        assertThat(Files.readString(cluster.getCluster().getDirectory().resolve("logs/front1.log")))
                .doesNotContain(PASSWORD, "wrong-password");
    }

    @Test
    void refusesWhatTheRoleDoesNotAllow() throws Exception {
        assertRefused(403, () -> submitScript("read", PASSWORD, "g.V().where(sideEffect(drop()))"))
                .contains("role write");
        assertRefused(403, () -> submitScript("read", PASSWORD, "g.inject(g.addV().next())"));
        assertThat(https.post("/admin/schema/apply", "{}", createAuthorizationHeader("write", PASSWORD))
                        .statusCode())
                .isEqualTo(403);
        assertThat(https.post("/admin/schema/apply", "{}", createAuthorizationHeader("admin", PASSWORD))
                        .statusCode())
                .isNotIn(401, 403, 404);
    }

    /** The later copies match a template, and are not decoded. */
    @Test
    void refusesARecurringWriteOfAReader() {
        Cluster driver = openDriver("read", PASSWORD);
        try {
            Client client = driver.connect();
            for (int count = 0; count < 300; count++) {
                assertRefused(
                        403, () -> client.submit("g.addV('refused')").all().join());
            }
        } finally {
            driver.close();
        }
    }

    @Test
    void refusesPlainTextAndIsRefusedByAClientThatTrustsAnotherCertificate(@TempDir Path directory) throws Exception {
        assertThatThrownBy(() -> HttpProbe.of(cluster.getEndpoint(0)).postScript("g.V()"))
                .isInstanceOf(IOException.class);
        HttpProbe distrusting = createProbe(createClientContext(createCertificate(directory, "other")));
        assertThatThrownBy(() -> distrusting.postScript("g.V()")).isInstanceOf(SSLException.class);
    }

    @Test
    void showsAndCancelsAQueryOnlyForItsUserAndAdministrators() throws Exception {
        String[] owner = createAuthorizationHeader("read", PASSWORD);
        String[] other = createAuthorizationHeader("write", PASSWORD);
        String[] admin = createAuthorizationHeader("admin", PASSWORD);
        assertThat(https.get("/status").statusCode()).isEqualTo(401);
        for (String[] user : List.of(owner, other, admin)) {
            assertThat(https.get("/status", user).body()).contains("healthy");
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<String> response = threads.submit(
                    () -> https.postScript(HttpProbe.ENDLESS_SCRIPT, owner).body());
            String queryId = "";
            while (queryId.isEmpty() && !response.isDone()) {
                queryId = HttpProbe.JSON
                        .readTree(https.get("/gremlin/status", owner).body())
                        .at("/queries/0/queryId")
                        .asText();
            }
            String form = "cancelQuery=True&queryId=" + queryId;

            assertThat(https.get("/gremlin/status", other).body()).doesNotContain(queryId);
            assertThat(https.post("/gremlin/status", form, other).statusCode()).isEqualTo(400);
            assertThat(https.post("/gremlin/status", form, admin).statusCode()).isEqualTo(200);
            assertThat(response.get()).contains("INVALID_REQUEST: the query was cancelled");
        }
    }

    @Test
    void sendsCorsHeadersOnlyToAnAllowedOrigin() throws Exception {
        String header = "Access-Control-Allow-Origin";
        String origin = "https://explorer.example";
        assertThat(https.send("OPTIONS", "/gremlin", "", "Origin", origin, "Access-Control-Request-Method", "POST")
                        .headers()
                        .firstValue(header))
                .contains(origin);
        assertThat(https.postScript("g.V()", "Origin", origin).headers().firstValue(header))
                .contains(origin);
        assertThat(https.send(
                                "OPTIONS",
                                "/gremlin",
                                "",
                                "Origin",
                                "https://page.example",
                                "Access-Control-Request-Method",
                                "POST")
                        .headers()
                        .firstValue(header))
                .isEmpty();
    }

    @Test
    void explainsAWriteToAReadUserButDoesNotProfileIt() throws Exception {
        String body = "{\"gremlin\": \"g.addV('explained')\"}";
        String[] reader = createAuthorizationHeader("read", PASSWORD);

        assertThat(https.post("/gremlin/explain", body, reader).statusCode()).isEqualTo(200);
        assertThat(https.post("/gremlin/profile", body, reader).statusCode()).isEqualTo(403);
        assertThat(https.postScript("g.inject(g.addV('explained').next()).explain()", reader)
                        .body())
                .contains("INVALID_REQUEST: explain() would run");
        assertThat(https.postScript("g.inject(g.addV('explained').next())", reader)
                        .statusCode())
                .isEqualTo(403);
        assertThat(https.postScript("g.V().label()", reader).body()).doesNotContain("explained");
    }

    @Test
    void keepsATransactionWhoseConnectionAlsoCarriesAWrongPassword() throws Exception {
        HttpProbe proxy = createProbe(trustingContext);
        String[] writer = createAuthorizationHeader("write", PASSWORD);
        String body = "{\"gremlin\": \"%s\", \"session\": \"proxied\"}";

        assertThat(proxy.post("/gremlin", body.formatted("g.tx().begin(); g.addV()"), writer)
                        .statusCode())
                .isEqualTo(200);
        assertThat(proxy.get("/status", createAuthorizationHeader("write", "wrong-password"))
                        .statusCode())
                .isEqualTo(401);
        assertThat(proxy.post("/gremlin", body.formatted("g.tx().commit()"), writer)
                        .statusCode())
                .isEqualTo(200);
    }

    private static BlockingWebSocket openWebSocket() throws IOException {
        return new BlockingWebSocket(
                ((JdkSslContext) trustingContext)
                        .context()
                        .getSocketFactory()
                        .createSocket("localhost", cluster.getEndpoint(0).port()),
                "app Gremlin-Javascript.3.8.1");
    }

    private static void sendBytecode(BlockingWebSocket socket, String sessionId, String instructions)
            throws IOException {
        socket.sendMessage(
                """
                {"requestId": "%s", "op": "bytecode", "processor": "session", "args": {"gremlin": {"@type": "g:Bytecode", "@value": {%s}}, "session": "%s"}}""".formatted(UUID.randomUUID(), instructions, sessionId).getBytes(StandardCharsets.UTF_8));
    }

    private static void sendWrite(BlockingWebSocket socket, String sessionId, int paddingLength) throws IOException {
        sendBytecode(socket, sessionId, """
                "step": [["inject", "%s"], ["addV", "%s"], ["count"]]""".formatted("x".repeat(paddingLength), sessionId));
    }

    /** Returns the status of each of the next {@code responseCount} responses, and responds to a challenge with {@code password}. */
    private static List<Integer> readStatuses(BlockingWebSocket socket, int responseCount, String user, String password)
            throws IOException {
        List<Integer> statuses = new ArrayList<>();
        while (statuses.size() < responseCount) {
            int status = HttpProbe.JSON
                    .readTree(socket.readMessage())
                    .at("/status/code")
                    .asInt();
            if (status != 407) {
                statuses.add(status);
                continue;
            }
            byte[] credentials = String.join("\0", "", user, password).getBytes(StandardCharsets.UTF_8);
            socket.sendMessage(
                    """
                    {"requestId": "%s", "op": "authentication", "args": {"sasl": "%s"}}""".formatted(UUID.randomUUID(), Base64.getEncoder().encodeToString(credentials))
                            .getBytes(StandardCharsets.UTF_8));
        }
        return statuses;
    }

    /** Commits, and returns the count of the vertices that the session has stored. */
    private static int commitAndCountVertices(BlockingWebSocket socket, String sessionId) throws Exception {
        sendBytecode(socket, sessionId, "\"source\": [[\"tx\", \"commit\"]]");
        readStatuses(socket, 1, "write", PASSWORD);
        String script = "g.V().hasLabel('%s').count()".formatted(sessionId);
        return HttpProbe.JSON
                .readTree(https.postScript(script, createAuthorizationHeader("read", PASSWORD))
                        .body())
                .at("/result/data/@value/0/@value")
                .asInt(-1);
    }

    @Test
    void commitsEveryWriteThatWaitedForTheLogin() throws Exception {
        try (BlockingWebSocket socket = openWebSocket()) {
            for (int index = 0; index < 300; index++) {
                sendWrite(socket, "pipelined", 0);
            }
            boolean hasFailure = readStatuses(socket, 300, "write", PASSWORD).contains(596);

            // A loaded server may refuse some of them.
            assertThat(commitAndCountVertices(socket, "pipelined")).isEqualTo(hasFailure ? 0 : 300);
        }
    }

    @ParameterizedTest
    @CsvSource({"5000000, " + PASSWORD + ", 596", "0, wrong-password, 401", "5000000, wrong-password, 401"})
    void commitsNothingAfterARefusalBeforeTheLogin(int paddingLength, String firstPassword, int expectedStatus)
            throws Exception {
        String sessionId = UUID.randomUUID().toString();
        try (BlockingWebSocket socket = openWebSocket()) {
            sendWrite(socket, sessionId, paddingLength);
            assertThat(readStatuses(socket, 1, "write", firstPassword)).containsExactly(expectedStatus);
            sendWrite(socket, sessionId, 0);
            readStatuses(socket, 1, "write", PASSWORD);
            assertThat(commitAndCountVertices(socket, sessionId)).isZero();

            sendBytecode(socket, sessionId, "\"source\": [[\"tx\", \"rollback\"]]");
            readStatuses(socket, 1, "write", PASSWORD);
            sendWrite(socket, sessionId, 0);
            assertThat(readStatuses(socket, 1, "write", PASSWORD)).containsExactly(200);
            assertThat(commitAndCountVertices(socket, sessionId)).isOne();
        }
    }

    @Test
    @Timeout(120)
    void runsNoWriteThatADemotedUserHasQueuedInASession() throws Exception {
        setRole("dan", Role.WRITE, 200);
        String[] admin = createAuthorizationHeader("admin", PASSWORD);
        String message = """
                {"requestId": "%s", "op": "eval", "args": {"gremlin": "%s", "session": "queued", "evaluationTimeout": 0}}""";
        UUID endlessId = UUID.randomUUID();
        UUID writeId = UUID.randomUUID();
        try (BlockingWebSocket socket = openWebSocket()) {
            socket.sendMessage(
                    message.formatted(UUID.randomUUID(), "g.inject(1)").getBytes(StandardCharsets.UTF_8));
            assertThat(readStatuses(socket, 1, "dan", PASSWORD)).containsExactly(200);
            socket.sendMessage(
                    message.formatted(endlessId, HttpProbe.ENDLESS_SCRIPT).getBytes(StandardCharsets.UTF_8));
            socket.sendMessage(message.formatted(writeId, "g.addV().count()").getBytes(StandardCharsets.UTF_8));
            while (!https.get("/gremlin/status", admin).body().contains(writeId.toString())) {
                Thread.sleep(20);
            }
            setRole("dan", Role.READ, 403);

            https.post("/gremlin/status", "cancelQuery=true&queryId=" + endlessId, admin);

            assertThat(readStatuses(socket, 2, "dan", PASSWORD)).containsExactlyInAnyOrder(499, 403);
        }
    }

    @Test
    void commitsNothingAfterATruncatedWriteAndTheRollbackOfAnotherSession() throws Exception {
        try (BlockingWebSocket socket = openWebSocket()) {
            sendWrite(socket, "truncated", 5_000_000);
            assertThat(readStatuses(socket, 1, "write", PASSWORD)).containsExactly(596);
            sendBytecode(socket, "unrelated", "\"source\": [[\"tx\", \"rollback\"]]");
            assertThat(readStatuses(socket, 1, "write", PASSWORD)).doesNotContain(596);
            sendWrite(socket, "truncated", 0);
            readStatuses(socket, 1, "write", PASSWORD);

            assertThat(commitAndCountVertices(socket, "truncated")).isZero();
        }
    }

    /** A hand-written client can have the user agent of a driver's runtime. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", \"processor\": \"session\""})
    void commitsNothingAfterATruncatedWriteWithoutAProcessorBeforeItsQuery(String lastMember) throws Exception {
        String sessionId = "late-processor" + lastMember.length();
        try (BlockingWebSocket socket = openWebSocket()) {
            socket.sendMessage("""
                    {"requestId": "%s", "op": "bytecode", "args": {"gremlin": {"@type": "g:Bytecode", "@value": {"step": [["inject", "%s"], ["addV"]]}}, "session": "%s"}%s}""".formatted(UUID.randomUUID(), "x".repeat(5_000_000), sessionId, lastMember)
                    .getBytes(StandardCharsets.UTF_8));
            assertThat(readStatuses(socket, 1, "write", PASSWORD)).containsExactly(596);
            sendWrite(socket, sessionId, 0);
            readStatuses(socket, 1, "write", PASSWORD);

            assertThat(commitAndCountVertices(socket, sessionId)).isZero();
        }
    }

    /** A burst of over 32,768 requests has the same effect as these pings. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitsNothingAfterAConnectionWithAWriteWasClosedBeforeItsLogin() throws Exception {
        try (BlockingWebSocket socket = openWebSocket()) {
            sendWrite(socket, "over-budget", 0);
            socket.sendPings(33);
            assertThatThrownBy(() -> {
                        while (true) {
                            socket.readFrame();
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
        try (BlockingWebSocket socket = openWebSocket()) {
            sendWrite(socket, "over-budget", 0);
            readStatuses(socket, 1, "write", PASSWORD);

            assertThat(commitAndCountVertices(socket, "over-budget")).isZero();
        }
    }

    /** The refusals outnumber those that may read their session's state at a time. */
    @Test
    void givesNoWriteOfATruncatedBurstAnUnknownOutcome() throws Exception {
        try (BlockingWebSocket socket = openWebSocket()) {
            sendWrite(socket, "burst", (4 << 20) - 1_000);
            for (int index = 0; index < 600; index++) {
                sendWrite(socket, "burst", 1_000);
            }

            assertThat(readStatuses(socket, 601, "write", PASSWORD))
                    .contains(596)
                    .doesNotContain(500);
        }
    }

    /** The Go driver reports the reason as the error of every request in progress. */
    @Test
    @Timeout(60)
    void givesTheCloseOfAChangedUserAnUnknownOutcome() throws Exception {
        setRole("eve", Role.WRITE, 200);
        try (BlockingWebSocket socket = openWebSocket()) {
            sendWrite(socket, "changed", 0);
            assertThat(readStatuses(socket, 1, "eve", PASSWORD)).containsExactly(200);
            setRole("eve", Role.READ, 403);
            sendWrite(socket, "changed", 0);

            assertThat(readStatuses(socket, 1, "eve", PASSWORD)).containsExactly(401);
            assertThat(new String(socket.readMessage(), StandardCharsets.ISO_8859_1).substring(Short.BYTES))
                    .startsWith("UNKNOWN_OUTCOME: ")
                    .doesNotContain("INVALID_REQUEST");
        }
    }

    @Test
    @Timeout(120)
    void closesAConnectionThatFloodsPingsWithoutALogin() throws Exception {
        try (BlockingWebSocket socket = openWebSocket()) {
            assertThatThrownBy(() -> {
                        for (int round = 0; round < 70; round++) {
                            socket.sendPings(1_000);
                            for (int index = 0; index < 1_000; index++) {
                                socket.readFrame();
                            }
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
        submitScript("read", PASSWORD, "g.inject(1)");
        try (BlockingWebSocket socket = openWebSocket()) {
            for (int index = 0; index < 100; index++) {
                sendBytecode(socket, "after-pings", "\"source\": [[\"tx\", \"rollback\"]]");
            }
            assertThat(readStatuses(socket, 100, "write", PASSWORD)).doesNotContain(401);
        }
    }
}
