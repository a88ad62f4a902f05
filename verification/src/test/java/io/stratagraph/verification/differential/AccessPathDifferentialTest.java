package io.stratagraph.verification.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.verification.transaction.ScriptRunner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the executor with the {@link Oracle} on the queries of {@link AccessPathGenerator}, in a simulated cluster. Unlike {@link
 * DifferentialTest}, it also has a graph with more ties and edges than fit in a page. {@code -Ddifferential.firstSeed} and {@code
 * -Ddifferential.seedCount} replay or extend a run.
 */
@Tag("slow")
class AccessPathDifferentialTest {
    private static final int READS_PER_ROUND = 12;
    private static final int MAX_DIFFERENCE_COUNT = 5;
    private static final List<String> FAILURE = List.of("the query failed");

    private final GraphTraversalSource reference = Oracle.createSource();
    private final ScriptRunner runner = new ScriptRunner(0, 2);
    private final List<String> differences = new ArrayList<>();
    private long nextQuerySeed;

    static Stream<Arguments> listGraphs() {
        return DifferentialTest.getSeeds()
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, 40, 80), Arguments.of(seed, 5_000, 10)));
    }

    @ParameterizedTest
    @MethodSource("listGraphs")
    void matchesTinkerGraph(long seed, int vertexCount, int roundCount) {
        runner.front.applySchema(SchemaFile.parse(RandomData.SCHEMA, "schema"));
        loadGraph(new RandomData(seed, false, true), vertexCount);
        nextQuerySeed = seed * 1_000_000 + vertexCount * 100L;
        for (int round = 0; round < roundCount && differences.size() < MAX_DIFFERENCE_COUNT; round++) {
            GraphTransaction transaction = runner.front.beginTransaction();
            Function<Query, List<Object>> inTransaction = query -> runner.front
                    .run(() -> {
                        transaction.setContext(
                                new RequestContext(new MemoryPool(1 << 28), WorkClass.SHORT_READ, Long.MAX_VALUE));
                        return runner.startQuery(transaction, query);
                    })
                    .results();
            for (int index = 0; index < 2; index++) {
                compareQuery(AccessPathGenerator::generateWrite, inTransaction);
                compareQuery(AccessPathGenerator::generateRead, inTransaction);
            }
            assertThat(runner.front.tryCommit(transaction)).isTrue();
            compareQuery(
                    AccessPathGenerator::generateWrite,
                    query -> runner.runQuery(query).results());
            for (int index = 0; index < READS_PER_ROUND; index++) {
                compareQuery(
                        AccessPathGenerator::generateRead,
                        query -> runner.runQuery(query).results());
            }
        }
        compareQuery(
                (_, g) -> g.V().union(__.identity(), __.outE()),
                query -> runner.runQuery(query).results());
        assertThat(differences).isEmpty();
    }

    @Test
    void matchesTinkerGraphInLoopsOverSeveralBatches() {
        long seed = DifferentialTest.getSeeds().findFirst().orElseThrow();
        runner.front.applySchema(SchemaFile.parse(RandomData.SCHEMA, "schema"));
        loadGraph(new RandomData(seed, false, true), 7_000);
        nextQuerySeed = seed * 1_000_000;

        for (int index = 0; index < 30; index++) {
            compareRandomQuery(
                    (data, g) -> new LoopGenerator(data).generateLimitedLoop(g, 1L),
                    query -> runner.runQuery(query).results());
        }

        assertThat(reference.V(1L).inE("paid").count().next()).isGreaterThan(TraverserBatch.MAX_SIZE);
        assertThat(differences).isEmpty();
    }

    /** Half of the edges join vertices that queries name, so those of a large graph are supernodes. */
    private void loadGraph(RandomData data, int vertexCount) {
        List<Vertex> vertices = new ArrayList<>();
        List<Consumer<GraphTransaction>> writes = new ArrayList<>();
        for (int index = 0; index < vertexCount; index++) {
            Vertex vertex = reference
                    .getGraph()
                    .addVertex(
                            T.id,
                            index % 3 == 0 ? "v" + index : (Object) (long) index,
                            T.label,
                            data.nextVertexLabel());
            Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
            for (String key : List.of(
                    "email", "name", "age", "score", "flagged", "seen", "ip", "street", "mixed", "tag", "tag")) {
                Object value = key.equals("email")
                        ? "user" + index + "@example.com"
                        : key.equals("score") && data.nextChance(5) ? Double.NaN : data.nextValue(key);
                if (data.nextChance(key.equals("tag") ? 55 : 85)) {
                    vertex.property(VertexProperty.Cardinality.list, key, value);
                    properties.computeIfAbsent(key, _ -> new ArrayList<>()).add(PropertyValue.of(value));
                }
            }
            vertices.add(vertex);
            writes.add(transaction -> transaction.addVertex(
                    new VertexRecord(ElementId.tryConvert(vertex.id()), vertex.label(), properties), false));
        }
        for (int index = 0; index < 200 + 3 * vertexCount; index++) {
            String label = index < 150 ? data.nextEdgeLabel() : "paid";
            Vertex source = vertices.get(data.nextInt(index < 200 ? 24 : vertexCount));
            Vertex target = vertices.get(data.nextInt(index < 200 ? 24 : 4));
            Map<String, Object> properties = new LinkedHashMap<>();
            for (String key : List.of("time", "amount", "seen")) {
                if (data.nextChance(90)) {
                    properties.put(key, data.nextValue(key));
                }
            }
            Edge edge = source.addEdge(label, target);
            properties.forEach(edge::property);
            EdgeKey key = new EdgeKey(
                    ElementId.tryConvert(source.id()),
                    label,
                    ElementId.tryConvert(target.id()),
                    ElementId.of(index),
                    false);
            writes.add(transaction -> transaction.addEdge(new EdgeRecord(key, properties)));
        }
        writes.stream()
                .gather(Gatherers.windowFixed(1_000))
                .forEach(batch -> runner.front.write(transaction -> batch.forEach(write -> write.accept(transaction))));
    }

    private void compareQuery(
            BiFunction<AccessPathGenerator, GraphTraversalSource, GraphTraversal<?, ?>> generator,
            Function<Query, List<Object>> executor) {
        compareRandomQuery((data, g) -> generator.apply(new AccessPathGenerator(data), g), executor);
    }

    private void compareRandomQuery(
            BiFunction<RandomData, GraphTraversalSource, GraphTraversal<?, ?>> generator,
            Function<Query, List<Object>> executor) {
        long seed = nextQuerySeed++;
        Bytecode bytecode = generator
                .apply(new RandomData(seed, false, true), EmptyGraph.instance().traversal())
                .asAdmin()
                .getBytecode();
        String text = bytecode.toString();
        Query query = Query.fromBytecode(bytecode);
        if (!query.isMutating() && QueryCompiler.compileQuery(query, true) instanceof Compilation.Fallback) {
            return;
        }
        StringBuilder errors = new StringBuilder();
        List<String> expected = formatResults(
                () -> generator
                        .apply(new RandomData(seed, true, true), reference)
                        .toList(),
                errors);
        List<String> actual = formatResults(() -> executor.apply(query), errors);
        if (!actual.equals(expected)) {
            differences.add("%nquerySeed=%d query=%s%n  actual=%.300s%n  expected=%.300s%n  errors=%s"
                    .formatted(seed, text, actual, expected, errors));
        }
    }

    private static List<String> formatResults(Supplier<List<?>> results, StringBuilder errors) {
        try {
            return new CanonicalForm(false).formatResults(results.get());
        } catch (RuntimeException e) {
            errors.append(e);
            return FAILURE;
        }
    }
}
