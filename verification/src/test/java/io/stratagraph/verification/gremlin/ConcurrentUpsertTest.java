package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stratagraph.query.language.Query;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.driver.ResultSet;
import org.apache.tinkerpop.gremlin.jsr223.JavaTranslator;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Races the spellings of get-or-create through two front servers. In a script, KEY and VALUE are placeholders. */
@Tag("cluster")
class ConcurrentUpsertTest {
    private static final int CLIENT_COUNT = 16;
    private static final AtomicInteger NEXT_VALUE = new AtomicInteger(1);

    private static final List<String> KEYS = List.of("'indexed'", "'unindexed'", "'unique'");

    /** {@code withSideEffect()} selects the fallback. */
    private static final List<String> SOURCES = List.of("g.", "g.withSideEffect('unused', 0).");

    private static TestCluster cluster;
    private static List<Client> clients;
    private static GraphTraversalSource g;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("""
                indexes:
                  - {label: card, property: indexed, type: long}
                  - {label: card, property: unique, type: long, unique: true}
                """);
        clients = List.of(
                cluster.openDriver(0).connect().init(),
                cluster.openDriver(1).connect().init());
        g = cluster.connect(0);
        g.addV().property(T.id, "a").addV().property(T.id, "b").iterate();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mergeV([(T.label): 'card', KEY: VALUE])",
                "mergeV([KEY: VALUE]).option(Merge.onCreate, [(T.label): 'card']).option(Merge.onMatch, ['seen': true])",
                "mergeV([(T.label): 'card', KEY: VALUE, 'tags': ['x']])",
                "mergeV([(T.id): 'cardVALUE']).option(Merge.onCreate, [(T.label): 'card', KEY: VALUE])",
                "inject([[(T.label): 'card', KEY: -VALUE], [(T.label): 'card', KEY: VALUE]]).unfold().mergeV()",
                "V().has('card', KEY, VALUE).fold().coalesce(unfold(), addV('card').property(KEY, VALUE))",
                "V().has(KEY, VALUE).fold().coalesce(unfold(), addV('card')).property(KEY, VALUE)",
                "V('cardVALUE').fold().coalesce(unfold(), addV('card').property(T.id, 'cardVALUE').property(KEY, VALUE))",
                "inject(0).coalesce(V().has('card', KEY, VALUE).limit(1), addV('card').property(KEY, VALUE))",
                "inject(0).not(V().has('card', KEY, within(VALUE, 0))).addV('card').property(KEY, VALUE)",
                "inject(0).choose(V().has('card', KEY, VALUE), constant(0), addV('card').property(KEY, VALUE))",
                "V().has('card', KEY, VALUE).count().is(0).addV('card').property(KEY, VALUE)",
                "V().has('card', KEY, gte(VALUE)).fold().coalesce(unfold(), addV('card').property(KEY, VALUE))",
                "V().hasLabel('card').where(values(KEY).is(VALUE)).fold().coalesce(unfold(), addV('card').property(KEY, VALUE))",
                "V('a').coalesce(out('owns').has(KEY, VALUE), addE('owns').to(addV('card').property(KEY, VALUE)))"
            })
    void concurrentUpsertsLeaveOneVertex(String steps) {
        for (String key : KEYS) {
            assertOneElementAfterRace(steps.replace("KEY", key), "V().has('card', %s, VALUE)".formatted(key));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mergeE([(T.label): 'paid', (Direction.OUT): 'a', (Direction.IN): 'b', 'number': VALUE])",
                "mergeE([(T.label): 'paid', (Direction.OUT): 'a', 'number': VALUE]).option(Merge.onCreate, [(Direction.IN): 'b'])",
                "mergeE([(T.label): 'paid', (Direction.IN): 'b', 'number': VALUE]).option(Merge.onCreate, [(Direction.OUT): 'a'])",
                "mergeE([(T.label): 'paid', 'number': VALUE]).option(Merge.onCreate, [(Direction.OUT): 'a', (Direction.IN): 'b'])",
                "mergeE([(T.id): 'edgeVALUE', (T.label): 'paid', (Direction.OUT): 'a', (Direction.IN): 'b', 'number': VALUE])",
                "V('a').coalesce(outE('paid').has('number', VALUE), addE('paid').to(V('b')).property('number', VALUE))",
                "V('a').as('a').V('b').coalesce(inE('paid').has('number', VALUE).where(outV().as('a')), addE('paid').from('a').property('number', VALUE))",
                "E().has('paid', 'number', VALUE).fold().coalesce(unfold(), addE('paid').from(V('a')).to(V('b')).property('number', VALUE))"
            })
    void concurrentUpsertsLeaveOneEdge(String steps) {
        assertOneElementAfterRace(steps, "V('a').outE('paid').has('number', VALUE)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"indexed", "unindexed"})
    void secondOfTwoOverlappingTransactionsFails(String key) {
        int merged = NEXT_VALUE.getAndIncrement();
        assertSecondCommitFails(
                inside -> inside.mergeV(Map.of(T.label, "card", key, merged)).iterate());

        int added = NEXT_VALUE.getAndIncrement();
        assertSecondCommitFails(inside -> {
            assertThat(inside.V().has("card", key, added).hasNext()).isFalse();
            inside.addV("card").property(key, added).iterate();
        });

        int missing = NEXT_VALUE.getAndIncrement();
        assertSecondCommitFails(inside -> {
            assertThat(inside.V().has("card", key, P.within(added, missing)).toList())
                    .hasSize(1);
            inside.addV("card").property(key, missing).iterate();
        });
    }

    /** Both transactions read a window that has an older edge. Only a check for something else than the new edge lets both commit. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            not(outE('paid').order().by('time', desc).limit(10).has('reference', 'r')).ADD | false
            not(outE('paid').has('time', gte(0)).where(values('reference').is('r'))).ADD | false
            not(outE('paid').has('time', gte(0)).inV().has('name', 'nameVALUE')).addE('paid').to(V('b').has('name', 'nameVALUE')).property('time', 2) | false
            V('b').as('to').select('from').not(outE('paid').has('time', gte(0)).inV().where(eq('to'))).addE('paid').to('to').property('time', 2) | false
            outE('paid').has('time', gte(0)).has('reference', containing('r')).fold().coalesce(unfold(), V('payerVALUE').ADD) | false
            not(outE('paid').order().by('time', desc).limit(10).has('number', eq(7).or(eq(8)))).addE('paid').to(V('b')).property([time: 2, number: 7L]) | false
            not(outE('paid').order().by('time', desc).limit(10).has('open', true)).ADD.property('open', true) | false
            V('b').not(V('payerVALUE').outE('paid').has('time', gte(0)).inV().hasId('b', 'z')).addE('paid').from('from').property('time', 2) | false
            not(outE('paid').order().by('time', desc).limit(10).has('reference', 'fraud')).ADD | true
            not(outE('paid').has('time', gte(0)).inV().has('flagged', true)).ADD.property('checked', true) | true
            """)
    void validatesTheWindowOfASnapshotUpsert(String steps, boolean bothCommit) {
        String value = String.valueOf(NEXT_VALUE.getAndIncrement());
        g.V("b").property("name", "name" + value).iterate();
        g.addV()
                .property(T.id, "payer" + value)
                .addE("paid")
                .to(__.V("a"))
                .property("time", 1)
                .iterate();
        String script = ("g.V('payerVALUE').as('from')." + steps)
                .replace("ADD", "addE('paid').to(V('b')).property('time', 2).property('reference', 'r')")
                .replace("VALUE", value);
        Consumer<GraphTraversalSource> write =
                inside -> assertThat(JavaTranslator.of(inside.with("isolation", "snapshot"))
                                .translate(Query.parseTraversal(script, Map.of()))
                                .toList())
                        .hasSize(1);

        if (bothCommit) {
            runTwoTransactions(write).forEach(Transaction::commit);
        } else {
            assertSecondCommitFails(write);
        }

        assertThat(g.V("payer" + value).outE("paid").count().next()).isEqualTo(bothCommit ? 3 : 2);
    }

    /**
     * Each transaction reads a window that has an older edge to 'a', and adds an edge in a later request. The second edge leads to the
     * same payee as the first, or to another one.
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            NEWEST.has('reference', 'r1')                                              | false | false
            NEWEST.has('reference', containing('r'))                                   | false | false
            NEWEST.has('amount', gt(10))                                               | false | false
            NEWEST.not(hasNot('reference'))                                            | false | false
            outE('paid').order().by('amount').limit(1)                                 | false | false
            outE('paid').order().by('amount').limit(10)                                | false | true
            RECENT.where(values('reference').is('r1'))                                 | false | false
            RECENT.values('reference').is(startingWith('r')).count()                   | false | false
            RECENT.values('reference').count()                                         | false | false
            RECENT.dedup().by('reference').count()                                     | false | false
            NEWEST.order().by(values('reference')).count()                             | false | false
            NEWEST.values('amount').sum()                                              | false | false
            RECENT.values('amount').sum()                                              | false | false
            not(NEWEST.values('reference'))                                            | false | false
            NEWEST.inV().has('kind', containing('payee'))                              | false | false
            NEWEST.inV().hasId(neq('a'))                                               | false | false
            RECENT.where(inV().hasLabel('payee')).count()                              | false | false
            RECENT.has('reference', regex('^r'))                                       | false | false
            RECENT.values('time').fold().any(gt(1))                                    | false | false
            NEWEST.values('reference')                                                 | false | false
            NEWEST.values('time')                                                      | false | true
            NEWEST.groupCount().by('reference').select('r1')                           | false | true
            map(NEWEST.fold()).unfold().has('reference', 'r1')                         | false | false
            local(NEWEST).has('reference', 'r1')                                       | false | false
            NEWEST.where(math('_ * 2').by('amount').is(100))                           | false | false
            NEWEST.has('amount', gt(1000))                                             | true  | true
            NEWEST.has('time', gt(0)).count()                                          | true  | true
            NEWEST.values('time').sum()                                                | true  | true
            NEWEST.dedup().by(inV()).order().by(id).count()                            | true  | true
            project('newest').by(NEWEST.valueMap().fold())                             | false | true
            where(NEWEST)                                                              | true  | true
            where(RECENT.inV().hasLabel(within('vertex', 'payee')))                    | true  | true
            RECENT.inV().hasLabel(within('vertex', 'payee')).count()                   | true  | true
            RECENT.count()                                                             | true  | true
            RECENT.inV().has('flagged', true)                                          | true  | true
            NEWEST.where(otherV().values('kind').is('mule'))                           | true  | true
            outE('paid').has('reference', containing('fraud'))                         | true  | true
            outE('paid').or(has('disputed'), has('amount', outside(1, 1000)))          | true  | true
            outE('paid').not(has('reference', 'r1'))                                   | true  | true
            """)
    void validatesAWindowThatAnEarlierRequestRead(
            String read, boolean commitsToSamePayee, boolean commitsToOtherPayee) {
        for (String source : List.of("g", "g.withSideEffect('unused', 0)")) {
            assertThat(tryCommitSecondPayment(source, read, "first")).as(source).isEqualTo(commitsToSamePayee);
            assertThat(tryCommitSecondPayment(source, read, "second"))
                    .as(source)
                    .isEqualTo(commitsToOtherPayee);
        }
    }

    /**
     * Two transactions run {@code lookup}, and then one addition each: in one request, and in two. AA, BB and CC are vertices, and AA has
     * paid and was paid by a fourth one. Whichever commits first, the other fails unless {@code bothCommit}.
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            not(V(AA).bothE('linked').where(otherV().hasId(BB))) | V(AA).addE('linked').to(V(BB)) | V(BB).addE('linked').to(V(AA)) | false
            not(V(AA).both('linked')) | V(AA).addE('linked').to(V(BB)) | V(CC).addE('linked').to(V(AA)) | false
            not(V(AA).out('linked').hasId(BB)).not(V(BB).out('linked').hasId(AA)) | V(AA).addE('linked').to(V(BB)) | V(BB).addE('linked').to(V(AA)) | false
            not(V(AA, BB).outE('linked')) | V(AA).addE('linked').to(V(CC)) | V(BB).addE('linked').to(V(CC)) | false
            not(V(AA).outE('approved', 'declined')) | V(AA).addE('approved').to(V(BB)) | V(AA).addE('declined').to(V(CC)) | false
            V(AA).outE('approved', 'declined').count().is(0) | V(AA).addE('approved').to(V(BB)) | V(AA).addE('declined').to(V(CC)) | false
            not(V(AA).outE('paid').has('x', 1)).not(V(AA).outE('paid').has('y', containing('z'))) | PAY_B.property('x', 1) | PAY_C.property('y', 'z') | false
            not(V(AA).bothE('paid').order().by('time', desc).limit(10).has('x', 1)) | PAY_B.property('x', 1) | V(CC).addE('paid').to(V(AA)).property([time: 2, x: 1]) | false
            not(V(AA).RECENT.inV().has('tier', startingWith('g'))) | PAY_B | PAY_C | false
            not(V(AA).RECENT.inV().values('tier').is('gold')) | PAY_B | PAY_C | false
            not(V(AA).RECENT.inV().has('tier', 'new')) | V(AA).addE('paid').to(addV().property('tier', 'new')).property('time', 2) | V(AA).addE('paid').to(addV().property('tier', 'new')).property('time', 2) | false
            not(V(AA).RECENT.has('x', regex('^r'))) | PAY_B.property('x', 'r1') | PAY_C.property('x', 'r2') | false
            not(V(AA).local(RECENT.limit(5)).has('x', 1)) | PAY_B.property('x', 1) | PAY_C.property('x', 1) | false
            V(AA).not(local(RECENT.inV()).has('tier', 'gold')) | PAY_B | PAY_C | false
            V(AA).local(RECENT.inV()).has('tier', 'gold').fold() | PAY_B | PAY_C | false
            V(AA).sideEffect(RECENT.valueMap()) | PAY_B | PAY_C | true
            not(V(AA).RECENT.groupCount().by('x').select('r')) | PAY_B.property('x', 'r') | PAY_C.property('x', 'r') | false
            V(AA).RECENT.values('time').fold().not(unfold().is(2)) | PAY_B | PAY_C | false
            V(AA).coalesce(outE('sent').order().by('time').limit(10), constant(0)) | V(AA).addE('sent').to(V(BB)).property('time', 2) | V(AA).addE('sent').to(V(CC)).property('time', 2) | false
            identity() | PAY_B.property('x', 1).outV().outE('paid').has('x', 1).count().is(1) | PAY_C.property('x', 1).outV().outE('paid').has('x', 1).count().is(1) | false
            identity() | V(AA).addE('owner').to(V(BB)).outV().outE('owner').count().is(1) | V(AA).addE('owner').to(V(CC)).outV().outE('owner').count().is(1) | false
            identity() | PAY_B.property('x', 'rB').outV().outE('paid').has('x', containing('r')).count().is(1) | PAY_C.property('x', 'rC').outV().outE('paid').has('x', containing('r')).count().is(1) | false
            identity() | PAY_B.outV().outE('paid').has('time', gt(1)).count().is(1) | PAY_C.outV().outE('paid').has('time', gt(1)).count().is(1) | false
            identity() | PAY_B.outV().RECENT.values('time').sum().is(lt(100)) | PAY_C.outV().RECENT.values('time').sum().is(lt(100)) | true
            not(V().hasLabel('card').or(has('indexed', VALUE), has('indexed', -VALUE))) | addV('card').property('indexed', VALUE) | addV('card').property('indexed', -VALUE) | false
            not(V().hasLabel('card').or(has('indexed', VALUE), has('unique', VALUE))) | addV('card').property('indexed', VALUE) | addV('card').property('unique', VALUE) | false
            not(V().has('card', 'indexed', VALUE)).not(V().has('other', 'x', VALUE)) | addV('card').property('indexed', VALUE) | addV('other').property('x', VALUE) | false
            not(V('firstKeyVALUE', 'secondKeyVALUE')) | addV().property(id, 'firstKeyVALUE') | addV().property(id, 'secondKeyVALUE') | false
            not(V('firstKeyVALUE')).not(V().has('card', 'indexed', VALUE)) | addV().property(id, 'firstKeyVALUE') | addV('card').property('indexed', VALUE) | false
            not(E('firstKeyVALUE')).not(V(AA).outE('linked')) | V(BB).addE('other').to(V(CC)).property(id, 'firstKeyVALUE') | V(AA).addE('linked').to(V(BB)) | false
            not(V(AA).out('owns')).not(V().has('card', 'indexed', VALUE)) | V(AA).addE('owns').to(V(BB)) | addV('card').property('indexed', VALUE) | false
            not(V(AA).outE('approved')).not(V().has('card', 'indexed', VALUE)) | V(AA).addE('declined').to(V(BB)) | V(AA).addE('other').to(V(CC)) | true
            not(V(AA).outE('paid').order().by('time', desc).limit(10).has('amount', gt(1000))) | PAY_B.property('amount', 5) | PAY_C.property('amount', 5) | true
            not(V(AA).RECENT.inV().has('flagged', true)) | PAY_B | PAY_C | true
            not(V(AA).RECENT.inV().has('flagged', true)) | mergeV([(T.id): 'firstKeyVALUE']).PAY_B | mergeV([(T.id): 'secondKeyVALUE']).PAY_C | true
            V(AA).where(RECENT.values('time').sum().is(lt(100))) | mergeV([(T.label): 'card', indexed: VALUE]).PAY_B | mergeV([(T.label): 'card', indexed: -VALUE]).PAY_C | true
            not(V(AA).outE('paid').has('x', 1)) | PAY_B.property('x', 2) | PAY_C.property('x', 2) | true
            identity() | PAY_B.outV().outE('paid').count() | PAY_C.outV().outE('paid').count() | true
            """)
    void validatesAllLookupsOfASnapshotUpsert(
            String lookup, String firstAddition, String secondAddition, boolean bothCommit) {
        for (String source : SOURCES) {
            for (String separator : List.of(".", ";inject(0).")) {
                String first = "inject(0)." + lookup + separator + firstAddition;
                String second = "inject(0)." + lookup + separator + secondAddition;
                assertThat(tryCommitBoth(source, first, second))
                        .as(source + second)
                        .isEqualTo(bothCommit);
                assertThat(tryCommitBoth(source, second, first))
                        .as(source + first)
                        .isEqualTo(bothCommit);
            }
        }
    }

    /** Of the two edges that the vertex has sent, only the older is open. Each transaction adds an open one if {@code lookup} has no result. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "outE('sent').order().by('time').tail(1).has('state', 'open')",
                "outE('sent').has('time', gt(0)).order().by('time').tail(1).inV().has('tier', 'gold')",
                "outE('sent').order().by(values('time').math('0 - _')).limit(1).has('state', 'open')",
                "outE('sent').order().by('time').skip(1).has('state', 'open')",
                "outE('sent').order().by('time', desc).dedup().by('topic').has('state', 'open')",
                "outE('sent').dedup().by('reference')",
                "outE('sent').order().by('time').skip(1).skip(1).has('time')",
                "outE('sent').skip(2)",
                "outE('sent').range(2, 5)",
                "out('sent').range(2, 5)",
                "bothE('sent').order().by('rank').limit(1).has('state', 'open')",
                "bothE('sent').order().by('rank', desc).tail(1).has('state', 'open')",
                "union(identity(), __.in('sent')).outE('sent').order().by('rank').limit(1).has('state', 'open')"
            })
    void validatesALookupWhoseOnlyMatchALaterStepDiscards(String lookup) {
        for (String condition : List.of("LOOKUP.count().is(0)", "where(LOOKUP).count().is(0)")) {
            for (String source : SOURCES) {
                assertThat(tryAddBothOpenEdges(source, condition.replace("LOOKUP", lookup)))
                        .as(source + condition)
                        .isFalse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "outE('sent').order().by('time').tail(2).has('state', 'open').count().is(1)",
                "outE('sent').order().by('time').tail(1).values('time').sum().is(2)",
                "outE('sent').order().by('time', desc).limit(2).inV().has('tier', 'gold').count().is(1)",
                "outE('sent').where(inV().has('tier', 'gold')).limit(1).values('time').sum().is(1)",
                "where(outE('sent').order().by('time', desc).limit(2).has('state', 'open').count().is(1))",
                "where(bothE('sent').order().by('time', desc).limit(2).count().is(2))"
            })
    void admitsACheckWhoseMatchNoStepDiscards(String check) {
        SOURCES.forEach(source ->
                assertThat(tryAddBothOpenEdges(source, check)).as(source).isTrue());
    }

    /** The vertex has {@code openCount} open edges and then a closed one. Each transaction adds an open one that is newer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1   | ADD.V(AA).outE('sent').order().by('time', desc).limit(2).has('state', 'open').count().is(1)        | false
            1   | ADD.V(AA).local(outE('sent').order().by('time', desc).limit(2)).has('state', 'open').count().is(1) | false
            1   | ADD.outV().where(outE('sent').order().by('time', desc).limit(2).has('state', 'open').count().is(1)) | false
            1   | ADD.outV().where(outE('sent').order().by('time').tail(2).has('state', 'open').count().is(1))       | false
            300 | outE('sent').order().by('time').tail(1).inV().has('state', 'open').count().is(0).V(AA).ADD         | false
            1   | where(local(outE('sent').inV()).has('tier', 'gold')).count().is(0).V(AA).ADD                       | false
            300 | ADD.outV().where(outE('sent').order().by('time', desc).limit(10).has('state', 'open').count().is(9)) | true
            300 | where(outE('sent').order().by('time', desc).limit(10).has('state', 'open').count().is(9)).ADD      | true
            300 | where(outE('sent').order().by('time', desc).limit(10).values('time').sum().is(gt(0))).ADD          | true
            """)
    void exemptsAWindowOnlyIfItProvablyHasAStoredMatch(int openCount, String steps, boolean bothCommit) {
        for (String source : SOURCES) {
            String sender = "sender" + NEXT_VALUE.getAndIncrement();
            g.addV().property(T.id, sender).iterate();
            g.inject(IntStream.rangeClosed(0, openCount).boxed().toList())
                    .unfold()
                    .as("time")
                    .addE("sent")
                    .from(__.V(sender))
                    // Edges are stored in the order of these ids, so the closed one is the last.
                    .to(__.addV().property(T.id, __.math("time + 1000").format(sender + "-%{_}")))
                    .property("time", __.select("time"))
                    .property(
                            "state",
                            __.choose(__.select("time").is(openCount), __.constant("closed"), __.constant("open")))
                    .as("edge")
                    .inV()
                    .property("state", __.select("edge").values("state"))
                    .iterate();
            String script = (source + "V(AA)." + steps)
                    .replace(
                            "ADD",
                            "addE('sent').to(addV().property([tier: 'gold', state: 'open'])).property([time: 1000, state: 'open'])")
                    .replace("AA", "'" + sender + "'");

            assertThat(tryCommitTwice(script)).as(script).isEqualTo(bothCommit);
        }
    }

    private static boolean tryAddBothOpenEdges(String source, String condition) {
        String value = String.valueOf(NEXT_VALUE.getAndIncrement());
        submitScript(0, """
                g.addV().property(id, 'senderVALUE').as('sender').
                  addE('sent').to(addV().property('tier', 'gold')).property([time: 1, state: 'open', topic: 't', rank: 2]).
                  addE('sent').from('sender').to(addV()).property([time: 2, state: 'closed', topic: 't', rank: 3]).
                  addE('sent').from(addV()).to('sender').property([time: 0, state: 'closed', topic: 'u', rank: 1])
                """.replace("VALUE", value)).join();
        String script = (source + "V('senderVALUE')." + condition + """
                .V('senderVALUE').addE('sent').to(addV().property('tier', 'gold')).
                  property([time: 3, state: 'open', topic: 'v', rank: 0, reference: 'r'])
                """).replace("VALUE", value);
        return tryCommitTwice(script);
    }

    /** Runs {@code script} in two overlapping snapshot transactions. Returns whether the second commits too. */
    private static boolean tryCommitTwice(String script) {
        return tryCommitSecond(runTwoTransactions(inside -> {
            if (JavaTranslator.of(inside.with("isolation", "snapshot"))
                    .translate(Query.parseTraversal(script, Map.of()))
                    .toList()
                    .isEmpty()) {
                throw new IllegalStateException("The condition failed: script=" + script);
            }
        }));
    }

    /** Runs two overlapping snapshot transactions, whose requests are separated by semicolons. Returns whether the second commits too. */
    private static boolean tryCommitBoth(String source, String firstRequests, String secondRequests) {
        String value = String.valueOf(NEXT_VALUE.getAndIncrement());
        UnaryOperator<String> fill =
                steps -> steps.replaceAll("PAY_(.)", "V(AA).addE('paid').to(V($1$1)).property('time', 2)")
                        .replace("RECENT", "outE('paid').has('time', gte(0))")
                        .replaceAll("AA|BB|CC", "'$0VALUE'")
                        .replace("VALUE", value);
        submitScript(0, fill.apply("""
                g.addV().property(id, BB).property('tier', 'gold').addV().property(id, CC).property('tier', 'gold').
                  addV().as('other').addV().property(id, AA).as('a').
                  addE('paid').to('other').property('time', 1).addE('paid').from('other').to('a').property('time', 1)
                """)).join();
        Iterator<String> requests = List.of(firstRequests, secondRequests).iterator();
        return tryCommitSecond(runTwoTransactions(inside -> {
            for (String steps : requests.next().split(";", -1)) {
                assertThat(JavaTranslator.of(inside.with("isolation", "snapshot"))
                                .translate(Query.parseTraversal(source + fill.apply(steps), Map.of()))
                                .toList())
                        .hasSize(1);
            }
        }));
    }

    private static boolean tryCommitSecond(List<Transaction> transactions) {
        transactions.getFirst().commit();
        Throwable error = catchThrowable(transactions.getLast()::commit);
        if (error != null) {
            assertThat(error).hasStackTraceContaining("RETRYABLE");
            transactions.getLast().rollback();
        }
        return error == null;
    }

    private boolean tryCommitSecondPayment(String source, String read, String secondPayee) {
        int value = NEXT_VALUE.getAndIncrement();
        String payer = "payer" + value;
        g.addV()
                .property(T.id, payer)
                .addE("paid")
                .to(__.V("a"))
                .property("time", 1)
                .iterate();
        for (String payee : List.of("first", "second")) {
            g.addV("payee")
                    .property(T.id, payee + value)
                    .property("kind", "payee")
                    .iterate();
        }
        String script = "%s.V('%s').%s"
                .formatted(source, payer, read)
                .replace("NEWEST", "outE('paid').order().by('time', desc).limit(10)")
                .replace("RECENT", "outE('paid').has('time', gte(0))");
        Iterator<String> payees = List.of("first", secondPayee).iterator();
        List<Transaction> transactions = runTwoTransactions(inside -> {
            GraphTraversalSource snapshot = inside.with("isolation", "snapshot");
            JavaTranslator.of(snapshot)
                    .translate(Query.parseTraversal(script, Map.of()))
                    .toList();
            snapshot.V(payer)
                    .addE("paid")
                    .to(__.V(payees.next() + value))
                    .property(Map.of("time", 2, "amount", 50, "reference", "r1"))
                    .iterate();
        });
        boolean isCommitted = tryCommitSecond(transactions);
        assertThat(g.V(payer).outE().count().next()).isEqualTo(isCommitted ? 3 : 2);
        return isCommitted;
    }

    @Test
    void upsertsOfDifferentValuesDoNotConflict() {
        runTwoTransactions(inside -> inside.mergeV(
                                Map.of(T.label, "card", "region", "eu", "indexed", NEXT_VALUE.getAndIncrement()))
                        .iterate())
                .forEach(Transaction::commit);

        assertThat(g.V().has("card", "region", "eu").count().next()).isEqualTo(2);
    }

    @Test
    void secondOfTwoTransactionsThatCountWhatTheOtherAddsFails() {
        assertSecondCommitFails(inside -> {
            inside.addV("counted").iterate();
            assertThat(inside.V().hasLabel("counted").count().next()).isOne();
            inside.addV("counted").iterate();
        });

        assertThat(g.V().hasLabel("counted").count().next()).isEqualTo(2);
    }

    /** Vertex xVALUE is a card whose KEY is VALUE0. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            V().has('card', KEY, VALUE1) | addV('card').property(KEY, VALUE1) | false
            V().has('card', KEY, VALUE1) | V('xVALUE').property(KEY, VALUE1) | false
            V().has('card', KEY, VALUE1) | addV('card').property(KEY, VALUE2) | true
            V().has('card', KEY, VALUE1) | addV('other').property(KEY, VALUE1) | true
            V().has('card', KEY, between(VALUE1, VALUE5)) | addV('card').property(KEY, VALUE2) | false
            V().has('card', KEY, VALUE0).has('frozen', true) | V('xVALUE').property('frozen', true) | false
            V().has('card', KEY, VALUE0).has('frozen', true) | V('a').property('frozen', true) | true
            V().has('card', KEY, VALUE0) | V('xVALUE').property(KEY, VALUE1) | false
            V().has('card', KEY, VALUE0) | V('xVALUE').property('seen', true) | true
            V().or(has('card', KEY, VALUE1), has('card', KEY, VALUE2)) | addV('card').property(KEY, VALUE2) | false
            V().has('card', KEY, gte(VALUE0)).order().by(KEY, desc).limit(1) | addV('card').property(KEY, VALUE2) | false
            V('xVALUE').property(KEY, VALUE1).V().has('card', KEY, VALUE1).has('frozen') | V('xVALUE').property('frozen', true) | false
            mergeV([(T.label): 'card', KEY: VALUE1]) | addV('card').property(KEY, VALUE1) | false
            V().hasLabel('newVALUE') | addV('newVALUE') | false
            E().has('sent', KEY, VALUE1) | V('a').addE('sent').to(V('b')).property(KEY, VALUE1) | false
            E().has('sent', KEY, VALUE1) | V('a').addE('sent').to(V('b')).property(KEY, VALUE2) | true
            """)
    void commitFailsIfAnotherWriteChangesTheResultOfASearch(String search, String write, boolean commits)
            throws Exception {
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "test")) {
            for (String key : KEYS) {
                for (String source : SOURCES) {
                    String value = String.valueOf(NEXT_VALUE.getAndAdd(20) / 10 + 1);
                    UnaryOperator<String> fill =
                            steps -> steps.replace("KEY", key).replace("VALUE", value);
                    String session = UUID.randomUUID().toString();
                    submitScript(1, fill.apply("g.addV('card').property(T.id, 'xVALUE').property(KEY, VALUE0)"))
                            .join();

                    assertThat(probe.submit(session, "g.tx().begin(); " + source + fill.apply(search) + ".count()"))
                            .isEqualTo(WebSocketProbe.OK);
                    assertThat(probe.submit(session, "g.addV('decision')")).isEqualTo(WebSocketProbe.OK);
                    submitScript(1, "g." + fill.apply(write)).join();

                    assertThat(probe.submit(session, "g.tx().commit()"))
                            .as("%s%s", source, fill.apply(search))
                            .startsWith(commits ? WebSocketProbe.OK : "RETRYABLE: ");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"serializable", "snapshot"})
    void secondOfTwoUpsertsWithOneSearchAndDifferentCreationsFails(String isolation) {
        int card = NEXT_VALUE.getAndIncrement();
        Iterator<String> statuses = List.of("open", "escalated").iterator();
        assertSecondCommitFails(inside -> inside.with("isolation", isolation)
                .inject(0)
                .not(__.V().has("case", "card", card).has("status", P.within("open", "escalated")))
                .addV("case")
                .property("card", card)
                .property("status", statuses.next())
                .iterate());

        g.addV("card").property("indexed", card).property("deleted", true).iterate();
        assertSecondCommitFails(inside -> {
            assertThat(inside.with("isolation", isolation)
                            .V()
                            .has("card", "indexed", card)
                            .hasNot("deleted")
                            .toList())
                    .isEmpty();
            inside.addV("card").property("indexed", card).iterate();
        });
    }

    @Test
    void batchesOfUpsertsOfDifferentValuesDoNotConflict() {
        runTwoTransactions(inside -> {
                    GraphTraversal<?, ?> batch = inside.inject(0);
                    for (int count = 0; count < 100; count++) {
                        batch.mergeV(Map.of(T.label, "card", "batch", 1, "indexed", NEXT_VALUE.getAndIncrement()));
                    }
                    batch.iterate();
                })
                .forEach(Transaction::commit);

        assertThat(g.V().has("card", "batch", 1).count().next()).isEqualTo(200);
    }

    /** Races {@code steps} on both paths and under both isolations. */
    private static void assertOneElementAfterRace(String steps, String searchSteps) {
        for (String source : SOURCES.stream()
                .flatMap(path -> Stream.of(path, path + "with('isolation', 'snapshot')."))
                .toList()) {
            String value = String.valueOf(NEXT_VALUE.getAndIncrement());
            String script = source + steps.replace("VALUE", value);

            IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index -> submitScript(index, script))
                    .toList()
                    .forEach(CompletableFuture::join);

            assertThat(submitScript(0, "g." + searchSteps.replace("VALUE", value))
                            .join())
                    .as(script)
                    .hasSize(1);
        }
    }

    private static CompletableFuture<List<Result>> submitScript(int clientIndex, String script) {
        return clients.get(clientIndex % clients.size()).submitAsync(script).thenCompose(ResultSet::all);
    }

    private static void assertSecondCommitFails(Consumer<GraphTraversalSource> body) {
        List<Transaction> transactions = runTwoTransactions(body);

        transactions.getFirst().commit();

        assertRefused(596, transactions.getLast()::commit).startsWith("RETRYABLE: ");
        transactions.getLast().rollback();
    }

    private static List<Transaction> runTwoTransactions(Consumer<GraphTraversalSource> body) {
        List<Transaction> transactions = List.of(g.tx(), g.tx());
        transactions.forEach(transaction -> body.accept(transaction.begin()));
        return transactions;
    }
}
