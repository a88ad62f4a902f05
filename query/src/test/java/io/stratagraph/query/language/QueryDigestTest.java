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

    /** The digests were computed by release 0.3.0. They pin the normalization too, since they are those of its result. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            b8B4ur9omw3b7LtXorKEWQ | g.V().hasId(v).drop()
            UWgCVk7mCTE7MXdLY7mdpw | g.V().not(has(T.id,within(v,2))).drop()
            +cd7JBFExZvy9kiU2uWvIg | g.V().where(outE().order().by('t').limit(1)).order().by('s').limit(1).drop()
            TC6fcsK2vvU1GmQbxBWu7g | g.V().local(outE().order().by('t').limit(1)).order().by('s').limit(1).drop()
            YDp5hboGh5c+WBr53maQNg | g.V(1).outE('paid').order().by('t',desc).range(1,3).property('n',1.50d)
            SJ1HUrzCcP6hZhTUzvAAww | g.V().hasId(1,2).hasId([3,4]).drop()
            i+IshO32ZFy5VeaGd4cLJw | g.addV('a').property(T.id,'x').property(list,'t','a','since',2020).property(set,'u',true)
            dynRpKy5RwFa3ZSYxsRcZQ | g.addV().property(['a':1,'b':'x']).property('c',UUID('00000000-0000-0000-0000-000000000001'))
            rpw7FAQIATG2IXCbbvOdNw | g.mergeV([(T.label):'a','k':1]).option(onCreate,['n':0]).option(onMatch,['n':1])
            yvQT36b2SEQceCKcdEIr6A | g.mergeE([(T.label):'p',(Direction.from):Merge.outV,(Direction.to):2]).option(Merge.outV,['k':1])
            R7H+6DZvI58O/6ASvrjckA | g.V(v).addE('p').to(v).property('at',datetime('2025-01-01T00:00:00Z'))
            0MtNd4CJ6fO11G5Hf6cN/w | g.V().has('a',gt(1).and(lt(5)).or(neq('x'))).has('b',regex('x.*')).properties('c').drop()
            LBnl9sh0KOWw9ou40WZR+g | g.V(1).as('a').coalesce(out('p').where(eq('a')),addE('p').from('a').inV()).select('a')
            6jmHM6MTh3NMTNpJToVkag | g.withSack(1).withSideEffect('s',[1,2]).V(1).repeat(out()).times(2).property('n',sack())
            p3ZriRAbhID788uDZFT0eQ | g.withStrategies(SeedStrategy(seed:1)).V().sample(1).drop()
            """)
    void matchesBytecodeThatThePreviousReleaseStored(String storedDigest, String script) {
        Query query = Query.fromBytecode(Query.parseTraversal(script, Map.of("v", new ReferenceVertex("s", "l"))));

        assertThat(query.computeFingerprints()).contains(storedDigest);
    }

    /** Only the digest of the template is equal in each run of these scripts. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            T/nSDvy1f00WrIOvF6+iIw | g.addV().property('a', UUID())
            KZ4u9IBTdLNoujDfe5Kk7g | g.V(1).addE('a').to(g.V(2).next())
            """)
    void matchesATemplateThatThePreviousReleaseStored(String storedDigest, String script) {
        assertThat(computeFingerprints(script)).contains(storedDigest);
    }

    private static List<String> computeFingerprints(String script) {
        return Query.fromScript(script, Map.of()).computeFingerprints();
    }
}
