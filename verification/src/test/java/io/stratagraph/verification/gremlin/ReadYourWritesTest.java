package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.shapes.ShapeGraph;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write must correct everything that the executor or the fallback has read ahead or cached in the same request. */
@Tag("cluster")
class ReadYourWritesTest {
    /** Edges 1 to 2, 1 to 3 and 2 to 3. */
    private static final String SET_UP = """
            g.V().drop().iterate();
            g.addV('account').property(id, 1).property('email', 'a').as('1')
             .addV('account').property(id, 2).property('email', 'b').as('2')
             .addV('account').property(id, 3).property('email', 'c').as('3')
             .addE('e').from('1').to('2').property('w', 1).addE('e').from('1').to('3').property('w', 2)
             .addE('e').from('2').to('3').property('w', 3).iterate()""";

    private static TestCluster cluster;
    private static HttpProbe http;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema(ShapeGraph.SCHEMA);
        http = HttpProbe.of(cluster.getEndpoint(0));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    /** Runs {@code read}, {@code write} and {@code read} again in one request, then {@code read} in another. */
    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '"', textBlock = """
            g.V(1, 2).out().id().order() | g.V(3).drop() | [2]
            g.V(1, 2).out().count() | g.V(3).drop() | [1]
            g.V(1).outE().order().by('w').limit(1).inV().id() | g.V(2).drop() | [3]
            g.V(3).in().id().order() | g.V(3).addE('e').to(V(3)) | [1,2,3]
            g.V(1).outE().has('w', gt(1)).count() | g.V(2).inE().property('w', 9) | [2]
            g.V(1).out().hasId(2).count() | g.V(2).inE().drop() | [0]
            g.V(1).out().id().order() | g.V(2).drop().iterate(); g.addV().property(id, 2) | [3]
            g.V(1).out().values('email').order() | g.V(1).out().hasId(2).property('email', 'z') | ["c","z"]
            g.V().has('email', 'z').id() | g.V(2).property('email', 'z') | [2]
            g.union(V().has('account', 'email', 'z'), V().has('account', 'email', 'a')).id() | g.V(1).property('email', 'y').V(2).property('email', 'z') | [2]
            g.V().count() | g.inject([(label): 'account', email: 'n'], [(label): 'account', email: 'n'], [(label): 'account', email: 'a']).mergeV() | [4]
            g.E().count() | g.inject([(label): 'e', (from): 3, (to): 1], [(label): 'e', (from): 3, (to): 1], [(label): 'e', (from): 1, (to): 2]).mergeE() | [4]
            g.V().count() | g.inject('n', 'a', 'n', 'm').mergeV(project('email').merge([(label): 'account'])) | [5]
            g.V().count() | g.inject([(label): 'account', score: 1], [(label): 'account', score: 2], [(label): 'account', score: 1L]).mergeV() | [5]
            g.V().values('email').order() | g.inject('a', 'z', 'b').mergeV(project('email').merge([(label): 'account'])).where(hasId(1)).property('email', 'z') | ["b","c","z"]
            g.V().count() | g.V().addV() | [6]
            g.V(1).values('k') | g.V(1).property(list, 'k', 1).property(list, 'k', 1).property(list, 'k', 2).properties('k').limit(1).drop() | [1,2]
            """)
    void seesItsOwnWrite(String read, String write, String expected) throws Exception {
        for (String prefix : List.of("", "g.withSideEffect('selectsFallback', 0).inject(0).iterate(); ")) {
            http.query(SET_UP);
            assertThat(http.query(prefix + "%1$s.toList(); %2$s.iterate(); %1$s".formatted(read, write)))
                    .hasToString(expected);
            assertThat(http.query(read)).hasToString(expected);
        }
    }
}
