package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.transaction.ScriptRunner.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the reads of the executor on a graph in which vertices 0 and 1 each pay all others, over many pages. */
@Tag("slow")
class ExecutorWorkTest {
    private static final int DEGREE = 12_000;

    private static ScriptRunner runner;

    @BeforeAll
    static void loadGraph() {
        runner = new ScriptRunner(DEGREE + 2);
        for (long source : List.of(0L, 1L)) {
            runner.commitWrites(transaction -> LongStream.range(2, DEGREE + 2)
                    .forEach(target -> transaction.addEdge(ScriptRunner.createEdge(source, target, target))));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    g.V(0).out().limit(5).id()                                              | 5  | 1 | 1
                    g.V(0).local(out().limit(20)).local(__.in().limit(20)).dedup().id()     | 2  | 2 | 21
                    g.V(0).out().has('value', gte(0)).limit(5).id()                         | 5  | 2 | 257
                    g.V(0).out().in().limit(5).id()                                         | 5  | 2 | 17
                    g.V(0, 1).where(out()).id()                                             | 2  | 2 | 4
            g.V(0, 2).where(outE().count().is(lt(100))).id()                        | 1  | 2 | 4
                    g.V(0).outE('paid').where(inV().hasId(777)).values('time')              | 1  | 1 | 1
                    g.V(0).out().has(T.id, 777).id()                                        | 1  | 1 | 1
            g.V(0).outE().inV().hasId(777).id()                                     | 1  | 1 | 1
            g.V(0).outE().order().by('time', desc).by(id).limit(3).id()             | 3  | 6 | 6
            g.V(7).repeat(both('paid').dedup()).until(hasId(8)).path().count(local) | 1  | 5 | 5
            g.V(0).out().limit(50).project('a', 'b').by('value').by(inE().count())  | 50 | 3 | 101
                    g.V().has('card', 'value', 7).valueMap()                                | 1  | 2 | 2
                    g.V(5).property('at', 1).addE('uses').to(__.V(6)).count()               | 1  | 1 | 2
                    """)
    void readsOnlyWhatTheResultNeeds(String script, int resultCount, long maxRoundTrips, long maxKeyReads) {
        Outcome outcome = runner.runScript(script);

        assertThat(outcome.results()).hasSize(resultCount);
        assertThat(outcome.roundTripCount()).isLessThanOrEqualTo(maxRoundTrips);
        assertThat(outcome.keyReadCount()).isLessThanOrEqualTo(maxKeyReads);
    }

    @Test
    void keepsInputOrderAcrossPages() {
        List<Object> sources = runner.runScript("g.V(1, 0).outE().outV().id()").results();

        assertThat(sources.subList(0, DEGREE)).isEqualTo(Collections.nCopies(DEGREE, 1L));
        assertThat(sources.subList(DEGREE, sources.size())).isEqualTo(Collections.nCopies(DEGREE, 0L));
    }

    @Test
    void countsAndSortsAcrossPages() {
        assertThat(runner.runScript("g.V(0, 1).bothE().count()").results()).containsExactly(2L * DEGREE);
        assertThat(runner.runScript("g.V(0).out().has('value', gte(12)).count()")
                        .results())
                .containsExactly(DEGREE - 10L);
        assertThat(runner.runScript("g.V(0).outE().order().by('time', desc).limit(2).values('time')")
                        .results())
                .containsExactly(DEGREE + 1L, (long) DEGREE);
    }

    /** A list of more than 1,024 values is not sent to storage. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(0).outE().has('time', %s).count()",
                "g.V(0).outE().has('time', %s).order().by('time', desc).limit(2).values('time')",
                "g.V(0).out().has('value', %s).count()",
                "g.V(0).out().has('value', %s).has('value', lt(503)).order().by(id).valueMap('missing')",
                "g.V(0).out().has('value', %s).order().by(id).limit(2).elementMap()",
                "g.V().has('value', %s).count()",
                "g.V().has('card', 'value', %s).values('value').sum()"
            })
    void filtersByALongListAsByItsRange(String script) {
        assertThat(runner.runScript(script.formatted("within(500..2499)")).results())
                .isNotEmpty()
                .isEqualTo(
                        runner.runScript(script.formatted("between(500, 2500)")).results());
    }

    @Test
    void readsEdgesOnceForASortWithALargeLimit() {
        Outcome outcome = runner.runScript("g.V(0).outE().order().by('time').limit(10000).values('time')");
        assertThat(outcome.results())
                .isEqualTo(LongStream.range(2, 10_002).boxed().toList());
        assertThat(outcome.roundTripCount()).isLessThan(10);
    }

    @Test
    void expandsEqualFrontierVerticesOnce() {
        Outcome outcome = runner.runScript("g.V(0).repeat(out('paid').in('paid')).times(2).count()");
        assertThat(outcome.results()).containsExactly(4L * DEGREE * DEGREE);
        assertThat(outcome.keyReadCount()).isLessThan(6L * DEGREE);
    }

    /** One of the two comparisons meets the edges in the order in which each has a weaker bound than all before it. */
    @ParameterizedTest
    @CsvSource({"0, outE, inV, gt", "2, inE, outV, lt"})
    void followsLaterEdgesInLinearWork(int start, String edges, String endpoint, String comparison) {
        ScriptRunner chain = new ScriptRunner(3);
        chain.commitWrites(transaction -> LongStream.range(0, 4_000)
                .forEach(time -> transaction.addEdge(ScriptRunner.createEdge(time / 2_000, time / 2_000 + 1, time))));

        Outcome outcome = chain.runScript(
                "g.V(%d).%s().as('previous').repeat(%s().%s().where(%s('previous')).by('time').as('previous')).emit().dedup().count()"
                        .formatted(start, edges, endpoint, edges, comparison));

        assertThat(outcome.results()).containsExactly(2_000L);
        assertThat(chain.request.getWorkUnits()).isLessThan(200_000);
    }

    /** The hub has 9 million pairs of edges. Its incoming edges have the earlier times, and no edge has the key "missing". */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "not(where(lt('p')).by('missing'))",
                "or(where(gt('p')).by('time'), where(gt('p')).by('missing'))",
                "or(where(gt('p')).by('time'), math('(_ - p) / p').by('missing'))",
                "as('q').filter(select('p', 'q').by('time').math('q - p').is(gt(0)))",
                "filter(project('a', 'b').by('time').by(select('p').values('time')).math('a - b').is(gt(0)))",
                "filter(project('a', 'b').by('time').by(select('p').values('time')).where('a', gt('b')))",
                "filter(project('a', 'b').by('time').by(select('p').values('time')).math('(a - b) / a').is(gt(0)))",
                "filter(values('time').math('_ - p').by().by('time').is(gt(0)))",
                "as('q').filter(math('q - p').by('time').is(gt(0)).math('_ / 1000').is(lt(900)))",
                "filter(project('d').by(math('_ - p').by('time')).select('d').is(gt(0)))",
                "filter(project('a', 'b').by('time').by(select('p').values('time')).where('a', gt('b')).select('a'))",
                "as('q').filter(math('q - p').by('time').math('abs(_)').is(gt(0)))",
                "or(where(gt('p')).by('time'), select('p').math('1 / (_ - _)').by('time'))",
                "as('q').filter(math('(q - p) / (q + p)').by('time').is(gt(0)))"
            })
    void boundsTheTestsOfAConditionBeforeDedup(String condition) {
        ScriptRunner hub = createHub(3_000);

        Outcome outcome = countDistinctEdges(hub, condition);

        assertThat(outcome.results()).containsExactly(3_000L);
        assertThat(hub.request.getWorkUnits()).isLessThan(500_000);
    }

    /** The hub has 640,000 pairs of edges. */
    @Test
    void boundsTheSearchForErrorsOfADivisorThatDependsOnBothEdges() {
        ScriptRunner hub = createHub(800);

        Outcome outcome = countDistinctEdges(hub, "as('q').filter(math('(q - p) / (q + p)').by('time').is(gt(0)))");

        assertThat(outcome.results()).containsExactly(800L);
        assertThat(hub.request.getWorkUnits()).isLessThan(200_000);
    }

    /** Vertex 1 gets {@code degree} incoming edges, and as many outgoing ones with later times. */
    private static ScriptRunner createHub(int degree) {
        ScriptRunner hub = new ScriptRunner(3);
        hub.commitWrites(transaction -> LongStream.range(0, 2L * degree)
                .forEach(time -> transaction.addEdge(ScriptRunner.createEdge(time / degree, time / degree + 1, time))));
        return hub;
    }

    private static Outcome countDistinctEdges(ScriptRunner hub, String condition) {
        return hub.runScript("g.V(1).in().dedup().outE().as('p').inV().outE().%s.dedup().count()".formatted(condition));
    }

    /** The first row has the time of an outgoing edge, which no row has passed yet, so the condition divides by zero. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "where(math('1 / (_ - p)').by('time').is(neq(0)))",
                "where(math('_ - p').by('time').math('1 / _').is(neq(0)))",
                "where(math('_ - p').by('time').is(gte(0)).math('1 / _').is(neq(0)))",
                "where(project('d').by(math('_ - p').by('time')).select('d').math('1 / _').is(neq(0)))",
                "where(math('1 / _').by(math('_ - p').by('time')).is(neq(0)))",
                "where(project('a', 'b').by('time').by(select('p').values('time')).where('a', gte('b')).math('a / (b - 700)'))",
                "where(values('time').math('1 / (p - 700)').by('time').is(neq(0)))",
                "where(project('a', 'b').by('time').by(select('p').values('time')).math('a / (b - 700)').is(neq(0)))",
                "or(where(neq('p')).by('time'), math('1 / (_ - 700)').by('time'))",
                "not(math('_ / (p - 700)').by(values('time').is(300)).by('time').is(0))"
            })
    void failsForAnErrorOfAPairThatCanAddAResult(String condition) {
        ScriptRunner hub = new ScriptRunner(4);
        hub.commitWrites(transaction -> {
            LongStream.range(0, 200).forEach(time -> transaction.addEdge(ScriptRunner.createEdge(0, 1, time)));
            LongStream.range(200, 1_200).forEach(time -> transaction.addEdge(ScriptRunner.createEdge(1, 2, time)));
            transaction.addEdge(ScriptRunner.createEdge(3, 1, 700));
        });

        assertThatThrownBy(() -> hub.runScript(
                        "g.V(1).in().dedup().order().by(id, desc).outE().as('p').inV().outE().%s.dedup().count()"
                                .formatted(condition)))
                .hasMessageContaining("by zero");
    }

    @Test
    void streamsRecordsThatTogetherExceedItsMemory() {
        ScriptRunner large = new ScriptRunner(2_400);
        for (int start = 0; start < 2_400; start += 300) {
            large.setProperty(start, start + 300, "text", _ -> "x".repeat(20_000));
        }
        assertThat(large.runScript("g.V(0..2399).dedup().values('text').count()")
                        .results())
                .containsExactly(2_400L);
        assertThatThrownBy(() -> large.runScript("g.V(0..2399).fold()")).hasMessageContaining("memoryBytes");
    }

    @Test
    void sortsTheMatchesOfAFilterInsteadOfSkippingAllOthers() {
        ScriptRunner queue = new ScriptRunner(0);
        queue.front.applySchema(
                Front.createIndex(Front.KEY, IndexType.LONG, true),
                Front.createIndex("status", IndexType.STRING, false));
        queue.front.addVertices(DEGREE, id -> id);
        queue.setProperty(0, DEGREE, "status", id -> id == 7 || id >= DEGREE - 900 ? "pending" : "done");

        Outcome outcome = queue.runScript("g.V().has('card', 'status', 'pending').order().by('value').limit(3).id()");

        assertThat(outcome.results()).containsExactly(7L, DEGREE - 900L, DEGREE - 899L);
        assertThat(outcome.keyReadCount()).isLessThan(DEGREE / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"g.V(0)", "g.V(0).outE()"})
    void setsThousandsOfPropertiesFromOneMap(String elements) {
        ScriptRunner small = new ScriptRunner(2);
        small.commitWrites(transaction -> transaction.addEdge(ScriptRunner.createEdge(0, 1, 0)));
        String entries = LongStream.range(0, 10_000)
                .mapToObj(index -> "k" + index + ":1")
                .collect(Collectors.joining(","));
        small.runScript(elements + ".property([" + entries + "]).iterate()");
        assertThat(small.runScript(elements + ".values().sum()").results()).containsExactly(10_000L);
    }

    @Test
    void groupsWithALargeChildInLinearWork() {
        Outcome outcome = runner.runScript("g.V(0).group().by(id).by(both().dedup().groupCount().by(label))");
        assertThat(outcome.results()).containsExactly(Map.of(0L, Map.of("card", (long) DEGREE)));
        assertThat(runner.request.getWorkUnits()).isLessThan(10L * DEGREE);
    }

    @Test
    void refusesAQueryPastItsMemoryAndReleasesIt() {
        assertThatThrownBy(() -> runner.runScript("g.V(0).out().in().out().path().fold()"))
                .hasMessageContaining("memoryBytes");
        assertThat(runner.memory.getReservedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sample(3)", "order().by(id).limit(3)", "tail(3)"})
    void selectsFewRowsFromMoreThanFitInMemory(String selection) {
        assertThat(runner.runScript("g.V(0).out().limit(20).in().out().simplePath()." + selection)
                        .results())
                .hasSize(3);
    }

    @Test
    void stopsReadingForASlowClientAndEndsWhenCancelled() {
        runner.clientReady = new CompletableFuture<>();
        try {
            long keyReadCount = runner.front.read(transaction -> {
                CompletableFuture<Outcome> outcome =
                        runner.startScript(transaction, "g.V(0).out().in().out().path().by(id)");
                runner.front
                        .getLoop()
                        .schedule(
                                1_000_000_000,
                                () -> runner.request.cancel(StratagraphException.retryable("cancelled")));
                return outcome.handle((_, error) -> {
                    assertThat(error).hasMessageContaining("cancelled");
                    return transaction.getCounters().getKeyReadCount();
                });
            });
            assertThat(keyReadCount).isLessThan(1_000);
            assertThat(runner.memory.getReservedBytes()).isZero();
        } finally {
            runner.clientReady.complete(null);
        }
    }
}
