package io.stratagraph.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which queries the executor takes, and their plans. The differential test checks their results. */
class QueryPlanTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(1).property('last_payment_at', 5).addE('paid').to(__.V(2)).property('amount', 3)",
                "g.addE('paid').from(__.V(1)).to(__.V(2)).property('amount', 3).outV().property(single, 'at', 5)",
                "g.V(1).as('a').V(2).addE('paid').from('a').select('a').property('at', 5).discard()",
                "g.V(2).property('ip', 7).mergeE([(T.label): 'uses', (Direction.OUT): 1, (Direction.IN): 2]).count()",
                "g.mergeV([(T.label): 'account', email: 'e']).option(onCreate, [phone: 'p']).addE('uses').to(__.V(2))",
                "g.V().has('account', 'email', 'e').fold().coalesce(unfold(), addV('account').property('email', 'e'))",
                "g.V(1).property('n', union(values('n'), constant(1)).sum())",
                "g.V(1).local(out('a', 'b').limit(20)).elementMap()",
                "g.V(1).local(out().limit(20)).local(__.in().limit(20)).dedup().has('flagged', true).count()",
                "g.V(1).repeat(local(out().limit(5)).local(__.in().limit(5))).times(2).dedup().limit(100).id()",
                "g.V(1).outE('paid').has('at', gte(3)).limit(100).values('amount').union(count(), sum())",
                "g.V(1).outE().values('amount').fold().project('n', 'sum').by(count(local)).by(sum(local))",
                "g.V(1).inE('paid').order().by('at', desc).limit(10).valueMap()",
                "g.V().hasLabel('device').has('ip', between(1, 9)).order().by('ip').limit(50)",
                "g.V(1).repeat(both().simplePath()).until(hasId(2)).limit(1).path().by(id)",
                "g.mergeV([(T.label): 'account', email: 'e']).id().next()",
                "g.mergeE([(T.label): 'uses_card', (Direction.OUT): 1, (Direction.IN): 2]).iterate()",
                "g.mergeV([(T.label): 'account', email: 'e']).as('a').mergeV([(T.label): 'card', n: 1]).as('c').mergeE([(T.label): 'uses', (from): Merge.outV, (to): Merge.inV]).option(Merge.outV, select('a')).option(Merge.inV, select('c'))",
                "g.V().has('card', 'fingerprint', 'c-1').property('status', 'flagged').iterate()",
                "g.with('idempotencyKey', 'k').V(1).addE('paid').to(V(2)).property('payment_id', 'k').iterate()",
                "g.V().has('card', 'status', 'flagged').repeat(both('a', 'b').simplePath()).emit().times(4).hasLabel('account').dedup().values('email').order()",
                "g.V(1).as('a').out().in().where(neq('a')).groupCount().by('name')",
                "g.inject([[email: 'e']]).unfold().as('r').mergeV().option(Merge.onMatch, select('r')).property(set, 'tag', 'x')",
                "g.call('search', [label: 'device', property: 'ip', cidr: '192.0.2.0/24']).in().limit(5)",
                "g.V(1).aggregate('x').repeat(both().where(without('x')).aggregate('x')).times(3).cap('x')"
            })
    void compilesCommonShapes(String script) {
        assertThat(compileScript(script)).isInstanceOf(Compilation.Planned.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.withSideEffect('x', 1).V(1).out()                     | withSideEffect
            g.V(1).local(out().match(__.as('a').out().as('b')))     | match
            g.V(1).valueMap().by(count(local))                          | by
            g.V(1).repeat(out().fold().unfold()).times(2)           | repeat
            g.V(1).repeat(out()).times(2).as('x').emit().repeat(in()).times(1) | repeat
            g.V(1).repeat(out()).emit().as('x').times(2).repeat(in())          | repeat
            g.V(1).outE().as('e').inV().select('e').otherV()        | otherV
            g.V(1).bothE().repeat(otherV().bothE()).times(9)        | otherV
            g.V(1).where(addV('x'))                                 | where
            g.V(1).property(list, 'tag', 'x')                       | property
            g.addV('x').property('tag', 'a').property('tag', 'b')   | addV
            g.V(1).sideEffect(out().aggregate('x')).cap('x')        | aggregate
            g.V(1).repeat(out().aggregate('x')).emit().limit(2).cap('x') | aggregate
            g.V(1).repeat(out().aggregate('x')).emit().select('x')  | aggregate
            g.V(1).aggregate('x').property('n', 1)                  | aggregate
            g.V(1).aggregate('x').limit(0).cap('x')                 | limit
            g.V(1).property(set, 'tag', values('name'))             | property
            g.V(1).local(E().has('paid', 'n', 1).drop())            | E
            g.E().drop()                                            | E
            g.V(1).out().range(3, 1)                                 | range
            g.V(1).has('~label', 'x')                               | has
            g.V(1).has('name', regex('a+'))                         | regex
            """)
    void namesTheStepThatCausesAFallback(String script, String expectedStep) {
        assertThat(((Compilation.Fallback) compileScript(script)).step()).isEqualTo(expectedStep);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            outE('t').order().by('at', desc).limit(5)                             | order at desc, limit 5]
            outE('t').as('e').order().by(values('at'), desc).limit(5)             | order at desc, limit 5]
            outE('t').order().by('at', desc).has('n', 1).inV().limit(5)           | n eq, order at desc, limit 5]
            outE('t').order().by('at', desc).by(id).limit(5)                      | order at desc, limit 6] with ties
            outE('t').order().by('at', desc).by('n').limit(5)                     | n exists, order at desc, limit 6] with ties
            outE('t').order().by('at').by(inV().values('n')).limit(5)             | edges,pushdown[label t])
            outE('t').order().by('at', desc).next()                               | order at desc, limit 1]
            outE().as('e').inV().outE().where(gt('e')).by('at').order().by('at').limit(5) | limit 5] per vertex at gt
            outE().filter(has('at', gt(1))).and(has('n'), hasLabel('t')).count()  | count,pushdown[label t, at gt, n exists]
            outE().has('at', gt(1)).values('n').sum()                             | summary of n,pushdown[at gt]
            inE().limit(9).values('n').fold().coalesce(unfold().max(), constant(0)) | summary of n,pushdown[limit 9]
            out().has(T.id, 2)                                                     | neighbors of one pair
            outE().inV().hasId(2)                                                 | neighbors of one pair
            inE().as('e').filter(outV().has(id, eq(2)))                           | edges of one pair
            repeat(outE().has('n').inV().dedup()).until(hasId(2)).path()          | ShortestPath
            repeat(both().simplePath()).until(has(id, 2)).path().limit(1)         | ShortestPath
            outE().as('e').inV().repeat(outE().where(gt('e')).by('at').as('e').inV()).times(2).dedup() | DropDominated
            outE().as('e').inV().emit().repeat(local(outE().limit(9)).where(lt('e')).by('at').as('e').inV()).times(2).dedup() | ExpandDistinct
            outE().as('e').inV().repeat(outE().filter(math('_ - e').by('n').is(gt(0))).as('e').inV()).times(2).toSet() | ExpandDistinct
            repeat(both()).times(4).count()                                       | MergeRows
            """)
    void plansAlikeWhateverTheSpelling(String steps, String expectedText) {
        QueryPlan plan = ((Compilation.Planned) compileScript("g.V(1)." + steps)).plan();
        assertThat(new PlanPrinter(_ -> "").describePlan(plan.statements().getFirst()))
                .contains(expectedText);
    }

    /** Each query misses one precondition of a rule, whose mark in the plan is {@code absentText}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        V().order().by('t')                                                        | OrderedRead
        V().limit(5).order().by('t').limit(2)                                      | OrderedRead
        V().dedup().by('n').order().by('t').limit(2)                               | OrderedRead
        V().order().by(coalesce(values('t'), constant(0))).limit(2)                | OrderedRead
        V().elementMap().order().by('t').limit(2)                                  | OrderedRead
        V().as('t').project('t').by('t').order().by(select('t')).limit(2)          | OrderedRead
        V().sideEffect(property('n', 1)).order().by('t').limit(2)                  | OrderedRead
        V().aggregate('x').order().by('t').limit(2)                                | OrderedRead
        V().values('t').sum()                                                      | OrderedRead
        V().order().by('t').property('n', 1).out().limit(2)                        | OrderedRead
        V(1).as('a').V().where(neq('a')).by('t')                                   | per row
        V(1).as('a').V().not(where(eq('a')).by('t'))                               | per row
        V(1).as('a').V().limit(3).where(eq('a')).by('t')                           | per row
        V(1, 2).as('a').V().dedup().where(eq('a')).by('t')                         | per row
        V(1).as('a').V().as('a').where(eq('a')).by('t').by('n')                    | per row
        V(1).as('a').V().filter(where(eq('a')).by('t').count())                    | per row
        V(1).as('a').V().property('n', 1).where(eq('a')).by('t')                   | per row
        V(1).as('b').V(2).inE().where(inV().as('b'))                               | known pairs
        V(1).as('b').V(2).inE().or(outV().where(eq('b')), has('n'))                | known pairs
        V(1).as('b').V(2).in().limit(3).where(eq('b'))                             | known pairs
        V(1).as('b').V(2).in().out().in().dedup().where(eq('b'))                   | known pairs
        V(1).inE('t').limit(9).values('at').max()                                  | ChooseByEdgeOrder
        V(1).inE('t').values('at').fold().coalesce(unfold().max(), unfold().sum()) | ChooseByEdgeOrder
        V(1).repeat(both()).until(loops().is(3)).hasId(2).limit(1)                 | ShortestPath
        V(1).repeat(both()).emit().times(3).hasId(2).limit(2)                      | ShortestPath
        V(1).repeat(both()).emit(hasId(3)).times(3).hasId(2).limit(1)              | ShortestPath
        V(1).repeat(both().dedup()).until(has('flagged', true))                    | ShortestPath
        V(1).repeat(both()).until(hasId(2)).path().dedup().limit(1)                | ShortestPath
        """)
    void appliesNoRuleWithoutItsPreconditions(String steps, String absentText) {
        QueryPlan plan = ((Compilation.Planned) compileScript("g." + steps)).plan();
        assertThat(new PlanPrinter(_ -> "").describePlan(plan.statements().getFirst()))
                .doesNotContain(absentText);
    }

    private static Compilation compileScript(String script) {
        return QueryCompiler.compileQuery(Query.fromScript(script, Map.of()), true);
    }
}
