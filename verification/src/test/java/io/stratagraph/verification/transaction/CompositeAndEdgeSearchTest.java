package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks which index a search uses and how many keys it reads, in a simulated cluster.
 *
 * <p>Account n has the country {@code c(n % 3)}, the plan {@code n % 2}, the time n, the bank {@code n % 40} and the number {@code n / 40}. It has paid account
 * n + 1 with the reference {@code rn}, the amount {@code n % 100} and the time n. {@code A} stands for {@code V().hasLabel('account')}, and {@code P} for {@code
 * E().hasLabel('paid')}.
 */
class CompositeAndEdgeSearchTest {
    private static final int ACCOUNT_COUNT = 1_200;
    private static final String SCHEMA = """
            indexes:
              - {label: account, properties: [country, plan, time], types: [string, long, long]}
              - {label: account, properties: [bank, number], types: [long, long], unique: true}
              - {label: account, property: bank, type: long}
              - {element: edge, label: paid, property: reference, type: string}
              - {element: edge, label: paid, properties: [amount, time], types: [long, long]}
              - {element: edge, label: refunded, property: reference, type: string}
            """;

    private static ScriptRunner runner;

    @BeforeAll
    static void loadGraph() {
        runner = new ScriptRunner(0, 2);
        runner.front.write(transaction -> {
            for (long id = 0; id < ACCOUNT_COUNT; id++) {
                Map<String, List<PropertyValue>> properties = new TreeMap<>();
                Map.of("country", "c" + id % 3, "plan", id % 2, "time", id, "bank", id % 40, "number", id / 40)
                        .forEach((key, value) -> properties.put(key, Front.toProperties(value)));
                transaction.addVertex(new VertexRecord(ElementId.of(id), "account", properties), false);
                transaction.addEdge(new EdgeRecord(
                        ScriptRunner.createEdge(id, (id + 1) % ACCOUNT_COUNT, id)
                                .key(),
                        Map.of("reference", "r" + id, "amount", id % 100, "time", id)));
            }
        });
        assertThat(runner.front.applySchema(SchemaFile.parse(SCHEMA, "schema"))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            A.has('country', 'c1').has('plan', 0).has('time', between(0, 60))         | index account.(country, plan, time) | 10  | 10
            A.has('time', gt(5)).has('plan', 0.0d).has('time', lt(60)).has('country', 'c1') | index account.(country, plan, time) | 9 | 9
            A.has('country', within('c0', 'c1')).has('plan', within(0, 1)).has('time', lt(9)) | index account.(country, plan, time) | 6 | 6
            A.has('country', 'c1')                                                    | index account.(country, plan, time) | 400 | 400
            A.has('country', gt('c1'))                                                | index account.(country, plan, time) | 400 | 400
            A.has('country', 'c1').has('time', lt(9))                                 | index account.(country, plan, time) | 3   | 400
            A.has('country', 'c1').has('plan', 'zero')                                | index account.(country, plan, time) | 0   | 0
            A.has('country', 'c1').has('plan', 0).order().by('time', desc).limit(5)   | index account.(country, plan, time) | 5   | 5
            A.has('country', 'c1').has('plan', 0).order().by('time').by(id).limit(5)  | index account.(country, plan, time) | 5   | 5
            A.has('country', 'c1').order().by('plan', desc).limit(5)                  | index account.(country, plan, time) | 5   | 300
            A.has('country', 'c1').has('plan', 0).values('time').max()                | index account.(country, plan, time) | 1   | 3
            A.has('country', 'c1').order().by('time').limit(5)                        | unordered                           | 5   | 400
            A.has('country', within('c0', 'c1')).has('plan', 0).order().by('time').limit(5) | unordered                     | 5   | 400
            A.has('plan', 0).has('time', 4)                                           | scan                                | 1   | 1200
            V().has('country', 'c1').has('plan', 0).has('time', 4)                    | scan                                | 1   | 1200
            A.has('bank', 7).has('number', 3)                                         | unique claim                        | 1   | 2
            A.has('bank', within(7, 8)).has('number', within(3, 4))                   | unique claim                        | 4   | 8
            A.has('bank', 7).has('number', gte(28))                                   | index account.(bank, number),       | 2   | 2
            A.has('bank', 7)                                                          | index account.bank,                 | 30  | 30
            A.has('number', 3)                                                        | scan                                | 40  | 1200
            V(1, 2, 3).as('a').A.where(eq('a')).by('number').where(eq('a')).by('bank') | account.(bank, number)             | 3   | 21
            V(1, 2, 3).as('a').A.has('bank', 7).where(eq('a')).by('number')           | account.(bank, number)              | 3   | 8
            P.has('reference', 'r7')                                                  | index edge paid.reference           | 1   | 1
            P.has('reference', startingWith('r119'))                                  | index edge paid.reference           | 11  | 11
            E().hasLabel('paid', 'refunded').has('reference', within('r7', 'r8'))     | and index edge refunded.reference   | 2   | 2
            P.has('amount', 7).has('time', gt(1000))                                  | index edge paid.(amount, time)      | 2   | 2
            P.has('amount', 7).order().by('time', desc).limit(3)                      | index edge paid.(amount, time)      | 3   | 4
            P.order().by('reference').limit(3).outV()                                 | index edge paid.reference           | 3   | 10
            P.order().by('time').limit(3)                                             | unordered                           | 3   | 1200
            P.has('time', 7)                                                          | scan                                | 1   | 1200
            E().has('reference', 'r7')                                                | scan                                | 1   | 1200
            E().hasLabel('paid', 'knows').has('reference', 'r7')                      | scan                                | 1   | 1200
            V().has('paid', 'reference', 'r7')                                        | scan                                | 0   | 0
            inject('r7', 'r8', 'none').as('r').P.where(eq('r')).by('reference').by()  | index edge paid.reference           | 2   | 2
            inject('r7', 'r8').as('r').P.where(values('reference').as('r')).outV()    | per row reference eq                | 2   | 4
            inject(['r7', 'r8']).as('r').P.where(within('r')).by('reference').by()    | index edge paid.reference           | 2   | 2
            V(7).outE('paid').as('e').P.where(eq('e')).by('amount')                   | index edge paid.(amount, time)      | 12  | 13
            V(7).outE('paid').as('e').P.where(eq('e')).by('amount').where(lt('e')).by('time') | index edge paid.(amount, time) | 0 | 1
            V(7).outE('paid').as('e').P.or(where(eq('e')).by('amount'), where(eq('e')).by('reference')) | and index edge paid.reference | 12 | 14
            V(7).as('v').P.where(eq('v')).by('time')                                  | scan                                | 1   | 1202
            inject('r7').as('r').P.where(neq('r')).by('reference').by()               | scan                                | 1199 | 1200
            inject('r7').as('r').P.not(where(eq('r')).by('reference').by())           | scan                                | 1199 | 1200
            inject('r7').as('r').P.limit(2000).where(eq('r')).by('reference').by()    | scan                                | 1   | 1200
            inject('r7').as('r').E().where(eq('r')).by('reference').by()              | scan                                | 1   | 1200
            V(1, 2).P.has('reference', 'r7')                                          | index edge paid.reference           | 2   | 4
            P.union(has('reference', 'r7'), has('amount', 7))                         | and index edge paid.(amount, time)  | 13  | 13
            P.or(has('reference', 'r7'), has('amount', 7))                            | and index edge paid.(amount, time)  | 12  | 13
            P.coalesce(has('reference', 'r8').inV(), has('amount', 7).outV())         | and index edge paid.(amount, time)  | 13  | 13
            P.or(has('reference', 'r8'), has('amount', 7)).order().by('reference').limit(3) | unordered                     | 3   | 13
            P.or(has('reference', gt('r7')), has('reference', 'r7').has('time', 0)).order().by('reference').limit(3) | order reference | 3 | 10
            union(P.has('reference', 'r7'), P.has('amount', 7))                       | index edge paid.(amount, time)      | 13  | 13
            E().union(has('paid', 'reference', 'r7'), has('refunded', 'reference', 'r7')) | and index edge refunded.reference | 1 | 1
            P.union(has('reference', 'r7'), has('time', 7))                           | scan                                | 2   | 1200
            P.union(has('reference', 'r7'), not(has('amount', gt(0))))                | scan                                | 13  | 1200
            E().has('account', 'bank', 7)                                             | scan                                | 0   | 1200
            """)
    void choosesTheAccessPath(String steps, String accessPath, int resultCount, long maxKeyReadCount) {
        String script = "g." + steps.replace("A.", "V().hasLabel('account').").replace("P.", "E().hasLabel('paid').");

        ScriptRunner.Outcome outcome = runner.runScript(steps.endsWith("max()") ? script : script + ".id()");

        assertThat(runner.runScript(script + ".explain()").results().toString()).contains(accessPath);
        assertThat(outcome.results()).hasSize(resultCount);
        assertThat(outcome.keyReadCount()).isLessThanOrEqualTo(maxKeyReadCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            [(T.label): 'account', 'bank': 7, 'number': N]                  | mergeV()
            [(T.label): 'account', 'country': 'c1', 'plan': 0, 'time': N]   | mergeV()
            [(T.label): 'paid', 'reference': 'rN']                          | mergeE().option(onCreate, [(from): 1, (to): 2])
            'rN' | as('r').P.where(eq('r')).by('reference').by().property('status', 'refunded')
            'rN' | as('r').coalesce(P.where(eq('r')).by('reference').by(), addE('paid').from(V(1)).to(V(2)).property('reference', select('r')))
            ['b': 7, 'n': N] | as('r').coalesce(V().hasLabel('account').where(eq('r')).by('bank').by(select('b')).where(eq('r')).by('number').by(select('n')), addV('account'))
            """)
    void looksUpTheRowsOfAnUpsertTogether(String row, String upsert) {
        assertThat(measureUpsertNanos(row, upsert, 100)).isLessThan(5 * measureUpsertNanos(row, upsert, 1));
    }

    @Test
    void returnsTheSameExtremumFromAnIndexAsFromAScan() {
        ScriptRunner mixed = new ScriptRunner(0, 2);
        mixed.runScript("g.addV('account').property('bank', 5).addV('account').property('bank', 2.0d).id()");
        String script = "g.V().hasLabel('account').values('bank').max()";
        List<Object> scanned = mixed.runScript(script).results();
        mixed.front.applySchema(SchemaFile.parse(SCHEMA, "schema"));

        assertThat(mixed.runScript(script).results()).isEqualTo(scanned);
    }

    /** Returns the simulated time of the look-ups, which grows with the round trips. The transaction is discarded. */
    private static long measureUpsertNanos(String row, String upsert, int rowCount) {
        String rows = IntStream.range(4, 4 + rowCount)
                .mapToObj(number -> row.replace("N", "" + number))
                .collect(Collectors.joining(", "));
        GraphTransaction transaction = runner.front.beginTransaction(WriteOptions.DEFAULT);
        long startNanos = runner.simulation.getNanos();
        ScriptRunner.Outcome outcome = runner.front.run(() -> runner.startScript(
                transaction,
                "g.inject([%s]).unfold().%s.id()".formatted(rows, upsert.replace("P.", "E().hasLabel('paid')."))));
        assertThat(outcome.results()).hasSize(rowCount);
        assertThat(outcome.keyReadCount()).isLessThanOrEqualTo(3L * rowCount);
        return runner.simulation.getNanos() - startNanos;
    }
}
