package io.stratagraph.verification.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.verification.transaction.ScriptRunner;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@code min()} and {@code max()} on keys that hold several number types, in two simulated clusters. The one with indexes must return
 * the same objects as the one without, and the same numeric values as the {@link Oracle}.
 */
class ExtremumDifferentialTest {
    private static final String SCHEMA = """
            indexes:
              - {label: account, property: n, type: double}
              - {label: guest, property: n, type: double}
              - {label: guest, properties: [part, n], types: [long, double]}
              - {element: edge, label: paid, property: n, type: double}
            edge_order:
              - {label: paid, property: n}
            """;

    private static final List<String> SOURCES = List.of(
            "V().hasLabel('account').values('n')",
            "V().hasLabel('account').values('n').is(lt(2))",
            "V().hasLabel('account', 'guest').has('n', gt(-1)).values('n')",
            "V().hasLabel('guest').has('part', 1).values('n')",
            "E().hasLabel('paid').values('n')",
            "V(0L).inE('paid').values('n')",
            "V(0L, 1L).bothE('paid').has('n', between(-1, 2)).values('n')");

    private final GraphTraversalSource reference = Oracle.createSource();
    private final ScriptRunner indexed = new ScriptRunner(0, 2);
    private final ScriptRunner scanned = new ScriptRunner(0, 2);

    static LongStream getSeeds() {
        return DifferentialTest.getSeeds();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void returnsTheSameObjectWithAndWithoutIndexes(long seed) {
        RandomData data = new RandomData(seed, false);
        indexed.front.applySchema(SchemaFile.parse(SCHEMA, "schema"));
        runWrite("addV('hub').property(id, 0L).addV('hub').property(id, 1L)");
        for (int round = 0; round < 24; round++) {
            if (round % 8 == 7) {
                runWrite("V().hasLabel('account', 'guest').drop()");
            }
            for (int count = 0; count < 3; count++) {
                runWrite("addV('%s').property('part', %d).property('n', %s).addE('paid').to(V(%dL)).property('n', %s)"
                        .formatted(
                                data.nextVertexLabel(),
                                data.nextInt(2),
                                nextNumber(data),
                                data.nextInt(2),
                                nextNumber(data)));
            }
            for (String source : SOURCES) {
                List.of(".min()", ".max()", ".fold().unfold().max()")
                        .forEach(step -> compareRead("g." + source + step));
            }
            for (String source : SOURCES.subList(4, 6)) {
                compareRead("g." + source + ".fold().max(local)");
            }
        }
    }

    private static String nextNumber(RandomData data) {
        return data.nextChance(10)
                ? data.pickOne("NaN", "-0.0d", "0.5d", "0.5f", "-1.5d")
                : (data.nextInt(4) - 1) + data.pickOne("", "L", "L", "d", "d", "f", "s", "b");
    }

    private void runWrite(String steps) {
        String script = "g." + steps + ".count()";
        assertThat(indexed.runScript(script).results())
                .isEqualTo(scanned.runScript(script).results())
                .isEqualTo(runOnOracle(script));
    }

    private void compareRead(String script) {
        List<Object> results = indexed.runScript(script).results();

        assertThat(results).as(script).isEqualTo(scanned.runScript(script).results());
        assertThat(convertToDoubles(results)).as(script).isEqualTo(convertToDoubles(runOnOracle(script)));
    }

    private List<?> runOnOracle(String script) {
        return ((Traversal<?, ?>) GremlinQueryParser.parse(script, new GremlinAntlrToJava(reference))).toList();
    }

    private static List<Double> convertToDoubles(List<?> numbers) {
        return numbers.stream()
                .map(number -> ((Number) number).doubleValue() + 0.0)
                .toList();
    }
}
