package io.stratagraph.verification.cluster;

import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.addV;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.unfold;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.Futures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Races stock drivers on different front servers of a running cluster. */
@Tag("cluster")
class ConsistencyTest {
    static final String SCHEMA = """
            indexes:
              - {label: account, property: email, type: string, unique: true}
              - {label: card, property: status, type: string}
            """;

    private static final int RACING_CLIENT_COUNT = 40;

    private static TestCluster cluster;
    private static List<GraphTraversalSource> fronts;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema(SCHEMA);
        fronts = List.of(cluster.connect(0), cluster.connect(1));
    }

    @AfterAll
    static void verifyIndexAndStopCluster() throws Exception {
        try {
            cluster.runSuccessfully("index", "verify");
        } finally {
            cluster.close();
        }
    }

    @Test
    void searchOnAnotherFrontServerIsNeverStale() throws Exception {
        int clientCount = 10;
        int roundsPerClient = 1_000;
        List<Integer> completedRounds = raceClients(clientCount, client -> {
            String card = "card-" + client;
            getFront(client)
                    .addV("card")
                    .property(T.id, card)
                    .property("status", card + "/0")
                    .iterate();
            int round = 0;
            while (round < roundsPerClient) {
                String oldStatus = card + "/" + round;
                String newStatus = card + "/" + ++round;
                getFront(round).V(card).property("status", newStatus).iterate();
                GraphTraversalSource other = getFront(round + 1);
                assertThat(other.V().has("card", "status", newStatus).id().toList())
                        .containsExactly(card);
                assertThat(other.V().has("card", "status", oldStatus).id().toList())
                        .isEmpty();
            }
            return round;
        });

        assertThat(completedRounds.stream().mapToInt(Integer::intValue).sum()).isEqualTo(10_000);
    }

    @Test
    void racingAddVLeavesOneAccount() throws Exception {
        String email = "add@example.test";
        List<String> outcomes = raceClients(
                RACING_CLIENT_COUNT,
                client -> getOutcome(() -> getFront(client)
                        .addV("account")
                        .property("email", email)
                        .iterate()));

        assertThat(outcomes).containsOnly("OK", "CONSTRAINT_VIOLATION").containsOnlyOnce("OK");
        assertThat(findAccountsByScan(email)).hasSize(1);
    }

    @Test
    void racingMergeVLeavesOneAccount() throws Exception {
        String email = "merge@example.test";
        List<Object> ids = raceClients(
                RACING_CLIENT_COUNT,
                client -> getFront(client)
                        .mergeV(Map.<Object, Object>of(T.label, "account", "email", email))
                        .id()
                        .next());

        assertThat(findAccountsByScan(email)).containsExactly(ids.getFirst());
        assertThat(ids).containsOnly(ids.getFirst());
    }

    @Test
    @SuppressWarnings("unchecked")
    void racingCoalesceLeavesOneAccount() throws Exception {
        String email = "coalesce@example.test";
        List<Object> ids = raceClients(
                RACING_CLIENT_COUNT,
                client -> getFront(client)
                        .V()
                        .has("account", "email", email)
                        .fold()
                        .coalesce(unfold(), addV("account").property("email", email))
                        .id()
                        .next());

        assertThat(findAccountsByScan(email)).containsExactly(ids.getFirst());
        assertThat(ids).containsOnly(ids.getFirst());
    }

    @Test
    void requestWithDuplicateEmailsStoresNothing() {
        String email = "twice@example.test";
        String outcome = getOutcome(() -> getFront(0)
                .addV("account")
                .property(T.id, "twice-1")
                .property("email", email)
                .addV("account")
                .property(T.id, "twice-2")
                .property("email", email)
                .iterate());

        assertThat(outcome).isEqualTo("CONSTRAINT_VIOLATION");
        assertThat(getFront(1).V("twice-1", "twice-2").toList()).isEmpty();
        assertThat(getOutcome(() ->
                        getFront(1).addV("account").property("email", email).iterate()))
                .isEqualTo("OK");
    }

    @Test
    void dropRacingWithWritesLeavesNoTrace() throws Exception {
        GraphTraversalSource g = getFront(0);
        g.addV("merchant").property(T.id, "merchant").iterate();
        for (int round = 0; round < 150; round++) {
            String id = "dropped-" + round;
            g.addV("account").property(T.id, id).property("email", id + "/old").iterate();
            List<Runnable> writes = List.of(
                    () -> getFront(0).V(id).drop().iterate(),
                    () -> getFront(1).V(id).addE("paid").to(V("merchant")).iterate(),
                    () -> getFront(1).V(id).addE("refunded").from(V("merchant")).iterate(),
                    () -> getFront(1).V(id).property("email", id + "/new").iterate(),
                    () -> getFront(0).V(id).property("note", "late").iterate());

            assertThat(raceClients(writes.size(), client -> getOutcome(writes.get(client))))
                    .containsOnly("OK");

            assertThat(g.V(id).toList()).isEmpty();
            assertThat(g.V("merchant").bothE().count().next()).isZero();
            // The id and both emails are free again, and the new vertex inherits nothing.
            g.addV("account")
                    .property(T.id, id)
                    .property("email", id + "/old")
                    .addV("account")
                    .property("email", id + "/new")
                    .iterate();
            assertThat(g.V(id).bothE().count().next()).isZero();
            assertThat(g.V(id).properties().key().toList()).containsExactly("email");
        }
    }

    private static GraphTraversalSource getFront(int number) {
        return fronts.get(number % fronts.size());
    }

    /** Reads every vertex, because a look-up through the claim could never show a duplicate. */
    private static List<Object> findAccountsByScan(String email) {
        return getFront(1).V().elementMap("email").toList().stream()
                .filter(vertex -> email.equals(vertex.get("email")))
                .map(vertex -> vertex.get(T.id))
                .toList();
    }

    /** Returns {@code OK} or the error class. */
    private static String getOutcome(Runnable request) {
        try {
            request.run();
            return "OK";
        } catch (RuntimeException e) {
            String message = Futures.unwrap(e).getMessage();
            return message.substring(0, message.indexOf(':'));
        }
    }

    private static <R> List<R> raceClients(int clientCount, IntFunction<R> client) throws Exception {
        CyclicBarrier start = new CyclicBarrier(clientCount);
        try (ExecutorService threads = Executors.newFixedThreadPool(clientCount)) {
            List<Future<R>> futures = IntStream.range(0, clientCount)
                    .mapToObj(number -> threads.submit(() -> {
                        start.await();
                        return client.apply(number);
                    }))
                    .toList();
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
            return results;
        }
    }
}
