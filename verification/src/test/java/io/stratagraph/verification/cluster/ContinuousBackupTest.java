package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Archives one history to S3, which ends with a bad deployment, and restores its states. */
@Tag("cluster")
@Timeout(240)
class ContinuousBackupTest {
    private static final String URL = "s3://backups/monday";
    private static final String SCHEMA = """
            change_feed: {retention: 1h}
            edge_order:
              - {label: paid, property: amount}
            indexes:
              - {label: account, property: email, type: string, unique: true}
            """;
    private static final String ADDED_INDEX = "  - {label: account, property: risk, type: long}\n";
    private static final int ACCOUNT_COUNT = 40;

    @TempDir
    private static Path directory;

    private static S3Server s3;
    private static TestCluster target;
    private static List<String> manualCommands;
    private static Set<Object> middleGraph;
    private static String middleCursor;
    private static Set<Object> goodGraph;
    private static Instant goodTime;
    private static Set<Object> lastGraph;

    @BeforeAll
    @Timeout(400)
    static void archiveHistory() throws Exception {
        Files.createDirectories(directory.resolve("s3/backups"));
        s3 = new S3Server(directory.resolve("s3"));
        manualCommands = StringUtils.substringBetween(
                        Files.readString(Path.of("../docs/backup.md")).split("## Undo a bad deployment", -1)[1],
                        "```sh\n",
                        "```")
                .lines()
                .filter(line -> line.startsWith("stratagraph "))
                .toList();
        try (TestCluster source = TestCluster.start(directory.resolve("source"))) {
            source.applySchema(SCHEMA);
            GraphTraversalSource g = source.connect(0);
            Random random = new Random(1);
            writeRandomly(g, random, 150);
            CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> writeRandomly(g, random, 150));
            assertThat(runManualCommand(source, "create").exitStatus()).isZero();
            writes.join();
            Thread follower = Thread.startVirtualThread(() -> runManualCommand(source, "follow"));
            writeRandomly(g, random, 150);
            waitUntilArchived(Instant.now());
            middleGraph = SnapshotJobsTest.describeGraph(g);
            middleCursor = Json.MAPPER
                    .readTree(source.runSuccessfully("export", "s3://backups/export", "--json"))
                    .get("cursor")
                    .asText();
            source.applySchema(SCHEMA + ADDED_INDEX);
            // The segments of a second follower overlap those of the first.
            source.runSuccessfully("backup", "follow", URL, "--until-current");
            writeRandomly(g, random, 150);
            waitUntilArchived(Instant.now());
            goodGraph = SnapshotJobsTest.describeGraph(g);
            goodTime = Instant.now();
            follower.interrupt();
            follower.join();

            source.applySchema(SCHEMA);
            g.V().limit(ACCOUNT_COUNT / 2).drop().iterate();
            lastGraph = SnapshotJobsTest.describeGraph(g);
            source.runSuccessfully("backup", "follow", URL, "--until-current");
        }
        target = TestCluster.start(
                directory.resolve("target"), ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
    }

    @AfterAll
    static void stopServers() throws InterruptedException {
        if (target != null) {
            target.close();
        }
        if (s3 != null) {
            s3.close();
        }
    }

    @BeforeEach
    void emptyTarget() throws IOException {
        GraphTraversalSource g = target.connect(0);
        g.V().id().toList().forEach(id -> g.V(id).drop().iterate());
        target.applySchema("indexes: []");
    }

    @Test
    void restoresTheTimeBeforeABadDeployment() {
        assertThat(runManualCommand(target, "list").output()).contains("restores any time from");

        assertThat(runManualCommand(target, "restore").exitStatus()).isZero();

        assertThat(SnapshotJobsTest.describeGraph(target.connect(0)))
                .isEqualTo(goodGraph)
                .isNotEqualTo(lastGraph);
        assertThat(target.runSuccessfully("schema", "show")).contains("email", "risk", "amount");
        target.runSuccessfully("graph", "verify");
        target.runSuccessfully("index", "verify");
    }

    @Test
    void restoresTheLatestStateByDefault() {
        target.runSuccessfully("backup", "restore", URL);

        assertThat(SnapshotJobsTest.describeGraph(target.connect(0))).isEqualTo(lastGraph);
        assertThat(target.runSuccessfully("schema", "show")).contains("email").doesNotContain("risk");
    }

    @Test
    void restoresTheSnapshotOfACursorThoughALaterSegmentIsDamaged(@TempDir Path copy) throws IOException {
        PathUtils.copyDirectory(directory.resolve("s3/backups/monday"), copy);
        Files.writeString(listSegments(copy).getLast(), "damaged");

        target.runSuccessfully("backup", "restore", copy.toString(), "--until", middleCursor);

        assertThat(SnapshotJobsTest.describeGraph(target.connect(0))).isEqualTo(middleGraph);
        assertThat(target.runSuccessfully("schema", "show")).contains("email").doesNotContain("risk");
    }

    @Test
    void loadsAnExportFromS3() {
        target.runSuccessfully("load", "s3://backups/export/");

        assertThat(SnapshotJobsTest.describeGraph(target.connect(0))).isEqualTo(middleGraph);
    }

    /** Random text is incompressible, so the file takes several parts and several ranges. */
    @Test
    void savesAndRestoresAFileOfSeveralParts() throws IOException {
        GraphTraversalSource g = target.connect(0);
        Random random = new Random(2);
        List<String> texts = new ArrayList<>();
        for (int id = 0; id < 60; id++) {
            byte[] bytes = new byte[300_000];
            random.nextBytes(bytes);
            texts.add(Base64.getEncoder().encodeToString(bytes));
            g.addV("document")
                    .property(T.id, id)
                    .property("text", texts.getLast())
                    .iterate();
        }
        target.runSuccessfully("backup", "create", "s3://backups/large");
        emptyTarget();

        target.runSuccessfully("backup", "restore", "s3://backups/large");

        assertThat(IntStream.range(0, texts.size()))
                .allMatch(id -> texts.get(id).equals(g.V(id).values("text").next()));
        assertThat(target.runCommand("backup", "create", "s3://backups/large").errorOutput())
                .contains("is not empty");
        assertThat(target.runCommand("backup", "follow", "s3://backups/large").errorOutput())
                .contains("the change feed was off");
    }

    @ParameterizedTest
    @CsvSource({
        "2001-01-01T00:00:00Z, is before the snapshot",
        "2999-01-01T00:00:00+02:00, is after the end",
        "2027-01-10T02:10:00, is neither an ISO 8601 time with an offset"
    })
    void refusesATimeOutsideTheArchive(String time, String expectedMessage) {
        assertRefused(expectedMessage, URL, "--until=" + time);
    }

    @ParameterizedTest
    @CsvSource({
        "delete, first, -*.gz is missing",
        "delete, last, -*.gz is missing",
        "delete, changes.cursor, changes.cursor is missing",
        "delete, feed.json, feed.json is missing",
        "delete, edges-00000.gz, edges-00000.gz is missing",
        "flip, first, .gz cannot be read",
        "replace, last, .gz has the content of another file"
    })
    void refusesADamagedArchive(String damage, String name, String expectedMessage, @TempDir Path copy)
            throws IOException {
        PathUtils.copyDirectory(directory.resolve("s3/backups/monday"), copy);
        List<Path> segments = listSegments(copy);
        Path file =
                Map.of("first", segments.getFirst(), "last", segments.getLast()).getOrDefault(name, copy.resolve(name));
        byte[] content = Files.readAllBytes(file);
        switch (damage) {
            case "delete" -> Files.delete(file);
            case "replace" -> Files.write(file, Files.readAllBytes(segments.getFirst()));
            default -> {
                content[content.length / 2] ^= 1;
                Files.write(file, content);
            }
        }

        assertRefused(expectedMessage, copy.toString());
        assertThat(TestCluster.runWithoutEndpoint(Stream.of("backup", "verify", copy.toString()))
                        .errorOutput())
                .contains(expectedMessage);
    }

    private static List<Path> listSegments(Path backup) throws IOException {
        try (Stream<Path> entries = Files.list(backup.resolve("changes"))) {
            return entries.filter(file -> file.toString().endsWith(".gz"))
                    .sorted()
                    .toList();
        }
    }

    private static void assertRefused(String expectedMessage, String... arguments) {
        CommandResult result = target.runCommand(Stream.concat(Stream.of("backup", "restore"), Stream.of(arguments))
                .toArray(String[]::new));

        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.errorOutput()).contains(expectedMessage);
        assertThat(target.connect(0).V().count().next()).isZero();
        assertThat(target.runSuccessfully("schema", "show")).doesNotContain("email");
    }

    /** Runs the manual's line with {@code subcommand}, with the endpoint of {@code cluster} and the time of this history. */
    private static CommandResult runManualCommand(TestCluster cluster, String subcommand) {
        String line = manualCommands.stream()
                .filter(command -> command.startsWith("stratagraph backup " + subcommand))
                .findFirst()
                .orElseThrow();
        return TestCluster.runWithoutEndpoint(
                Stream.of(line.replaceAll("--endpoint \\S+", "--endpoint " + cluster.getEndpoint(0))
                                .replaceAll("--until \\S+", "--until " + goodTime)
                                .split(" +", -1))
                        .skip(1)
                        .takeWhile(word -> !word.equals("#")));
    }

    private static void waitUntilArchived(Instant time) throws Exception {
        while (true) {
            CommandResult result = TestCluster.runWithoutEndpoint(Stream.of("backup", "list", URL, "--json"));
            assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
            if (Instant.parse(Json.MAPPER
                            .readTree(result.output())
                            .get("latest_time")
                            .asText())
                    .isAfter(time)) {
                return;
            }
            Thread.sleep(200);
        }
    }

    /** Emails move between accounts, so a replay in another order would violate their index. */
    private static void writeRandomly(GraphTraversalSource g, Random random, int writeCount) {
        for (int step = 0; step < writeCount; step++) {
            String id = "a" + random.nextInt(ACCOUNT_COUNT);
            String otherId = "a" + random.nextInt(ACCOUNT_COUNT);
            String email = "user" + random.nextInt(10) + "@example.com";
            int number = random.nextInt(1_000);
            (switch (random.nextInt(12)) {
                        case 0 -> g.V(id).drop();
                        case 1 -> g.V(id).outE().limit(1).drop();
                        case 2 -> g.V(id).outE().property("amount", number);
                        case 3 -> g.V(id).properties("risk").drop();
                        case 4 -> g.V(id).property(Cardinality.list, "alias", "n" + number, "since", number);
                        case 5 ->
                            g.V(id)
                                    .sideEffect(__.V()
                                            .has("account", "email", email)
                                            .properties("email")
                                            .drop())
                                    .property("email", email);
                        case 6, 7, 8 ->
                            g.V(id)
                                    .as("buyer")
                                    .V(otherId)
                                    .addE("paid")
                                    .from("buyer")
                                    .property("amount", number);
                        default ->
                            g.mergeV(Map.of(T.id, id, T.label, "account")).property("risk", number);
                    })
                    .iterate();
        }
    }
}
