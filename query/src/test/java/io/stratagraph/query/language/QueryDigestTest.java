package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceVertex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryDigestTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.V(1).property('n', 2.5f)                     | g.V(1L).property('n',2.5d).toList()
            g.V(1).property('n', 100)                      | g.with('evaluationTimeout', 5).V(1).property('n', 100.0d)
            g.mergeV(['a': 1, 'b': 2])                     | g.mergeV(['b': 2, 'a': 1])
            g.V().has('a', within(1, 2)).drop()            | g.V().has('a', within([2, 1])).drop()
            g.inject(datetime('2025-01-01T01:00:00+01:00')) | g.inject(datetime('2025-01-01T00:00:00Z'))
            g.addV().property('a', UUID())                 | g.addV().property('a', UUID())
            g.addV().property('a', [UUID(), datetime()])   | g.with('evaluationTimeout', 5).addV().property('a', [UUID(), datetime()])
            g.V(1).addE('a').to(g.V(2).next())             | g.with('batchSize', 5).V(1).addE('a').to(g.with('batchSize', 5).V(2L).next())
            g.addV().property('a', g.V(1).id().next())     | g.addV().property('a', g.V(1).id().next())
            """)
    void matchesTheSameWrite(String first, String second) {
        assertThat(computeFingerprints(first)).containsAnyElementsOf(computeFingerprints(second));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.V(1).drop()                              | g.V('1').drop()
            g.V(9007199254740992L).drop()              | g.V(9007199254740993L).drop()
            g.addV().property('ab', 'c')               | g.addV().property('a', 'bc')
            g.addV().property(id, 1)                   | g.addV().property('id', 1)
            g.addV().property('a', true)               | g.addV().property('a', 'true')
            g.addV().property('a', [1, 2])             | g.addV().property('a', [2, 1])
            g.mergeV(['a': 1, 'b': 2])                 | g.mergeV(['a': 2, 'b': 1])
            g.V().has('a', gt(1)).drop()               | g.V().has('a', lt(1)).drop()
            g.V().has('a', not(gt(1))).drop()          | g.V().has('a', not(lt(1))).drop()
            g.V().has('a', between(1, 2)).drop()       | g.V().has('a', between(1, 3)).drop()
            g.V().has('a', regex('x')).drop()          | g.V().has('a', notRegex('x')).drop()
            g.V(1).addE('a').to(V(2))                  | g.V(1).addE('a').to(V(3))
            g.addV().iterate(); g.addV()               | g.addV('a').iterate(); g.addV()
            g.addV().property('a', UUID())             | g.addV().property('a', datetime())
            g.addV('a').property('a', UUID())          | g.addV('b').property('a', UUID())
            g.V().property('a', 1).next()              | g.V().property('a', 1)
            g.addV().property('a', g.V(1).id().next()) | g.addV().property('a', g.V(2).id().next())
            g.withStrategies(SeedStrategy(seed: 1)).V() | g.withStrategies(SeedStrategy(seed: 2)).V()
            """)
    void distinguishesDifferentWrites(String first, String second) {
        assertThat(computeFingerprints(first)).doesNotContainAnyElementsOf(computeFingerprints(second));
    }

    @Test
    void matchesBytecodeWithAScriptAndItsBindings() {
        List<String> expected = Query.fromBytecode(EmptyGraph.instance()
                        .traversal()
                        .V()
                        .has("at", P.gt(Date.from(Instant.EPOCH)))
                        .property("data", ByteBuffer.wrap(new byte[] {1}))
                        .asAdmin()
                        .getBytecode())
                .computeFingerprints();
        String script = "g.V().has('at', gt(datetime('1970-01-01T00:00:00Z'))).property('data', data)";

        assertThat(Query.fromScript(script, Map.of("data", ByteBuffer.wrap(new byte[] {1})))
                        .computeFingerprints())
                .containsAnyElementsOf(expected);
        assertThat(Query.fromScript(script, Map.of("data", ByteBuffer.wrap(new byte[] {2})))
                        .computeFingerprints())
                .doesNotContainAnyElementsOf(expected);
    }

    /** A failure means that resends of writes stored by an earlier release would be refused. */
    @Test
    void keepsTheStoredEncoding() {
        assertThat(
                        computeFingerprints(
                                "g.V().has('n', within(1, 2.5d)).limit(1).addE('paid').to(mergeV([(T.id): 'b'])).property('at', datetime('2025-01-01T00:00:00Z')).iterate()"))
                .containsExactly("tqR+Ye6bSqVS6myPtRuo1Q", "hZd296u67H5z2PPRZl85LA");
    }

    /** The digests were computed by release 0.2.0, which normalizes these writes differently. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            sTbdRuAKlnVOOKSBsWj/tQ | g.V().hasId(v).drop()
            Dwr8kSyozUYdvuHzS1FLpw | g.V().not(has(T.id,within(v,2))).drop()
            QEXbwo+5iBQdb+nUQaiIVg | g.V().where(outE().order().by('t').limit(1)).order().by('s').limit(1).drop()
            3mTKeQ98O6dUR+n7QVVy5Q | g.V().local(outE().order().by('t').limit(1)).order().by('s').limit(1).drop()
            """)
    void matchesBytecodeThatThePreviousReleaseStored(String storedDigest, String script) {
        Query query = Query.fromBytecode(Query.parseTraversal(script, Map.of("v", new ReferenceVertex("s", "l"))));
        String normalized = query.getStatements().toString();

        assertThat(query.computeFingerprints()).contains(storedDigest);
        assertThat(query.getStatements()).hasToString(normalized);
    }

    private static List<String> computeFingerprints(String script) {
        return Query.fromScript(script, Map.of()).computeFingerprints();
    }
}
