package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks the equality, conversions and arithmetic for which TinkerGraph is no oracle. In the scripts, {@code date},
 * {@code utc}, {@code east} and {@code west} are one instant. Vertices 1 to 3 hold it, vertex 0 an earlier one and vertex
 * 4 a later one; their {@code n} is zero, negative and positive likewise.
 */
@Tag("cluster")
class ValueSemanticsTest {
    enum Mode {
        /** The executor where it supports the query. */
        DEFAULT,
        GENERAL_PATH,
        TRANSACTION
    }

    private static final Instant INSTANT = Instant.parse("2025-03-01T00:00:00Z");
    private static final Map<String, Object> BINDINGS = Map.of(
            "date", Date.from(INSTANT),
            "utc", INSTANT.atOffset(ZoneOffset.UTC),
            "east", INSTANT.atOffset(ZoneOffset.ofHours(2)),
            "west", INSTANT.atOffset(ZoneOffset.ofHours(-5)),
            "earlier", Date.from(INSTANT.minusMillis(1)),
            "later", INSTANT.plusNanos(1).atOffset(ZoneOffset.ofHours(-9)),
            "amounts", Collections.nCopies(10_000, 19.99f));

    private static TestCluster cluster;
    private static Client client;
    private static Client session;

    @BeforeAll
    static void loadGraph(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("""
                indexes:
                  - {label: indexed, property: at, type: datetime}
                  - {label: indexed, property: n, type: double}
                edge_order:
                  - {label: byDate, property: at}
                  - {label: byNumber, property: n}
                """);
        Cluster driver = cluster.openDriver(0);
        client = driver.connect();
        session = driver.connect(UUID.randomUUID().toString());
        runScript(Mode.DEFAULT, "g.addV('hub').property(id, 'h').property('amounts', amounts)");
        List<String> dates = List.of("earlier", "date", "utc", "east", "later");
        List<String> numbers = List.of("-1.0d", "-0.0d", "0.0d", "-0.0d", "1.0d");
        for (int index = 0; index < dates.size(); index++) {
            String properties = ".property('i', %d).property('at', %s).property('n', %s)"
                    .formatted(index, dates.get(index), numbers.get(index));
            runScript(Mode.DEFAULT, "g.addV('plain').property(id, " + index + ")" + properties);
            runScript(Mode.DEFAULT, "g.addV('indexed')" + properties);
            for (String label : List.of("plain", "byDate", "byNumber")) {
                runScript(Mode.DEFAULT, "g.V('h').addE('%s').to(V(%d))".formatted(label, index) + properties);
            }
        }
        runScript(Mode.DEFAULT, "g.addV('k').property(id, 'k1').addV('k').property(id, 'k2')");
        runScript(Mode.DEFAULT, "g.inject(1..1500).unfold().addE('e').from(V('k1')).to(V('k2'))");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void filtersEveryRepresentationAlike(Mode mode) {
        Map<String, List<Integer>> expectedByPredicate = Map.of(
                "%s", List.of(1, 2, 3),
                "neq(%s)", List.of(0, 4),
                "lt(%s)", List.of(0),
                "lte(%s)", List.of(0, 1, 2, 3),
                "gt(%s)", List.of(4),
                "gte(%s)", List.of(1, 2, 3, 4),
                "within('x', %s)", List.of(1, 2, 3),
                "without(%s)", List.of(0, 4),
                "P.not(gte(%1$s).and(lte(%1$s)))", List.of(0, 4),
                "outside(%1$s, %1$s)", List.of(0, 4));
        Map<String, List<String>> operandsByKey = Map.of("at", List.of("date", "west"), "n", List.of("0", "-0.0d"));
        for (String source : List.of(
                "g.V(0, 1, 2, 3, 4)",
                "g.V().hasLabel('plain')",
                "g.V().hasLabel('indexed')",
                "g.V('h').outE('plain')",
                "g.V('h').outE('byDate')",
                "g.V('h').outE('byNumber')")) {
            operandsByKey.forEach((key, operands) -> {
                operands.forEach(operand -> expectedByPredicate.forEach((predicate, expected) -> {
                    String script =
                            "%s.has('%s', %s).values('i').order()".formatted(source, key, predicate.formatted(operand));
                    assertThat(runScript(mode, script)).as(script).isEqualTo(expected);
                }));
                String sort = source + ".order().by('" + key + "', %s).limit(1).values('i')";
                assertThat(runScript(mode, sort.formatted("asc"))).as(sort).containsExactly(0);
                assertThat(runScript(mode, sort.formatted("desc"))).as(sort).containsExactly(4);
            });
        }
    }

    /** {@code KEY} is each of the two properties, and {@code SAME} a further representation of its common value. */
    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '"', textBlock = """
            values(KEY).is(SAME).count() | [3]
            values(KEY).is(P.not(eq(SAME))).count() | [2]
            properties(KEY).hasValue(SAME, 'x').count() | [3]
            as('a').V(1).where(eq('a')).by(KEY).count() | [3]
            as('a').V(3).where(P.not(lte('a'))).by(KEY).count() | [1]
            values(KEY).as('a').V(1).where(values(KEY).as('a')).count() | [3]
            match(as('v').values(KEY).as('a'), as('v').V(2).values(KEY).as('a')).count() | [3]
            hasId(1).aggregate('x').by(KEY).V(0, 2, 3).values(KEY).where(within('x')).count() | [2]
            order().by(KEY).by('i', desc).values('i') | [0, 3, 2, 1, 4]
            order().by(values(KEY).fold(), desc).by('i').values('i') | [4, 1, 2, 3, 0]
            as('v').values(KEY).order().select('v').values('i') | [0, 1, 2, 3, 4]
            fold().order(local).by(KEY).by('i', desc).unfold().values('i') | [0, 3, 2, 1, 4]
            group().by(label).by(values(KEY).order().limit(1)).select(values).unfold().is(lt(SAME)).count() | [1]
            values(KEY).min().is(lt(SAME)).count() | [1]
            values(KEY).fold().max(local).is(gt(SAME)).count() | [1]
            values(KEY).fold(SAME, max).is(gt(SAME)).count() | [1]
            group('m').by(label).by(values(KEY).max()).cap('m').select('plain').is(gt(SAME)).count() | [1]
            values(KEY).dedup().count() | [3]
            dedup().by(KEY).values('i') | [0, 1, 4]
            values(KEY).as('a').dedup('a').count() | [3]
            valueMap(KEY).dedup().count() | [3]
            path().by(KEY).dedup().count() | [3]
            inE('plain').properties(KEY).dedup().count() | [3]
            values(KEY).fold().dedup(local).count(local) | [3]
            groupCount().by(KEY).select(values).order(local) | [[1, 1, 3]]
            groupCount('m').by(KEY).cap('m').select(values).order(local) | [[1, 1, 3]]
            group().by(KEY).by('i').select(values).order(local) | [[[0], [1, 2, 3], [4]]]
            group('m').by(KEY).by(values('i').sum()).cap('m').select(values).order(local) | [[0, 4, 6]]
            group().by(label).by(values(KEY).dedup().count()) | [{plain=3}]
            tree().by(KEY).count(local) | [3]
            tree('t').by(KEY).cap('t').count(local) | [3]
            V(2).simplePath().by(KEY).count() | [2]
            values(KEY).constant(SAME).cyclicPath().count() | [3]
            values(KEY).fold().intersect([SAME]).count(local) | [1]
            values(KEY).fold().difference([SAME]).count(local) | [2]
            values(KEY).fold().disjunct(constant([SAME, 'x'])).count(local) | [3]
            values(KEY).fold().merge([SAME, 'x']).count(local) | [4]
            groupCount().by(KEY).merge(constant(SAME).groupCount()).select(values) | [[1, 1, 1]]
            local(values(KEY).fold()).all(eq(SAME)).count() | [3]
            local(values(KEY).fold()).none(eq(SAME)).count() | [2]
            project('k').by(values(KEY).fold()).is([k: [SAME]]).count() | [3]
            choose(values(KEY)).option(SAME, constant(1)).option(Pick.none, constant(0)).sum() | [3]
            """)
    void treatsRepresentationsAsOneValue(String steps, String expected) {
        Map.of("'at'", List.of("west", "date"), "'n'", List.of("0.0d", "-0.0d"))
                .forEach((key, operands) -> operands.forEach(operand -> assertResults(
                        "g.V(0, 1, 2, 3, 4)." + steps.replace("KEY", key).replace("SAME", operand), expected)));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '"', textBlock = """
            g.V(3, 1, 2).groupCount().by('at') | [{2025-03-01T02:00+02:00=3}]
            g.V(1, 2).group().by('n').by('i') | [{-0.0=[1, 2]}]
            g.V(1, 2).values('n').toSet() | [-0.0]
            g.V(1).values('at').is(typeOf(GType.DATETIME)).count() | [1]
            g.V(1).values('at').dateAdd(DT.second, 1).dateDiff(constant(east)) | [1000]
            g.V(0).values('at').asString() | [2025-02-28T23:59:59.999Z]
            g.V(0, 3).values('at').fold().conjoin(' ') | [2025-02-28T23:59:59.999Z 2025-03-01T02:00+02:00]
            g.withSideEffect('s', {}).V(1, 2, 3).aggregate('s').by('at').cap('s').count(local) | [1]
            g.inject(1.50m, 1.5m, 1, 1L).dedup() | [1.50, 1, 1]
            g.mergeV([(label): 'plain', at: west, n: 0.0d]).values('i').order() | [1, 2, 3]
            g.mergeV([(label): 'indexed', at: date]).values('i').order() | [1, 2, 3]
            g.mergeE([(label): 'byDate', (from): 'h', (to): 1, at: west, n: 0.0d]).values('i') | [1]
            g.V(1).property(set, 'at', east).property(set, 'n', 0.0d).values('at', 'n').count() | [2]
            g.inject('000000001250', '-08', '0x1F', '007L').asNumber() | [1250, -8, 31, 7]
            g.inject('000000001250', '1.1e10', '123456790.0').asNumber(GType.LONG) | [1250, 11000000000, 123456790]
            g.inject('0.10000000000000000001', '16777217.0').asNumber() | [0.10000000000000000001, 1.6777217E7]
            g.inject(1e20f).asNumber(GType.BIGINT) | [100000000000000000000]
            g.withSack(1).inject(NaN).sack(sum).sack() | [NaN]
            g.inject({date, east}).count(local) | [1]
            g.inject(1, 2).as('a').map(choose(is(1), count(), identity()).select('a')) | [2]
            g.inject(1, 2).as('a').map(local(count()).select('a')) | []
            g.V(1).union(constant(16777217), constant(1f)).max() | [16777217]
            g.V(1).union(constant(1.0d), constant(-9007199254740993L)).fold().min(local) | [-9007199254740993]
            g.inject(2.5d, 5).max() | [5]
            g.inject(5.0d, 7, 5L).min() | [5]
            g.inject([2.5d, 5]).max(local) | [5.0]
            g.inject(5.0d, 5, 2.5d).group().by(constant(0)).by(max()) | [{0=5}]
            g.inject(2.5d, 5).fold(0, max) | [5.0]
            g.V(3, 1, 2).values('at').max() | [2025-03-01T00:00Z]
            g.V(1, 2).values('n').min() | [0.0]
            g.inject('a😀b', '', null).split('') | [[a, 😀, b], [], null]
            g.inject(['😀😁', null]).split(local, '') | [[[😀, 😁], null]]
            g.inject('a😀b').union(substring(0, 2), substring(2), substring(-2), substring(1, -1)) | [a😀, b, b, 😀]
            g.inject(['😀b', 'ab']).substring(local, 0, 1) | [[😀, a]]
            g.inject('', 'ab').substring(-4).length() | [0, 2]
            g.V(0).format('%{i} at %{at}') | [0 at 2025-02-28T23:59:59.999Z]
            g.V(0).valueMap().format('%{at}') | [[2025-02-28T23:59:59.999Z]]
            g.V(0).values('at').as('t').constant(1).format('%{_} %{t} %%{t}') | [1 2025-02-28T23:59:59.999Z %%{t}]
            g.V(0, 'k1').format('%{_} %{_} %{_}').by(values('i').sum()).by('at') | [0 2025-02-28T23:59:59.999Z 0]
            g.V('k1', 0).format('%{_}').by('i') | [0]
            g.inject('010').asNumber().path() | [path[010, 10]]
            g.inject([null, null]).conjoin('-').length() | [0]
            g.V('h').values('amounts').unfold().sum() | [199900.0]
            g.V('h').values('amounts').sum(local) | [199900.0]
            g.V('h').values('amounts').unfold().fold(100, sum) | [200000.0]
            g.V('h').values('amounts').mean(local) | [19.989999771118164]
            g.V('h').values('amounts').unfold().mean() | [19.989999771118164]
            g.V('h').values('amounts').unfold().group().by().by(sum()) | [{19.99=199900.0}]
            g.V('h').values('amounts').unfold().group('m').by().by(sum()).limit(1).select('m') | [{19.99=199900.0}]
            g.V(1, 2).group('m').by(label).by(values('i').mean()).limit(1).select('m') | [{plain=1.5}]
            g.V(1).union(values('i'), constant(NaN)).sum() | [NaN]
            g.V('k1').repeat(both()).times(7).dedup().id() | [k2]
            g.V('k1').repeat(union(out(), __.in())).emit().times(12).id().dedup() | [k2, k1]
            g.V('k1').repeat(both()).times(3).skip(3374999999).dedup().id() | [k2]
            g.V('k1').repeat(both()).times(3).groupCount('m').by(id).dedup().cap('m') | [{k2=3375000000}]
            g.V('k1').repeat(both()).times(5).count() | [7593750000000000]
            g.V('k1').repeat(both()).times(3).aggregate('x').cap('x').count(local) | [3375000000]
            g.V('k1').repeat(both()).times(3).aggregate('x').where(within('x')).count() | [3375000000]
            g.inject(0).repeat(math('_ + 1')).times(32767) | [32767.0]
            g.inject(0).repeat(math('_ + 1')).until(is(33000)) | [33000.0]
            """)
    void returnsExactResult(String script, String expected) {
        assertResults(script, expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '"', textBlock = """
            g.V('k1').repeat(out()).times(4294967297L) | takes a 32-bit integer
            g.V('k1').repeat(both().groupCount('m')).times(7).dedup().id() | paths through one step
            g.V('k1').repeat(both()).times(7).count() | paths through one step
            g.V('k1').repeat(both()).times(6).count() | paths through one step
            g.V('k1').repeat(both()).until(loops().is(9)).groupCount() | paths through one step
            g.V('k1').repeat(both()).times(5).both().groupCount('m').cap('m') | paths through one step
            g.withSideEffect('x', 0).V('k1').repeat(both()).times(5).both().order().by(id).tail(1) | paths through one step
            g.V('k1').repeat(both()).times(5).both().aggregate('x').limit(1) | paths through one step
            g.V('k1').repeat(both()).times(5).constant(10000).sum() | long overflow
            g.V(1, 2).constant(9223372036854775807L).sum() | long overflow
            g.withSideEffect('x', 0).inject(0).repeat(math('_ + 1')).until(is(33000)).emit(loops().is(lt(0))) | iterations
            g.V(1).as('a', 'b').where(within('a', 'b')) | one step label
            g.V(1).values('i').where(gt(0)) | use is()
            g.V(1).subgraph('s') | takes edges
            g.call('shortestPath', ['from': 1]) | parameter=to
            g.call('shortestPath', ['from': 1, 'to': 2, 'maxdepth': 3]) | no parameter=maxdepth
            g.call('shortestPath', ['from': 1, 'to': 2, 'maxDegree': -1]) | parameter=maxDegree
            g.call('shortestPath', ['from': 1, 'to': 2, 'labels': [1]]) | parameter=labels
            g.call('shortestPath', ['from': 1, 'to': 2, 'direction': 'up']) | OUT, IN or BOTH
            g.inject('#10').asNumber() | Can't parse
            g.inject('1e999999999').asNumber(GType.BIGINT) | digits
            g.inject(9223372036854775808d).asNumber(GType.LONG) | overflow
            g.inject('2025-02-31').asDate() | Can't parse
            g.mergeV([(id): 1]).option(onMatch, [a: 1]).option(onMatch, [b: 2]) | only be specified once
            """)
    void refusesInsteadOfReturningWrongResult(String script, String expectedMessage) {
        for (Mode mode : Mode.values()) {
            assertThatThrownBy(() -> runScript(mode, script), "%s in mode=%s", script, mode)
                    .hasMessageContainingAll("INVALID_REQUEST:", expectedMessage);
        }
    }

    /** The fallback refuses these queries. */
    @ParameterizedTest
    @EnumSource(names = {"DEFAULT", "TRANSACTION"})
    void executorHasWiderCountersThanFallback(Mode mode) {
        assertThat(runScript(mode, "g.V('k1').repeat(both()).times(5).both().order().by(id).tail(1)"))
                .hasToString("[v[k1]]");
        assertThat(runScript(mode, "g.inject(0).repeat(math('_ + 1')).until(is(33000)).emit(loops().is(lt(0)))"))
                .containsExactly(33000.0);
    }

    @Test
    void profilesAndExplainsCorrectedSteps() {
        String script = "g.withStrategies(new SubgraphStrategy(vertexProperties: __.not(hasValue(4)))).V(1, 2, 3, 4)"
                + ".order().by('i').by(values('n')).dedup().by('at').group().by('at').by(values('i').sum()).select(values).merge(constant([2]))";

        assertResults(script, "[[1, 2]]");
        assertThat(runScript(Mode.DEFAULT, script + ".profile()").toString())
                .contains("DedupGlobalStep", "SumGlobalStep");
        assertThat(runScript(Mode.DEFAULT, script + ".explain()").toString()).contains("SetOperationStep(merge");
    }

    private static void assertResults(String script, String expected) {
        for (Mode mode : Mode.values()) {
            assertThat(runScript(mode, script))
                    .as("%s in mode=%s", script, mode)
                    .hasToString(expected);
        }
    }

    private static List<Object> runScript(Mode mode, String script) {
        return switch (mode) {
            case DEFAULT -> submitScript(client, script);
            case GENERAL_PATH -> submitScript(client, "g.withSideEffect('unused', 0)" + script.substring(1));
            case TRANSACTION -> {
                submitScript(session, "g.tx().begin()");
                try {
                    yield submitScript(session, script);
                } finally {
                    submitScript(session, "g.tx().rollback()");
                }
            }
        };
    }

    private static List<Object> submitScript(Client target, String script) {
        Map<String, Object> bindings = new HashMap<>(BINDINGS);
        bindings.keySet().removeIf(name -> !script.contains(name));
        return target.submit(script, bindings).all().join().stream()
                .map(Result::getObject)
                .toList();
    }
}
