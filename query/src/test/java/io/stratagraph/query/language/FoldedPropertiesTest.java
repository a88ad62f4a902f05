package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares random chains of {@code property()} directly after an adding step with the same chains after {@code identity()}. */
class FoldedPropertiesTest {
    private static final long SEED = 1;
    private static final int CHAIN_COUNT = 1_000;
    private static final String ROWS = "g.inject([k:'a',j:'b',n:9],[k:'b',j:'b',n:1],[k:'c',j:'a',n:9]).as('row')";

    /** An operand has the same result for the input of the adding step and for the new element. */
    private static final List<String> KEYS = List.of(
            "'a'",
            "'b'",
            "'c'",
            "constant('a')",
            "select('row').select('k')",
            "select('row').select('j')",
            "select('row').select('k').map(is('a').or().is('b').or().is('c'))");

    private static final List<String> VALUES = List.of(
            "1",
            "2",
            "'text'",
            "constant(3)",
            "select('row').select('n')",
            "select('row').select('n').map(is(lt(2)).or().is(gt(8)))");

    private final Random random = new Random(SEED);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ROWS.addV()                                                                    | true  | true
            ROWS.addV().addE('e')                                                          | false | true
            g.withSideEffect('row',[k:'a',j:'b',n:9]).addV()                               | true  | true
            g.withSideEffect('row',[k:'a',j:'b',n:9]).addE('e').from(addV()).to(addV())    | false | true
            ROWS.local(addV()                                                              | true  | false
            """)
    void storesWhatUnfoldedStepsStore(String start, boolean isVertex, boolean isRoot) {
        for (int index = 0; index < CHAIN_COUNT; index++) {
            String prefix = start.replace("ROWS", ROWS);
            String suffix = generateChain(isVertex) + (isRoot ? "" : ")") + ".valueMap()";

            assertThat(runScript(prefix + suffix))
                    .as("%s with seed=%d", prefix + suffix, SEED)
                    .isNotEmpty()
                    .isEqualTo(runScript(prefix + ".identity()" + suffix));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            vertices:has('active',true)                   | addV().property(identity(),1).property('active',true)                              | 3
            vertices:hasLabel('other')                    | addV().property(identity(),1).property('active',true)                              | 0
            vertices:hasNot('b')                          | addV().property(identity(),1).property('active',true)                              | 2
            vertices:or(has('a'),has('c')).has('active')  | addV().property(identity(),1).property('active',true)                              | 2
            vertices:has('active',true)                   | addV().property('active',false).property('active',true).property('n',1)            | 3
            vertices:has('active',true)                   | addV().as('v').property(list,'n',select('v').id()).property(identity(),1).property(constant('active'),true).properties('a','b','c').element().where(eq('v')).sideEffect(properties('n').drop()) | 3
            edges:has('active',true)                      | as('k').addV().addE('e').property(select('k'),1).property('active',true)           | 3
            edges:has('b')                                | as('k').addV().addE('e').property(select('k'),1).property('active',true)           | 1
            """)
    void writesEveryPropertyBeforeTheFilterOfASubgraph(String subgraph, String steps, long expectedCount) {
        GraphTraversalSource g = TinkerGraph.open().traversal();
        String script =
                "g.withStrategies(SubgraphStrategy(%s)).inject('a','b','c').%s.count()".formatted(subgraph, steps);

        assertThat(runScript(g, script)).isEqualTo(List.of(expectedCount));
        assertThat(runScript(g, "g.union(V(),E()).properties().count()")).isEqualTo(List.of(6L));
    }

    @Test
    void refusesAnElementThatAnUnfoldedStepMayHaveMovedOutOfTheSubgraph() {
        String start = "g.withStrategies(SubgraphStrategy(vertices:hasNot('archived'))).inject('a').addV()";

        assertThatThrownBy(() -> runScript(start + ".property(single,'archived',true).property(identity(),1)"))
                .hasMessageContaining("put those with a cardinality or meta-properties last");
        assertThat(runScript(start + ".property(identity(),1).property(single,'archived',true)"))
                .hasSize(1);
    }

    @Test
    void evaluatesAnInfixConnectiveForEachInput() {
        assertThat(runScript("g.inject(9,1).addV().property('s',0).property('s',is(lt(2)).or().is(gt(8))).values('s')"))
                .hasToString("[9, 1]");
    }

    @Test
    void refusesAComputedKeyThatIsNoString() {
        assertThatThrownBy(() -> runScript("g.inject(1).addV().property(identity(),1)"))
                .hasMessageContaining("a computed key of property() must be a string");
    }

    @Test
    void verifiesALiteralKeyThatFollowsAComputedKey() {
        assertThatThrownBy(
                        () -> runScript(
                                "g.withStrategies(ReservedKeysVerificationStrategy(throwException:true)).addV().property(constant('k'),1).property('id',1)"))
                .hasMessageContaining("reserved word: id");
    }

    private String generateChain(boolean isVertex) {
        StringBuilder chain = new StringBuilder();
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            String cardinality = isVertex ? pickItem(List.of("", "", "single,", "list,", "set,")) : "";
            chain.append(
                    switch (random.nextInt(8)) {
                        case 0 -> ".property([a:%s,c:%s])".formatted(pickItem(VALUES), pickItem(VALUES));
                        case 1 -> ".as('label%d')".formatted(count);
                        default ->
                            ".property(%s%s,%s%s)"
                                    .formatted(
                                            cardinality,
                                            pickItem(KEYS),
                                            pickItem(VALUES),
                                            isVertex && random.nextInt(8) == 0 ? ",'meta',1" : "");
                    });
        }
        return chain.toString();
    }

    private String pickItem(List<String> items) {
        return items.get(random.nextInt(items.size()));
    }

    private static List<?> runScript(String script) {
        return runScript(TinkerGraph.open().traversal(), script);
    }

    private static List<?> runScript(GraphTraversalSource g, String script) {
        return TraversalBuilder.buildTraversal(g, StatementRecorder.recordResultStatement(script, Map.of()))
                .toList();
    }
}
