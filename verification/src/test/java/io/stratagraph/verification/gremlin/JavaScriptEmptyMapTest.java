package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.query.language.Query;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.SubgraphStrategy;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs each query as a script with bindings and as bytecode, with the user agent of the JavaScript driver. */
@Tag("cluster")
@Timeout(120)
class JavaScriptEmptyMapTest {
    private static final String REFUSAL = "INVALID_REQUEST: the JavaScript driver sends a Set as an empty map";

    /** Each empty map is what the driver sends for a {@code Set}, or for a {@code Map} in a plain object. */
    private static final Map<String, ?> BINDINGS = Map.of(
            "lost", Map.of(),
            "rows",
                    List.of(Map.of(
                            "lost", Map.of(), "whole", Map.of("name", "a"), "partial", Map.of("tags", Map.of()))),
            "listRows", List.of(Map.of("matches", List.of(Map.of()))),
            "matchRows", List.of(Map.of("match", Map.of())),
            "triples", List.of(List.of(Map.of("name", "a"), Map.of(), Map.of("name", "b"))),
            "wholeRows", List.of(Map.of("name", "a")));

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
        HttpProbe.of(cluster.getEndpoint(0))
                .query("g.addV().property(id, 1).property('name', 'a').addV().property(id, 2).count()");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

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
                "g.inject(rows).unfold().as('r').mergeV([name: 'absent']).option(onCreate, select('r').select('partial'))",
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
                "g.inject(rows).unfold().mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('lost'))",
                "g.inject(rows).unfold().as('r').select('lost').as('p').select('r').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('p'))",
                "g.inject(rows).unfold().select('lost').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, identity())",
                "g.inject(rows).unfold().mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('partial'))",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('lost').select('kind')))",
                "g.inject(rows).unfold().as('r').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('lost').select('kind')).mergeV()",
                "g.inject(rows).unfold().as('r').select('lost').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('kind')).as('m').constant(1).mergeV(select('m'))",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('lost').by('kind')))",
                "g.inject(rows).unfold().as('r').select('lost').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by('kind'))",
                "g.inject(rows).unfold().as('r').mergeV(project('name').by(coalesce(select('lost').select('name'), constant('a'))))",
                "g.inject(rows).unfold().as('r').mergeV(coalesce(select('lost').select('name', 'kind'), select('whole')))",
                "g.inject(rows).unfold().as('r').project('kind').by(select('lost').select('kind')).merge([name: 'a']).mergeV()",
                "g.inject(rows).unfold().as('r').project('match').by(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('lost').select('kind'))).mergeV(select('match'))",
                "g.inject(rows).unfold().as('r').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind')))",
                "g.inject(rows).unfold().as('r').project('match', 'kind').by(select('whole')).by(select('lost').select('kind')).mergeV(select('match'))",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind'))).as('kind')",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind'))).aggregate('kind')",
                "g.inject(rows).unfold().as('r').constant('k').as('kind').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind')))",
                "g.inject(rows).unfold().as('r').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind')).order(local).by(keys).mergeV()",
                "g.inject(rows).unfold().as('r').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind')).limit(local, 5).mergeV()",
                "g.inject(rows).unfold().as('r').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind')).unfold().group().by(keys).by(select(values)).mergeV()",
                "g.inject(rows).unfold().as('r').coalesce(select('r').select('lost').select('kind'), constant('k')).as('k').mergeV(project('name').by(select('k')))",
                "g.inject(rows).unfold().as('r').select('lost').mergeV(project('name', 'kind').by(constant('a')).by(select('kind'))).as('kind')",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('lost').select(values).unfold()))",
                "g.inject(rows).unfold().as('r').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('lost').select(keys).unfold()).mergeV()",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('whole').select('name')).by(select('lost').unfold().select(values)))",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('whole').select('name')).by(select('lost').by(values).unfold()))",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('whole').select('name')).by(select('lost').project('k').by(keys).select('k').unfold()))",
                "g.inject(rows).unfold().select('whole', 'lost').select(values).unfold().unfold().group().by(keys).by(select(values)).mergeV()",
                "g.inject(rows).unfold().select('whole', 'lost').select(values).unfold().fold([:], addAll).mergeV()",
                "g.withSack([name: 'a']).inject(rows).unfold().select('lost').sack(addAll).mergeV(sack())",
                "g.withSack([name: 'a']).inject(rows).unfold().sack(addAll).by(select('lost')).mergeV(sack())",
                "g.inject(rows).unfold().select('lost').limit(local, 5).merge([name: 'a']).mergeV()",
                "g.inject(rows).unfold().select('lost').order(local).by(keys).merge([name: 'a']).mergeV()",
                "g.inject(rows).unfold().as('r').sideEffect(select('whole', 'lost').select(values).unfold().unfold().group('m').by(keys).by(select(values))).mergeV(select('m'))",
                "g.inject(rows).unfold().select('lost').skip(local, 1).merge([name: 'a']).mergeV()",
                "g.inject(rows).unfold().select('lost').dedup(local).fold().as('l').mergeV(project('name').by(constant('a')))",
                "g.inject(rows).unfold().select('lost').group().by(constant('name')).by(values).mergeV()",
                "g.inject(rows).unfold().as('r').V(1).addE('e').to(mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind'))))",
                "g.inject(rows).unfold().as('r').addV().property('count', mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind'))).count())",
                "g.addV().property('tags', constant(lost))",
                "g.inject(rows).unfold().select('lost').aggregate('m').constant(1).mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('m').unfold())",
                "g.inject(rows).unfold().select('lost').groupCount('m').mergeE([(label): 'e', (from): 1, (to): Merge.inV]).option(Merge.inV, select('m').select(keys).unfold())",
                "g.withSideEffect('m', lost).mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('m'))",
                "g.inject(rows).unfold().select('lost').merge([(label): 'vertex']).mergeV()",
                "g.withSack(lost).V(1).property('tags', sack())",
                "g.inject(rows).unfold().select('lost').aggregate('m').V(1).property('tags', select('m'))",
                "g.inject(rows).unfold().select('lost').dedup().order().fold().as('m').V(1).property(set, 'tags', select('m'))",
                "g.inject(rows).unfold().as('r').V(1).addE('e').to(V(2)).property('tags', select('r').select('lost'))",
                "g.inject(rows).unfold().as('r').V(1).properties('name').property('tags', select('r').select('lost'))",
                "g.mergeV([(T.id): 1]).option(onMatch, [tags: lost])",
                "g.mergeV([tags: lost])",
                "g.addV().property('tags', lost)",
                "g.inject(lost).unfold()",
                "g.V().not(hasId(lost)).drop()",
                "g.V().has('name', without(lost)).drop()",
                "g.withSideEffect('keep', lost).V().where(without('keep')).drop()",
                "g.inject(rows).unfold().as('r').V().where(neq('r')).by('name').by(select('lost')).drop()",
                "g.inject(rows).unfold().select('lost').is(eq([name: 'a']))",
                "g.inject(rows).unfold().select('lost').any(eq('a'))"
            })
    void refusesAnEmptyMapThatIsMatchedComparedOrStored(String script) throws Exception {
        assertThat(submit(script)).startsWith(REFUSAL);
        assertThat(submit(Query.parseTraversal(script, BINDINGS))).startsWith(REFUSAL);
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
                "g.inject(triples).unfold().as('t').mergeV(limit(local, 1).unfold()).option(onMatch, select('t').range(local, 1, 2).unfold())",
                "g.inject(triples).unfold().mergeV(limit(local, 2).unfold())",
                "g.inject(triples).unfold().mergeV(limit(local, -1).unfold())",
                "g.inject(triples).unfold().mergeV(dedup(local).range(local, 2, 3).unfold())",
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
                "g.inject(rows).unfold().constant([name: 'a']).mergeV()",
                "g.inject(rows).unfold().as('r').select('lost').aggregate('all').mergeV(project('name').by(select('r').select('whole').select('name')))",
                "g.inject(rows).unfold().as('r').mergeV(project('name', 'kind').by(select('r').select('whole').select('name')).by(select('whole').select('kind')))",
                "g.inject(rows).unfold().as('r').mergeV(select('whole')).option(onMatch, project('kind').by(select('r').select('lost').select('kind')))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(select('r').select('whole').select('name'))).property('kind', coalesce(select('r').select('lost').select('kind'), constant('k')))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(select('r').select('whole').select('name'))).option(onMatch, project('kind').by(coalesce(select('r').select('lost').select('kind'), constant('k'))))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(select('r').select('whole').select('name'))).project('kind').by(coalesce(select('r').select('lost').select('kind'), constant('k')))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(constant('absent'))).option(onCreate, select('r').select('lost')).option(onMatch, select('r').select('lost'))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(select('r').select('whole').select('name'))).property('kind', coalesce(select('r').select('lost').select('kind'), constant('k'))).as('v').mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, select('v')).option(onCreate, select('r').select('lost')).mergeV(project('name').by(select('r').select('whole').select('name')))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(select('whole').select('name'))).as('v').sideEffect(select('r').select('lost').unfold().as('kv').select('v').property(select('kv').by(keys), select('kv').by(values))).mergeV(select('r').select('whole'))",
                "g.inject(rows, rows).unfold().as('r').mergeV(project('name').by(select('whole').select('name'))).select('r').select('lost').by(values).unfold()",
                "g.inject(rows).unfold().select('lost').unfold().mergeV([name: 'a'])",
                "g.mergeV([name: 'a']).option(onMatch, lost)",
                "g.addV().property(lost)",
                "g.inject(rows).unfold().mergeV([name: 'a']).option(onMatch, constant(lost))",
                "g.inject(rows).unfold().select('lost').unfold()",
                "g.inject(rows).unfold().select('lost').is(neq(null))",
                "g.inject(rows).unfold().as('r').V().where(eq('r')).by('name').by(select('whole').select('name'))",
                "g.inject(wholeRows).unfold().fold(lost, addAll).mergeV()",
                "g.withSack(lost).inject(wholeRows).unfold().sack(addAll).mergeV(sack())",
                "g.withSideEffect('counts', lost).V().groupCount('counts').by(label).cap('counts').as('c').V(1).property('counts', select('c'))"
            })
    void acceptsAnEmptyMapElsewhere(String script) throws Exception {
        assertThat(submit(script)).isEqualTo(WebSocketProbe.OK);
        assertThat(submit(Query.parseTraversal(script, BINDINGS))).isEqualTo(WebSocketProbe.OK);
    }

    /** The driver also omits each entry whose value is {@code undefined}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.mergeV(lost).option(onMatch, [flagged: true])",
                "g.mergeE(lost).option(onMatch, [flagged: true])",
                "g.mergeV(lost).property('flagged', true)",
                "g.mergeV(lost)",
                "g.mergeE([(label): 'e', (from): Merge.outV, (to): 1]).option(Merge.outV, lost)"
            })
    void refusesAnEmptyMapThatIsItselfAMatch(String script) throws Exception {
        assertThat(submit(script)).startsWith("INVALID_REQUEST").contains("is empty");
        assertThat(submit(Query.parseTraversal(script.replace("lost", "[:]"), Map.of())))
                .startsWith("INVALID_REQUEST")
                .contains("is empty");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.mergeV([:]).option(onMatch, lost)",
                "g.inject(rows).unfold().mergeV([:]).option(onMatch, constant(lost))"
            })
    void acceptsAnEmptyMatchThatAScriptWritesAsALiteral(String script) throws Exception {
        assertThat(submit(script)).isEqualTo(WebSocketProbe.OK);
    }

    @Test
    void storesAnEmptyMapThatAScriptWritesAsALiteral() throws Exception {
        assertThat(submit("g.withSack(lost).addV().property('tags', [:]).constant(lost)"))
                .isEqualTo(WebSocketProbe.OK);
    }

    @Test
    void refusesAnEmptyMapInTheCriterionOfAStrategy() throws Exception {
        SubgraphStrategy strategy = SubgraphStrategy.build()
                .vertices(__.has("name", P.neq(Map.of())))
                .create();

        assertThat(submit("g.withStrategies(SubgraphStrategy(vertices: has('name', neq(lost)))).V().drop()"))
                .startsWith(REFUSAL);
        assertThat(submit(EmptyGraph.instance()
                        .traversal()
                        .withStrategies(strategy)
                        .V()
                        .drop()
                        .asAdmin()
                        .getBytecode()))
                .startsWith(REFUSAL);
    }

    @Test
    void refusesAnEmptyMapInTheResultOfAnArgumentStatement() throws Exception {
        assertThat(submit("g.mergeV(g.inject(rows).unfold().select('lost').next())"))
                .startsWith(REFUSAL);
        assertThat(
                        submit(
                                "g.mergeV(g.inject(rows).unfold().as('r').project('name', 'kind').by(select('r').select('whole').select('name')).by(select('r').select('lost').select('kind')).next())"))
                .startsWith(REFUSAL);
    }

    /** {@code select()} prefers a key of its input to a label, and the keys of a lost map are unknown. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesAnEmptyMapWhoseKeyMayHaveShadowedALabel() throws Exception {
        refusesAnEmptyMapThatIsMatchedComparedOrStored(
                "g.inject(rows).unfold().as('r').constant('a').as('name').select('r').select('lost').mergeV(project('name').by(select('name')))");
    }

    /** A value to store may miss a key, and the match then reads that value from the graph. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(project('name').by(select('v').values('name')))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(project('name').by(select('v').by('name')))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(project('name').by('name'))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(project('name').by(properties('name').value()))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(project('name').by(format('%{name}')))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(valueMap('name').by(unfold()))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').mergeV(elementMap('name'))",
                "g.inject(rows).unfold().as('r').addV().property('name', coalesce(select('r').select('lost').select('name'), constant('a'))).as('v').V().elementMap('name').mergeV()",
                "g.inject(rows).unfold().as('r').V(1).as('v').sideEffect(select('r').select('lost').unfold().as('kv').select('v').property(select('kv').by(keys), select('kv').by(values))).mergeV(project('name').by(values('name')))"
            })
    void refusesADefaultForALostKeyThatIsStoredAndThenMatched(String script) throws Exception {
        refusesAnEmptyMapThatIsMatchedComparedOrStored(script);
    }

    /** Runs {@code gremlin} in a transaction that is never committed. */
    private static String submit(Object gremlin) throws Exception {
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "app Gremlin-Javascript.3.7.4")) {
            return probe.submit(
                    UUID.randomUUID().toString(),
                    gremlin instanceof String script ? "g.tx().begin(); " + script : gremlin,
                    BINDINGS);
        }
    }
}
