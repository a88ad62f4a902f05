package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behavior for one of the README's known issues, and fails the build once it passes. */
@Tag("cluster")
@Timeout(120)
class KnownQueryIssuesTest {
    private static TestCluster cluster;
    private static HttpProbe http;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
        http = HttpProbe.of(cluster.getEndpoint(0));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsAListOperandOfOneItemInGraphBinary() {
        assertThat(cluster.connect(0).<Object>inject(0).is(P.eq(List.of(0))).toList())
                .isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsASecondDelayedScriptOutOfTheRetriedTransaction() throws Exception {
        try (WebSocketProbe first = new WebSocketProbe(cluster.getEndpoint(0), "test");
                WebSocketProbe delayed = new WebSocketProbe(cluster.getEndpoint(0), "test")) {
            for (String script : List.of("g.tx().begin()", "g.addV('debit')", "g.tx().rollback()", "g.tx().begin()")) {
                first.submit("session", script);
            }
            delayed.submit("session", "g.addV('fee')");
            first.submit("session", "g.tx().rollback()");
            first.submit("session", "g.tx().begin()");
            delayed.submit("session", "g.addV('credit')");
            first.submit("session", "g.tx().commit()");
        }

        assertThat(http.query("g.V().hasLabel('credit').count()")).hasToString("[0]");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void returnsDistinctPropertyIdsIfVertexIdAndKeyAreSwapped() throws Exception {
        http.query("g.addV().property(id, 'EUR').property('USD', 1).addV().property(id, 'USD').property('EUR', 2)");

        assertThat(cluster.connect(0).V("EUR", "USD").properties().id().toList())
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    /** The loop has 2^40 paths, and none reaches the write. {@code withSideEffect()} selects the fallback. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void mergesThePathsOfALoopWithASkipBeforeAWrite() throws Exception {
        http.query("g.addV().property(id, 'cycle').as('v').addE('e').to('v').outV().addE('e').to('v').count()");

        assertThat(http.query("g.with('evaluationTimeout', 2000).withSideEffect('unused', 0).V('cycle')"
                        + ".repeat(union(out(), out()).skip(1)).times(20).hasId('other').property('visit', 1).count()"))
                .hasToString("[0]");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitsASnapshotWriteOnTheFallbackWhoseEdgeFailsItsCheck() throws Exception {
        http.query("g.addV().property(id, 'seller').addV().property(id, 'buyer').count()");
        Transaction transaction = cluster.connect(0).tx();
        GraphTraversalSource g = transaction.begin();
        g.with("isolation", "snapshot")
                .withSideEffect("unused", 0)
                .V("seller")
                .not(__.inE("paid").has("status", TextP.containing("fraud")))
                .addE("paid")
                .from(__.V("buyer"))
                .property("status", "ok")
                .iterate();
        http.query("g.V('buyer').addE('paid').to(V('seller')).property('status', 'ok').count()");

        assertThatCode(transaction::commit).doesNotThrowAnyException();
    }
}
