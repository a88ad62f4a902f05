package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A serializable write must fail if another transaction has changed what one of its access paths returned, although that path read
 * few of the elements. Account n has the time 10 n, the phone p(n / 2), and has paid account 0. {@code A} stands for {@code V().hasLabel('account')},
 * and {@code P} for {@code E().hasLabel('paid')}.
 */
class AccessPathPhantomTest {
    private static final String SCHEMA = """
            indexes:
              - {label: account, property: email, type: string, unique: true}
              - {label: account, property: phone, type: string}
              - {label: account, property: time, type: long}
              - {element: edge, label: paid, property: time, type: long}
              - {element: edge, label: paid, property: reference, type: string}
            edge_order:
              - {label: paid, property: time}
            """;

    private final ScriptRunner runner = new ScriptRunner(0);

    @BeforeEach
    void loadGraph() {
        runner.front.applySchema(SchemaFile.parse(SCHEMA, "schema"));
        runner.commitWrites(transaction -> LongStream.range(0, 100)
                .filter(id -> id != 51)
                .forEach(id -> {
                    Map<String, List<PropertyValue>> properties = Map.of(
                            "email",
                            Front.toProperties("e" + id),
                            "phone",
                            Front.toProperties("p" + id / 2),
                            "time",
                            Front.toProperties(10 * id));
                    transaction.addVertex(new VertexRecord(ElementId.of(id), "account", properties), false);
                    transaction.addEdge(ScriptRunner.createEdge(id, 0, 10 * id));
                }));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            A.order().by('time', desc).by(id).limit(2)                        | addV('account').property(id, -1).property('time', 980) | false
            A.order().by('time', desc).by(id).limit(2)                        | addV('account').property('time', 5)              | true
            A.where(inE('knows')).order().by('time', desc).limit(1)           | V(99).addE('knows').to(V(98))                    | false
            A.values('time').max()                                            | V(3).property('time', 991)                       | false
            A.values('time').max()                                            | V(3).property('time', 31)                        | true
            A.has('time', lt(500)).values('time').max()                       | V(3).property(set, 'time', 2000)                 | false
            A.order().by('time').tail(2)                                      | V(99).property('time', 1)                        | false
            A.has(id, gt(49)).order().by(id).limit(3)                         | addV('account').property(id, 51)                 | false
            A.or(has('time', gt(50)), has('time', 50).hasId(gt(5))).order().by('time').by(id).limit(2) | V(9).property('time', 50) | false
            V(4).as('a').A.where(eq('a')).by('phone')                         | V(9).property('phone', 'p2')                     | false
            V(4).as('a').A.where(eq('a')).by('phone')                         | V(9).property('phone', 'p3')                     | true
            inject('p1', 'none').as('r').A.where(eq('r')).by('phone').by()    | V(9).property('phone', 'none')                   | false
            inject('e1', 'none').as('r').A.where(eq('r')).by('email').by()    | V(9).property('email', 'none')                   | false
            inject(50, 51).as('r').V().where(eq('r')).by(id).by()             | addV('account').property(id, 51)                 | false
            A.union(has('email', 'none'), has('phone', 'p2'))                 | V(9).property('phone', 'p2')                     | false
            A.has('phone', startingWith('p')).has('time', lt(30))             | V(9).property('time', 1)                         | false
            V(7).as('b').V(0).inE('paid').where(outV().as('b'))               | V(7).addE('paid').to(V(0))                       | false
            V(7).as('b').V(0).inE('paid').where(outV().as('b'))               | V(8).addE('paid').to(V(0))                       | true
            V(0).inE('paid').where(outV().has('account', 'email', 'none'))    | V(9).property('email', 'none')                   | false
            V(0).inE('paid').values('time').max()                             | V(8).addE('paid').to(V(0)).property('time', 991) | false
            V(0).inE('paid').values('time').max()                             | V(8).addE('paid').to(V(0)).property('time', 5)   | true
            V(0).inE('paid').order().by('time').tail(1)                       | V(8).addE('paid').to(V(0)).property('time', 991) | false
            inject(50, 55).as('r').P.where(eq('r')).by('time').by()           | V(8).addE('paid').to(V(0)).property('time', 55)  | false
            inject(50, 55).as('r').P.where(eq('r')).by('time').by()           | V(5).outE('paid').property('time', 56)           | false
            inject(50, 55).as('r').P.where(eq('r')).by('time').by()           | V(8).addE('paid').to(V(0)).property('time', 56)  | true
            P.union(has('time', 50), has('reference', 'none'))                | V(9).outE('paid').property('reference', 'none')  | false
            P.union(has('time', 50), has('reference', 'none'))                | V(9).outE('paid').property('reference', 'other') | true
            V(7).repeat(both().simplePath()).until(has('account', 'phone', 'none')).limit(1) | V(9).property('phone', 'none')    | false
            inject([[phone: 'p1'], [phone: 'none']]).unfold().mergeV(merge([(T.label): 'account'])) | V(9).property('phone', 'none') | false
            inject([[(to): 0], [(to): 1]]).unfold().mergeE(merge([(T.label): 'knows', (from): 7]))  | V(7).addE('knows').to(V(1))    | false
            """)
    void conflictsOnlyWithAChangeOfItsResult(String steps, String concurrentSteps, boolean commits) {
        String script = "g." + steps.replace("A.", "V().hasLabel('account').").replace("P.", "E().hasLabel('paid').")
                + ".count().addV('audit')";
        List<GraphTransaction> transactions =
                List.of(runner.front.beginTransaction(WriteOptions.DEFAULT), runner.front.beginTransaction());
        transactions.forEach(transaction -> runner.front.run(() -> runner.startScript(transaction, script)));

        runner.runScript("g." + concurrentSteps);

        assertThat(transactions).allMatch(transaction -> runner.front.tryCommit(transaction) == commits);
    }
}
