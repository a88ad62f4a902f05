package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static io.stratagraph.verification.gremlin.WebSocketProbe.OK;
import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code g.tx()} through the Java driver, and in the request sequences of the other stock drivers. {@code observer} is connected to another front server. */
@Tag("cluster")
class TransactionSessionTest {
    private static final String PYTHON = "NotAvailable Gremlin-Python.3.8.3 3.11.14 Linux.6.1 x86_64";
    private static final String DOTNET = "app gremlin-dotnet.3.8.3 10.0.12 Unix.6.1 X64";
    private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
    private static final Bytecode COMMIT = GraphOp.TX_COMMIT.getBytecode();
    private static final Bytecode ROLLBACK = GraphOp.TX_ROLLBACK.getBytecode();

    /** {@code withSideEffect()} selects the fallback. */
    private static final List<String> SOURCES = List.of("g.", "g.withSideEffect('unused', 0).");

    private static TestCluster cluster;
    private static GraphTraversalSource g;
    private static GraphTraversalSource observer;

    private final String sessionId = UUID.randomUUID().toString();
    private final List<WebSocketProbe> probes = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(
                directory,
                new ClusterLayout(
                        2,
                        ClusterShape.of(3, 2, 3),
                        TestCluster.findFreeBasePort(),
                        4_000L << 20,
                        List.of("--lanes=3")));
        cluster.applySchema("indexes: [{label: card, property: status, type: string}]");
        g = cluster.connect(0);
        observer = cluster.connect(1);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @AfterEach
    void closeProbes() {
        probes.forEach(WebSocketProbe::close);
    }

    private WebSocketProbe openProbe(int frontIndex, String userAgent) {
        probes.add(new WebSocketProbe(cluster.getEndpoint(frontIndex), userAgent));
        return probes.getLast();
    }

    private WebSocketProbe openConflictingTransaction(String userAgent) throws Exception {
        Object counter = g.addV().property("n", 0).id().next();
        WebSocketProbe probe = openProbe(0, userAgent);
        assertThat(probe.submit(
                        sessionId,
                        g.V(counter).has("n", 0).property("n", 1).asAdmin().getBytecode()))
                .isEqualTo(OK);
        observer.V(counter).property("n", 2).iterate();
        return probe;
    }

    private Bytecode createWrite(int number) {
        return g.addV(sessionId).property("number", number).asAdmin().getBytecode();
    }

    private List<Object> readWrittenNumbers() {
        return observer.V().hasLabel(sessionId).values("number").toList();
    }

    @Test
    void showsWritesToOthersOnlyAfterCommit() {
        Transaction transaction = g.tx();
        GraphTraversalSource inside = transaction.begin();
        inside.addV().property(T.id, "committed").iterate();
        inside.V("committed").property("n", 1).iterate();
        assertThat(inside.V("committed").values("n").next()).isEqualTo(1);
        assertThat(observer.V("committed").hasNext()).isFalse();
        transaction.commit();
        assertThat(observer.V("committed").values("n").next()).isEqualTo(1);
    }

    @Test
    void discardsWritesOnRollback() {
        Transaction transaction = g.tx();
        transaction
                .begin(GraphTraversalSource.class)
                .addV()
                .property(T.id, "discarded")
                .iterate();
        transaction.rollback();
        assertThat(observer.V("discarded").hasNext()).isFalse();
    }

    @Test
    void failsCommitOnlyIfAPropertyThatItReadHasChanged() {
        g.addV()
                .property(T.id, "counter")
                .property("read", 0)
                .property("written", 0)
                .iterate();
        Transaction blind = g.tx();
        blind.begin(GraphTraversalSource.class)
                .V("counter")
                .has("read", 0)
                .property("written", 1)
                .iterate();
        observer.V("counter").property("written", 2).iterate();
        blind.commit();

        Transaction stale = g.tx();
        stale.begin(GraphTraversalSource.class)
                .V("counter")
                .has("read", 0)
                .property("written", 3)
                .iterate();
        observer.V("counter").property("read", 1).iterate();
        assertRefused(596, stale::commit).startsWith("RETRYABLE: ");
        assertRefused(596, stale::commit);
        stale.rollback();
        assertThat(observer.V("counter").values("written").next()).isNotEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"serializable, 5, true", "serializable, 15, false", "serializable, 25, true", "snapshot, 15, true"})
    void validatesOnlyTheEdgesThatTheIsolationAndTheWindowRequire(
            String isolation, int concurrentTime, boolean commits) {
        Object seller = g.addV()
                .as("v")
                .addE("sold")
                .to("v")
                .property("time", 10)
                .inV()
                .id()
                .next();
        Transaction transaction = g.tx();
        transaction
                .begin(GraphTraversalSource.class)
                .with("isolation", isolation)
                .V(seller)
                .inE("sold")
                .has("time", P.lt(20))
                .order()
                .by("time", Order.desc)
                .limit(1)
                .inV()
                .property("checked", true)
                .iterate();

        observer.V(seller)
                .as("v")
                .addE("sold")
                .to("v")
                .property("time", concurrentTime)
                .iterate();

        if (commits) {
            transaction.commit();
        } else {
            assertRefused(596, transaction::commit).startsWith("RETRYABLE: ");
        }
        assertThat(observer.V(seller).has("checked").hasNext()).isEqualTo(commits);
    }

    @Test
    void snapshotIsolationValidatesOnlyReadsThatTheTransactionAlsoWrites() {
        Object id = g.addV().property("read", 0).id().next();
        Map<Object, Object> edge = Map.of(T.label, "owns", Direction.OUT, id, Direction.IN, id);
        List<Transaction> transactions = List.of(g.tx(), g.tx(), g.tx());
        List<GraphTraversalSource> sources = transactions.stream()
                .map(transaction ->
                        transaction.begin(GraphTraversalSource.class).with("isolation", "snapshot"))
                .toList();
        sources.get(0).V(id).has("read", 0).property("written", 1).iterate();
        sources.get(1).V(id).has("read", 0).property("read", 2).iterate();
        sources.get(2).mergeE(edge).iterate();

        observer.V(id).property("read", 1).mergeE(edge).iterate();

        transactions.get(0).commit();
        assertRefused(596, transactions.get(1)::commit);
        assertRefused(596, transactions.get(2)::commit);
        assertThat(observer.V(id).values("read", "written").toList()).containsExactly(1, 1);
        assertThat(observer.V(id).outE().count().next()).isEqualTo(1);
    }

    @Test
    void refusesCommitAfterAFailedRequest() {
        Transaction transaction = g.tx();
        GraphTraversalSource inside = transaction.begin();
        assertRefused(595, () -> inside.addV().property(T.id, "partial").fail().iterate());
        assertRefused(499, transaction::commit).contains("rollback()");
        transaction.rollback();
        assertThat(observer.V("partial").hasNext()).isFalse();
    }

    @Test
    void failsASearchWhoseResultHasChanged() {
        Transaction transaction = g.tx();
        GraphTraversalSource inside = transaction.begin();
        assertThat(inside.V().has("card", "status", "flagged").toList()).isEmpty();
        observer.addV("card").property("status", "flagged").iterate();
        assertRefused(596, () -> inside.V().has("card", "status", "flagged").toList());
        transaction.rollback();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "V().hasLabel('%s').has('note', containing('fraud'))",
                "V().hasLabel('%s').or(has('note', 'fraud'), has('blocked', true))",
                "V().hasLabel('%s').not(has('note', 'clean'))",
                "V().hasLabel('%s').hasNot('cleared')",
                "V().has('%s', 'kind', 1).order().by('note', desc).limit(1)",
                "V().hasLabel('%s-new').has('note', containing('fraud'))",
                "E().hasLabel('%s').has('note', 'fraud')",
                "E().hasLabel('%s').has('note', containing('fraud'))"
            })
    void failsASearchWhoseLaterStepsTestAChangedElement(String search) throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        for (String source : SOURCES) {
            String label = UUID.randomUUID().toString();
            Object id = observer.addV(label)
                    .property("kind", 1)
                    .property("note", "clean")
                    .property("cleared", true)
                    .as("v")
                    .addE(label)
                    .to("v")
                    .property("note", "clean")
                    .inV()
                    .id()
                    .next();
            assertThat(probe.submit(label, "g.tx().begin(); g.V(0)")).isEqualTo(OK);
            observer.V(id)
                    .property("note", "fraud")
                    .property("cleared", null)
                    .outE()
                    .property("note", "fraud")
                    .addV(label + "-new")
                    .property("note", "fraud")
                    .iterate();

            assertThat(probe.submit(label, source + search.formatted(label) + ".id()"))
                    .as(source)
                    .startsWith("RETRYABLE: The result of a search has changed");
        }
    }

    @Test
    void acceptsASearchWhoseHitsChangedOnlyInKeysThatItDoesNotRead() throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        Object id = observer.addV(sessionId).property("note", "clean").id().next();
        assertThat(probe.submit(sessionId, "g.tx().begin(); g.V(%dL).valueMap()".formatted((Long) id)))
                .isEqualTo(OK);
        observer.V(id).property("seen", true).iterate();

        for (String source : SOURCES) {
            String search = "V().hasLabel('%s').has('note', containing('ea')).id()".formatted(sessionId);
            assertThat(probe.submit(sessionId, source + search)).isEqualTo(OK);
        }
        assertThat(probe.submit(sessionId, "g.V(%dL).values('seen').count()".formatted((Long) id)))
                .isEqualTo(OK);
    }

    @Test
    void refusesToContinueATransactionOnAnotherConnection() {
        Client first = cluster.openDriver(0).connect("moved-session");
        traversal()
                .with(DriverRemoteConnection.using(first, "g"))
                .addV()
                .property(T.id, "first-half")
                .iterate();
        // This is what a driver does when its load balancer hands it another front server.
        Client second = cluster.openDriver(1).connect("moved-session");
        GraphTraversalSource continued = traversal().with(DriverRemoteConnection.using(second, "g"));
        assertRefused(596, () -> continued.addV().property(T.id, "second-half").iterate())
                .contains("connection was lost");
        assertRefused(
                596,
                () -> second.alias("g")
                        .submit(GraphOp.TX_COMMIT.getBytecode())
                        .all()
                        .join());
        assertThat(observer.V("first-half", "second-half").toList()).isEmpty();
    }

    @Test
    void commitsEachScriptOfASessionUntilItBeginsATransaction() {
        Client session = cluster.openDriver(0).connect("script-session");
        session.submit("g.addV().property(id, 'alone')").all().join();
        assertThat(observer.V("alone").hasNext()).isTrue();
        session.submit("g.tx().begin()").all().join();
        session.submit("g.addV().property(id, 'inside')").all().join();
        assertThat(observer.V("inside").hasNext()).isFalse();
        session.submit("g.tx().commit()").all().join();
        assertThat(observer.V("inside").hasNext()).isTrue();
    }

    @Test
    void refusesToRollBackAScriptThatCommittedByItself() {
        Client session = cluster.openDriver(0).connect("unbegun-session");
        session.submit("g.addV()").all().join();
        assertRefused(499, () -> session.submit("g.tx().rollback()").all().join())
                .contains("g.tx().begin()");
        assertThat(session.submit("g.tx().rollback()").all().join()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        PYTHON + ", unmatched: RETRYABLE: .*, unreadable: .*RETRYABLE: .*",
        "Python/3.11 aiohttp/3.13.2, unmatched: RETRYABLE: .*, unreadable: .*RETRYABLE: .*",
        "unidentified, RETRYABLE: .*, closed",
        "app Gremlin-Go.3.7.4 go1.26.3 linux.NotAvailable amd64, RETRYABLE: .*, OK",
        "Node.js/22, RETRYABLE: .*, OK"
    })
    void failsTheCloseOfADriverThatMayIgnoreAFailedCommit(String userAgent, String expectedForCommit, String expected)
            throws Exception {
        WebSocketProbe probe = openConflictingTransaction(userAgent);
        assertThat(probe.submit(sessionId, COMMIT)).matches(expectedForCommit);
        assertThat(probe.closeSession(sessionId)).matches(expected);
        assertThat(openProbe(1, userAgent).submit(sessionId, COMMIT)).matches(expectedForCommit);
    }

    /** After a read timeout, the synchronous driver sends its close and reads the commit's error as the response to it. */
    @Test
    void makesTheErrorOfPythonsCommitUnreadableOnceItsCloseHasArrived() throws Exception {
        WebSocketProbe probe = openConflictingTransaction(PYTHON);

        probe.sendWithClose(sessionId, COMMIT);

        assertThat(probe.awaitOutcome()).matches("unreadable: .*(RETRYABLE|UNKNOWN_OUTCOME): .*");
    }

    @Test
    void answersPythonsCloseAfterACommitARollbackOrNeither() throws Exception {
        List<Bytecode> endings = List.of(COMMIT, ROLLBACK, createWrite(-1));
        for (int index = 0; index < endings.size(); index++) {
            WebSocketProbe probe = openProbe(0, PYTHON);
            assertThat(probe.submit(sessionId + index, createWrite(index))).isEqualTo(OK);
            assertThat(probe.submit(sessionId + index, endings.get(index))).isEqualTo(OK);
            assertThat(probe.closeSession(sessionId + index)).isEqualTo(OK);
        }
        assertThat(readWrittenNumbers()).containsExactly(0);
    }

    @Test
    void failsOneHttpCloseAfterACommitThatFailedOnAnotherConnection() throws Exception {
        String committedId = sessionId + "committed";
        assertThat(postMessage(0, committedId, createWrite(1))).isEqualTo(OK);
        assertThat(postMessage(0, committedId, COMMIT)).isEqualTo(OK);
        assertThat(postMessage(0, committedId, null)).isEqualTo(OK);
        assertThat(postMessage(0, sessionId, createWrite(2))).isEqualTo(OK);
        assertThat(postMessage(1, sessionId, COMMIT)).contains("RETRYABLE: ");
        assertThat(postMessage(0, sessionId, null)).matches("unreadable: .*RETRYABLE: .*");
        assertThat(postMessage(0, sessionId, null)).isEqualTo(OK);
        assertThat(readWrittenNumbers()).containsExactly(1);
    }

    /** The failed commit may be a resend of the stored one, so neither error is retryable. */
    @Test
    void failsOneHttpCloseAfterAFailedCommitThatFollowsAStoredOne() throws Exception {
        assertThat(postMessage(0, sessionId, createWrite(1))).isEqualTo(OK);
        assertThat(postMessage(0, sessionId, COMMIT)).isEqualTo(OK);
        assertThat(postMessage(0, sessionId, null)).isEqualTo(OK);
        assertThat(postMessage(0, sessionId, createWrite(2))).isEqualTo(OK);
        assertThat(postMessage(1, sessionId, COMMIT)).contains("UNKNOWN_OUTCOME: ");
        assertThat(postMessage(0, sessionId, null)).matches("unreadable: .*UNKNOWN_OUTCOME: .*");
        assertThat(postMessage(0, sessionId, null)).isEqualTo(OK);
        assertThat(readWrittenNumbers()).containsExactly(1);
    }

    private static String postMessage(int frontIndex, String sessionId, Bytecode bytecode) throws Exception {
        String mimeType = "application/vnd.graphbinary-v1.0";
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + cluster.getEndpoint(frontIndex)))
                .version(HttpClient.Version.HTTP_1_1)
                .headers("Content-Type", mimeType, "Accept", mimeType, "User-Agent", PYTHON)
                .POST(HttpRequest.BodyPublishers.ofByteArray(WebSocketProbe.encodeRequest(sessionId, bytecode)))
                .build();
        HttpResponse<byte[]> response = HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofByteArray());
        return response.statusCode() == 200
                ? WebSocketProbe.describeResponse(Unpooled.wrappedBuffer(response.body()))
                : new String(response.body(), StandardCharsets.UTF_8);
    }

    /** The .NET driver rotates through its pool for each request, and closes no session. */
    @Test
    void commitsManyOpenTransactionsThatShareAPoolOfConnections() throws Exception {
        List<WebSocketProbe> pool = List.of(openProbe(0, DOTNET), openProbe(0, DOTNET));
        int transactionCount = 150;
        for (int step = 0; step < 3; step++) {
            for (int index = 0; index < transactionCount; index++) {
                WebSocketProbe probe = pool.get((index + step) % pool.size());
                assertThat(probe.submit(sessionId + index, step < 2 ? createWrite(index) : COMMIT))
                        .isEqualTo(OK);
            }
        }
        assertThat(readWrittenNumbers()).hasSize(2 * transactionCount);
    }

    /** The client goes on after errors, and reuses its session after each commit and rollback. */
    @Test
    void appliesExactlyTheAcknowledgedTransactionsOfASessionAcrossFrontServers() throws Exception {
        List<WebSocketProbe> pool = List.of(openProbe(0, DOTNET), openProbe(0, DOTNET), openProbe(1, DOTNET));
        Random random = new Random(1);
        List<Integer> expected = new ArrayList<>();
        List<Integer> uncommitted = new ArrayList<>();
        for (int number = 0; number < 400; number++) {
            WebSocketProbe probe = pool.get(random.nextInt(pool.size()));
            switch (random.nextInt(4)) {
                case 0 -> {
                    assertThat(probe.submit(sessionId, ROLLBACK)).isEqualTo(OK);
                    uncommitted.clear();
                }
                case 1 -> {
                    if (probe.submit(sessionId, COMMIT).equals(OK)) {
                        expected.addAll(uncommitted);
                        uncommitted.clear();
                    }
                }
                default -> {
                    assertThat(probe.submit(sessionId, createWrite(number))).matches("OK|RETRYABLE: .*");
                    uncommitted.add(number);
                }
            }
        }
        assertThat(readWrittenNumbers()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void neverContinuesATransactionThatIsBegunAgainAfterAReconnect() throws Exception {
        String script = "g.tx().begin(); g.addV('%s').property('number', 1)".formatted(sessionId);
        assertThat(openProbe(0, DOTNET).submit(sessionId, script)).isEqualTo(OK);
        WebSocketProbe reconnected = openProbe(0, DOTNET);
        assertThat(reconnected.submit(sessionId, script)).startsWith("RETRYABLE: ");
        assertThat(reconnected.submit(sessionId, ROLLBACK)).isEqualTo(OK);
        assertThat(reconnected.submit(sessionId, script)).isEqualTo(OK);
        assertThat(reconnected.submit(sessionId, "g.tx().commit()")).isEqualTo(OK);
        assertThat(readWrittenNumbers()).containsExactly(1);
    }

    @Test
    void reportsALostConnectionAtTheNextBegin() throws Exception {
        String script = "g.tx().begin(); g.addV('%s').property('number', %d)";
        WebSocketProbe lost = openProbe(0, DOTNET);
        assertThat(lost.submit(sessionId, script.formatted(sessionId, 1))).isEqualTo(OK);
        lost.close();
        WebSocketProbe reconnected = openProbe(0, DOTNET);
        assertThat(readWrittenNumbers()).isEmpty();

        assertThat(reconnected.submit(sessionId, script.formatted(sessionId, 2)))
                .startsWith("RETRYABLE: ");
        assertThat(reconnected.submit(sessionId, ROLLBACK)).isEqualTo(OK);
        assertThat(reconnected.submit(sessionId, script.formatted(sessionId, 3) + "; g.tx().commit()"))
                .isEqualTo(OK);
        assertThat(readWrittenNumbers()).containsExactly(3);
    }

    /** The client gave up on the request to {@code delayed} before its rollback, and does not read that error. */
    @Test
    void reportsALateAbortByAnotherFrontServerAtTheNextBegin() throws Exception {
        String script = "g.tx().begin(); g.addV('%s').property('number', %d)";
        WebSocketProbe owner = openProbe(0, DOTNET);
        WebSocketProbe delayed = openProbe(1, DOTNET);
        assertThat(owner.submit(sessionId, script.formatted(sessionId, 1))).isEqualTo(OK);
        assertThat(owner.submit(sessionId, "g.tx().rollback()")).isEqualTo(OK);
        assertThat(owner.submit(sessionId, script.formatted(sessionId, 2))).isEqualTo(OK);
        assertThat(delayed.submit(sessionId, "g.inject(1)")).startsWith("RETRYABLE: ");

        assertThat(owner.submit(sessionId, script.formatted(sessionId, 3))).startsWith("RETRYABLE: ");
        assertThat(owner.submit(sessionId, ROLLBACK)).isEqualTo(OK);
        assertThat(owner.submit(sessionId, script.formatted(sessionId, 4) + "; g.tx().commit()"))
                .isEqualTo(OK);
        assertThat(readWrittenNumbers()).containsExactly(4);
    }

    @Test
    @Timeout(60)
    void endsATransactionWithAnyOfItsConnections() throws Exception {
        WebSocketProbe first = openProbe(0, DOTNET);
        WebSocketProbe second = openProbe(0, DOTNET);
        assertThat(first.submit(sessionId, createWrite(1))).isEqualTo(OK);
        first.close();
        while (second.submit(sessionId, createWrite(2)).equals(OK)) {
            Thread.sleep(10);
        }
        assertThat(second.submit(sessionId, COMMIT)).startsWith("RETRYABLE: ");
        assertThat(readWrittenNumbers()).isEmpty();
    }

    @Test
    void commitsAReadOnlyTransactionWhoseReadsHaveChanged() {
        Object vertex = g.addV().property("n", 0).id().next();
        Transaction transaction = g.tx();
        assertThat(transaction
                        .begin(GraphTraversalSource.class)
                        .V(vertex)
                        .values("n")
                        .next())
                .isEqualTo(0);
        observer.V(vertex).property("n", 1).iterate();
        transaction.commit();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.addV('%1$s').property(id, '%1$s')",
                "g.addV().as('v').addE('%1$s').to('v').property(id, '%1$s')"
            })
    void refusesTheCommitOfATakenId(String template) throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        String write = template.formatted(sessionId);
        assertThat(probe.submit(sessionId, write)).isEqualTo(WebSocketProbe.OK);
        assertThat(probe.submit(sessionId, createWrite(1))).isEqualTo(WebSocketProbe.OK);
        assertThat(probe.submit(sessionId, write)).isEqualTo(WebSocketProbe.OK);

        assertThat(probe.submit(sessionId, COMMIT)).startsWith("CONSTRAINT_VIOLATION:");
        assertThat(readWrittenNumbers()).isEmpty();
    }

    @Test
    void commitsNothingAfterARequestHasTimedOut() throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        assertThat(probe.submit(sessionId, createWrite(1))).isEqualTo(WebSocketProbe.OK);

        assertThat(
                        probe.submit(
                                sessionId,
                                "g.with('evaluationTimeout', 50).inject(1).repeat(constant(1..1000).unfold().where(math('_ + 1'))).count()"))
                .isEqualTo("RETRYABLE: the request did not finish within evaluationTimeout=50 ms");

        assertThat(probe.submit(sessionId, COMMIT)).startsWith("RETRYABLE:");
        assertThat(readWrittenNumbers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "inject(10, 10, 20).aggregate('x').cap('x').addV('%s').property('amounts', select('x'))",
                "addV('%s').sideEffect(constant([10, 10, 20]).unfold().aggregate('x')).property('amounts', select('x'))",
                "withSideEffect('x', [10, 10, 20]).addV('%s').property(single, 'amounts', select('x'))"
                        + ".constant(30).aggregate('x')"
            })
    void storesASideEffectAsItWasWhenWritten(String steps) throws Exception {
        assertThat(openProbe(0, DOTNET).submit(sessionId, "g." + steps.formatted(sessionId)))
                .isEqualTo(OK);

        assertThat(observer.V().hasLabel(sessionId).values("amounts").next()).isEqualTo(List.of(10, 10, 20));
    }

    @ParameterizedTest
    @CsvSource({"20, maxValueBytes", "40, bytes of memory in one value"})
    void refusesASideEffectWhoseRepetitionsExceedTheValueLimit(int doublingCount, String limitName) throws Exception {
        String script = "g.inject(1).repeat(union(identity(), identity()).barrier()).times(%d)".formatted(doublingCount)
                + ".aggregate('x').cap('x').addV().property('amounts', select('x')).id()";

        assertThat(openProbe(0, DOTNET).submit(sessionId, script))
                .startsWith("INVALID_REQUEST")
                .contains(limitName);
    }

    @Test
    void refusesALateRollbackAtAnotherFrontServer() throws Exception {
        WebSocketProbe first = openProbe(0, DOTNET);
        WebSocketProbe second = openProbe(1, DOTNET);
        for (int round = 0; round < 2; round++) {
            assertThat(first.submit(sessionId, "g.addV()")).isEqualTo(OK);
            assertThat(second.submit(sessionId, ROLLBACK)).startsWith("INVALID_REQUEST: nothing was rolled back");
            assertThat(first.submit(sessionId, ROLLBACK)).isEqualTo(OK);
        }
        for (String boundary : List.of("g.tx().commit()", "g.tx().begin()")) {
            assertThat(first.submit(boundary + sessionId, "g.addV()")).isEqualTo(OK);
            assertThat(second.submit(boundary + sessionId, boundary)).isEqualTo(OK);
            assertThat(first.submit(boundary + sessionId, ROLLBACK)).isEqualTo(OK);
        }
    }

    /** The requests fail in the parser, the options, the decoder and the size limit. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void commitsNothingAfterARefusedRequest(int refusingFrontIndex, boolean isFirstRequest) throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        WebSocketProbe refusing = openProbe(refusingFrontIndex, DOTNET);
        for (Traversal<?, ?> refused : List.<Traversal<?, ?>>of(
                g.V().pageRank(),
                g.with("isolation", "none").V(),
                g.inject(Runtime.class),
                g.inject("x".repeat(QueryLimits.MAX_REQUEST_BYTES)))) {
            String session = UUID.randomUUID().toString();
            if (!isFirstRequest) {
                assertThat(probe.submit(session, createWrite(1))).isEqualTo(OK);
            }
            assertThat(refusing.submit(session, refused.asAdmin().getBytecode()))
                    .startsWith("INVALID_REQUEST: ");
            assertThat(probe.submit(session, createWrite(2))).contains("the transaction has ended");
            assertThat(probe.submit(session, COMMIT)).contains("the transaction has ended");
            assertThat(probe.submit(session, ROLLBACK)).isEqualTo(OK);
            assertThat(probe.submit(session, "g.inject(1)")).isEqualTo(OK);
        }
        assertThat(readWrittenNumbers()).isEmpty();
    }

    @Test
    void continuesAfterARefusedScriptOutsideATransaction() throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        assertThat(probe.submit(sessionId, "g.V(")).startsWith("INVALID_REQUEST: ");
        assertThat(probe.submit(sessionId, "g.addV()")).isEqualTo(OK);
    }

    @Test
    void commitsNothingAfterARequestHasTimedOutAtAnotherFrontServer() throws Exception {
        WebSocketProbe first = openProbe(0, DOTNET);
        WebSocketProbe second = openProbe(1, DOTNET);
        for (int round = 0; round < 10; round++) {
            assertThat(first.submit(sessionId + round, createWrite(round))).isEqualTo(OK);
            assertThat(second.submit(sessionId + round, "g.with('evaluationTimeout', 1).addV()"))
                    .startsWith("RETRYABLE: ");
            assertThat(first.submit(sessionId + round, COMMIT)).startsWith("RETRYABLE: ");
        }
        assertThat(readWrittenNumbers()).isEmpty();
    }

    /** The client of {@code delayed} has sent both scripts before the rollback, and so before it reads any response. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void admitsNoScriptThatWasSentBeforeTheRefusalOfAnEarlierOne(boolean beginsAgain) throws Exception {
        WebSocketProbe first = openProbe(0, DOTNET);
        String write = "g.addV('%s').property('number', 1)".formatted(sessionId);
        byte[] request = WebSocketProbe.encodeRequest(sessionId, write);
        List<String> restart =
                beginsAgain ? List.of("g.tx().rollback()", "g.tx().begin()") : List.of("g.tx().rollback()");
        try (BlockingWebSocket delayed = new BlockingWebSocket(cluster.getEndpoint(0), DOTNET)) {
            assertThat(first.submit(sessionId, "g.tx().begin()")).isEqualTo(OK);
            for (int count = 0; count < 2; count++) {
                for (String script : restart) {
                    assertThat(first.submit(sessionId, script)).isEqualTo(OK);
                }
                delayed.sendMessage(request);
                BlockingWebSocket.Frame frame = delayed.readFrame();
                assertThat(WebSocketProbe.describeResponse(Unpooled.wrappedBuffer(frame.payload())))
                        .startsWith("RETRYABLE: ");
            }
            first.submit(sessionId, "g.tx().commit()");
            assertThat(readWrittenNumbers()).isEmpty();
        }
    }

    /** The .NET driver keeps its session after a rollback, and sends each request on any connection of its pool. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsNoBytecodeThatWasStillArrivingAtTheRollback(boolean retriesFirst) throws Exception {
        WebSocketProbe first = openProbe(0, DOTNET);
        try (BlockingWebSocket slow = new BlockingWebSocket(cluster.getEndpoint(0), DOTNET)) {
            // The response to the first message shows that the server has read the start of the second.
            slow.sendAllButLastByte(
                    WebSocketProbe.encodeRequest(sessionId + "other", "g.inject(1)"),
                    WebSocketProbe.encodeRequest(sessionId, createWrite(1)));
            slow.readMessage();
            assertThat(first.submit(sessionId, ROLLBACK)).isEqualTo(OK);
            if (retriesFirst) {
                assertThat(first.submit(sessionId, createWrite(2))).isEqualTo(OK);
            }
            slow.sendWithheldByte();
            slow.readMessage();
            assertThat(first.submit(sessionId, COMMIT)).startsWith("RETRYABLE: ");

            assertThat(first.submit(sessionId, ROLLBACK)).isEqualTo(OK);
            assertThat(first.submit(sessionId, createWrite(3))).isEqualTo(OK);
            assertThat(first.submit(sessionId, COMMIT)).isEqualTo(OK);
        }
        assertThat(readWrittenNumbers()).containsExactly(3);
    }

    @Test
    void commitsEachBytecodeWriteOfAManagedSession() {
        Client session = cluster.openDriver(0).connect(sessionId, true);
        traversal()
                .with(DriverRemoteConnection.using(session))
                .addV(sessionId)
                .property("number", 1)
                .iterate();

        assertThat(readWrittenNumbers()).containsExactly(1);
    }

    @Test
    void neitherDefersNorForgetsAScriptsWriteAfterABytecodeRead() throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        Bytecode read = g.V(1).asAdmin().getBytecode();
        assertThat(probe.submit(sessionId, "g.addV()")).isEqualTo(OK);
        assertThat(probe.submit(sessionId, read)).isEqualTo(OK);
        assertThat(probe.submit(sessionId, "g.addV()"))
                .startsWith("INVALID_REQUEST: the script cannot commit by itself");
        assertThat(probe.submit(sessionId, ROLLBACK)).startsWith("INVALID_REQUEST: nothing was rolled back");

        for (Object request : List.of("g.addV()", read, COMMIT, ROLLBACK, read, "g.tx().begin(); g.addV()", ROLLBACK)) {
            assertThat(probe.submit(sessionId, request)).isEqualTo(OK);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {PYTHON, "Gremlin-Javascript.3.8.1"})
    void refusesAnOptionThatTheDriverSharesWithOtherRequests(String userAgent) throws Exception {
        for (String name : List.of("idempotencyKey", "isolation")) {
            assertThat(postWriteWithOptions(userAgent, "userAgent", name).body())
                    .contains("with_('%s') must be the first option".formatted(name));
            assertThat(postWriteWithOptions(userAgent, name, "userAgent").statusCode())
                    .isEqualTo(200);
        }
    }

    /** The first request stands for one that an earlier release accepted in a form that this release refuses. */
    @Test
    void refusesOnlyTheAttemptOfAResendAndAppliesNoCorrectedOne() throws Exception {
        assertThat(postWriteWithOptions("test", "userAgent", "idempotencyKey").statusCode())
                .isEqualTo(200);
        long vertexCount = g.V().count().next();

        assertThat(postWriteWithOptions(PYTHON, "userAgent", "idempotencyKey").body())
                .contains("UNKNOWN_OUTCOME: ", "must be the first option")
                .doesNotContain("INVALID_REQUEST");
        assertThat(postWriteWithOptions(PYTHON, "idempotencyKey", "userAgent").statusCode())
                .isEqualTo(200);

        assertThat(g.V().count().next()).isEqualTo(vertexCount);
    }

    /** The refused requests stand for ones that an earlier release accepted. The parser or the options refuse them. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"gremlin\": \"g.with(\\u0027idempotencyKey\\u0027,\\n \\u0027%s\\u0027).addV().unknown()\"",
                "\"gremlin\": \"g.addV().unknown()\", \"idempotencyKey\": \"%s\"",
                "\"gremlin\": \"g.with('idempotencyKey', '%s').addV().unknown()\"",
                "\"gremlin\": \"g.with('idempotencyKey', key).with('batchSize', 0).addV()\", \"bindings\": {\"key\": \"%s\"}"
            })
    void callsARefusedRequestNotAppliedOnlyWhileItsKeyIsNotStored(String members) throws Exception {
        HttpProbe http = HttpProbe.of(cluster.getEndpoint(0));
        String refused = "{" + members.formatted(sessionId) + "}";
        assertThat(http.post("/gremlin", refused).body()).contains("INVALID_REQUEST: ");

        http.query("g.with('idempotencyKey', '%s').addV().count()".formatted(sessionId));

        assertThat(http.post("/gremlin", refused).body())
                .contains("UNKNOWN_OUTCOME: ")
                .doesNotContain("INVALID_REQUEST");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"gremlin\": \"g.addV()\", \"idempotencyKey\": \"a\", \"bindings\": {\"a\": {\"@type\": \"g:Long\", \"@value\": 1}}}",
                "{\"gremlin\": \"g.withStrategies(new OptionsStrategy(idempotencyKey: 'a')).addV().unknown()\"}"
            })
    void givesARefusedRequestWhoseKeyCannotBeReadAnUnknownOutcome(String body) throws Exception {
        assertThat(HttpProbe.of(cluster.getEndpoint(0)).post("/gremlin", body).body())
                .contains("UNKNOWN_OUTCOME: ", "idempotencyKey could not be read");
    }

    private String getOptionValue(String name) {
        return name.equals("idempotencyKey") ? sessionId : "snapshot";
    }

    /** The Java driver would not keep the order of the options. */
    private HttpResponse<String> postWriteWithOptions(String userAgent, String firstName, String secondName)
            throws Exception {
        String message = """
                {"requestId": "%s", "op": "bytecode", "args": {"gremlin": {"@type": "g:Bytecode", "@value": {
                  "source": [["withStrategies", {"@type": "g:OptionsStrategy", "@value": {"%s": "%s", "%s": "%s"}}]],
                  "step": [["addV"]]}}}}""".formatted(
                UUID.randomUUID(), firstName, getOptionValue(firstName), secondName, getOptionValue(secondName));
        return HttpProbe.of(cluster.getEndpoint(0))
                .post(
                        "/gremlin",
                        message,
                        "Content-Type",
                        "application/vnd.gremlin-v3.0+json",
                        "User-Agent",
                        userAgent);
    }

    @Test
    void refusesTheMapsThatJavaScriptSendsForASetOrALong() throws Exception {
        WebSocketProbe probe = openProbe(0, "Node.js/22");
        Map<Object, Object> longMap = Map.of("value", "9007199254740993");
        for (Traversal<?, ?> refused : List.<Traversal<?, ?>>of(
                g.V().has("name", P.without(List.of(Map.of()))),
                g.V().not(__.hasId(P.eq(longMap))),
                g.addV().property("at", longMap),
                g.addV().property(Map.of("side", Map.of("typeName", "Direction", "elementName", "IN"))),
                g.mergeV(Map.of("at", longMap)))) {
            assertThat(probe.submit(
                            UUID.randomUUID().toString(), refused.asAdmin().getBytecode()))
                    .startsWith("INVALID_REQUEST: the JavaScript driver sends");
        }
        assertThat(probe.submit(
                        sessionId,
                        g.mergeV(longMap).constant(Map.of()).asAdmin().getBytecode()))
                .isEqualTo(OK);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "project('%s').as('match').mergeV(select('match'))",
                "project('nested').project('%s').as('match').mergeV(select('match'))",
                "as('new').mergeV([(T.id): '%1$s']).property(set, '%1$s', select('new'))"
            })
    void findsTheStoredResultOfAggregateAgain(String steps) throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        for (int count = 0; count < 2; count++) {
            assertThat(probe.submit(
                            sessionId, "g.inject(1, 1, 2).aggregate('x').cap('x')." + steps.formatted(sessionId)))
                    .isEqualTo(OK);
        }

        assertThat(observer.V().values(sessionId).toList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"g.tx()\\n.begin(); g.addV()\", \"bindings\": {\"x\": NaN}",
                "\"// transfer\\ng.tx().begin(); g.addV())\""
            })
    void commitsNoScriptByItselfAfterARefusedBegin(String members) throws Exception {
        String body = "{\"gremlin\": %s, \"session\": \"%s\"}".formatted(members, sessionId);

        assertThat(HttpProbe.of(cluster.getEndpoint(0)).post("/gremlin", body).statusCode())
                .isEqualTo(400);
        assertThat(openProbe(1, DOTNET).submit(sessionId, "g.addV()")).contains("the transaction has ended");
    }

    @Test
    void commitsNothingAfterABodyWasDiscardedOnAnotherConnection() throws Exception {
        WebSocketProbe probe = openProbe(0, DOTNET);
        assertThat(probe.submit(sessionId, createWrite(1))).isEqualTo(OK);
        String body = "{\"gremlin\": \"" + " ".repeat(64 << 20) + "\", \"session\": \"" + sessionId + "\"}";

        assertThat(HttpProbe.of(cluster.getEndpoint(0)).post("/gremlin", body).statusCode())
                .isEqualTo(413);
        assertThat(probe.submit(sessionId, COMMIT)).contains("the transaction has ended");
    }

    @Test
    void continuesAManagedSessionAfterUndecodableBytecode() {
        GraphTraversalSource managed = traversal()
                .with(DriverRemoteConnection.using(cluster.openDriver(0).<Client>connect(sessionId, true)));

        assertRefused(498, () -> managed.inject(Runtime.class).toList());
        assertThat(managed.inject(1).toList()).containsExactly(1);
    }
}
