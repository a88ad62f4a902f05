package io.stratagraph.front.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.query.Query;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which queries the fast path takes. The differential test checks their results. */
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
                "g.V(1).as('a').out().in().where(neq('a')).groupCount().by('name')"
            })
    void compilesCommonShapes(String script) {
        assertThat(compileScript(script)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.withSack(1).V(1).out()",
                "g.V(1).out().dedup().by('name')",
                "g.V(1).valueMap().by(unfold())",
                "g.V(1).out().fold().limit(local, 2)",
                "g.V(1).repeat(out().limit(2)).times(2)",
                "g.V(1).repeat(union(out().dedup(), __.in())).times(2)",
                "g.V(1).as('a').out().where(__.as('a').out())",
                "g.V(1).outE().as('e').inV().select('e').otherV()",
                "g.V(1).where(addV('x'))",
                "g.V(1).property(list, 'tag', 'x')",
                "g.addV('x').property('tag', 'a').property('tag', 'b')",
                "g.V(1).out().order().by(shuffle)",
                "g.V(1).out().range(3, 1)",
                "g.V(1).has('~label', 'x')"
            })
    void declinesWhatItCannotRunExactly(String script) {
        assertThat(compileScript(script)).isNull();
    }

    private static QueryPlan compileScript(String script) {
        return QueryPlan.tryCompile(Query.fromScript(script, Map.of()).getPlainTraversal(), true);
    }
}
