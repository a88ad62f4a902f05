package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.load.DatasetBatches;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.load.BatchSender;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.ProgressBar;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadRow;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Runs the loader and the benchmarks against one cluster. The order keeps the generated graph intact until it is checked. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class LoadAndBenchmarkTest {
    private static final DatasetSpec SPEC = new DatasetSpec(20_000, 1, IdFormat.INTEGER);

    @TempDir
    private static Path directory;

    private static TestCluster cluster;
    private static GraphTraversalSource g;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(directory.resolve("cluster"));
        g = cluster.connect(1);
        cluster.runSuccessfully("bench", "load", "--edges=" + SPEC.edgeCount(), "--batch-rows=1000");
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    @Order(1)
    void resentBatchesAddNothing() throws InterruptedException {
        AdminClient client = new AdminClient(cluster.getEndpoint(1));
        BatchSender sender = BatchSender.discoverServers(client, _ -> {});
        try (BulkLoader loader =
                new BulkLoader(sender, new ProgressBar(new PrintWriter(Writer.nullWriter())), 2, 1, false)) {
            assertThat(new DatasetBatches(new Dataset(SPEC), 1000)
                            .loadGraph(loader)
                            .badRows())
                    .isEmpty();
        }
        assertThat(g.E().count().next()).isEqualTo(SPEC.edgeCount());
        assertThat(cluster.runCommand("bench", "load", "--edges=30000").errorOutput())
                .contains("already holds");
    }

    @Test
    @Order(2)
    void benchmarkStaysRightAcrossRunsAndGenerators() throws IOException {
        assertThat(runBenchmark("--driver=stock").exitStatus()).isZero();
        try (var executor = Executors.newSingleThreadExecutor()) {
            CompletableFuture<CommandResult> second = CompletableFuture.supplyAsync(
                    () -> runBenchmark("--generator-count=2", "--generator-index=1"), executor);
            JsonNode report =
                    Json.MAPPER.readTree(runBenchmark("--generator-count=2").output());
            assertThat(report.path("wrong_answer_examples")).isEmpty();
            assertThat(report.at("/categories/write/count").asInt()).isEqualTo(60);
            assertThat(report.path("server_cores").asDouble()).isPositive();
            assertThat(second.join().exitStatus()).isZero();
        }
        cluster.runSuccessfully("index", "verify");
    }

    @Test
    @Order(3)
    void benchmarkFailsOnAChangedGraph() {
        g.V().hasLabel("address").property("postal_code", "changed").iterate();
        CommandResult result = runBenchmark();
        assertThat(result.exitStatus()).isOne();
        assertThat(result.output()).contains("has stale or wrong properties");
    }

    @Test
    void contendedKeysGiveNoWrongAnswer() {
        cluster.runSuccessfully("bench", "hot-key", "--rate=100", "--read-rate=100", "--warm-up=0", "--duration=1");
        cluster.runSuccessfully(
                "bench",
                "checked-payments",
                "--check=past",
                "--clients=2",
                "--plain-clients=2",
                "--warm-up=0",
                "--duration=1");
        cluster.runSuccessfully("bench", "counter", "--rate=50", "--warm-up=0", "--duration=1");
    }

    @Test
    @Order(2)
    void isolationBenchmarkAccountsForEveryHeavyRequest() throws IOException {
        CommandResult result = cluster.runCommand(
                "bench",
                "isolation",
                "--json",
                "--work=supernode_read,scans,within,edge_deletion,unread_results",
                "--deleted-edges=10001",
                "--rate=59",
                "--warm-up=0",
                "--duration=1",
                "--final-checks=10",
                "--timeout-ms=30000");

        JsonNode runs = Json.MAPPER.readTree(result.output()).path("runs");
        assertThat(runs).as(result.errorOutput()).hasSize(5).allSatisfy(run -> {
            assertThat(run.required("wrong_answer_count").asInt()).isZero();
            assertThat(run.requiredAt("/categories/0/during/count").asInt()).isEqualTo(15);
            assertThat(run.requiredAt("/heavy_requests/finished_count").asInt()).isPositive();
            assertThat(run.requiredAt("/heavy_requests/unanswered_count").asInt())
                    .isZero();
        });
        assertThat(runs.at("/3/heavy_requests/finished_count").asInt()).isEqualTo(2);
        assertThat(g.V().hasLabel("benchmark_deletion").count().next()).isZero();
    }

    @Test
    void loadSkipsBadRowsAndCanBeRepeated() throws IOException {
        Path vertices = Files.writeString(directory.resolve("vertices.csv"), """
                ~id,~label,email:String(single),tags:String[]
                a,account,a@example.test,x;y
                b,account,b@example.test,
                c,account,a@example.test,
                a,account,,y;z
                """);
        Path edges = Files.writeString(directory.resolve("edges.csv"), """
                ~id,~from,~to,~label,weight:Double
                e1,a,b,knows,0.5
                e2,a,c,knows,
                e1,b,a,knows,
                """);
        for (int attempt = 0; attempt < 2; attempt++) {
            CommandResult result = cluster.runCommand("load", edges.toString(), vertices.toString());
            assertThat(result.exitStatus()).isOne();
            assertThat(result.errorOutput().lines())
                    .satisfiesExactly(
                            line -> assertThat(line).contains("vertices.csv:4: ", "unique"),
                            line -> assertThat(line).contains("edges.csv:3: ", "id=c"),
                            line -> assertThat(line).contains("edges.csv:4: ", "already exists"));
            assertThat(g.V("a").values("tags").toList()).containsExactly("x", "y", "z");
            assertThat(g.V("a", "b").outE().values("weight").toList()).containsExactly(0.5);
        }
    }

    @Test
    void reportsMultiValuedPropertiesAndPreventsThemOnRequest() throws IOException {
        String file = Files.writeString(directory.resolve("status.csv"), "~id,status\ncard1,active\ncard2,active\n")
                .toString();
        assertThat(cluster.runSuccessfully("load", file)).doesNotContain("multi-valued");
        g.V("card1").property("status", "blocked").iterate();

        assertThat(cluster.runCommand("load", "--default-cardinality=single", file)
                        .errorOutput())
                .contains("status.csv:2: ", "already has another value");
        assertThat(cluster.runCommand("load", file).errorOutput())
                .contains("status.csv:2: ", "--update-single", "--default-cardinality set")
                .doesNotContain("status.csv:3: ");
        assertThat(cluster.runCommand("load", "--update-single", file).errorOutput())
                .contains("it needs a cardinality");
        assertThat(g.V("card1").values("status").toList()).containsExactly("blocked");

        assertThat(cluster.runSuccessfully("load", "--default-cardinality=set", file))
                .contains("1 property multi-valued: {status=1}");
        assertThat(Json.MAPPER
                        .readTree(cluster.runSuccessfully("load", "--json", file))
                        .get("multi_valued_property_count")
                        .asInt())
                .isZero();

        cluster.runSuccessfully("load", "--default-cardinality=single", "--update-single", file);
        assertThat(g.V("card1").values("status").toList()).containsExactly("active");
    }

    /** A refused batch is sent in halves, so an interrupted load can have applied only the first. */
    @Test
    void completesABatchOfGeneratedEdgesWhoseFirstHalfIsStored() {
        g.addV().property(T.id, "halved").iterate();
        ElementId vertex = ElementId.of("halved");
        List<LoadRow> rows = LongStream.range(0, 4)
                .<LoadRow>mapToObj(localId -> new LoadRow.EdgeRow(
                        new EdgeRecord(new EdgeKey(vertex, "self", vertex, ElementId.of(localId), false), Map.of())))
                .toList();
        AdminClient client = new AdminClient(cluster.getEndpoint(1));
        client.call(LoadBatch.OPERATION, new LoadBatch(rows.subList(0, 2), false).toBytes());
        client.call(LoadBatch.OPERATION, new LoadBatch(rows, false).toBytes());
        assertThat(g.V("halved").outE().count().next()).isEqualTo(4);
    }

    @Test
    void concurrentBatchesMergeIntoOneVertex() throws IOException {
        StringBuilder text = new StringBuilder("~id,number:Int(set)\n");
        for (int number = 0; number < 20; number++) {
            text.append("shared,").append(number).append('\n');
        }
        Path file = Files.writeString(directory.resolve("shared.csv"), text);
        cluster.runSuccessfully("load", "--batch-rows=1", file.toString());
        assertThat(g.V("shared").values("number").toSet()).hasSize(20);
    }

    private static CommandResult runBenchmark(String... options) {
        Stream<String> common = Stream.of(
                "bench",
                "run",
                "--json",
                "--rate=118",
                "--warm-up=0",
                "--duration=2",
                "--final-checks=300",
                "--timeout-ms=30000",
                "--endpoints=" + cluster.getEndpoint(1));
        return cluster.runCommand(Stream.concat(common, Stream.of(options)).toArray(String[]::new));
    }
}
