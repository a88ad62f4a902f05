package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the key reads in {@code profile()} of ordinary spellings with those of their reference form, in a simulated cluster.
 *
 * <p>Account n has the time 1000 n, one of five risks, and the country US unless n is divisible by 3. Ten accounts share a phone, every
 * account has paid the hub 0, account 888 four times, and account n knows n + 1 and 7 n. {@code A} stands for {@code V().hasLabel('account')}.
 */
@Tag("slow")
class AccessPathCostTest {
    private static final int ACCOUNT_COUNT = 12_000;

    private static final String SCHEMA = """
            indexes:
              - {label: account, property: email, type: string, unique: true}
              - {label: account, property: phone, type: string}
              - {label: account, property: time, type: long}
              - {label: account, property: risk, type: double}
              - {label: account, property: country, type: string}
              - {label: account, property: plan, type: string}
              - {label: account, property: flagged, type: boolean}
              - {label: device, property: risk, type: double}
            edge_order:
              - {label: paid, property: time}
            """;

    private static ScriptRunner runner;

    @BeforeAll
    static void loadGraph() {
        runner = new ScriptRunner(0, 2);
        runner.front.applySchema(SchemaFile.parse(SCHEMA, "schema"));
        writeAll(AccessPathCostTest::addVertices);
        writeAll((transaction, id) -> {
            transaction.addEdge(ScriptRunner.createEdge(id, 0, 1000 * id));
            LongStream.range(1, id == 888 ? 4 : 0)
                    .forEach(delay -> transaction.addEdge(ScriptRunner.createEdge(id, 0, 1000 * id + delay)));
            for (long target : List.of(id + 1, 7 * id)) {
                transaction.addEdge(new EdgeRecord(
                        new EdgeKey(
                                ElementId.of(id),
                                "knows",
                                ElementId.of(target % ACCOUNT_COUNT),
                                ElementId.of(target),
                                false),
                        Map.of()));
            }
        });
    }

    private static void writeAll(ObjLongConsumer<GraphTransaction> write) {
        LongStream.range(0, ACCOUNT_COUNT)
                .boxed()
                .gather(Gatherers.windowFixed(500))
                .forEach(ids -> runner.commitWrites(transaction -> ids.forEach(id -> write.accept(transaction, id))));
    }

    private static void addVertices(GraphTransaction transaction, long id) {
        Map<String, List<PropertyValue>> properties = new HashMap<>();
        Map.<String, Object>of(
                        "email",
                        "e" + id,
                        "phone",
                        "p" + id / 10,
                        "time",
                        1000 * id,
                        "risk",
                        id % 5 / 4.0,
                        "country",
                        id % 3 == 0 ? "DE" : "US",
                        "plan",
                        id % 3 == 0 || id % 500 == 1 ? "paid" : "free",
                        "flagged",
                        id == 7_777)
                .forEach((key, value) -> properties.put(key, Front.toProperties(value)));
        transaction.addVertex(new VertexRecord(ElementId.of(id), "account", properties), false);
        transaction.addVertex(
                new VertexRecord(ElementId.of("d" + id), "device", Map.of("risk", Front.toProperties(id % 5 / 4.0))),
                false);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            A.order().by('time', desc).by(id).limit(10)                                          | 10
            A.order().by('time', desc).by('email').limit(10)                                     | 10
            A.order().by('risk', desc).by(id).limit(10)                                          | 10
            A.order().by('risk').by(id, desc).limit(10).valueMap()                               | 10
            V().hasLabel('device').order().by('risk', desc).by(id).limit(10)                     | 10
            A.has('time', gte(5000)).order().by('time').by(id).limit(10)                         | 10
            A.has('time', lt(5000000)).order().by(values('time'), desc).limit(10)                | 10
            A.where(out('paid')).order().by('time', desc).limit(10)                              | 10
            A.order().by('time', desc).not(out('absent')).limit(10)                              | 10
            A.dedup().order().by('time', desc).values('email').limit(10)                         | 10
            A.order().by('time', desc).out('knows').limit(10).id()                               | 10
            A.project('i', 't').by(id).by('time').order().by(select('t'), desc).limit(10)        | 10
            A.has('time').elementMap().order().by('time', desc).limit(10)                        | 10
            A.values('time').order().by(desc).limit(10)                                          | 10
            A.values('time').max()                                                               | 1
            A.map(values('time')).max() | 1
            A.order().by('time', desc).by(id).limit(10).valueMap().with(WithOptions.tokens).by(unfold()) | 10
            V().hasLabel('account', 'device').order().by('risk', desc).by(id).limit(10) | 10
            V(500).as('last').A.where(gt('last')).by('time').order().by('time').limit(10) | 10
            A.values('risk').is(gt(0)).min()                                                     | 1
            A.order().by('risk').limit(1).values('risk')                                         | 1
            A.has('time', lt(5000000)).values('time').max()                                      | 1
            A.values('time').is(lt(5000000)).max()                                               | 1
            V(1, 2, 3).project('latest').by(A.values('time').max())                              | 3
            A.order().by('time').tail(10)                                                        | 10
            A.order().by('time').values('email').tail(10) | 10
            V(0).bothE('paid').where(otherV().has('time')).order().by('time', desc).limit(5).id() | 5
            A.order().by('risk').by(id).id().tail(10)                                             | 10
            A.has(id, gt(8000)).order().by(id).limit(10)                                         | 10
            A.hasId(between(8000, 8005)).order().by(id).limit(10) | 5
            A.hasId(lt(8000)).order().by(id, desc).limit(10)                                     | 10
            A.or(has('risk', lt(0.5)), has('risk', 0.5).has(id, gt(9000))).order().by('risk', desc).by(id).limit(10)      | 10
            A.has('risk', gte(0.5)).not(has('risk', 0.5).has(id, lte(9000))).order().by('risk').by(id).limit(10)          | 10
            A.has('risk', gte(0.5)).or(has('risk', gt(0.5)), hasId(gt(9000))).order().by('risk').by(id).limit(10)         | 10
            A.or(has('email', 'e5'), has('phone', 'p7')).order().by('time', desc).limit(10)      | 10
            V(0).inE('paid').where(outV().has('time')).order().by('time', desc).limit(10).id()   | 10
            V(0).inE('paid').order().by('time', desc).outV().has('account', 'country', 'US').limit(10).id() | 10
            """)
    void readsInOrder(String steps, int resultCount) {
        assertCost(steps, resultCount, "A.order().by('time', desc).limit(10)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            V(951).as('a').A.where(eq('a')).by('phone')                                          | 10
            V(951).as('a').A.where(neq('a')).where(eq('a')).by('phone')                          | 9
            V(951).as('a').A.as('b').where('a', eq('b')).by('phone')                             | 10
            V(951).as('a').A.where(eq('a')).by(values('phone'))                                  | 10
            V(951).values('phone').as('p').A.where(values('phone').as('p'))                      | 10
            V(951).values('phone').as('p').A.filter(values('phone').where(eq('p')))              | 10
            V(951).values('phone').fold().as('p').A.where(within('p')).by('phone').by()          | 10
            V(951).as('a').A.as('b').select('a', 'b').where('a', eq('b')).by('phone').select('b') | 10
            V(951).as('a').A.or(where(eq('a')).by('phone'), where(eq('a')).by('email'))          | 10
            V(951).as('a').A.union(where(eq('a')).by('phone'), where(eq('a')).by('email'))       | 11
            V(11990).as('a').A.where(gt('a')).by('time')                                         | 9
            inject([phone: 'p7']).as('phone').A.where(eq('phone')).by('phone')                   | 10
            inject(5, 6).as('i').V().where(eq('i')).by(id).by()                                  | 2
            A.where(values('phone').is('p7'))                                                    | 10
            A.values('phone').is('p7')                                                           | 10
            A.union(has('email', 'e5'), has('phone', 'p7'))                                      | 11
            A.union(has('email', 'e5').out('knows'), where(values('phone').is('p7'))).id()       | 12
            A.coalesce(has('email', 'e5'), has('phone', 'p7')).id()                              | 11
            union(A.has('email', 'e5'), A.has('phone', 'p7'))                                    | 11
            """)
    void looksUpValues(String steps, int resultCount) {
        assertCost(steps, resultCount, "A.has('phone', 'p7')");
    }

    @ParameterizedTest
    @CsvSource({"email, e, 1", "phone, p, 10"})
    void looksUpInjectedRowsInOneSearch(String key, String prefix, int hitsPerRow) {
        String values = IntStream.range(0, 500)
                .mapToObj(index -> "'" + prefix + index + "'")
                .toList()
                .toString();
        String steps = "inject(%s).unfold().as('r').A.where(eq('r')).by('%s').by()".formatted(values, key);

        assertCost(steps, 500 * hitsPerRow, "A.has('%s', within(%s))".formatted(key, values));
        assertThat(runSteps(steps).roundTripCount()).isLessThan(20);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            A.has('country', 'US').has('time', between(3000000, 3900000)) | 600 | A.has('time', between(3000000, 3900000))
            A.has('country', 'US').has('plan', 'paid')                    | 16  | A.has('time', lt(150000))
            """)
    void combinesTwoIndexes(String steps, int resultCount, String reference) {
        assertCost(steps, resultCount, reference);
    }

    @Test
    void pagesThroughOneSequenceWhileItChangesTheIndex() {
        String search = "A.has('country', 'US').has('time', between(3000000, 3900000)).id()";
        List<Object> pages = IntStream.range(0, 12)
                .boxed()
                .flatMap(page ->
                        runSteps("%s.range(%d, %d)".formatted(search, 50 * page, 50 * page + 50)).results().stream())
                .toList();

        assertThat(pages).doesNotHaveDuplicates().isEqualTo(runSteps(search).results());
    }

    /** A query that also reads the second vertex is compared with a reference form that does. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "V(777).as('b').V(0).inE('paid').where(outV().as('b'))",
                "V(777).as('b').V(0).inE('paid').filter(outV().where(eq('b')))",
                "V(777).as('b').V(0).bothE('paid').where(otherV().as('b'))",
                "V(777).as('b').V(0).in('paid').where(eq('b'))",
                "V(777).as('b').V(0).where(__.in('paid').as('b'))",
                "V(777).as('b').V(0).inE('paid').as('e').outV().where(eq('b')).by(id).select('e')",
                "V(777).id().as('i').V(0).inE('paid').where(outV().id().as('i'))",
                "V(0).inE('paid').where(outV().has('account', 'email', 'e777'))",
                "V(0).in('paid').has('account', 'email', 'e777')",
                "V(0).bothE('paid').as('e').bothV().hasId(777)",
                "V(0).bothE('paid').or(inV().hasId(777), outV().hasId(777))",
                "V(0).inE('paid').where(outV().hasId(777, -1))",
                "V(0).inE('paid').where(outV().id().is(777))",
                "E().hasLabel('paid').where(inV().hasId(0)).where(outV().hasId(777))",
                "V(0).inE('paid').values('time').max()",
                "V(0).inE('paid').values('time').fold().coalesce(unfold().min(), constant(0))",
                "V(0).inE('paid').order().by('time').values('time').tail(1)",
                "V(0).inE('paid').order().by('time').tail(1)"
            })
    void readsNoListOfAHub(String steps) {
        String reference = "V(0).inE('paid').where(outV().hasId(777))";

        assertCost(steps, 1, steps.startsWith("V(777)") ? "V(777)." + reference : reference);
        assertThat(runner.request.getWorkUnits()).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "repeat(both('knows').simplePath()).until(hasId(7777).or().loops().is(gte(12))).hasId(7777).limit(1)",
                "until(or(loops().is(12), hasId(7777))).repeat(both('knows').simplePath()).hasId(7777).path().limit(1)",
                "repeat(both('knows').simplePath()).emit(hasId(7777)).times(12).hasId(7777).limit(1)",
                "repeat(both('knows').simplePath()).until(hasId(7777)).path().by(id).limit(1)",
                "repeat(both('knows').simplePath()).until(hasId(7777)).path().order().by(count(local)).limit(1)",
                "repeat(both('knows').simplePath()).emit(hasId(7777)).times(12).limit(1)",
                "repeat(both('knows').simplePath()).until(hasId(7777)).path().by('email').limit(1)",
                "project('hops').by(repeat(both('knows').simplePath()).until(hasId(7777)).limit(1).path().count(local))",
                "emit().repeat(both('knows')).times(12).hasId(7777).limit(1)",
                "repeat(both('knows').dedup()).emit().times(12).hasId(7777)",
                "repeat(both('knows').simplePath().where(loops().is(lt(12)))).until(hasId(7777)).limit(1)",
                "repeat(both('knows').simplePath()).until(has('account', 'flagged', true)).path().count(local).min()",
                "call('shortestPath', [from: 951, toLabel: 'account', toProperty: [flagged: true], labels: 'knows', maxDepth: 12])"
            })
    void searchesFromBothEnds(String steps) {
        assertCost("V(951)." + steps, 1, "V(951).repeat(both('knows').simplePath()).until(hasId(7777)).limit(1)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            from: 7775, toProperty: [flagged: true]                    | [7775, 7776, 7777]
            from: 7777, toProperty: [flagged: true]                    | [7777]
            from: 7775, toProperty: [flagged: true], maxDepth: 1       | []
            from: 7775, toProperty: [flagged: true], toLabel: 'device' | []
            from: 7775, toProperty: [country: 'DE', risk: 0.25]        | [7775, 7776]
            from: 7776, toProperty: [flagged: true], maxDegree: 0      | [7776, 7777]
            from: -1, toProperty: [flagged: true]                      | []
            """)
    void endsAShortestPathAtAPropertyValue(String parameters, String expectedIds) {
        assertThat(runSteps("call('shortestPath', [labels: 'knows', direction: 'OUT', %s]).unfold().id()"
                                .formatted(parameters))
                        .results())
                .hasToString(expectedIds);
    }

    /** Each row is its own upsert, of which half have a match. The transaction is not committed. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        [(T.id): %d]                                             | mergeV()
        [(T.label): 'account', email: 'e%d', country: 'US']      | mergeV().option(Merge.onMatch, [plan: 'free'])
        [(T.label): 'account', time: %d000]                      | mergeV()
        [email: 'e%d']                                           | as('r').mergeV(merge([(T.label): 'account'])).option(Merge.onMatch, select('r'))
        [(T.label): 'paid', (from): 5, (to): 0, (T.id): 'p%d']   | mergeE()
        'e%d' | as('r').coalesce(A.where(eq('r')).by('email').by(), addV('account').property('email', select('r')))
        %d000 | as('r').local(A.where(eq('r')).by('time').by().fold().coalesce(unfold(), addV('account').property('time', 1)))
        """)
    void readsForABatchOfUpsertsAtOnce(String row, String steps) {
        String rows = IntStream.range(ACCOUNT_COUNT - 250, ACCOUNT_COUNT + 250)
                .mapToObj(row::formatted)
                .toList()
                .toString();
        String script =
                "g.inject(%s).unfold().%s.count()".formatted(rows, steps.replace("A.", "V().hasLabel('account')."));

        for (GraphTransaction transaction :
                List.of(runner.front.beginTransaction(WriteOptions.DEFAULT), runner.front.beginTransaction())) {
            ScriptRunner.Outcome outcome = runner.front.run(() -> runner.startScript(transaction, script));

            assertThat(outcome.results()).containsExactly(500L);
            assertThat(outcome.roundTripCount()).isLessThan(12);
        }
    }

    /** The searches that are far from the target wait for the earlier ones. */
    @Test
    void searchesFromManyRowsAsFromEach() {
        String distance =
                "project('hops').by(repeat(both('knows').dedup()).until(has('flagged', true)).limit(1).path().count(local)).select('hops')";
        List<Object> separateResults = IntStream.range(7_770, 7_782)
                .boxed()
                .flatMap(id -> runSteps("V(%d).%s".formatted(id, distance)).results().stream())
                .toList();

        assertThat(runSteps("V(7770..7781)." + distance).results()).hasSize(12).isEqualTo(separateResults);
    }

    @Test
    void testsTheEndOfParallelEdgesOnce() {
        assertCost(
                "V(0).inE('paid').where(outV().has('account', 'email', 'e888'))",
                4,
                "V(0).inE('paid').where(outV().hasId(888))");
    }

    /** The last 10 rows move to the hub, after windows with many ends and only short lists. Its list has 12,003 edges. */
    @Test
    void seeksAtAHubAfterWindowsOfShortLists() {
        String rows =
                "A.has('time', gt(0)).order().by('time').as('a').coalesce(has('time', lt(11990000)), out('paid'))";
        String steps = rows + ".where(in('paid').as('a')).select('a').id()";

        assertThat(runSteps(steps).results())
                .containsExactlyElementsOf(
                        LongStream.range(11_990, 12_000).boxed().toList());
        assertThat(countKeyReads(steps))
                .isLessThan(countKeyReads(rows + ".local(in('paid').limit(1))") + ACCOUNT_COUNT / 2);
    }

    /** A vertex with the integer 0 would have precedence over those with 0.0, and an index does not tell them apart. */
    @Test
    void readsTheTiesOfAnExtremumThatAnotherTypeCanRepresent() {
        assertCost("A.values('risk').min()", 1, "A.has('risk', 0)");
    }

    @Test
    void countsEdgesWithoutReadingThem() {
        assertThat(runSteps("E().count()").results()).containsExactly(3L * ACCOUNT_COUNT + 3);
        assertThat(runSteps("E().hasLabel('paid').count()").results()).containsExactly(ACCOUNT_COUNT + 3L);
        assertThat(runSteps("E().hasLabel('absent').count()").results()).containsExactly(0L);
        assertThat(runSteps("E().count()").keyReadCount()).isLessThan(10);
    }

    private static void assertCost(String steps, int resultCount, String reference) {
        long maxKeyReadCount = 3 * countKeyReads(reference);
        assertThat(runSteps(steps).results()).hasSize(resultCount);
        assertThat(countKeyReads(steps)).as(steps).isLessThanOrEqualTo(maxKeyReadCount);
    }

    private static long countKeyReads(String steps) {
        TraversalMetrics profile =
                (TraversalMetrics) runSteps(steps + ".profile()").results().getFirst();
        return (Long) profile.getMetrics("storage").getAnnotation("keyReads");
    }

    private static ScriptRunner.Outcome runSteps(String steps) {
        return runner.runScript("g." + steps.replace("A.", "V().hasLabel('account')."));
    }
}
