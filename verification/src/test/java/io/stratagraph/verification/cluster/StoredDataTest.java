package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.client.archive.ArchivedState;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.verification.differential.CanonicalForm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directory and the backup that each release wrote with {@code bin/write-stored-data}, and compares them
 * with TinkerGraph after the same writes. A failure is a break of a stored format: never write the files again.
 */
@Timeout(120)
@Tag("cluster")
class StoredDataTest {
    private static final Path RELEASES = Path.of("stored-data");
    private static final int VERTICES_PER_BATCH = 12;
    private static final Pattern CURSOR = Pattern.compile("(?<=\"cursor\":\")(\\w{32})[^\"]*");

    private static final List<String> READS = List.of(
            "g.V()",
            "g.V().outE()",
            "g.V().inE()",
            "g.E().count()",
            "g.E('edge-1', 'edge-2')",
            "g.V(1L).inE('paid').order().by('time', desc).limit(3).values('time').fold()",
            "g.V(7L).outE('paid').where(inV().hasId(1L))");

    private static final List<String> SEARCHES = List.of(
            "g.V().has('account', 'email', within('1@example.test', '4@example.test', 'renamed@example.test'))",
            "g.V().has('account', 'number', lt(10))",
            "g.V().has('account', 'score', between(1.5d, 3.0d))",
            "g.V().has('account', 'flagged', true)",
            "g.V().has('account', 'seen', gt(datetime('2026-01-01T00:00:00Z')))",
            "g.V().has('account', 'tag', 'b')");

    private static final List<String> COMPOSITE_AND_EDGE_SEARCHES = List.of(
            "g.V().has('card', 'issuer', 'north')",
            "g.V().has('card', 'issuer', 'north').has('serial', gt(11L))",
            "g.V().has('card', 'issuer', 'south').has('serial', 12L)",
            "g.E().has('paid', 'amount', gt(3.0d))",
            "g.E().has('holds', 'role', 'owner')",
            "g.E().has('holds', 'role', 'guest').has('since', 15L)");

    @TempDir
    private Path directory;

    static List<Path> listReleases() throws IOException {
        try (Stream<Path> releases = Files.list(RELEASES)) {
            return releases.filter(release -> !release.equals(StoredEqualValuesTest.FIXTURE))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void opensDataDirectory(Path release) throws Exception {
        try (TestCluster cluster = StoredClusters.startCopy(release, directory)) {
            assertIdempotencyKey(cluster, release);
            if (Files.exists(release.resolve("changes.jsonl"))) {
                assertChangeFeed(cluster, release);
            }
            if (Files.exists(release.resolve("interrupted.gremlin"))) {
                assertAndDropInterruptedWrites(cluster, release);
            }
            if (Files.exists(release.resolve("marked.gremlin"))) {
                waitUntilEmpty(cluster, "g.V('marked')");
            }
            assertWholeGraph(cluster, release);
            assertFeatureVersion(cluster, release);
            if (Files.exists(release.resolve("changes.jsonl"))) {
                assertArchiveContinues(cluster, release);
            }
            // A node serves even if it cannot decode this file.
            for (String nodeName : List.of("front1", "index1")) {
                assertThat(directory.resolve("cluster/logs/" + nodeName + ".log"))
                        .content()
                        .doesNotContain("Ignoring the expelled-nodes file");
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void restoresBackup(Path release) throws Exception {
        try (TestCluster cluster =
                TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            cluster.runSuccessfully(
                    "backup", "restore", release.resolve("backup").toString());
            assertWholeGraph(cluster, release);
        }
    }

    @Test
    void splitsTheClusterOfThePreviousReleaseAfterItsUpgrade() throws Exception {
        Path release = RELEASES.resolve("0.3.0");
        try (TestCluster cluster = StoredClusters.startCopy(release, directory)) {
            assertThat(cluster.runCommand("cluster", "split", "--partition=0").errorOutput())
                    .contains("cluster upgrade finalize");
            cluster.runSuccessfully("cluster", "upgrade", "finalize");

            assertThat(cluster.runSuccessfully("cluster", "split", "--partition=0"))
                    .startsWith("Partition 0 is replaced by");
            assertThat(cluster.runSuccessfully("cluster", "split", "--partition=1", "--at=15000", "--json"))
                    .contains("\"successors\":[");

            assertIdempotencyKey(cluster, release);
            waitUntilEmpty(cluster, "g.V('marked')");
            assertWholeGraph(cluster, release);
            cluster.runSuccessfully("graph", "verify");
        }
    }

    /** Only a cluster of release 0.1.0 takes the latest version by itself; one of 0.2.0 or 0.3.0 can still return to 0.3.0. */
    private static void assertFeatureVersion(TestCluster cluster, Path release) {
        FeatureVersion expected = switch (release.getFileName().toString()) {
            case "0.1.0" -> FeatureVersion.LATEST;
            case "0.4.0" -> FeatureVersion.ONLINE_GROWTH;
            default -> FeatureVersion.OLDEST_SERVED;
        };
        assertThat(cluster.runSuccessfully("cluster", "status", "--json"))
                .contains("\"feature_version\":" + expected.getNumber());
        assertThat(cluster.runSuccessfully("cluster", "upgrade", "finalize"))
                .contains("Feature version %d is active".formatted(FeatureVersion.LATEST.getNumber()));
        cluster.runSuccessfully("graph", "verify");
    }

    /** Release 0.1.0 stored no digest of the write, so a request with its key may or may not be a resend. */
    private static void assertIdempotencyKey(TestCluster cluster, Path release) throws IOException {
        String resend = Files.readAllLines(release.resolve("logged.gremlin")).getLast();
        TestCluster.CommandResult other =
                cluster.runCommand("query", "g.with('idempotencyKey', 'payment-1').addV('duplicate').id()");
        if (release.endsWith("0.1.0")) {
            assertThat(cluster.runCommand("query", resend).errorOutput()).startsWith("UNKNOWN_OUTCOME");
            assertThat(other.errorOutput()).startsWith("UNKNOWN_OUTCOME");
        } else {
            assertThat(cluster.runSuccessfully("query", resend)).contains("edge-2");
            assertThat(other.errorOutput()).startsWith("INVALID_REQUEST");
        }
    }

    /** The feed starts with the lines that the release returned, and continues after a cursor that it returned. */
    private static void assertChangeFeed(TestCluster cluster, Path release) throws IOException {
        List<String> storedLines = Files.readAllLines(release.resolve("changes.jsonl"));
        String firstCursor = CURSOR.matcher(storedLines.getFirst())
                .results()
                .findFirst()
                .orElseThrow()
                .group();
        String[] expected =
                storedLines.stream().map(StoredDataTest::removeCursorSuffix).toArray(String[]::new);

        assertThat(readChanges(cluster, "earliest")).startsWith(expected);
        assertThat(readChanges(cluster, firstCursor)).startsWith(Arrays.copyOfRange(expected, 1, expected.length));
    }

    /** The stored archive continues across the finalization, and then has every vertex of the cluster. */
    private void assertArchiveContinues(TestCluster cluster, Path release) throws Exception {
        Path backup = Files.createDirectory(directory.resolve("backup"));
        PathUtils.copyDirectory(release.resolve("backup"), backup);
        cluster.runSuccessfully("query", "g.addV('finalized')");
        cluster.runSuccessfully("backup", "follow", backup.toString(), "--until-current");

        BackupManifest merged = ArchivedState.buildState(
                        new BackupDirectory(new LocalLocation(backup)),
                        null,
                        Files.createDirectory(directory.resolve("work")),
                        _ -> {})
                .manifest();
        assertThat(cluster.runSuccessfully("query", "g.V().count()").strip())
                .isEqualTo(Long.toString(merged.vertexCount()));
        assertThat(merged.schema().expiryRules())
                .isEqualTo(SchemaFile.read(release.resolve("schema.yaml")).expiryRules());
    }

    private static List<String> readChanges(TestCluster cluster, String cursor) {
        return cluster.runSuccessfully("changes", "tail", "--from=" + cursor, "--until-current")
                .lines()
                .map(StoredDataTest::removeCursorSuffix)
                .toList();
    }

    /** Only the first 32 digits of a cursor outlast a restart of the whole cluster. */
    private static String removeCursorSuffix(String line) {
        return CURSOR.matcher(line).replaceFirst("$1");
    }

    /** The kill has left transactions prepared, and the claim of a session whose transaction is gone. */
    private static void assertAndDropInterruptedWrites(TestCluster cluster, Path release) throws Exception {
        Client client = cluster.openDriver(0).connect();
        List<Object> batches = submitScript(client, "g.V().inE('interrupted').outV().values('batch').asString()");
        assertThat(batches).containsAll(Files.readAllLines(release.resolve("acknowledged-batches")));
        assertThat(batches).allMatch(batch -> Collections.frequency(batches, batch) == VERTICES_PER_BATCH);
        assertThat(submitScript(client, "g.V().hasLabel('interrupted').where(outE()).values('batch').asString()"))
                .containsExactlyInAnyOrderElementsOf(batches);
        submitScript(client, "g.V().hasLabel('interrupted').drop()");

        Client session = cluster.openDriver(0).connect("interrupted");
        assertThatThrownBy(() -> submitScript(session, "g.tx().commit()")).hasMessageContaining("RETRYABLE");
    }

    private static void waitUntilEmpty(TestCluster cluster, String query) throws InterruptedException {
        while (!cluster.runSuccessfully("query", query + ".count()").strip().equals("0")) {
            Thread.sleep(200);
        }
    }

    private static void assertWholeGraph(TestCluster cluster, Path release) throws IOException, InterruptedException {
        GraphTraversalSource reference = createReference(release);
        Client client = cluster.openDriver(0).connect();
        assertResults(client, reference, READS);
        assertResults(client, reference, SEARCHES);
        for (String search : SEARCHES) {
            assertThat(cluster.runSuccessfully("query", search + ".explain()"))
                    .containsPattern("index account|unique claim");
        }
        String termSearch = "g.call('search', [label: '%s', property: '%s', %s: '%s']).id()";
        assertThat(submitScript(client, termSearch.formatted("device", "ip", "cidr", "2001:db8::/32")))
                .containsExactly("laptop");
        assertThat(submitScript(client, termSearch.formatted("address", "street", "words", "high")))
                .containsExactly("home");

        SchemaSpec actual = SchemaFile.parse(cluster.runSuccessfully("schema", "show"), "schema show");
        SchemaSpec expected = SchemaFile.read(release.resolve("schema.yaml"));
        assertThat(actual.indexes()).containsExactlyInAnyOrderElementsOf(expected.indexes());
        assertThat(actual.edgeOrders()).isEqualTo(expected.edgeOrders());
        assertThat(actual.expiryRules()).containsExactlyInAnyOrderElementsOf(expected.expiryRules());
        if (expected.indexes().stream().anyMatch(index -> index.types().size() > 1)) {
            assertCompositeAndEdgeIndexes(cluster, client, reference);
        }
        if (!expected.expiryRules().isEmpty()) {
            cluster.runSuccessfully("query", "g.addV('login').property(id, 'old').property('last_seen', 1700000000L)");
            waitUntilEmpty(cluster, "g.V('old')");
            assertThat(submitScript(client, "g.V().hasLabel('login').id()"))
                    .containsExactlyInAnyOrder("login-1", "login-2");
        }

        String addAccount = "g.addV('account').property('email', '%s@example.test')";
        assertThat(cluster.runCommand("query", addAccount.formatted("renamed")).errorOutput())
                .startsWith("CONSTRAINT_VIOLATION");
        cluster.runSuccessfully("query", addAccount.formatted("4"));
        cluster.runSuccessfully("index", "verify");
    }

    private static void assertCompositeAndEdgeIndexes(
            TestCluster cluster, Client client, GraphTraversalSource reference) {
        assertResults(client, reference, COMPOSITE_AND_EDGE_SEARCHES);
        for (String search : COMPOSITE_AND_EDGE_SEARCHES) {
            assertThat(cluster.runSuccessfully("query", search + ".explain()"))
                    .containsPattern("index (card|edge)|unique claim");
        }
        String addCard = "g.addV('card').property('issuer', '%s').property('serial', %dL)";
        assertThat(cluster.runCommand("query", addCard.formatted("north", 11)).errorOutput())
                .startsWith("CONSTRAINT_VIOLATION");
        assertThat(cluster.runCommand("query", addCard.formatted("south", 12)).errorOutput())
                .startsWith("CONSTRAINT_VIOLATION");
        cluster.runSuccessfully("query", addCard.formatted("north", 12));
    }

    private static void assertResults(Client client, GraphTraversalSource reference, List<String> reads) {
        CanonicalForm form = new CanonicalForm(true);
        for (String read : reads) {
            assertThat(form.formatResults(submitScript(client, read)))
                    .as(read)
                    .isNotEmpty()
                    .isEqualTo(form.formatResults(evaluateScript(reference, read)));
        }
    }

    private static GraphTraversalSource createReference(Path release) throws IOException {
        GraphTraversalSource reference = TinkerGraph.open().traversal();
        for (String name : List.of("flushed.gremlin", "logged.gremlin")) {
            Files.readAllLines(release.resolve(name)).forEach(write -> evaluateScript(reference, write));
        }
        return reference;
    }

    private static List<?> evaluateScript(GraphTraversalSource g, String script) {
        return ((Traversal<?, ?>) GremlinQueryParser.parse(script, new GremlinAntlrToJava(g))).toList();
    }

    static List<Object> submitScript(Client client, String script) {
        return client.submit(script).all().join().stream()
                .map(Result::getObject)
                .toList();
    }
}
