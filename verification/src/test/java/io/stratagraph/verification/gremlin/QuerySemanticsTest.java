package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that TinkerPop's strategies or steps answer wrongly, and the pushdowns that must work without its strategies. */
@Tag("cluster")
class QuerySemanticsTest {
    private static final String CREATE_GRAPH = """
            g.V().drop().iterate();
            g.addV('account').property(id,'a1').property('region','eu').property('risk',10).property(list,'tag','z').property(list,'tag','a')
             .addV('account').property(id,'a2').property('region','eu').property('risk',30).property('tag','m')
             .addV('account').property(id,'a3').property('region','us').property('risk',20)
             .addV('account').property(id,'a4').property('region','us')
             .V('a1').addE('paid').to(V('a2')).V('a1').addE('paid').to(V('a2'))
             .V('a1').addE('knows').to(V('a3')).V('a2').addE('paid').to(V('a3')).iterate()
            """;

    /** The executor, the fallback, and the fallback with a client's request for the faulty strategies. */
    private static final List<String> SOURCES = List.of(
            "g",
            "g.withSideEffect('unused',0)",
            "g.withSideEffect('unused',0).withStrategies(CountStrategy,FilterRankingStrategy,InlineFilterStrategy,EarlyLimitStrategy,"
                    + "MatchPredicateStrategy,LazyBarrierStrategy,PathRetractionStrategy,ByModulatorOptimizationStrategy)");

    private static TestCluster cluster;
    private static Cluster driver;
    private static Client client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("""
                indexes:
                  - {label: account, property: risk, type: long}
                  - {label: account, property: tag, type: string}
                  - {label: plan, property: price, type: double, unique: true}
                  - {label: address, property: street, type: text}
                """);
        driver = cluster.openDriver(0);
        client = driver.connect();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @CsvFileSource(resources = "query-results.txt", delimiter = '|')
    void returnsWhatTheStepsDefine(String steps, String expected) {
        for (String source : SOURCES) {
            runScript(client, CREATE_GRAPH);
            assertThat(runScript(client, source + "." + steps)).as(source).isEqualTo(expected);
        }
        runScript(client, CREATE_GRAPH);
        Client session = driver.connect(UUID.randomUUID().toString());
        try {
            runScript(session, "g.tx().begin()");
            assertThat(runScript(session, "g." + steps)).as("g.tx()").isEqualTo(expected);
        } finally {
            session.close();
        }
    }

    @ParameterizedTest
    @CsvFileSource(resources = "query-pushdowns.txt", delimiter = '|')
    void pushesDown(String steps, String expectedStep) {
        assertThat(runScript(client, "g." + steps + ".explain()")).containsPattern(expectedStep);

        String fallback = runScript(client, "g.withSideEffect('unused',0)." + steps + ".explain()");
        assertThat(fallback).startsWith("[Fallback at withSideEffect()");
        assertThat(fallback.lines().toList().getLast()).containsPattern(expectedStep);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            V().is(eq(account)).id()                                          | [a2]
            V().hasId(account).id()                                           | [a2]
            V().hasId(neq(account).and(without([account]))).count()           | [3]
            V().is(not(within([account]))).id().order()                       | [a1, a3, a4]
            V().is(eq(1).or(eq(account))).id()                                | [a2]
            V('a2').fold().is(eq([account])).count()                          | [1]
            V().fold().any(eq(account)).count()                               | [1]
            V('a2').choose(eq(account),constant('same'),constant('other'))    | [same]
            V('a1').outE().is(neq(kept)).drop().iterate(); g.V('a1').out().id() | [a3]
            """)
    void comparesWithElementsThatTheClientSends(String steps, String expected) {
        for (String source : SOURCES) {
            runScript(client, CREATE_GRAPH);
            Map<String, Object> bindings = Map.of(
                    "account", client.submit("g.V('a2')").one().getVertex(),
                    "kept", client.submit("g.V('a1').outE('knows')").one().getEdge());
            assertThat(runScript(client, source + "." + steps, bindings))
                    .as(source)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PartitionStrategy(partitionKey:'region',readPartitions:['eu'])",
                "SubgraphStrategy(vertices:has('region','eu'))"
            })
    void searchesOnlyTheVerticesThatAStrategyPasses(String strategy) {
        runScript(client, CREATE_GRAPH);
        runScript(
                client,
                "g.inject('eu','us').as('r').addV('address').property('street','Main Street').property('region',select('r'))");

        runScript(
                client,
                "g.withStrategies(%s).call('search',['label':'address','property':'street','words':'main']).drop()"
                        .formatted(strategy));

        assertThat(runScript(client, "g.V().hasLabel('address').values('region')"))
                .isEqualTo("[us]");
    }

    @Test
    void givesALoadedValueAnotherIdThanOneThatMoved(@TempDir Path directory) throws Exception {
        runScript(client, CREATE_GRAPH);
        for (String phones : List.of("111;222", "333")) {
            Path file = Files.writeString(
                    directory.resolve("vertices.csv"), "~id,~label,phone:String[]\na4,account," + phones + "\n");
            cluster.runSuccessfully("load", file.toString());
            runScript(client, "g.V('a4').properties('phone').hasValue('111').drop()");
        }
        Object propertyId = client.submit("g.V('a4').properties('phone').hasValue('222').id()")
                .one()
                .getObject();

        runScript(client, "g.V('a4').properties().hasId(propertyId).drop()", Map.of("propertyId", propertyId));

        assertThat(runScript(client, "g.V('a4').values('phone')")).isEqualTo("[333]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'none'                         | could not be resolved from mergeE
            [(T.id):'none']                | could not be resolved from mergeE
            [(T.id):'a1',region:'us']      | could not be resolved from mergeE
            [(T.id):['a1']]                | endpoint of mergeE()
            [region:null]                  | could not be resolved from mergeE
            [region:['eu']]                | could not be resolved from mergeE
            ['a1']                         | could not be resolved from mergeE
            null                           | could not be resolved from mergeE
            [(T.id):null]                  | endpoint of mergeE()
            [(T.label):1]                  | endpoint of mergeE()
            [(T.id):'a1','~id':'a2']       | endpoint of mergeE()
            ['~key':'a1']                  | endpoint of mergeE()
            [(1):'a1']                     | endpoint of mergeE()
            """)
    void refusesAnEndpointOfMergeEThatNamesNoVertex(String endpoint, String expectedMessage) {
        runScript(client, CREATE_GRAPH);
        String steps = ".inject([end:'a4'],[end:%s])".formatted(endpoint)
                + ".mergeE([(T.label):'e',(from):Merge.outV,(to):'a1']).option(Merge.outV,select('end'))";

        for (String source : SOURCES) {
            assertThatThrownBy(() -> runScript(client, source + steps))
                    .as(source)
                    .hasMessageContainingAll("INVALID_REQUEST", expectedMessage);
        }
        assertThat(runScript(client, "g.V('a1').inE().count()")).isEqualTo("[0]");
    }

    @Test
    void resolvesAnEndpointOfMergeEByTheHiddenKeysOfItsIdAndLabel() {
        for (String source : SOURCES) {
            runScript(client, CREATE_GRAPH);
            String steps = ".inject([end:['~id':'a4']],[end:['~label':'account',risk:30]])"
                    + ".mergeE([(T.label):'e',(from):Merge.outV,(to):'a1']).option(Merge.outV,select('end'))";

            assertThat(runScript(client, source + steps + ".outV().id()"))
                    .as(source)
                    .isEqualTo("[a4, a2]");
        }
    }

    /** The Java driver would join the two keys again, because it decodes them as TinkerPop's paths. */
    @Test
    void returnsAGroupForEachOfTwoPathsWithNullAndZero() throws Exception {
        for (String source : SOURCES) {
            assertThat(HttpProbe.of(cluster.getEndpoint(0))
                            .query(source + ".inject(0,null).path().groupCount()")
                            .get(0))
                    .as(source)
                    .hasSize(2);
        }
    }

    @Test
    void keepsPathsOfTheClientWithNullAndZeroApart() {
        Map<String, Object> bindings = Map.of(
                "withZero", client.submit("g.inject(0).path()").one().getPath(),
                "withNull", client.submit("g.inject(null).path()").one().getPath());

        assertThat(runScript(client, "g.inject(withZero,withNull).dedup().count()", bindings))
                .isEqualTo("[2]");
    }

    @Test
    void failsForAnInvalidOperandUnlessItsRowReachesNoNewEdge() {
        runScript(client, CREATE_GRAPH);
        runScript(
                client,
                "g.E().property('amount',1).iterate(); g.V('a4').addE('paid').to(V('a2')).property('amount','text')");
        String steps =
                ".V('a1','a4').outE('paid').as('previous').repeat(inV().outE().where(math('_ - previous').by('amount').is(0)).as('previous')).emit().dedup().count()";

        assertThat(runScript(client, "g" + steps + ".explain()")).contains("ExpandDistinct");
        assertThat(runScript(client, "g" + steps)).isEqualTo("[1]");
        for (String source : SOURCES) {
            assertThatThrownBy(() -> runScript(client, source + steps.replace("'a1','a4'", "'a4','a1'")))
                    .hasMessageContaining("must resolve to a Number");
        }
    }

    /** Every edge of the hub has passed before the pair with the error is reached, unless that is the only pair of its edge. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            where(math('1 / (_ - previous)').by('amount').is(neq(0)))                                            | by zero
            where(math('1 % abs(previous - _)').by('amount').is(gte(0)))                                         | by zero
            where(math('1 / _').by(math('_ - previous').by('amount')).is(neq(0)))                                | by zero
            where(project('a','b').by('amount').by(select('previous').by('amount')).math('1/(a-b)').is(neq(0)))  | by zero
            or(where(neq('previous')).by('amount'), math('1 / (_ - 20)').by('amount'))                           | by zero
            or(where(neq('previous')).by('amount'), math('1 / (previous - 20)').by('amount'))                    | by zero
            where(neq('previous').or(within('previous'))).by('amount')                                           | INVALID_REQUEST
            """)
    void failsForAnErrorOfOnePairUnlessDedupDiscardsIt(String condition, String expectedMessage) {
        runScript(client, """
                g.V().drop().iterate();
                g.addV().property(id,'buyer').addV().property(id,'hub').addV().property(id,'seller').iterate();
                g.inject(1,2,20,40).as('n').V('buyer').addE('paid').to(V('hub')).property(id,select('n')).property('amount',select('n')).iterate();
                g.inject(10,20,30).as('n').V('hub').addE('paid').to(V('seller')).property(id,select('n').asString()).property('amount',select('n'))""");
        String steps =
                ".V('buyer').outE('paid').as('previous').repeat(inV().outE().%s.as('previous')).emit().dedup().count()"
                        .formatted(condition);

        assertThat(runScript(client, "g" + steps + ".explain()")).contains("ExpandDistinct");
        assertThat(runScript(client, "g" + steps)).isEqualTo("[3]");
        String failingPairOnly = steps.replace("outE('paid')", "outE('paid').has('amount',20)");
        for (String source : SOURCES) {
            assertThatThrownBy(() -> runScript(client, source + failingPairOnly))
                    .as(source)
                    .hasMessageContaining(expectedMessage);
        }
        runScript(client, "g.V('buyer').outE().has('amount',20).drop()");
        for (String source : SOURCES) {
            assertThat(runScript(client, source + steps)).as(source).isEqualTo("[3]");
        }
    }

    /** Each hop multiplies the paths by 12, and they end at the 7 vertices of a complete graph. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            as('a').both().both().both().both().both().groupCount().by(select(all,'a').count(local))              | [{1=248832}]
            is(neq(0)).as('a').both().both().both().both().both().groupCount().by(select(mixed,'a').id())         | [{hub=248832}]
            as('a').both().both().both().both().both().as('a').groupCount().by(select(all,'a').count(local))      | [{2=248832}]
            union(out(),in()).order().by(id).union(out(),in()).order().by(id).union(out(),in()).order().by(id).union(out(),in()).count() | [20736]
            order().by(id).repeat(union(out(),in()).order().by(id)).times(5).count()                              | [248832]
            union(both(),identity()).union(both(),identity()).union(both().limit(100000)).label().tail(1) | [vertex]
            order().by(id).both().union(both(),identity()).union(both().count(),both().both().count())            | [1872, 22464]
            """)
    void mergesTraversersOnTheFallback(String steps, String expected) {
        runScript(client, """
                g.V().drop().iterate();
                g.inject('hub',1,2,3,4,5,6).as('n').addV().property(id,select('n')).iterate();
                g.V().as('source').V().where(neq('source')).addE('e').from('source')""");
        String script = SOURCES.get(1) + ".V('hub')." + steps;

        assertThat(runScript(client, script)).isEqualTo(expected);
        TraversalMetrics profile =
                (TraversalMetrics) client.submit(script + ".profile()").one().getObject();
        assertThat((Long) profile.getMetrics("storage").getAnnotation("workUnits"))
                .isLessThan(1_000);
    }

    /** The loop has 3^36 paths. Only the three that end at a4 in the first iteration reach the write. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "repeat(out().where(loops().is(lt(36)))).until(hasId('a4'))",
                "until(hasId('a4')).repeat(out().where(loops().is(lt(36))))",
                "repeat(out()).emit(hasId('a4')).times(36).hasId('a4')",
                "union(repeat(out()).emit().times(36).hasId('a4')).limit(5)",
                "repeat(out().aggregate('seen')).emit().times(36).hasId('a4')",
                "repeat(union(hasId('cycle').out().skip(1), hasId('start').out())).emit().times(36).hasId('a4')",
                "local(repeat(union(hasId('cycle').out().skip(1), hasId('start').out())).emit().times(36).hasId('a4'))"
            })
    void mergesThePathsOfALoopThatReachNoWrite(String loop) {
        runScript(client, CREATE_GRAPH);
        runScript(client, """
                g.addV().property(id,'start').addV().property(id,'cycle').iterate();
                g.inject(1,2,3).V('start').addE('e').to(V('a4')).outV().addE('e').to(V('cycle')).inV().addE('e').to(V('cycle'))""");

        assertThat(runScript(client, SOURCES.get(1) + ".V('start')." + loop + ".property(list,'visit',1).count()"))
                .isEqualTo("[3]");
        assertThat(runScript(client, "g.V().values('visit')")).isEqualTo("[1, 1, 1]");
    }

    /** The first copies of both traversers merge at 1, and the second ones at 2. Their sums cannot be separated afterwards. */
    @Test
    void refusesToMergeSacksThatOverlapPartly() {
        runScript(client, CREATE_GRAPH);

        assertThatThrownBy(() -> runScript(
                        client,
                        "g.withSack(1,sum).V('a3','a3','a4','a4').barrier().addE('copy').to(V('a1'))"
                                + ".map(outV().outE('copy').count()).barrier().constant(0).barrier().sack()"))
                .hasMessageContainingAll("INVALID_REQUEST", "would count a sack twice");
    }

    /** The loop has about 4^20 paths, and none reaches the write. */
    @Test
    void mergesThePathsOfALoopWithASkipBeforeAWrite() {
        runScript(client, CREATE_GRAPH);
        runScript(client, "g.addV().property(id, 'cycle').as('v').addE('e').to('v').outV().addE('e').to('v').count()");

        assertThat(
                        runScript(
                                client,
                                SOURCES.get(1)
                                        + ".V('cycle').repeat(union(out(), out()).skip(1)).times(20).hasId('other').property('visit', 1).count()"))
                .isEqualTo("[0]");
    }

    /** The supplied id is the one that the index of the value after it would derive. */
    @Test
    void keepsDistinctIdsForTheListValuesOfANewVertex() {
        runScript(client, CREATE_GRAPH);
        runScript(
                client,
                "g.addV().property(id,'EUR').as('v').constant([0,1]).unfold().as('x').select('v').property(list,'USD',select('x')).barrier().limit(1)"
                        + ".property(list,'USD',2,id,'p~CgNFVVIDVVNE~3').property(list,'USD',3)");
        String readIds = "g.V('EUR').properties().hasValue(gt(0)).id()";
        String ids = runScript(client, readIds);

        runScript(client, "g.V('EUR').properties().hasValue(0).drop()");

        assertThat(ids).matches("\\[p~CgNFVVIDVVNE~1, p~CgNFVVIDVVNE~3, p~[\\w-]{22}]");
        assertThat(runScript(client, readIds)).isEqualTo(ids);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinguishesThePropertiesOfVerticesWhoseIdAndKeyAreSwapped(boolean haveValuesMoved, @TempDir Path directory)
            throws Exception {
        runScript(client, CREATE_GRAPH);
        String prefix = haveValuesMoved ? "0;" : "";
        Path file = Files.writeString(
                directory.resolve("vertices.csv"),
                "~id,~label,USD:Int[],EUR:Int[]\nEUR,currency,%s1,\nUSD,currency,,%s2\n".formatted(prefix, prefix));
        cluster.runSuccessfully("load", file.toString());
        runScript(client, "g.V('EUR','USD').properties().hasValue(0).drop()");
        ElementId vertex = ElementId.of("USD");
        long hashedId = Slots.hash(vertex.getHash() + ElementId.of("EUR").getHash() + (haveValuesMoved ? 1 : 0)) >>> 11;
        Map<String, Object> bindings = Map.of(
                "saved", client.submit("g.V('USD').properties().id()").one().getObject(), "hashed", hashedId);

        assertThat(runScript(client, "g.V('EUR','USD').properties().id().dedup().count()"))
                .isEqualTo("[2]");
        for (String operand : List.of("hashed", "neq(hashed)", "within([hashed,1])", "not(eq(hashed)).and(gt(0))")) {
            assertThatThrownBy(
                            () -> runScript(client, "g.V().properties().hasId(%s).drop()".formatted(operand), bindings))
                    .hasMessageContaining("had before release 0.4.0");
        }
        for (String script : List.of(
                "g.V().properties().id().is(hashed)",
                "g.V().properties().not(hasId('%d')).drop()".formatted(hashedId),
                "g.V().properties().where(id().asString().is(without('%d'))).drop()".formatted(hashedId),
                "g.V().properties().where(id().is(neq(hashed))).drop()",
                "g.V().properties().not(id().is(within([hashed]))).drop()",
                "g.withSideEffect('keep', [hashed]).V().properties().where(id().where(without('keep'))).drop()",
                "g.inject([keep: hashed]).select('keep').as('k').V().properties().where(neq('k')).by(id).by().drop()",
                "g.withStrategies(SubgraphStrategy(vertexProperties: hasId(neq(hashed)))).V().properties().drop()")) {
            assertThatThrownBy(() -> runScript(client, script, bindings))
                    .as(script)
                    .hasMessageContaining("had before release 0.4.0");
        }
        assertThat(runScript(client, "g.V('EUR','USD').properties().value().is(neq(hashed)).count()", bindings))
                .isEqualTo("[2]");
        runScript(client, "g.V().properties().hasId(saved).drop()", bindings);

        assertThat(runScript(client, "g.V('EUR','USD').values()")).isEqualTo("[1]");
        runScript(client, "g.V('USD').property(list, 'rate', 3, T.id, 7L).count()");
        assertThat(runScript(client, "g.V().properties().hasId(7).value()")).isEqualTo("[3]");
    }

    @Test
    void fillsTheLimitOfAnIndexSearchWhoseHitsAWriteDisqualifies() {
        for (String source : SOURCES) {
            runScript(client, CREATE_GRAPH);
            runScript(
                    client,
                    "g.inject(0..9).unfold().as('n').addV('group').as('g').union(identity(),identity(),identity()).addV('account').property('risk',select('n')).addE('in').to('g').iterate()");

            assertThat(
                            runScript(
                                    client,
                                    source
                                            + ".V().has('account','risk',lt(10)).limit(10).sideEffect(out('in').in('in').property('risk',99)).count()"))
                    .as(source)
                    .isEqualTo("[10]");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "19.99f, 19.99m, 19.99d",
        "19.99m, 19.99f, 19.989999771118164d",
        "16777217, 16777216f, 16777216",
        "16777216f, 16777217, 16777217L"
    })
    void findsAndRefusesAUniqueNumberThatIsEqualAfterRounding(String stored, String equal, String unequal) {
        String addition = "g.addV('plan').property('price',%s).iterate();";
        runScript(client, CREATE_GRAPH);
        assertThatThrownBy(() -> runScript(client, addition.formatted(stored) + addition.formatted(equal)))
                .hasMessageContaining("CONSTRAINT_VIOLATION");
        runScript(client, addition.formatted(stored));

        for (String source : SOURCES) {
            assertThat(runScript(client, source + ".V().has('plan','price',%s).count()".formatted(equal)))
                    .isEqualTo("[1]");
        }
        assertThatThrownBy(() -> runScript(client, addition.formatted(equal)))
                .hasMessageContaining("CONSTRAINT_VIOLATION");
        assertThat(runScript(client, addition.formatted(unequal) + "g.V().hasLabel('plan').count()"))
                .isEqualTo("[2]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "V([]).drop()",
                "V(noIds).property('risk',0)",
                "E({}).drop()",
                "V([noIds]).drop()",
                "V('a1').addE('knows').to(V(noIds))",
                "V('a1').sideEffect(E(noIds).drop())",
                "V([]).count().next(); g.V('a1').drop()",
                "V(g.V().hasLabel('absent').id().toList()).drop()",
                "V('a1').property('risk',g.V(g.V('absent').toList()).count().next())",
                "mergeV(null).option(onMatch,[risk:0])",
                "mergeE(null).option(onMatch,[risk:0])",
                "mergeV(null).property('risk',0)",
                "mergeV(noEntries).option(onMatch,[risk:0])",
                "mergeV(g.inject([:]).next()).option(onMatch,[risk:0])",
                "mergeV([(T.id):[]]).option(onMatch,[risk:0])",
                "mergeE([(Direction.OUT):noIds]).option(onMatch,[risk:0])",
                "inject([(T.id):[]]).mergeV().option(onMatch,[risk:0])",
                "inject([region:'us'],null).mergeV().option(onMatch,[risk:0])",
                "inject([other:1]).mergeV(project('region').by(select('region'))).option(onMatch,[risk:0])",
                "inject(1).mergeE(constant([:])).property('risk',0)",
                "mergeE([(T.label):'e',(from):Merge.outV,(to):'a1']).option(Merge.outV,[:])"
            })
    void refusesAWriteToAnEmptySelection(String steps) {
        Map<String, Object> bindings = Map.of("noIds", List.of(), "noEntries", Map.of());
        String readGraph = "g.V().order().by(id).union(identity(),outE().order().by(id)).valueMap(true)";
        runScript(client, CREATE_GRAPH);
        String expectedGraph = runScript(client, readGraph);

        for (String source : SOURCES) {
            assertThatThrownBy(() -> runScript(client, source + "." + steps, bindings), source)
                    .hasMessageContainingAll("INVALID_REQUEST", "empty");
        }
        Client session = driver.connect(UUID.randomUUID().toString());
        try {
            runScript(session, "g.tx().begin()");
            assertThatThrownBy(() -> runScript(session, "g." + steps, bindings))
                    .hasMessageContainingAll("INVALID_REQUEST", "empty");
        } finally {
            session.close();
        }
        assertThat(runScript(client, readGraph)).isEqualTo(expectedGraph);
    }

    @Test
    void refusesAnEmptyListOfIdsAfterRequestsOfTheSameShape() {
        runScript(client, CREATE_GRAPH);
        GraphTraversalSource g = cluster.connect(0);

        for (int index = 0; index < 50; index++) {
            g.V(List.of("absent" + index)).drop().iterate();
            runScript(client, "g.V(ids).drop()", Map.of("ids", List.of("absent" + index)));
        }

        assertThatThrownBy(() -> g.V(List.of()).drop().iterate()).hasMessageContaining("list of ids in V() is empty");
        assertThatThrownBy(() -> runScript(client, "g.V(ids).drop()", Map.of("ids", List.of())))
                .hasMessageContaining("list of ids in V() is empty");
        assertThat(g.V(List.of()).toList()).isEmpty();
        assertThat(g.V().count().next()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            inject([account]).unfold().values('risk')                                   | [99]
            inject([payer:account]).select('payer').not(has('risk',99)).addE('x').to(V('a1')) | []
            inject(1).map(constant(account)).values('risk')                             | [99]
            withSideEffect('s',{account}).inject(1).select('s').unfold().values('risk') | [99]
            withSack(account).inject(1).sack().values('risk')                           | [99]
            inject([]).combine([account]).unfold().values('risk')                       | [99]
            inject(route).unfold().values('risk')                                       | [99, 99]
            inject([kept]).unfold().union(values('risk'),inV().values('risk'))          | [99, 99]
            V('a2').drop().iterate(); g.inject([account]).unfold().has('region').count() | [0]
            """)
    void readsTheStoredPropertiesOfElementsThatTheClientSends(String steps, String expected) {
        runScript(client, CREATE_GRAPH);
        Map<String, Object> bindings = Map.of(
                "account", client.submit("g.V('a2')").one().getVertex(),
                "route", client.submit("g.V('a2').out().path()").one().getPath(),
                "kept", client.submit("g.V('a1').outE('knows')").one().getEdge());
        runScript(client, "g.V().union(identity(),outE()).property('risk',99)");

        assertThat(runScript(client, "g." + steps, bindings)).isEqualTo(expected);
    }

    @Test
    void treatsASentVertexThatNoLongerExistsAsAReference() {
        runScript(client, CREATE_GRAPH);
        Map<String, Object> bindings =
                Map.of("dropped", client.submit("g.V('a2')").one().getVertex());
        runScript(client, "g.V('a2').drop()");

        assertThat(runScript(client, "g.inject([dropped]).unfold().union(identity(),label(),values())", bindings))
                .isEqualTo("[v[a2], account]");
        for (String write : List.of(
                "g.V('a1').addE('paid').to(constant(dropped)).count()",
                "g.inject([dropped]).unfold().addE('paid').to(V('a1')).count()",
                "g.inject([dropped]).unfold().property('risk',1).count()")) {
            Client session = driver.connect(UUID.randomUUID().toString());
            try {
                runScript(session, "g.tx().begin()");
                assertThatThrownBy(() -> runScript(session, write, bindings), write)
                        .hasMessageContaining("INVALID_REQUEST");
            } finally {
                session.close();
            }
        }
    }

    @Test
    void sharesOneLargeValueAmongManyTraversers() {
        runScript(client, CREATE_GRAPH);
        runScript(client, "g.V('a1').property('members',1..50000).iterate()");
        String traversers = "g.inject(1..30000).unfold().aggregate('seen')";

        assertThat(runScript(client, traversers + ".group().by().by(V('a1').values('members')).count(local)"))
                .isEqualTo("[30000]");
        assertThatThrownBy(() ->
                        runScript(client, traversers + ".addV().property('members',V('a1').values('members')).count()"))
                .hasMessageContaining("maxWriteBytes");
    }

    private static String runScript(Client target, String script) {
        return runScript(target, script, Map.of());
    }

    private static String runScript(Client target, String script, Map<String, Object> bindings) {
        return target.submit(script, bindings).all().join().stream()
                .map(Result::getObject)
                .toList()
                .toString();
    }
}
