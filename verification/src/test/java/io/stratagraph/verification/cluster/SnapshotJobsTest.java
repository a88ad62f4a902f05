package io.stratagraph.verification.cluster;

import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupWriter;
import io.stratagraph.client.components.ComponentFinder;
import io.stratagraph.client.components.Components;
import io.stratagraph.client.export.GraphExporter;
import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.load.ServerDiscovery;
import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.client.snapshot.ResumableOutput;
import io.stratagraph.client.snapshot.SnapshotSource;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.load.PropertyBatch;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the jobs that read the whole graph against one cluster. The last test kills some of its nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class SnapshotJobsTest {
    private static final Dataset DATASET = new Dataset(new DatasetSpec(50_000, 1, IdFormat.INTEGER));
    private static final List<String> LINKS = List.of("uses_card", "uses_device", "ships_to");
    private static final List<Object> VALUES = List.of(
            "=1+1",
            " a;b,\"c\"\n",
            "",
            true,
            (byte) -1,
            (short) 2,
            3,
            Long.MIN_VALUE,
            0.1f,
            -0.0,
            Double.NaN,
            'c',
            BigInteger.TEN.pow(30),
            new BigDecimal("1.10"),
            new UUID(1, 2),
            Duration.ofNanos(-1),
            OffsetDateTime.parse("2024-01-31T08:30:15.123456789Z"),
            OffsetDateTime.parse("2024-01-31T08:30+05:45"),
            ByteBuffer.wrap(new byte[] {0, -1}),
            List.of(1, List.of("a")),
            Set.of(1L),
            Map.of(1, "one"));

    @TempDir
    private static Path directory;

    private static TestCluster cluster;
    private static GraphTraversalSource g;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(directory.resolve("cluster"));
        g = cluster.connect(0);
        cluster.runSuccessfully("bench", "load", "--edges=" + DATASET.getSpec().edgeCount(), "--seed=1");
        g.addV("sample")
                .property(T.id, "=sample")
                .property(Cardinality.list, "alias", "a", "since", 2020)
                .property(Cardinality.list, "alias", "a")
                .property(Cardinality.set, "tags", "x;y")
                .property(Cardinality.set, "tags", "z")
                .property("token", new UUID(1, 2))
                .property("balance", new BigDecimal("1.10"))
                .addE("audits")
                .to(V("=sample"))
                .property("details", Map.of("codes", List.of(1, 2L)))
                .outV()
                .addE("audits")
                .to(V(1L))
                .property(T.id, 7L)
                .iterate();
        VALUES.forEach(SnapshotJobsTest::addValueInEveryPosition);
    }

    private static void addValueInEveryPosition(Object value) {
        g.addV("typed")
                .property(Cardinality.single, "single", value)
                .property(Cardinality.single, value.getClass().getSimpleName(), value)
                .property(Cardinality.set, "set", value)
                .property(Cardinality.set, "set", "other")
                .property(Cardinality.list, "list", value)
                .property(Cardinality.list, "list", value)
                .property(Cardinality.list, "annotated", 1, "meta", value)
                .addE("typed")
                .to(V("=sample"))
                .property("value", value)
                .property(value.getClass().getSimpleName(), value)
                .iterate();
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    @Order(1)
    void componentsFindsEveryPlantedRingAndReplacesAnEarlierProperty() {
        Map<String, String> firstRun = writeComponents(50);
        for (int first = 0; first < DATASET.getCount(VertexKind.ACCOUNT); first += 1000) {
            assertThat(IntStream.range(first, first + DATASET.getLinks().getRingSize(first))
                            .mapToObj(account ->
                                    firstRun.get(DATASET.getId(account).toString()))
                            .distinct())
                    .singleElement()
                    .isNotNull();
        }
        assertThat(writeComponents(4)).isNotEmpty().hasSizeLessThan(firstRun.size());

        long memberCount = g.V().has("ring").count().next();
        for (String labels : List.of("uses_card, uses_device", "uses_card,uses_devcie")) {
            var result = cluster.runCommand("components", "--edge-labels=" + labels, "--write-property=ring");
            assertThat(result.exitStatus()).isNotZero();
            assertThat(result.errorOutput()).contains("uses_dev");
        }
        assertThat(g.V().has("ring").count().next()).isEqualTo(memberCount);
    }

    @Test
    @Order(2)
    void writeBackDoesNotCreateADroppedVertex() {
        PropertyBatch batch =
                new PropertyBatch("ring", List.of(new PropertyBatch.Assignment(ElementId.of("dropped"), 1L)));
        new AdminClient(cluster.getEndpoint(0))
                .callWithRetries(PropertyBatch.OPERATION, PropertyBatch.CODEC.toBytes(batch));
        assertThat(g.V("dropped").toList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Order(2)
    void aStalledJobChangesNothingAfterItsBackupWasResumedOrReplaced(boolean resumes, @TempDir Path parent)
            throws IOException {
        Path backup = parent.resolve("backup");

        assertThatThrownBy(() -> new ResumableOutput(new LocalLocation(backup))
                        .runJob(openConnection(), "backup create", false, (snapshot, output) -> {
                            if (!resumes) {
                                PathUtils.deleteDirectory(backup);
                            }
                            cluster.runSuccessfully("backup", "create", "--resume=" + resumes, backup.toString());
                            return BackupWriter.writeBackup(snapshot, snapshot.getSession(), output);
                        }))
                .hasMessageStartingWith("Another command has resumed this job");
        assertThat(new BackupDirectory(new LocalLocation(backup)).verify().vertexCount())
                .isPositive();
    }

    @Test
    @Order(2)
    void resumingRewritesTheFinishedFilesThatWereDamaged(@TempDir Path export) throws IOException {
        assertThatThrownBy(() -> new ResumableOutput(new LocalLocation(export))
                        .runJob(
                                openConnection(),
                                "export --vertex-labels [] --edge-labels []",
                                false,
                                (snapshot, output) -> new GraphExporter(List.of(), List.of())
                                        .writeFiles(failAfterFirstScan(snapshot), output)))
                .hasMessageContaining("--resume");
        Path truncated = export.resolve("vertices-00000-000.csv.gz");
        Path deleted = export.resolve("vertices-00001-000.csv.gz");
        Files.write(truncated, new byte[0]);
        Files.delete(deleted);

        cluster.runSuccessfully("export", "--resume", export.toString());
        assertThat(truncated).isNotEmptyFile();
        assertThat(deleted).isNotEmptyFile();
    }

    @Test
    @Order(3)
    void jobsKeepTheirSnapshotAcrossWritesKilledNodesAndAnInterruption() throws Exception {
        Set<Object> expectedGraph = describeGraph(g);
        Path export = directory.resolve("export");
        ClusterSnapshot.Connection connection = openConnection();
        ComponentFinder.Options options = new ComponentFinder.Options(LINKS, 5, 2, null);
        assertThatThrownBy(() -> new ResumableOutput(new LocalLocation(export))
                        .runJob(connection, "export --vertex-labels [] --edge-labels []", false, (snapshot, output) -> {
                            Components.Summary expectedSummary = ComponentFinder.findComponents(
                                            snapshot, options, _ -> {})
                                    .getSummary();
                            g.V().hasLabel("card").limit(100).drop().iterate();
                            g.V("=sample").property("balance", 0).addV("late").iterate();
                            killNodes("storage2", "front2");
                            assertThat(ComponentFinder.findComponents(snapshot, options, _ -> {})
                                            .getSummary())
                                    .isEqualTo(expectedSummary);
                            return new GraphExporter(List.of(), List.of())
                                    .writeFiles(failAfterFirstScan(snapshot), output);
                        }))
                .hasMessageContaining("--resume");

        assertThat(cluster.runCommand("load", export.toString()).errorOutput()).contains("is incomplete");
        assertThat(cluster.runCommand("backup", "create", "--resume", export.toString())
                        .errorOutput())
                .contains("The unfinished job is `export");
        cluster.runSuccessfully("export", "--resume", export.toString());
        cluster.runSuccessfully("backup", "create", directory.resolve("backup").toString());
        assertThat(cluster.runCommand("graph", "verify").exitStatus()).isOne();
        cluster.runSuccessfully("graph", "verify", "--no-require-all-replicas");

        ClusterLayout layout = ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort());
        try (TestCluster target = TestCluster.start(directory.resolve("target"), layout)) {
            target.runSuccessfully("load", export.toString());
            target.runSuccessfully("load", export.toString(), "--batch-rows=777");
            assertThat(describeGraph(target.connect(0)).equals(expectedGraph))
                    .as("The loaded graph equals the snapshot")
                    .isTrue();
        }
    }

    @Test
    @Order(1)
    void exportNamesEachLabelThatNoElementHas(@TempDir Path export) {
        assertThat(cluster.runCommand(
                                "export",
                                export.toString(),
                                "--vertex-labels=card,crad",
                                "--edge-labels=piad,uses_card")
                        .errorOutput()
                        .lines()
                        .filter(line -> line.startsWith("No ")))
                .containsExactly(
                        "No vertex has label=crad; is it mistyped?", "No edge has label=piad; is it mistyped?");
    }

    private static ClusterSnapshot.Connection openConnection() {
        return new ClusterSnapshot.Connection(
                new FrontServers(
                        ServerDiscovery.discoverServers(new AdminClient(cluster.getEndpoint(0)), _ -> {})::getServers),
                0,
                _ -> {});
    }

    /** Returns the printed component of each id, which must equal the stored one. */
    private static Map<String, String> writeComponents(int maxDegree) {
        String csv = cluster.runSuccessfully(
                "components",
                "--edge-labels=" + String.join(",", LINKS),
                "--max-degree=" + maxDegree,
                "--write-property=ring");
        Map<String, String> printed = csv.lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .collect(Collectors.toMap(fields -> fields[1], fields -> fields[0]));
        Map<String, String> stored = g.V().has("ring")
                .elementMap("ring")
                .toStream()
                .collect(Collectors.toMap(
                        vertex -> vertex.get(T.id).toString(),
                        vertex -> vertex.get("ring").toString()));
        assertThat(stored).isEqualTo(printed);
        return printed;
    }

    private static void killNodes(String... names) throws InterruptedException {
        for (String name : names) {
            cluster.getCluster().killNode(name);
        }
    }

    private static SnapshotSource failAfterFirstScan(SnapshotSource snapshot) {
        AtomicBoolean hasScanned = new AtomicBoolean();
        return new SnapshotSource() {
            @Override
            public <R> List<R> scanPartitions(String phase, PartitionTask<R> task)
                    throws IOException, InterruptedException {
                if (hasScanned.getAndSet(true)) {
                    throw new CommandException("The job is interrupted");
                }
                return snapshot.scanPartitions(phase, task);
            }
        };
    }

    static Set<Object> describeGraph(GraphTraversalSource graph) {
        Set<Object> facts = new HashSet<>(graph.E().elementMap().toList());
        facts.addAll(graph.V().project("id", "label").by(T.id).by(T.label).toList());
        facts.addAll(graph.V()
                .properties()
                .project("vertex", "id", "key", "value", "meta")
                .by(__.element().id())
                .by(T.id)
                .by(T.key)
                .by(T.value)
                .by(__.valueMap())
                .toList());
        return facts;
    }
}
