package io.stratagraph.verification.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.AdminClient;
import io.stratagraph.model.Slots;
import io.stratagraph.verification.cluster.TestCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs seeded random writes and reads on a running cluster and on the {@link Oracle}, and requires equal results.
 *
 * <p>Every read runs three times on the cluster: as it is, which takes the executor where that applies; with an unused
 * side effect, which only the fallback supports; and in {@code g.tx()}. Writes rotate among the three, and the reads
 * of a transaction precede its commit. To replay or extend a run, set
 * {@code -Ddifferential.firstSeed}, {@code -Ddifferential.seedCount} and {@code -Ddifferential.readsPerRound}. An even
 * seed starts with a denser graph. {@code -Ddifferential.withoutSchema} runs without indexes and edge orders.
 */
@Tag("cluster")
class DifferentialTest {
    private static final int INITIAL_WRITE_COUNT = 100;
    private static final int ROUND_COUNT = 100;
    private static final int INTERLEAVING_ROUND_COUNT = 30;
    private static final int EQUIVALENT_FORM_ROUND_COUNT = 20;
    private static final int ACCESS_PATH_ROUND_COUNT = 40;
    private static final int LOOP_ROUND_COUNT = 30;
    private static final int CONCURRENT_WRITE_COUNT = 8;
    private static final int READS_PER_TRANSACTION = 9;
    private static final int READS_PER_ROUND = Integer.getInteger("differential.readsPerRound", READS_PER_TRANSACTION);
    private static final int DENSE_WRITE_COUNT = 150;
    private static final int ROUNDS_PER_GRAPH_COMPARISON = 10;
    private static final int MAX_DIFFERENCE_COUNT = 5;
    private static final int TEMPLATE_REQUEST_COUNT = 600;

    private static final String FAILED = "the query failed";

    @FunctionalInterface
    private interface QueryGenerator extends BiFunction<RandomData, GraphTraversalSource, GraphTraversal<?, ?>> {}

    private record TestCase(long querySeed, QueryGenerator generator, Outcome expected) {}

    private record Outcome(List<String> results, String errorMessage) {}

    private static TestCluster cluster;
    private static GraphTraversalSource executor;
    private static GraphTraversalSource fallback;
    private static int queryCount;
    private static int emptyResultCount;
    private static int failureCount;

    private final GraphTraversalSource reference = Oracle.createSource();
    private final List<String> differences = Collections.synchronizedList(new ArrayList<>());
    private long nextQuerySeed;
    private boolean hasExactValues;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        if (!Boolean.getBoolean("differential.withoutSchema")) {
            cluster.applySchema(RandomData.SCHEMA);
        }
        executor = cluster.connect(0);
        fallback = cluster.connect(1).withSideEffect("unused", 0);
    }

    @AfterAll
    static void verifyIndexAndStopCluster() throws Exception {
        System.out.printf(
                "Differential: %d queries, of which %d have no result and %d fail on the oracle%n",
                queryCount, emptyResultCount, failureCount);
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
        compareRandomQueries(seed);
    }

    /** Also compares the offset, sign of zero and scale of every result, whether it is stored or computed. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void matchesTinkerGraphInExactRepresentations(long seed) {
        hasExactValues = true;
        compareRandomQueries(seed);
    }

    private void compareRandomQueries(long seed) {
        executor.V().drop().iterate();
        nextQuerySeed = seed * 1_000_000;
        for (int index = 0; index < INITIAL_WRITE_COUNT; index++) {
            compareQuery(createTestCase(DifferentialTest::generateWrite), index % 2 == 0 ? executor : fallback);
        }
        for (int index = 0; seed % 2 == 0 && index < DENSE_WRITE_COUNT; index++) {
            compareQuery(createTestCase((data, g) -> new WriteGenerator(data).generateInsertion(g)), executor);
        }
        for (int round = 1;
                round <= ROUND_COUNT + INTERLEAVING_ROUND_COUNT + EQUIVALENT_FORM_ROUND_COUNT + ACCESS_PATH_ROUND_COUNT
                        && differences.size() < MAX_DIFFERENCE_COUNT;
                round++) {
            if (round <= ROUND_COUNT) {
                runRound(round, DifferentialTest::generateWrite, DifferentialTest::generateRead);
            } else if (round <= ROUND_COUNT + INTERLEAVING_ROUND_COUNT) {
                runRound(
                        round,
                        (data, g) -> new InterleavingGenerator(data).generateWrite(g),
                        (data, g) -> new OperandGenerator(data).generateRead(g));
            } else if (round > ROUND_COUNT + INTERLEAVING_ROUND_COUNT + EQUIVALENT_FORM_ROUND_COUNT) {
                runRound(
                        round,
                        (data, g) -> new AccessPathGenerator(data).generateWrite(g),
                        (data, g) -> new AccessPathGenerator(data).generateRead(g));
            } else {
                runRound(
                        round,
                        (data, g) -> new EquivalentFormGenerator(data).generateWrite(g),
                        (data, g) -> new EquivalentFormGenerator(data).generateRead(g));
            }
            if (round % ROUNDS_PER_GRAPH_COMPARISON == 0) {
                for (QueryGenerator scan : List.<QueryGenerator>of((_, g) -> g.V(), (_, g) -> g.V().bothE())) {
                    compareQuery(runOnOracle(scan), executor);
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    private void runRound(int round, QueryGenerator writeGenerator, QueryGenerator readGenerator) {
        TestCase write = createTestCase(writeGenerator);
        // A transaction reports a duplicate id only when it commits.
        boolean writesInTransaction = round % 3 == 0 && !write.expected.results.contains(FAILED);
        if (!writesInTransaction) {
            compareQuery(write, round % 3 == 1 ? executor : fallback);
        }
        Transaction transaction = executor.tx();
        GraphTraversalSource inTransaction = transaction.begin();
        if (writesInTransaction) {
            compareQuery(write, inTransaction);
        }
        List<TestCase> reads = Stream.generate(() -> createTestCase(readGenerator))
                .limit(READS_PER_ROUND)
                .toList();
        reads.stream().limit(READS_PER_TRANSACTION).forEach(read -> compareQuery(read, inTransaction));
        transaction.commit();
        reads.parallelStream().forEach(read -> {
            compareQuery(read, executor);
            compareQuery(read, fallback);
        });
    }

    /** A random query rarely recurs, so only these shapes run from templates. Their ids often are equal or absent. */
    @Test
    @Timeout(300)
    void matchesTinkerGraphFromTemplates() throws Exception {
        List<QueryGenerator> shapes = List.of(
                (data, g) -> g.mergeV(Map.of(T.id, (long) data.nextInt(12)))
                        .option(Merge.onCreate, Map.of("age", data.nextInt(5)))
                        .option(Merge.onMatch, Map.of("name", "n" + data.nextInt(5)))
                        .valueMap(),
                (data, g) -> g.V((long) data.nextInt(14))
                        .property(Cardinality.single, "age", data.nextInt(5))
                        .as("source")
                        .V((long) data.nextInt(14))
                        .addE("paid")
                        .from("source")
                        .property("time", (long) data.nextInt(20))
                        .valueMap(),
                (data, g) -> g.V((long) data.nextInt(14), (long) data.nextInt(14))
                        .outE("paid")
                        .has("time", P.between((long) data.nextInt(10), (long) data.nextInt(20)))
                        .inV()
                        .has("age", P.gte(data.nextInt(5)))
                        .id());
        compareQuery(runOnOracle((_, g) -> g.V().drop()), executor);
        nextQuerySeed = getSeeds().findFirst().orElseThrow();
        double startCount = cluster.countTemplateRequests();
        while (cluster.countTemplateRequests() - startCount < TEMPLATE_REQUEST_COUNT && differences.isEmpty()) {
            for (int index = 0; index < 100; index++) {
                compareQuery(
                        createTestCase(
                                shapes.get((int) Long.remainderUnsigned(Slots.hash(nextQuerySeed), shapes.size()))),
                        executor);
            }
        }
        assertThat(differences).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void matchesTinkerGraphInLoopsAndGroups(long seed) {
        executor.V().drop().iterate();
        nextQuerySeed = seed * 1_000_000;
        for (int index = 0; index < DENSE_WRITE_COUNT; index++) {
            compareQuery(
                    createTestCase(
                            index < INITIAL_WRITE_COUNT / 2
                                    ? DifferentialTest::generateWrite
                                    : (data, g) -> new WriteGenerator(data).generateInsertion(g)),
                    executor);
        }
        for (int round = 1; round <= LOOP_ROUND_COUNT && differences.size() < MAX_DIFFERENCE_COUNT; round++) {
            runRound(
                    round,
                    (data, g) -> new WriteGenerator(data).generateInsertion(g),
                    (data, g) -> new LoopGenerator(data).generateRead(g));
        }

        assertThat(differences).isEmpty();
    }

    @Test
    void matchesTinkerGraphBeyondOnePage() {
        nextQuerySeed = getSeeds().findFirst().orElseThrow();
        for (int variant : IntStream.range(0, PagedWriteGenerator.VARIANT_COUNT).toArray()) {
            for (GraphTraversalSource source : List.of(executor, fallback)) {
                compareQuery(runOnOracle((_, g) -> g.V().drop()), executor);
                compareQuery(runOnOracle((_, g) -> PagedWriteGenerator.createGraph(g)), executor);
                compareQuery(createTestCase((data, g) -> PagedWriteGenerator.generateWrite(variant, data, g)), source);
                compareQuery(runOnOracle((_, g) -> PagedWriteGenerator.summarizeGraph(g)), executor);
            }
        }
        assertThat(differences).isEmpty();
    }

    /** All copies of a write increment one counter, so the server runs most of them more than once. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void retriesConflictingWritesWithTheSameMeaning(long seed) {
        QueryGenerator generator = (data, g) -> new InterleavingGenerator(data).generateContendedWrite(g);
        for (GraphTraversalSource g : List.of(reference, executor)) {
            g.V().drop().iterate();
            g.addV()
                    .property(T.id, 1L)
                    .property("name", "second")
                    .property("age", 1)
                    .addV()
                    .property(T.id, 2L)
                    .property("name", "third")
                    .property("age", 2)
                    .iterate();
        }
        for (GraphTraversalSource source : List.of(executor, fallback)) {
            List<Object> expected = new ArrayList<>();
            List<CompletableFuture<? extends List<?>>> responses = new ArrayList<>();
            for (int index = 0; index < CONCURRENT_WRITE_COUNT; index++) {
                responses.add(
                        generator.apply(new RandomData(seed, false), source).promise(Traversal::toList));
            }
            responses.forEach(_ -> expected.addAll(
                    generator.apply(new RandomData(seed, true), reference).toList()));
            assertThat(responses.stream().<Object>flatMap(response -> response.join().stream()))
                    .hasSize(CONCURRENT_WRITE_COUNT)
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    /** Stores several representations of one value, which random queries cannot compare exactly. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void returnsValuesInTheirWrittenRepresentation(long seed) {
        CanonicalForm exactForm = new CanonicalForm(true, true);
        RandomData data = new RandomData(seed, false);

        List<Object> values = Stream.concat(
                        Stream.of(-0.0f, new BigDecimal("1.50")),
                        Stream.generate(() -> data.nextValue(data.pickOne("seen", "score", "mixed")))
                                .limit(60))
                .toList();
        for (GraphTraversalSource writer : List.of(executor, fallback)) {
            for (GraphTraversalSource g : List.of(reference, writer)) {
                g.V().drop().iterate();
                values.forEach(value -> g.addV()
                        .property("mixed", value)
                        .addE("uses")
                        .property("seen", value)
                        .iterate());
            }
            for (GraphTraversalSource reader : List.of(executor, fallback)) {
                for (QueryGenerator read : List.<QueryGenerator>of(
                        (_, g) -> g.V().valueMap(),
                        (_, g) -> g.V().order().by("mixed").values("mixed"),
                        (_, g) -> g.V().local(__.inE("uses").order().by("seen").limit(1))
                                .values("seen"))) {
                    assertThat(exactForm.formatResults(read.apply(data, reader).toList()))
                            .isEqualTo(exactForm.formatResults(
                                    read.apply(data, reference).toList()));
                }
            }
        }
    }

    /** The drivers send the set in {@code eq(set)} as its items, so only a script can express these. */
    @ParameterizedTest
    @ValueSource(strings = {"eq({1})", "neq({1})", "eq({1,2})", "eq([1,2])", "eq(1)", "gt({1})", "within([{1},2])"})
    void comparesSetOperandsLikeTinkerGraph(String predicate) throws Exception {
        for (GraphTraversalSource g : List.of(reference, executor)) {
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
        for (GraphTraversalSource g : List.of(reference, executor)) {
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

    private static GraphTraversal<?, ?> generateWrite(RandomData data, GraphTraversalSource g) {
        return new WriteGenerator(data).generateWrite(g);
    }

    private static GraphTraversal<?, ?> generateRead(RandomData data, GraphTraversalSource g) {
        return switch (data.nextInt(18)) {
            case 16, 17 -> new CorrelatedPathGenerator(data).generateRead(g);
            case 10, 11, 12, 13 -> new FlowGenerator(data).generateRead(g);
            case 14, 15 -> new ValueGenerator(data).generateRead(g);
            case 0, 1, 2 -> new SequenceGenerator(data).generateRead(g);
            case 3 -> new PatternGenerator(data).generateRead(g);
            default -> new ReadGenerator(data).generateRead(g);
        };
    }

    private TestCase createTestCase(QueryGenerator generator) {
        TestCase test = runOnOracle(generator);
        nextQuerySeed++;
        queryCount++;
        emptyResultCount += test.expected.results.isEmpty() ? 1 : 0;
        failureCount += test.expected.results.contains(FAILED) ? 1 : 0;
        return test;
    }

    private TestCase runOnOracle(QueryGenerator generator) {
        return new TestCase(
                nextQuerySeed,
                generator,
                runQuery(generator.apply(new RandomData(nextQuerySeed, true, hasExactValues), reference)));
    }

    private void compareQuery(TestCase test, GraphTraversalSource source) {
        GraphTraversal<?, ?> traversal =
                test.generator.apply(new RandomData(test.querySeed, false, hasExactValues), source);
        String query = traversal.asAdmin().getBytecode().toString();
        boolean isInTransaction = !List.of(executor, fallback).contains(source);
        Outcome actual = runQuery(traversal);

        if (!actual.results.equals(test.expected.results)) {
            differences.add("querySeed=%d inTransaction=%b query=%s%n  actual=%s%n  expected=%s%n"
                    .formatted(test.querySeed, isInTransaction, query, actual, test.expected));
        }
    }

    private Outcome runQuery(GraphTraversal<?, ?> traversal) {
        String query = traversal.asAdmin().getBytecode().toString();
        boolean choosesAmongEqualValues = query.contains("order(") || query.contains("min(") || query.contains("max(");
        List<?> results;
        try {
            results = traversal.toList();
        } catch (RuntimeException e) {
            return new Outcome(List.of(FAILED), e.toString());
        }
        return new Outcome(new CanonicalForm(!choosesAmongEqualValues, hasExactValues).formatResults(results), "none");
    }
}
