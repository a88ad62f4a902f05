package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the change feed of real processes, as docs/change-feed.md describes. */
@Timeout(180)
@Tag("cluster")
class ChangeFeedTest {
    private static final String CURSOR_HEADER = "Stratagraph-Cursor";
    private static final int WRITER_COUNT = 4;

    private static TestCluster cluster;
    private static HttpProbe first;
    private static HttpProbe second;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        first = HttpProbe.of(cluster.getEndpoint(0));
        second = HttpProbe.of(cluster.getEndpoint(1));
        assertThat(first.get("/changes").body()).contains("INVALID_REQUEST: The change feed is off");
        cluster.applySchema(
                "indexes: [{label: card, property: number, type: string, unique: true}]\nchange_feed: {retention: 1h}");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void reportsEachKindOfChangeThroughAnotherFrontServer() throws Exception {
        String cursor = fetchCurrentCursor();
        first.query("""
                g.addV('card').property(id, 'c-1').property('number', '41').property('note', 'n').as('card')
                 .addV('shop').property(id, 7).addE('paid').from('card').property(id, 'tx').property('amount', 12.5d).property('fee', 1)""");
        first.postScript("g.addV('card').property('number', '41')");
        first.query("g.V('c-1').property('status', 'flagged').sideEffect(properties('note').drop())");
        first.query("g.E('tx').property('state', 'refunded').sideEffect(properties('fee').drop())");
        first.query("g.V(7).drop()");

        List<JsonNode> lines = readUntilCurrent("--from=" + cursor);

        assertThat(lines).hasSize(4);
        assertThat(lines.getFirst().get("changes")).containsExactlyInAnyOrderElementsOf(parseJson("""
                        [{'op': 'create', 'element': 'vertex', 'id': 'c-1', 'label': 'card', 'properties': {'number': '41', 'note': 'n'}},
                         {'op': 'create', 'element': 'vertex', 'id': 7, 'label': 'shop', 'properties': {}},
                         {'op': 'create', 'element': 'edge', 'id': 'tx', 'label': 'paid', 'from': 'c-1', 'to': 7,
                          'properties': {'amount': 12.5, 'fee': 1}}]"""));
        assertThat(lines.subList(1, 4)).map(line -> line.get("changes")).containsExactlyElementsOf(parseJson("""
                [[{'op': 'update', 'element': 'vertex', 'id': 'c-1', 'label': 'card', 'properties': {'status': 'flagged'},
                   'removed_properties': ['note']}],
                 [{'op': 'update', 'element': 'edge', 'id': 'tx', 'label': 'paid', 'from': 'c-1', 'to': 7,
                   'properties': {'state': 'refunded'}, 'removed_properties': ['fee']}],
                 [{'op': 'delete', 'element': 'edge', 'id': 'tx', 'label': 'paid', 'from': 'c-1', 'to': 7},
                  {'op': 'delete', 'element': 'vertex', 'id': 7, 'label': 'shop'}]]"""));
        assertThat(lines).allMatch(line -> line.get("user").isNull());
        assertThat(parseLines(second.get("/changes?limit=2&cursor="
                                + lines.getFirst().get("cursor").asText())
                        .body()))
                .isEqualTo(lines.subList(1, 3));
        assertThat(readUntilCurrent("--from=" + cursor, "--labels=shop,other"))
                .map(line ->
                        line.get("changes").size() + line.at("/changes/0/op").asText())
                .containsExactly("1create", "1delete");
    }

    @Test
    void selectsALabelWithACommaAndNamesAnUnknownOne() throws Exception {
        String cursor = fetchCurrentCursor();
        first.query("g.addV(\"o'brien, müller \").property(id, 'escaped')");

        var result = cluster.runCommand(
                "changes", "tail", "--until-current", "--from=" + cursor, "--labels=o'brien\\, müller\\ ,crad");

        assertThat(result.output()).contains("\"escaped\"");
        assertThat(result.errorOutput()).contains("label=crad").doesNotContain("brien");
    }

    @Test
    void startsAtATime() throws Exception {
        first.query("g.addV('timed').property(id, 'early')");
        Thread.sleep(5);
        Instant time = Instant.now();
        first.query("g.addV('timed').property(id, 'late')");

        assertThat(listIds(readUntilCurrent("--since=" + time))).containsExactly("late");
        assertThat(listIds(readUntilCurrent("--from=earliest", "--labels=timed")))
                .containsExactly("early", "late");
    }

    @Test
    void continuesAnExportAndABackup(@TempDir Path directory) throws Exception {
        first.query("g.addV('copied').property(id, 'before')");
        String exported = cluster.runSuccessfully(
                "export", "--json", directory.resolve("export").toString());
        first.query("g.addV('copied').property(id, 'between')");
        String saved = cluster.runSuccessfully(
                "backup", "create", directory.resolve("backup").toString());
        first.query("g.addV('copied').property(id, 'after')");

        assertThat(listIds(readUntilCurrent(
                        "--from=" + parseJson(exported).get("cursor").asText())))
                .containsExactly("between", "after");
        assertThat(listIds(readUntilCurrent("--from="
                        + saved.substring(saved.indexOf("cursor=") + 7).strip())))
                .containsExactly("after");
        assertThat(directory.resolve("backup/manifest.json")).content().doesNotContain("feed");

        Path targetDirectory = Files.createDirectory(directory.resolve("target"));
        try (TestCluster target = TestCluster.start(
                targetDirectory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            target.applySchema("change_feed: {retention: 5m}");
            target.runSuccessfully(
                    "backup", "restore", directory.resolve("backup").toString());

            assertThat(target.runSuccessfully(
                            "changes", "tail", "--from=earliest", "--until-current", "--labels=copied"))
                    .contains("before", "between")
                    .doesNotContain("after");
            assertThat(target.runCommand("changes", "tail", "--from=" + fetchCurrentCursor())
                            .errorOutput())
                    .contains("is invalid");
        }
    }

    @Test
    void returnsATransactionThatIsLargerThanAPage() throws Exception {
        String cursor = fetchCurrentCursor();
        String text = "ü".repeat(200_000);
        var vertex = cluster.connect(0).addV("document");
        IntStream.range(0, 20).forEach(index -> vertex.property("part" + index, text));
        vertex.iterate();

        assertThat(readUntilCurrent("--from=" + cursor).getFirst().at("/changes/0/properties"))
                .map(value -> value.asText().equals(text))
                .hasSize(20)
                .containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cursor=",
                "cursor=12",
                "curser=earliest",
                "cursor=earliest&cursor=earliest",
                "limit=0",
                "limit=x",
                "wait=11",
                "labels=a,",
                "labels=a,%20b",
                "labels=m%FCller",
                "since=2027-01-10",
                "cursor=0000000900000001000000000000000a0000000000000000"
            })
    void refusesABadParameter(String query) throws Exception {
        HttpResponse<String> response = first.get("/changes?" + query);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("INVALID_REQUEST: ");
    }

    @Test
    void runsTheAlertOfTheManual(@TempDir Path directory) throws Exception {
        assumeTrue(Stream.of("curl", "jq").allMatch(ExamplesTest::isInstalled), "needs curl and jq");
        String script = Pattern.compile("```bash\n([^`]*)```")
                .matcher(Files.readString(Path.of("../docs/change-feed.md")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        Files.writeString(directory.resolve("alerts.cursor"), fetchCurrentCursor());
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", script)
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("ENDPOINT", cluster.getEndpoint(1).toString());
        Process process = builder.start();
        try (BufferedReader alerts = process.inputReader()) {
            for (String id : List.of("alerted-1", "alerted-2")) {
                first.query("g.addV('card').property(id, '%s').property('status', 'active')".formatted(id));
                first.query("g.addV('account').property('status', 'flagged')");
                first.query("g.V('%s').property('status', 'flagged')".formatted(id));

                assertThat(alerts.readLine()).startsWith("card %s was flagged at 2".formatted(id));
            }
        } finally {
            List<ProcessHandle> children = process.descendants().toList();
            process.destroyForcibly().waitFor();
            children.forEach(ProcessHandle::destroy);
        }
    }

    @Test
    void reportsEveryAcknowledgedWriteOnceAndInOrderWhileAStorageNodeFails() throws Exception {
        String start = fetchCurrentCursor();
        AtomicBoolean isStopped = new AtomicBoolean();
        List<JsonNode> lines = new ArrayList<>();
        List<List<String>> acknowledged = new ArrayList<>();
        try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
            List<Future<List<String>>> results = IntStream.range(0, WRITER_COUNT)
                    .mapToObj(writer -> writers.submit(createWriter(writer, isStopped)))
                    .toList();
            String cursor = start;
            try {
                cursor = followFeed(cursor, 300, lines);
                cluster.getCluster().killNode("storage1");
                cursor = followFeed(cursor, 600, lines);
                cluster.getCluster().startNode("storage1");
                followFeed(cursor, 900, lines);
            } finally {
                isStopped.set(true);
            }
            for (Future<List<String>> result : results) {
                acknowledged.add(result.get());
            }
        }
        lines.addAll(readUntilCurrent("--from=" + lines.getLast().get("cursor").asText()));

        assertThat(lines)
                .allMatch(line -> line.get("changes").size() == 3)
                .isEqualTo(readUntilCurrent("--from=" + start));
        List<String> ids =
                lines.stream().map(line -> line.at("/changes/2/id").asText()).toList();
        assertThat(ids)
                .doesNotHaveDuplicates()
                .hasSize(first.query("g.E().hasLabel('wrote').count()").get(0).asInt());
        acknowledged.forEach(written -> assertThat(ids).containsSubsequence(written));
    }

    /** Returns the ids of the acknowledged edges, in order. */
    private static Callable<List<String>> createWriter(int writer, AtomicBoolean isStopped) {
        return () -> {
            List<String> acknowledged = new ArrayList<>();
            for (int number = 0; !isStopped.get(); number++) {
                String id = "w%d-%d".formatted(writer, number);
                String script = "g.addV('source').as('s').addV('target').addE('wrote').from('s').property(id, '%s')"
                        .formatted(id);
                if (first.postScript(script).statusCode() == 200) {
                    acknowledged.add(id);
                }
            }
            return acknowledged;
        };
    }

    /** Reads from both front servers in turn until {@code lines} has {@code lineCount}, and returns the cursor there. */
    private static String followFeed(String start, int lineCount, List<JsonNode> lines) throws Exception {
        String cursor = start;
        for (int call = 0; lines.size() < lineCount; call++) {
            HttpResponse<String> response =
                    (call % 2 == 0 ? first : second).get("/changes?limit=37&wait=1&cursor=" + cursor);
            assertThat(response.statusCode()).as(response.body()).isIn(200, 503);
            if (response.statusCode() == 200) {
                lines.addAll(parseLines(response.body()));
                cursor = response.headers().firstValue(CURSOR_HEADER).orElseThrow();
            }
        }
        return cursor;
    }

    private static String fetchCurrentCursor() throws Exception {
        return first.get("/changes").headers().firstValue(CURSOR_HEADER).orElseThrow();
    }

    private static List<JsonNode> readUntilCurrent(String... options) {
        return parseLines(cluster.runSuccessfully(
                Stream.concat(Stream.of("changes", "tail", "--until-current"), Stream.of(options))
                        .toArray(String[]::new)));
    }

    private static List<String> listIds(List<JsonNode> lines) {
        return lines.stream().map(line -> line.at("/changes/0/id").asText()).toList();
    }

    private static List<JsonNode> parseLines(String text) {
        return text.lines().map(ChangeFeedTest::parseJson).toList();
    }

    /** Also accepts single quotes. */
    private static JsonNode parseJson(String text) {
        try {
            return HttpProbe.JSON.readTree(text.replace('\'', '"'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
