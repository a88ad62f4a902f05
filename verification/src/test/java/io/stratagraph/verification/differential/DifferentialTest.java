package io.stratagraph.verification.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.AdminClient;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.EarlyLimitStrategy;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.tinkergraph.process.traversal.strategy.optimization.TinkerGraphStepStrategy;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs seeded random writes and reads on a running cluster and on TinkerGraph, and requires equal results.
 *
 * <p>Every read runs twice on the cluster: as it is, which takes the fast path where that applies, and with an unused
 * side effect, which only the general path supports. Writes alternate between the two. To replay or extend a run, set
 * {@code -Ddifferential.firstSeed} and {@code -Ddifferential.seedCount}.
 */
class DifferentialTest {
    private static final int WRITE_COUNT = 200;
    private static final int READS_PER_WRITE = 4;
    private static final int WRITES_PER_GRAPH_COMPARISON = 10;
    private static final int MAX_DIFFERENCE_COUNT = 5;
    private static final String FAILED = "the query failed";

    @FunctionalInterface
    private interface QueryGenerator extends BiFunction<RandomData, GraphTraversalSource, GraphTraversal<?, ?>> {}

    private record Outcome(List<String> results, String errorMessage) {}

    private static TestCluster cluster;
    private static GraphTraversalSource fastPath;
    private static GraphTraversalSource generalPath;

    private final List<String> differences = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema(RandomData.SCHEMA);
        fastPath = cluster.connect(0);
        generalPath = cluster.connect(1).withSideEffect("unused", 0);
    }

    @AfterAll
    static void verifyIndexAndStopCluster() throws Exception {
        try {
            cluster.runSuccessfully("index", "verify");
        } finally {
            cluster.close();
        }
    }

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("differential.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("differential.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void matchesTinkerGraph(long seed) {
        GraphTraversalSource reference = createReference();
        fastPath.V().drop().iterate();
        long querySeed = seed * 1_000_000;
        for (int writeIndex = 1; writeIndex <= WRITE_COUNT && differences.size() < MAX_DIFFERENCE_COUNT; writeIndex++) {
            compareQuery(
                    querySeed++,
                    (data, g) -> new WriteGenerator(data).generateWrite(g),
                    reference,
                    List.of(writeIndex % 2 == 0 ? fastPath : generalPath));
            if (writeIndex % WRITES_PER_GRAPH_COMPARISON == 0) {
                compareQuery(querySeed, (data, g) -> g.V(), reference, List.of(fastPath));
                compareQuery(querySeed, (data, g) -> g.V().bothE(), reference, List.of(fastPath));
            }
            for (int readIndex = 0; readIndex < READS_PER_WRITE; readIndex++) {
                compareQuery(
                        querySeed++,
                        (data, g) -> new ReadGenerator(data).generateRead(g),
                        reference,
                        List.of(fastPath, generalPath));
            }
        }
        assertThat(differences).isEmpty();
    }

    /** The drivers send the set in {@code eq(set)} as its items, so only a script can express these. */
    @ParameterizedTest
    @ValueSource(strings = {"eq({1})", "neq({1})", "eq({1,2})", "eq([1,2])", "eq(1)", "gt({1})", "within([{1},2])"})
    void comparesSetOperandsLikeTinkerGraph(String predicate) throws Exception {
        GraphTraversalSource reference = createReference();
        for (GraphTraversalSource g : List.of(reference, fastPath)) {
            g.V().drop().iterate();
            long id = 0;
            for (Object value : List.of(1, 2, Set.of(1), Set.of(1, 2), List.of(1), List.of(1, 2))) {
                g.addV().property(T.id, ++id).property("mixed", value).iterate();
            }
        }
        String steps = ".V().has('mixed',%s).id().order()".formatted(predicate);
        Traversal<?, ?> expected =
                (Traversal<?, ?>) GremlinQueryParser.parse("g" + steps, new GremlinAntlrToJava(reference));
        String expectedIds = expected.toList().toString().replace(" ", "");
        AdminClient client = new AdminClient(cluster.getEndpoint(0));
        for (String source : List.of("g", "g.withSideEffect('unused',0)")) {
            assertThat(client.runQuery(source + steps)).hasToString(expectedIds);
        }
    }

    /** The first upsert reads the matches of all rows ahead, and each upsert changes those of a later row. */
    @ParameterizedTest
    @ValueSource(strings = {"", "L", "d", "f", "n", "m"})
    void upsertsOverRowsSeeEarlierWritesOfAnyNumberType(String typeSuffix) throws Exception {
        GraphTraversalSource reference = createReference();
        for (GraphTraversalSource g : List.of(reference, fastPath)) {
            g.V().drop().iterate();
            g.addV("account").property(T.id, 1L).property("score", 1).iterate();
            g.addV("account")
                    .property(T.id, 2L)
                    .property(Cardinality.list, "score", 2L)
                    .property(Cardinality.list, "score", 2)
                    .property(Cardinality.list, "score", 33_554_432f)
                    .iterate();
        }
        String script =
                "g.inject([1,2,16777216,33554432]).unfold().local(mergeV(project('score').by().merge([(label):'account']))"
                        + ".sideEffect(V(1L).property(single,'score',16777216%s))).id().order()".formatted(typeSuffix);
        Traversal<?, ?> expected =
                (Traversal<?, ?>) GremlinQueryParser.parse(script, new GremlinAntlrToJava(reference));

        assertThat(expected.toList()).hasToString("[1, 1, 2, 2]");
        assertThat(new AdminClient(cluster.getEndpoint(0)).runQuery(script)).hasToString("[1,1,2,2]");
    }

    /**
     * Two of TinkerGraph's optimizations change results: one merges adjacent ranges wrongly, and the other makes
     * {@code V().hasId(7, 7)} return the vertex twice.
     */
    @SuppressWarnings("unchecked")
    private static GraphTraversalSource createReference() {
        return TinkerGraph.open()
                .traversal()
                .withoutStrategies(EarlyLimitStrategy.class, TinkerGraphStepStrategy.class);
    }

    private void compareQuery(
            long querySeed,
            QueryGenerator generator,
            GraphTraversalSource reference,
            List<GraphTraversalSource> paths) {
        Outcome expected = runQuery(generator.apply(new RandomData(querySeed), reference));
        for (GraphTraversalSource path : paths) {
            GraphTraversal<?, ?> traversal = generator.apply(new RandomData(querySeed), path);
            String query = traversal.asAdmin().getBytecode().toString();
            Outcome actual = runQuery(traversal);
            if (!actual.results.equals(expected.results)) {
                differences.add("querySeed=%d query=%s%n  actual=%s%n  expected=%s%n"
                        .formatted(querySeed, query, actual, expected));
            }
        }
    }

    private static Outcome runQuery(GraphTraversal<?, ?> traversal) {
        String query = traversal.asAdmin().getBytecode().toString();
        boolean choosesAmongEqualValues = query.contains("order(") || query.contains("min(") || query.contains("max(");
        List<?> results;
        try {
            results = traversal.toList();
        } catch (RuntimeException e) {
            return new Outcome(List.of(FAILED), e.toString());
        }
        return new Outcome(new CanonicalForm(!choosesAmongEqualValues).formatResults(results), "none");
    }
}
