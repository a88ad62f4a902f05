package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.WebSocketProbe.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A client of {@code g.tx()} can base a write on any property that a result carries, so the commit validates them. */
@Tag("cluster")
class ReturnedElementTest {
    private static final String EXECUTOR = "g";
    private static final String FALLBACK = "g.withSideEffect('unused',0)";
    private static final String SNAPSHOT = ".with('isolation','snapshot')";

    private static TestCluster cluster;
    private static HttpProbe http;
    private static WebSocketProbe probe;

    /** The id of the session and of a wallet, which has a loop edge and an owner. The wallet and the loop have a balance. */
    private final String id = UUID.randomUUID().toString();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
        http = HttpProbe.of(cluster.getEndpoint(0));
        probe = new WebSocketProbe(cluster.getEndpoint(0), "test");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        probe.close();
        cluster.close();
    }

    @BeforeEach
    void createWallet() throws Exception {
        http.query(substituteId("""
                g.addV('$').property(id,'$').property('balance',100).as('wallet')
                 .addE('loop').to('wallet').property(id,'$').property('balance',100)
                 .addV().property(id,'$owner').addE('owns').to('wallet').count()"""));
    }

    private String substituteId(String script) {
        return script.replace("$", id);
    }

    /** Runs {@code scripts} in a transaction, then {@code concurrentScript} outside it, and returns the outcome of the commit. */
    private String commitAfter(String concurrentScript, String... scripts) throws Exception {
        for (String script : scripts) {
            assertThat(probe.submit(id, substituteId("g.tx().begin();" + script)))
                    .as(script)
                    .isEqualTo(OK);
        }
        http.query(substituteId(concurrentScript));
        return probe.submit(id, "g.tx().commit()");
    }

    @CartesianTest
    void losesNoUpdateOfAReturnedVertex(
            @Values(strings = {EXECUTOR, FALLBACK, EXECUTOR + SNAPSHOT, FALLBACK + SNAPSHOT}) String source,
            @Values(
                            strings = {
                                "V('$')",
                                "V('$').next()",
                                "V().hasLabel('$')",
                                "V('$owner').out()",
                                "V('$owner').out().path()",
                                "V('$owner').out().tree()",
                                "V('$owner').outE().subgraph('s').cap('s')",
                                "V('$').fold()",
                                "V('$').aggregate('x').cap('x')",
                                "V('$').project('wallet')",
                                "V('$').groupCount().unfold()",
                                "V('$').properties()",
                                "V('$').propertyMap()",
                                "V('$').property('seen',true)",
                                "mergeV([(T.id):'$'])"
                            })
                    String read)
            throws Exception {
        assertThat(commitAfter(
                        "g.V('$').property('balance',20)",
                        source + "." + read,
                        source + ".V('$').property('balance',20).iterate()"))
                .startsWith("RETRYABLE: ");
    }

    @CartesianTest
    void losesNoUpdateOfAReturnedEdge(
            @Values(strings = {EXECUTOR, FALLBACK, EXECUTOR + SNAPSHOT, FALLBACK + SNAPSHOT}) String source,
            @Values(strings = {"E('$')", "V('$').outE()"}) String read)
            throws Exception {
        assertThat(commitAfter(
                        "g.E('$').property('balance',20)",
                        source + "." + read,
                        source + "." + read + ".property('balance',20).iterate()"))
                .startsWith("RETRYABLE: ");
    }

    @CartesianTest
    void admitsNoWriteSkewThroughAReturnedEdge(
            @Values(strings = {EXECUTOR, FALLBACK}) String source,
            @Values(
                            strings = {
                                "E('$')",
                                "E().hasLabel('loop').hasId('$')",
                                "V('$').outE().limit(1)",
                                "V('$').inE('loop').properties()",
                                "V('$').outE().fold()",
                                "mergeE([(T.label):'loop',(from):'$',(to):'$'])"
                            })
                    String read)
            throws Exception {
        assertThat(commitAfter("g.E('$').property('balance',20)", source + "." + read, "g.addV()"))
                .startsWith("RETRYABLE: ");
    }

    @CartesianTest
    void admitsNoWriteSkewThroughAKeyThatAReturnedVertexLacks(@Values(strings = {EXECUTOR, FALLBACK}) String source)
            throws Exception {
        assertThat(commitAfter("g.V('$').property('frozen',true)", source + ".V('$')", "g.addV()"))
                .startsWith("RETRYABLE: ");
    }

    @CartesianTest
    void validatesNoPropertyThatIsNotReturned(
            @Values(strings = {EXECUTOR, FALLBACK}) String source,
            @Values(
                            strings = {
                                "V('$').property('seen',true).iterate()",
                                "with('materializeProperties','tokens').V('$').property('seen',true)",
                                "V('$owner').addE('likes').to(V('$'))",
                                "V('$').property('balance',50)"
                            })
                    String write)
            throws Exception {
        assertThat(commitAfter("g.V('$').property('balance',20)", source + "." + write))
                .isEqualTo(OK);
    }

    @CartesianTest
    void doesNotValidateThePropertiesOfAReturnedVertexOutsideATransaction(
            @Values(strings = {EXECUTOR, FALLBACK}) String source) throws Exception {
        String retryCount = readRetryCount();
        List<Callable<?>> writes = IntStream.range(0, 100)
                .<Callable<?>>mapToObj(
                        index -> () -> http.query("%s.V('%s').property('key%d',1)".formatted(source, id, index)))
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            for (Future<?> write : writes.stream().map(threads::submit).toList()) {
                write.get();
            }
        }

        assertThat(readRetryCount()).isEqualTo(retryCount);
    }

    private static String readRetryCount() throws Exception {
        return HttpProbe.of(cluster.getCluster().getNode("front1").toAdminAddress())
                .get("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith("stratagraph_front_transaction_retries_total"))
                .reduce(String::concat)
                .orElseThrow();
    }
}
