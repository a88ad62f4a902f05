package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JavaScriptSetCheckTest {
    /** Each empty map is what the driver sends for a {@code Set}, or for a {@code Map} in a plain object. */
    private static final Map<String, ?> BINDINGS = Map.of(
            "lost",
            Map.of(),
            "rows",
            List.of(Map.of("lost", Map.of(), "whole", Map.of("name", "a"), "partial", Map.of("tags", Map.of()))),
            "listRows",
            List.of(Map.of("matches", List.of(Map.of()))),
            "matchRows",
            List.of(Map.of("match", Map.of())),
            "triples",
            List.of(List.of(Map.of("name", "a"), Map.of(), Map.of("name", "b"))),
            "wholeRows",
            List.of(Map.of("name", "a")));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.inject(rows).unfold().mergeV(select('lost')).option(onMatch, [flagged: true])",
                "g.inject(rows).unfold().mergeE(select('lost'))",
                "g.inject(rows).unfold().mergeV(select('partial'))",
                "g.inject(rows).unfold().select('lost').mergeV()",
                "g.inject(rows).unfold().select('lost').as('m').constant(1).mergeV(select('m'))",
                "g.inject(rows).unfold().mergeV()",
                "g.inject(rows).unfold().limit(5).as('r').mergeE(select('r'))",
                "g.withSideEffect('batch', rows).inject(1).select('batch').unfold().mergeV()",
                "g.inject(rows).unfold().sideEffect(mergeV())",
                "g.inject(rows).unfold().as('r').mergeV(select('whole')).option(onCreate, select('r').select('partial'))",
                "g.inject(rows).unfold().as('r').addV().as('v').sideEffect(select('r').unfold().as('kv').select('v').property(select('kv').by(keys), select('kv').by(values)))",
                "g.inject(rows).unfold().as('r').mergeV(select('r').by(select('lost')))",
                "g.inject(rows).unfold().as('r').map(select('lost')).mergeV()",
                "g.inject(rows).unfold().as('r').mergeV(local(select('lost')))",
                "g.inject(rows).unfold().as('r').and(select('whole')).mergeV(select('lost'))",
                "g.inject(rows).unfold().as('r').choose(constant(1)).option(1, mergeV(select('lost')))",
                "g.inject(rows).unfold().as('r').mergeV(select(last, 'r').select('lost'))",
                "g.inject(rows).unfold().as('r').aggregate('all').mergeV(select('lost'))",
                "g.inject(listRows).unfold().local(select('matches').unfold()).mergeV()",
                "g.inject(listRows).unfold().flatMap(select('matches').unfold()).mergeV()",
                "g.inject(listRows).unfold().aggregate('all').select('matches').unfold().mergeV()",
                "g.inject(matchRows).unfold().map(select(values).unfold()).mergeV()",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(project('name').by(select('p').select('name')))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(project('name').by(select('name')))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(project('name', 'tags').by(select('r').select('whole').select('name')).by())",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').union(select('p')).mergeV()",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').sideEffect(select('p').as('q').select('r').mergeV(union(select('q'))))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').mergeV(select('p').unfold().group().by(keys).by(select(values)))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').mergeV(select(constant('p')))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').project('r').select('r').mergeV()",
                "g.inject(rows).unfold().as('r').select('lost').select('r').path().unfold().tail(2).limit(1).mergeV()",
                "g.inject(rows).unfold().as('r').sideEffect(select('lost').aggregate('all')).select('r').cap('all').unfold().mergeV()",
                "g.inject(rows).unfold().as('r').sack(assign).by(select('lost')).select('r').mergeV(sack())",
                "g.inject(rows).unfold().as('r').project('name').as('m').by(select('lost').select('name')).select('r').mergeV(select('m'))",
                "g.inject(rows).unfold().as('r').project('name').by(where(select('lost').select('name')).constant('a')).mergeV()",
                "g.inject(triples).unfold().mergeV(limit(local, 2).unfold())",
                "g.inject(triples).unfold().mergeV(limit(local, -1).unfold())",
                "g.inject(triples).unfold().mergeV(range(local, 1, 2).unfold())",
                "g.inject(triples).unfold().mergeV(range(local, 1, -1).unfold())",
                "g.inject(triples).unfold().mergeV(skip(local, 1).unfold())",
                "g.inject(listRows).unfold().coalesce(select('matches'), constant([])).unfold().mergeV()",
                "g.inject(listRows).unfold().coalesce(select('matches').unfold(), select('match')).mergeV()",
                "g.inject(listRows).unfold().union(select('matches'), select('others')).unfold().mergeV()",
                "g.inject(listRows).unfold().choose(select('matches'), select('matches'), constant([])).unfold().mergeV()",
                "g.inject(listRows).unfold().optional(select('matches')).unfold().mergeV()",
                "g.inject(listRows).unfold().select('matches').unfold().fold().unfold().mergeV()",
                "g.inject(listRows).unfold().select('matches').tail(local, 5).unfold().mergeV()",
                "g.inject(triples).unfold().mergeV(order(local).limit(local, 1).unfold())",
                "g.inject(triples).unfold().mergeV(dedup(local).range(local, 2, 3).unfold())",
                "g.inject(rows).unfold().mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('lost'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('p'))",
                "g.inject(rows).unfold().select('lost').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, identity())",
                "g.inject(rows).unfold().mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('partial'))",
                "g.addV().property('tags', constant(lost))"
            })
    void refusesAnEmptyMapThatReachesAMergeOrAProperty(String script) {
        assertThatThrownBy(() -> JavaScriptSetCheck.checkScript(script, BINDINGS))
                .hasMessageContaining("as an empty map");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.inject(rows).unfold().mergeV(select('whole'))",
                "g.inject(rows).unfold().select('whole').mergeV()",
                "g.inject(rows).unfold().as('r').mergeV(select('whole')).option(onMatch, select('r').select('lost'))",
                "g.inject(rows).unfold().project('name').by(select('whole').select('name')).mergeV()",
                "g.inject(rows).unfold().as('r').addV().as('v').sideEffect(select('r').select('whole').unfold().as('kv').select('v').property(select('kv').by(keys), select('kv').by(values)))",
                "g.inject(rows).unfold().as('r').addV().property('key', select('r').unfold().limit(1).select(keys))",
                "g.inject(rows).unfold().as('r').mergeV(local(select('whole'))).option(onMatch, select('r').select('lost')).mergeV(select('r').by(select('whole')))",
                "g.inject(rows).unfold().as('r').mergeV(local(select('whole'))).select('r').select('lost')",
                "g.inject(rows).unfold().as('r').sideEffect(select('lost').unfold()).mergeV(local(select('whole')))",
                "g.inject(rows).count().iterate(); g.inject(wholeRows).unfold().mergeV()",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(project('name').by(select('r').select('whole').select('name'))).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').project('name').by(select('r').select('whole').select('name')).mergeV().option(onMatch, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').select('whole').project('name').by(select('name')).mergeV().option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(project('name').by(select('r').select('whole').select('name'))).option(onMatch, select('p')).mergeV(project('name').by(select('r').select('whole').select('name')))",
                "g.inject(rows).unfold().as('r').select('whole').select('name').as('name').select('r').select('lost').as('p').mergeV(project('name', 'kind').by(select('name')).by(constant('k'))).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').where(select('lost').count(local).is(0)).mergeV(project('name').by(select('whole').select('name')))",
                "g.inject(rows).unfold().as('r').choose(select('lost').count(local).is(0), mergeV(project('name').by(select('r').select('whole').select('name'))))",
                "g.inject(triples).unfold().mergeV(limit(local, 1).unfold()).option(onMatch, range(local, 1, 2).unfold())",
                "g.inject(triples).unfold().mergeV(range(local, 2, 9).unfold())",
                "g.inject(triples).unfold().mergeV(skip(local, 2).unfold())",
                "g.inject(listRows).unfold().as('r').select('matches').unfold().as('p').mergeV(project('name').by(constant('a'))).option(onMatch, select('p'))",
                "g.inject(rows).unfold().mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('whole')).option(onCreate, select('lost'))",
                "g.inject(rows).unfold().as('r').mergeV(select('whole')).as('v').select('r').select('lost').as('p').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(select('r').select('whole')).as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').mergeV(select('r').select('whole')).option(onMatch, select('p')).as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').V(2).as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').addV().as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').coalesce(V(2), addV()).as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').map(V(2).fold().coalesce(unfold(), addV())).as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('p'))",
                "g.inject(rows).unfold().constant([name: 'a']).mergeV()"
            })
    void acceptsRowsWhoseEmptyMapsAreNotUsed(String script) {
        assertThatCode(() -> JavaScriptSetCheck.checkScript(script, BINDINGS)).doesNotThrowAnyException();
    }

    /** {@code select()} prefers a key of its input to a label, and the keys of a lost map are unknown. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesAnEmptyMapWhoseKeyMayHaveShadowedALabel() {
        refusesAnEmptyMapThatReachesAMergeOrAProperty(
                "g.inject(rows).unfold().as('r').constant('a').as('name').select('r').select('lost').mergeV(project('name').by(select('name')))");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsAnEmptyMapThatIsAggregatedBeforeAComputedMatch() {
        acceptsRowsWhoseEmptyMapsAreNotUsed(
                "g.inject(rows).unfold().as('r').select('lost').aggregate('all').mergeV(project('name').by(select('r').select('whole').select('name')))");
    }
}
