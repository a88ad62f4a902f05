package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.P;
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
    void labelsANullAtAFilterAfterAnEarlierLabel() throws Exception {
        assertThat(http.query("g.inject(1).as('a').constant(null).limit(5).as('b')"))
                .hasToString("[null]");
    }

    @Test
    void findsAnEndpointOfMergeEByASelectedMap() throws Exception {
        http.query("g.addV().property(id, 'endpoint')");
        assertThat(
                        http.query(
                                "g.inject([[end: [(T.id): 'endpoint']]]).unfold().mergeE([(T.label): 'e', (from): Merge.outV, (to): 'endpoint']).option(Merge.outV, select('end')).outV().id()"))
                .hasToString("[\"endpoint\"]");
    }

    @Test
    void emitsTheSameMatchesOfAMergeOnBothPathsIfAWriteChangesALaterOne() throws Exception {
        String reset = "g.V('first', 'second').property('stage', 1).count()";
        String write = ".mergeV([stage: 1]).V('first', 'second').property('stage', 2).count()";
        http.query("g.addV().property(id, 'first').addV().property(id, 'second').count()");
        http.query(reset);
        String expected = http.query("g" + write).toString();
        http.query(reset);

        assertThat(http.query("g.withSideEffect('unused', 0)" + write)).hasToString(expected);
    }

    @Test
    void keepsPathsWithNullAndZeroApartInABarrierOfTheFallback() throws Exception {
        assertThat(http.query("g.withSideEffect('unused', 0).inject(null, 0).constant(1).barrier().path().unfold()"))
                .hasToString("[null,1,0,1]");
    }

    @Test
    void returnsDistinctPropertyIdsIfVertexIdAndKeyAreSwapped() throws Exception {
        http.query("g.addV().property(id, 'EUR').property('USD', 1).addV().property(id, 'USD').property('EUR', 2)");

        assertThat(cluster.connect(0).V("EUR", "USD").properties().id().toList())
                .hasSize(2)
                .doesNotHaveDuplicates();
    }
}
