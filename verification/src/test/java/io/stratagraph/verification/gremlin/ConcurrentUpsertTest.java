package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.driver.ResultSet;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races the spellings of get-or-create through two front servers. In a script, KEY and VALUE are placeholders. */
@Tag("cluster")
class ConcurrentUpsertTest {
    private static final int CLIENT_COUNT = 16;
    private static final AtomicInteger NEXT_VALUE = new AtomicInteger(1);

    private static TestCluster cluster;
    private static List<Client> clients;
    private static GraphTraversalSource g;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("""
                indexes:
                  - {label: card, property: indexed, type: long}
                  - {label: card, property: unique, type: long, unique: true}
                """);
        clients = List.of(
                cluster.openDriver(0).connect().init(),
                cluster.openDriver(1).connect().init());
        g = cluster.connect(0);
        g.addV().property(T.id, "a").addV().property(T.id, "b").iterate();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mergeV([(T.label): 'card', KEY: VALUE])",
                "mergeV([KEY: VALUE]).option(Merge.onCreate, [(T.label): 'card']).option(Merge.onMatch, ['seen': true])",
                "mergeV([(T.label): 'card', KEY: VALUE, 'tags': ['x']])",
                "mergeV([(T.id): 'cardVALUE']).option(Merge.onCreate, [(T.label): 'card', KEY: VALUE])",
                "inject([[(T.label): 'card', KEY: -VALUE], [(T.label): 'card', KEY: VALUE]]).unfold().mergeV()",
                "V().has('card', KEY, VALUE).fold().coalesce(unfold(), addV('card').property(KEY, VALUE))",
                "V().has(KEY, VALUE).fold().coalesce(unfold(), addV('card')).property(KEY, VALUE)",
                "V('cardVALUE').fold().coalesce(unfold(), addV('card').property(T.id, 'cardVALUE').property(KEY, VALUE))",
                "inject(0).coalesce(V().has('card', KEY, VALUE).limit(1), addV('card').property(KEY, VALUE))",
                "inject(0).not(V().has('card', KEY, within(VALUE, 0))).addV('card').property(KEY, VALUE)",
                "inject(0).choose(V().has('card', KEY, VALUE), constant(0), addV('card').property(KEY, VALUE))",
                "V().has('card', KEY, VALUE).count().is(0).addV('card').property(KEY, VALUE)",
                "V().has('card', KEY, gte(VALUE)).fold().coalesce(unfold(), addV('card').property(KEY, VALUE))",
                "V().hasLabel('card').where(values(KEY).is(VALUE)).fold().coalesce(unfold(), addV('card').property(KEY, VALUE))",
                "V('a').coalesce(out('owns').has(KEY, VALUE), addE('owns').to(addV('card').property(KEY, VALUE)))"
            })
    void concurrentUpsertsLeaveOneVertex(String steps) {
        for (String key : List.of("'indexed'", "'unindexed'", "'unique'")) {
            assertOneElementAfterRace(steps.replace("KEY", key), "V().has('card', %s, VALUE)".formatted(key));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mergeE([(T.label): 'paid', (Direction.OUT): 'a', (Direction.IN): 'b', 'number': VALUE])",
                "mergeE([(T.label): 'paid', (Direction.OUT): 'a', 'number': VALUE]).option(Merge.onCreate, [(Direction.IN): 'b'])",
                "mergeE([(T.label): 'paid', (Direction.IN): 'b', 'number': VALUE]).option(Merge.onCreate, [(Direction.OUT): 'a'])",
                "mergeE([(T.label): 'paid', 'number': VALUE]).option(Merge.onCreate, [(Direction.OUT): 'a', (Direction.IN): 'b'])",
                "mergeE([(T.id): 'edgeVALUE', (T.label): 'paid', (Direction.OUT): 'a', (Direction.IN): 'b', 'number': VALUE])",
                "V('a').coalesce(outE('paid').has('number', VALUE), addE('paid').to(V('b')).property('number', VALUE))",
                "V('a').as('a').V('b').coalesce(inE('paid').has('number', VALUE).where(outV().as('a')), addE('paid').from('a').property('number', VALUE))",
                "E().has('paid', 'number', VALUE).fold().coalesce(unfold(), addE('paid').from(V('a')).to(V('b')).property('number', VALUE))"
            })
    void concurrentUpsertsLeaveOneEdge(String steps) {
        assertOneElementAfterRace(steps, "V('a').outE('paid').has('number', VALUE)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"indexed", "unindexed"})
    void secondOfTwoOverlappingTransactionsFails(String key) {
        int merged = NEXT_VALUE.getAndIncrement();
        assertSecondCommitFails(
                inside -> inside.mergeV(Map.of(T.label, "card", key, merged)).iterate());

        int added = NEXT_VALUE.getAndIncrement();
        assertSecondCommitFails(inside -> {
            assertThat(inside.V().has("card", key, added).hasNext()).isFalse();
            inside.addV("card").property(key, added).iterate();
        });

        int missing = NEXT_VALUE.getAndIncrement();
        assertSecondCommitFails(inside -> {
            assertThat(inside.V().has("card", key, P.within(added, missing)).toList())
                    .hasSize(1);
            inside.addV("card").property(key, missing).iterate();
        });
    }

    @Test
    void upsertsOfDifferentValuesDoNotConflict() {
        runTwoTransactions(inside -> inside.mergeV(
                                Map.of(T.label, "card", "region", "eu", "indexed", NEXT_VALUE.getAndIncrement()))
                        .iterate())
                .forEach(Transaction::commit);

        assertThat(g.V().has("card", "region", "eu").count().next()).isEqualTo(2);
    }

    @Test
    void countsBetweenWritesDoNotConflict() {
        runTwoTransactions(inside -> {
                    inside.addV("counted").iterate();
                    assertThat(inside.V().hasLabel("counted").count().next()).isOne();
                    inside.addV("counted").iterate();
                })
                .forEach(Transaction::commit);

        assertThat(g.V().hasLabel("counted").count().next()).isEqualTo(4);
    }

    /** Races {@code steps} twice; {@code withSideEffect()} selects the fallback. */
    private static void assertOneElementAfterRace(String steps, String searchSteps) {
        for (String source : List.of("g.", "g.withSideEffect('unused', 0).")) {
            String value = String.valueOf(NEXT_VALUE.getAndIncrement());
            String script = source + steps.replace("VALUE", value);

            IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index -> submitScript(index, script))
                    .toList()
                    .forEach(CompletableFuture::join);

            assertThat(submitScript(0, "g." + searchSteps.replace("VALUE", value))
                            .join())
                    .as(script)
                    .hasSize(1);
        }
    }

    private static CompletableFuture<List<Result>> submitScript(int clientIndex, String script) {
        return clients.get(clientIndex % clients.size()).submitAsync(script).thenCompose(ResultSet::all);
    }

    private static void assertSecondCommitFails(Consumer<GraphTraversalSource> body) {
        List<Transaction> transactions = runTwoTransactions(body);

        transactions.getFirst().commit();

        assertRefused(596, transactions.getLast()::commit).startsWith("RETRYABLE: ");
        transactions.getLast().rollback();
    }

    private static List<Transaction> runTwoTransactions(Consumer<GraphTraversalSource> body) {
        List<Transaction> transactions = List.of(g.tx(), g.tx());
        transactions.forEach(transaction -> body.accept(transaction.begin()));
        return transactions;
    }
}
