package io.stratagraph.verification.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.RestoreBatch;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load writes only to the cluster that it was started on, and a restore continues only where it was interrupted. */
@Tag("cluster")
class LoadAndRestoreTargetTest {
    /** Has values of every type. */
    private static final String RELEASE_BACKUP = "stored-data/0.1.0/backup";

    private static final String EDGE_QUERY = "g.V('a').outE().order().by('n').elementMap()";

    @TempDir
    private static Path directory;

    private static TestCluster source;
    private static TestCluster target;
    private static String backup;

    @BeforeAll
    static void startClusters() throws Exception {
        source = startSmallCluster("source");
        target = startSmallCluster("target");
        source.applySchema("edge_order: [{label: paid, property: n}]");
        source.runSuccessfully(
                "query",
                "g.addV().property(id, 'a').addV().property(id, 'b').iterate();"
                        + " g.inject(1, 2, 3, 4, 5).as('n').V('a').addE('paid').to(V('b')).property('n', select('n'))");
        backup = directory.resolve("backup").toString();
        source.runSuccessfully("backup", "create", backup);
    }

    private static TestCluster startSmallCluster(String name) throws Exception {
        return TestCluster.start(
                directory.resolve(name), ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
    }

    @AfterAll
    static void stopClusters() throws InterruptedException {
        source.close();
        target.close();
    }

    @BeforeEach
    void emptyTarget() {
        AdminClient client = new AdminClient(target.getEndpoint(0));
        byte[] digest = client.callWithRetries(RestoreBatch.STATUS_OPERATION, new byte[0]);
        if (digest.length > 0) {
            client.callWithRetries(RestoreBatch.END_OPERATION, digest);
        }
        target.runSuccessfully("query", "g.V().drop()");
    }

    @Test
    void jobsOmitAVertexWhoseDropHasBegun(@TempDir Path output) {
        target.runSuccessfully("query", """
                g.addV().property(id, 'hub').as('h').addV().property(id, 'a').as('a').addV().property(id, 'b').as('b').
                addE('paid').from('a').to('h').addE('paid').from('h').to('b').addE('knows').from('a').to('b')""");
        new AdminClient(target.getEndpoint(0))
                .call(
                        AdminProtocol.DROP_VERTEX,
                        new AdminProtocol.DropRequest("hub", AdminProtocol.IdType.ANY, new byte[0]));

        target.runSuccessfully("backup", "create", output.toString());

        assertThat(target.runSuccessfully("components", "--edge-labels=paid").lines())
                .hasSize(1);
        target.runSuccessfully("query", "g.V().drop()");
        target.runSuccessfully("backup", "restore", output.toString());
        assertThat(target.runSuccessfully("query", "g.V().union(id(), outE().label())")
                        .lines())
                .containsExactlyInAnyOrder("a", "b", "knows");
    }

    @Test
    void vertexAboveTheWriteLimitComesBackFromItsBackupAndItsExport(@TempDir Path output) throws IOException {
        String header = IntStream.range(0, 19).mapToObj(index -> "body" + index).collect(Collectors.joining(","));
        Path file = Files.writeString(
                output.resolve("large.csv"), "~id," + header + "\nlarge" + ("," + "x".repeat(900_000)).repeat(19));
        target.runSuccessfully("load", file.toString());
        target.runSuccessfully("backup", "create", output.resolve("backup").toString());
        target.runSuccessfully("query", "g.V().drop()");
        target.runSuccessfully("backup", "restore", output.resolve("backup").toString());
        target.runSuccessfully("export", output.resolve("export").toString());
        target.runSuccessfully("query", "g.V().drop()");
        target.runSuccessfully("load", output.resolve("export").toString());

        assertThat(target.runSuccessfully("query", "g.V('large').has('body0').has('body18').id()")
                        .lines())
                .containsExactly("large");
    }

    @Test
    void refusesARowWithMoreUniqueValuesThanTheHeapCanClaim(@TempDir Path output) throws IOException {
        target.applySchema("indexes: [{label: account, property: card, type: long, unique: true}]");
        String values = IntStream.range(0, 700_000).mapToObj(Integer::toString).collect(Collectors.joining(";"));
        Path file = Files.writeString(output.resolve("cards.csv"), "~id,~label,card:Long[]\na,account," + values);

        CommandResult result = target.runCommand("load", file.toString());

        assertThat(result.errorOutput()).contains("cards.csv:2", "uniqueValueCount=700000", "larger heap");
        assertThat(target.connect(0).V().count().next()).isZero();
    }

    @Test
    void loadSkipsAnAdvertisedAddressOfAnotherCluster() throws IOException {
        Path file = Files.writeString(
                directory.resolve("vertices.csv"),
                IntStream.range(0, 500).mapToObj(Integer::toString).collect(Collectors.joining("\n", "~id\n", "")));
        CommandResult result = AdminProxy.runCommand(
                target.getEndpoint(0),
                "",
                (path, body) -> path.equals("/admin/status") ? advertiseSourceAddress(body) : body,
                "load",
                "--batch-rows=10",
                file.toString());

        assertThat(result.exitStatus()).isZero();
        assertThat(result.errorOutput()).contains("Skipping", getClusterId(source), getClusterId(target));
        assertThat(target.connect(0).V().count().next()).isEqualTo(500);
        assertThat(source.connect(0).V().count().next()).isEqualTo(2);
    }

    private static byte[] advertiseSourceAddress(byte[] status) {
        return AdminProxy.replaceAddress(
                status, target.getEndpoint(0).toString(), source.getEndpoint(0).toString());
    }

    @Test
    void refusesEveryRequestForAnotherCluster() {
        AdminClient client =
                new AdminClient(target.getEndpoint(0)).bindToCluster().withEndpoint(source.getEndpoint(0));
        for (String operation :
                List.of(LoadBatch.OPERATION, RestoreBatch.LOAD_OPERATION, BackupMethods.READ_OPERATION)) {
            assertThatThrownBy(() -> client.call(operation, new byte[0]))
                    .isInstanceOf(CommandException.class)
                    .hasMessageContainingAll(getClusterId(source), getClusterId(target));
        }
    }

    @Test
    void resumeLeavesAnUnrelatedClusterUnchanged() throws IOException {
        target.applySchema("indexes: [{label: account, property: email, type: string, unique: true}]");
        target.runSuccessfully("query", "g.addV().property(id, 'a')");
        assertResumeIsRefused(backup, "has no unfinished restore");
        assertThat(target.runCommand("backup", "restore", backup).errorOutput())
                .contains("is not empty")
                .doesNotContain("--resume");
        assertThat(target.runSuccessfully("schema", "show")).contains("email");
        assertThat(target.connect(0).E().count().next()).isZero();
    }

    @Test
    void resumesOnlyTheSameBackupAndOnlyUntilItIsRestored() throws IOException {
        interruptRestore(RELEASE_BACKUP);
        assertResumeIsRefused(backup, "another backup");
        assertThat(target.runCommand("backup", "restore", RELEASE_BACKUP).errorOutput())
                .contains("add --resume");
        target.runSuccessfully("backup", "restore", "--resume", RELEASE_BACKUP);
        assertResumeIsRefused(RELEASE_BACKUP, "has no unfinished restore");
    }

    /** Expiry pauses during the unfinished restore, so its backup has a rule and the elements that the rule removes. */
    @Test
    void restoreNeedsAChoiceIfAnExpiryRuleWouldRemoveRestoredElements(@TempDir Path output) throws IOException {
        String expired = output.toString();
        target.applySchema("""
                expiry:
                  - {element: vertex, label: login, property: at, after: 30d}
                  - {element: edge, label: used, property: at, after: 30d}
                """);
        new AdminClient(target.getEndpoint(0))
                .callWithRetries(RestoreBatch.BEGIN_OPERATION, "a".repeat(64).getBytes(UTF_8));
        target.runSuccessfully(
                "query", "g.addV('login').property('at', 1700000000L).addE('used').property('at', 1700000000L)");
        target.runSuccessfully("backup", "create", expired);
        emptyTarget();
        target.applySchema("indexes: []");

        assertThat(target.runCommand("backup", "restore", expired).errorOutput())
                .contains("login.at after 30d: elementCount=1", "used.at after 30d: elementCount=1", "--expiry omit");
        assertThat(target.runSuccessfully("schema", "show")).doesNotContain("login");
        assertThat(target.runSuccessfully("query", "g.V()")).isBlank();

        AdminProxy.runCommand(
                target.getEndpoint(0),
                RestoreBatch.END_OPERATION,
                (_, body) -> body,
                "backup",
                "restore",
                "--expiry=apply",
                expired);
        assertThat(target.runSuccessfully("schema", "show")).contains("login");

        target.runSuccessfully("backup", "restore", "--resume", "--expiry=omit", "--allow-drop", expired);
        assertThat(target.runSuccessfully("schema", "show")).doesNotContain("login");
        assertThat(target.runSuccessfully("query", "g.E().label()")).contains("used");

        emptyTarget();
        AdminProxy.runCommand(
                target.getEndpoint(0),
                RestoreBatch.END_OPERATION,
                (_, body) -> body,
                "backup",
                "restore",
                "--expiry=omit",
                expired);
        target.runSuccessfully("backup", "restore", "--resume", "--expiry=apply", expired);
        assertThat(target.runSuccessfully("schema", "show")).contains("login");
    }

    /** An earlier attempt applies such a rule if its time had the same elements and another schema. */
    @Test
    void resumeKeepsNoExpiryRuleThatTheRestoredSchemaLacks() throws IOException {
        interruptRestore(backup);
        target.applySchema("expiry: [{element: vertex, label: login, property: at, after: 30d}]");

        assertThat(target.runCommand("backup", "restore", "--resume", backup).errorOutput())
                .contains("login.at", "--allow-drop");
        target.runSuccessfully("backup", "restore", "--resume", "--allow-drop", backup);

        assertThat(target.runSuccessfully("schema", "show")).doesNotContain("login");
    }

    @Test
    void resumeAddsEdgesThatAreMissingWithinABatch() throws IOException {
        interruptRestore(backup);
        target.runSuccessfully("query", "g.E().has('n', within(2, 3, 4)).drop()");
        assertResumeIsExact();
    }

    @Test
    void resumeRefusesElementsThatAClientChangedOrAdded() throws IOException {
        interruptRestore(backup);
        target.runSuccessfully(
                "query", "g.E().has('n', within(1, 5)).drop().iterate(); g.E().has('n', 3).property('n', 9)");
        assertResumeIsRefused(backup, "has written the edge");
        target.runSuccessfully("query", "g.V('b').property('x', 1)");
        assertResumeIsRefused(backup, "has written the vertex with id=b");
        target.runSuccessfully("query", "g.V('b').drop().iterate(); g.addV().property(id, 'c')");
        assertResumeIsRefused(backup, "vertexCount=3");
        target.runSuccessfully("query", "g.V('c').drop()");
        assertResumeIsExact();
    }

    @Test
    void restoreOmitsOnlyTheEdgesWhoseVertexTheBackupLacks(@TempDir Path output) throws Exception {
        Path intact = output.resolve("intact");
        Path damaged = output.resolve("damaged");
        target.runSuccessfully("backup", "restore", "--allow-drop", backup);
        target.runSuccessfully("query", "g.addV().property(id, 'lost').as('l').V('a', 'b').addE('knows').to('l')");
        target.runSuccessfully("backup", "create", intact.toString());
        target.runSuccessfully("query", "g.V('lost').drop()");
        target.runSuccessfully("backup", "create", damaged.toString());
        replaceEdges(damaged, intact, 7);
        target.runSuccessfully("query", "g.V().drop()");

        CommandResult result = target.runCommand("backup", "restore", damaged.toString());

        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains("omittedEdgeCount=2 of its edgeCount=7", "No vertex has id=lost");
        assertThat(target.runSuccessfully("query", EDGE_QUERY)).isEqualTo(source.runSuccessfully("query", EDGE_QUERY));
        assertThat(new AdminClient(target.getEndpoint(0)).call(RestoreBatch.STATUS_OPERATION, new byte[0]))
                .isEmpty();
    }

    @Test
    void restoreKeepsOneOfTheEdgesThatShareAnId(@TempDir Path output) throws Exception {
        Path damaged = output.resolve("damaged");
        Path later = output.resolve("later");
        target.runSuccessfully(
                "query",
                "g.addV().property(id, 'a').as('a').addV().property(id, 'b').addE('paid').to('a').property(id, 'p')");
        target.runSuccessfully("backup", "create", damaged.toString());
        target.runSuccessfully("query", "g.E('p').drop()");
        target.runSuccessfully("query", "g.V('a').addE('paid').to(V('b')).property(id, 'p')");
        target.runSuccessfully("backup", "create", later.toString());
        editEdgeFiles(damaged, 2, name -> {
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            try (GZIPOutputStream gzip = new GZIPOutputStream(file)) {
                for (Path origin : List.of(damaged, later)) {
                    try (GZIPInputStream blocks = new GZIPInputStream(Files.newInputStream(origin.resolve(name)))) {
                        byte[] bytes = blocks.readAllBytes();
                        // Each file ends with a block length of 0.
                        gzip.write(bytes, 0, bytes.length - (origin.equals(later) ? 0 : Integer.BYTES));
                    }
                }
            }
            return file.toByteArray();
        });
        target.runSuccessfully("query", "g.V().drop()");

        CommandResult result = target.runCommand("backup", "restore", "--allow-drop", damaged.toString());

        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput())
                .contains("omittedEdgeCount=1 of its edgeCount=2", "Another edge of the backup");
        assertThat(target.runSuccessfully("query", "g.V().bothE().id()").lines())
                .containsExactly("p", "p");
        assertThat(new AdminClient(target.getEndpoint(0)).call(RestoreBatch.STATUS_OPERATION, new byte[0]))
                .isEmpty();
    }

    @Test
    void resumeRefusesAnEdgeIdThatAClientHasTaken(@TempDir Path output) throws IOException {
        target.runSuccessfully("query", "g.addV().property(id, 'a').as('a').addE('paid').to('a').property(id, 'p')");
        target.runSuccessfully("backup", "create", output.toString());
        target.runSuccessfully("query", "g.V().drop()");
        interruptRestore(output.toString());
        target.runSuccessfully("query", "g.E('p').drop()");
        target.runSuccessfully("query", "g.V('a').as('a').addE('knows').to('a').property(id, 'p')");

        assertResumeIsRefused(output.toString(), "has written the edge with id=p");
    }

    /** Gives the backup in {@code destination} the {@code edgeCount} edges of that in {@code origin}, with valid checksums. */
    private static void replaceEdges(Path destination, Path origin, int edgeCount) throws Exception {
        editEdgeFiles(destination, edgeCount, name -> Files.readAllBytes(origin.resolve(name)));
    }

    private static void editEdgeFiles(Path destination, int edgeCount, IOFunction<String, byte[]> contentByName)
            throws Exception {
        Path manifest = destination.resolve("manifest.json");
        Files.writeString(
                manifest,
                Files.readString(manifest).replaceFirst("\"edge_count\" : \\d+", "\"edge_count\" : " + edgeCount));
        Path checksums = destination.resolve("SHA256SUMS");
        StringBuilder lines = new StringBuilder();
        for (String line : Files.readAllLines(checksums)) {
            String name = line.substring(line.lastIndexOf(' ') + 1);
            byte[] content = name.startsWith("edges-")
                    ? contentByName.apply(name)
                    : Files.readAllBytes(destination.resolve(name));
            Files.write(destination.resolve(name), content);
            lines.append("%s  %s\n"
                    .formatted(
                            HexFormat.of()
                                    .formatHex(
                                            MessageDigest.getInstance("SHA-256").digest(content)),
                            name));
        }
        Files.writeString(checksums, lines);
    }

    @Test
    void uninterruptedRestoreFailsIfAClientHasAddedAVertex() throws IOException {
        CommandResult result = restoreThroughProxy(backup, "", (path, body) -> {
            if (path.endsWith(RestoreBatch.BEGIN_OPERATION)) {
                target.runSuccessfully("query", "g.mergeV([(T.id): 'client'])");
            }
            return body;
        });

        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains("The cluster has vertexCount=3");
        target.runSuccessfully("query", "g.V('client').drop()");
        target.runSuccessfully("backup", "restore", "--resume", backup);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "g.V('b').property('x', 1) | has written the vertex with id=b",
                "g.E().has('n', 3).property('n', 9) | has written the edge",
                "g.E().has('n', 3).drop().iterate(); g.V('b').addE('paid').to(V('a')) | edgeCount=6"
            })
    void uninterruptedRestoreFailsIfAClientHasWrittenWithoutChangingTheCounts(String script, String expectedReason)
            throws IOException {
        AtomicBoolean hasWritten = new AtomicBoolean();

        CommandResult result = restoreThroughProxy(backup, "", (path, body) -> {
            if (path.endsWith(RestoreBatch.LOAD_OPERATION)
                    && target.runSuccessfully("query", EDGE_QUERY).lines().count() == 5
                    && !hasWritten.getAndSet(true)) {
                target.runSuccessfully("query", script);
            }
            return body;
        });

        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(strings = {RELEASE_BACKUP, "stored-data/0.2.0/backup"})
    void undisturbedRestoreHasTheDigestsOfItsBackup(String path) {
        CommandResult result = target.runCommand("backup", "restore", "--allow-drop", path);

        assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
        assertThat(result.errorOutput()).doesNotContain("differs from the backup");
    }

    @Test
    void restoreGivesNoSecondOwnerToAUniqueValueOfAClient(@TempDir Path output) throws IOException {
        target.applySchema("indexes: [{label: account, property: email, type: string, unique: true}]");
        String addAccount = "g.addV('account').property(id, '%s').property('email', 'a@example.com')";
        String findOwners = "g.V().has('account', 'email', 'a@example.com').id()";
        target.runSuccessfully("query", addAccount.formatted("restored"));
        target.runSuccessfully("backup", "create", output.toString());
        target.runSuccessfully("query", "g.V().drop()");

        CommandResult result = AdminProxy.runCommand(
                target.getEndpoint(0),
                "",
                (path, body) -> {
                    if (path.endsWith(RestoreBatch.BEGIN_OPERATION)) {
                        target.runSuccessfully("query", addAccount.formatted("client"));
                    }
                    return body;
                },
                "backup",
                "restore",
                output.toString());

        assertThat(target.runSuccessfully("query", findOwners).lines()).containsExactly("client");
        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains("vertex=restored", "account.email", "--resume");
        target.runSuccessfully("query", "g.V('client').drop()");
        target.runSuccessfully("backup", "restore", "--resume", output.toString());
        assertThat(target.runSuccessfully("query", findOwners).lines()).containsExactly("restored");
    }

    @Test
    void resentBatchKeepsAnEdgeThatAClientChanged() throws IOException {
        AtomicBoolean isResponseLost = new AtomicBoolean();

        CommandResult result = restoreThroughProxy(backup, "", (path, body) -> {
            if (path.endsWith(RestoreBatch.LOAD_OPERATION)
                    && !target.runSuccessfully("query", EDGE_QUERY).isBlank()
                    && !isResponseLost.getAndSet(true)) {
                target.runSuccessfully(
                        "query", "g.E().has('n', within(1, 5)).drop().iterate(); g.E().has('n', 3).property('n', 9)");
                throw new IllegalStateException("Closes the connection without a response");
            }
            return body;
        });

        assertThat(target.runSuccessfully("query", "g.V('a').outE().values('n')")
                        .lines())
                .contains("2", "4", "9")
                .doesNotContain("3")
                .doesNotHaveDuplicates();
        assertThat(isResponseLost).isTrue();
        assertThat(result.errorOutput()).contains("has written the edge");
    }

    /** The first command is held after its vertices, while the second takes over and fails before its first batch. */
    @Test
    void resumeFencesTheRestoreThatStillRuns() throws IOException {
        AtomicBoolean isResumed = new AtomicBoolean();

        CommandResult first = restoreThroughProxy(backup, "", (path, body) -> {
            if (path.endsWith(RestoreBatch.LOAD_UNIQUE_OPERATION) && !isResumed.getAndSet(true)) {
                CommandResult second = Uncheck.get(() -> AdminProxy.runCommand(
                        target.getEndpoint(0),
                        "",
                        (secondPath, response) ->
                                secondPath.endsWith(AdminProtocol.BUILD_INDEXES.name()) ? new byte[0] : response,
                        "backup",
                        "restore",
                        "--resume",
                        backup));
                assertThat(second.errorOutput()).contains("did not respond with JSON");
            }
            return body;
        });

        assertThat(first.errorOutput()).contains("another command has finished or replaced it");
        assertResumeIsExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {"schema/show", RestoreBatch.BEGIN_OPERATION})
    void restoreThatAnotherHasOvertakenLeavesNoExpiryRule(String heldOperation, @TempDir Path output)
            throws IOException {
        target.applySchema("expiry: [{element: vertex, label: payment, property: created_at, after: 1h}]");
        target.runSuccessfully("backup", "create", output.toString());
        target.runSuccessfully("backup", "restore", "--allow-drop", backup);
        target.runSuccessfully("query", "g.V().drop()");
        AtomicBoolean isOvertaken = new AtomicBoolean();

        CommandResult first = restoreThroughProxy(output.toString(), "", (path, body) -> {
            if (path.endsWith(heldOperation) && !isOvertaken.getAndSet(true)) {
                target.runSuccessfully("backup", "restore", backup);
            }
            return body;
        });

        assertThat(first.exitStatus()).isOne();
        assertThat(target.runSuccessfully("query", EDGE_QUERY)).hasLineCount(5);
        assertThat(target.runSuccessfully("schema", "show")).doesNotContain("created_at");
    }

    @Test
    void restoreWhoseSchemaIsRefusedLeavesNoMarker() throws IOException {
        target.applySchema("indexes: [{label: account, property: email, type: string, unique: true}]");

        assertThat(target.runCommand("backup", "restore", backup).errorOutput()).contains("--allow-drop");

        assertThat(new AdminClient(target.getEndpoint(0)).call(RestoreBatch.STATUS_OPERATION, new byte[0]))
                .isEmpty();
        target.runSuccessfully("backup", "restore", "--allow-drop", backup);
    }

    private static CommandResult restoreThroughProxy(
            String path, String withheldOperation, BiFunction<String, byte[], byte[]> responseEditor)
            throws IOException {
        return AdminProxy.runCommand(
                target.getEndpoint(0), withheldOperation, responseEditor, "backup", "restore", "--allow-drop", path);
    }

    private static void interruptRestore(String path) throws IOException {
        CommandResult result = restoreThroughProxy(path, RestoreBatch.END_OPERATION, (_, body) -> body);
        assertThat(result.errorOutput()).contains("status=500");
    }

    private static void assertResumeIsExact() {
        target.runSuccessfully("backup", "restore", "--resume", backup);
        assertThat(target.runSuccessfully("query", EDGE_QUERY))
                .hasLineCount(5)
                .isEqualTo(source.runSuccessfully("query", EDGE_QUERY));
    }

    private static void assertResumeIsRefused(String path, String expectedReason) {
        CommandResult result = target.runCommand("backup", "restore", "--resume", "--allow-drop", path);
        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains(expectedReason);
    }

    private static String getClusterId(TestCluster cluster) {
        return new String(
                new AdminClient(cluster.getEndpoint(0)).call(AdminProtocol.CLUSTER_ID_OPERATION, new byte[0]), UTF_8);
    }
}
