package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.HttpProbe.JSON;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays the HTTP requests of Graph Explorer 3.4 and of graph-notebook, with this graph's labels and ids. */
@Timeout(120)
@Tag("cluster")
class NeptuneToolsTest {
    private static TestCluster cluster;
    private static HttpProbe http;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
        http = HttpProbe.of(cluster.getEndpoint(0));
        http.query("""
                g.addV('card').property(id, 7).as('card').
                  addV('account').property(id, 'ann').property('email', 'ann@example.com').
                  addE('uses_card').to('card').property(id, 'link').
                  addV('account').property(id, 'bob').property('email', 'bob@example.com').addE('uses_card').to('card')""");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void summarizesTheGraph() throws Exception {
        JsonNode expected = JSON.readTree("""
                {"numNodes": 3, "numNodeLabels": 2, "nodeLabels": ["account", "card"], "nodeCountsByLabel": {"account": 2, "card": 1},
                 "numEdges": 2, "numEdgeLabels": 1, "edgeLabels": ["uses_card"], "edgeCountsByLabel": {"uses_card": 2}}""");
        // A read waits until every partition has applied the commit, and the summary does not.
        http.query("g.V().bothE().count()");
        for (String mode : List.of("", "?mode=basic", "?mode=detailed")) {
            assertThat(JSON.readTree(http.get("/pg/statistics/summary" + mode).body())
                            .at("/payload/graphSummary"))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            g.V().limit(1).project('account','card').by(V().hasLabel('account').limit(1)).by(V().hasLabel('card').limit(1)) | /0/@value/3/@value/label | card
            g.V().limit(1).project('uses_card').by(V().bothE('uses_card').limit(1)) | /0/@value/1/@value/inVLabel | card
            g.V().limit(1).union(V().outE('uses_card').limit(10000)).group().by(label()).by(project('s','t').by(outV().label().fold()).by(inV().label().fold()).groupCount()) | /0/@value/1/@value/1/@value | 2
            g.V().range(0,10) | /2/@type | g:Vertex
            g.V().or(has(id,'ann')).range(0,10) | /0/@value/id | ann
            g.V().hasLabel('account').or(has(id,containing('b@')),has('email',containing('b@'))).range(0,10) | /0/@value/id | bob
            g.V('ann',7L) | /0/@value/properties/email/0/@value/value | ann@example.com
            g.E('link') | /0/@value/outVLabel | account
            g.V(7L).group().by(id).by(both().dedup().groupCount().by(label)) | /0/@value/1/@value/1/@value | 2
            g.V(7L).as('start').both().hasLabel('account').and(has('email',containing('@'))).filter(__.not(__.hasId('bob'))).dedup().range(0, 10).as('neighbor').project('vertex', 'edges').by().by(__.select('start').bothE().where(otherV().where(eq('neighbor'))).dedup().fold()) | /0/@value/3/@value/0/@value/id | link
            g.V().hasLabel('account').count() | /0/@value | 2
            g.E().groupCount().by(label) | /0/@value/1/@value | 2
            """)
    void servesGraphExplorer(String script, String pointer, String expected) throws Exception {
        String body =
                postLikeGraphExplorer(script, UUID.randomUUID().toString()).body();
        assertThat(JSON.readTree(body).at("/result/data/@value" + pointer).asText())
                .as(body)
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAQueryByTheIdThatItsClientChose(boolean isNotebook) throws Exception {
        String queryId = UUID.randomUUID().toString();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<HttpResponse<String>> response =
                    threads.submit(() -> postLikeGraphExplorer(HttpProbe.ENDLESS_SCRIPT, queryId));
            while (!http.post("/gremlin/status", "includeWaiting=True").body().contains(queryId)) {
                assertThat(response).isNotDone();
            }
            HttpResponse<String> cancellation = isNotebook
                    ? http.post("/gremlin/status", "queryId=" + queryId + "&cancelQuery=True")
                    : http.get("/gremlin/status?cancelQuery=&queryId=" + queryId);
            assertThat(cancellation.statusCode()).isEqualTo(200);
            assertThat(JSON.readTree(response.get().body())
                            .path("detailedMessage")
                            .asText())
                    .contains("cancelled");
        }
    }

    @Test
    void refusesAQueryIdThatIsNoUuid() throws Exception {
        assertThat(postLikeGraphExplorer("g.V()", "first").body()).contains("INVALID_REQUEST: queryId must be a UUID");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V('ann').out()\n",
                "g.V('ann').out().toList(); // comment",
                "g.V(g.V('ann').id().next()).out()"
            })
    void servesTheNotebookReports(String script) throws Exception {
        assertThat(requestReport("explain", script).body()).contains("Neptune Gremlin Explain", "OUT");
        assertThat(requestReport("profile", script).body())
                .contains("Neptune Gremlin Profile", "OUT")
                .containsPattern("Query Execution: \\d+\\.\\d+\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            g.addV('stray').iterate() | 200
            g.V().has('email', regex('a')).addV('stray') | 200
            g.addV('stray').iterate(); g.V() | 400
            g.V(g.addV('stray').next()) | 400
            """)
    void explainWritesNothing(String script, int expectedStatus) throws Exception {
        assertThat(requestReport("explain", script).statusCode()).isEqualTo(expectedStatus);
        assertThat(http.query("g.V().hasLabel('stray')")).isEmpty();
    }

    @Test
    void explainDoesNotConsumeAnIdempotencyKey() throws Exception {
        String script = "g.with('idempotencyKey', 'explained').addV('explained').count()";
        assertThat(requestReport("explain", script).statusCode()).isEqualTo(200);
        http.query(script);
        assertThat(http.query("g.V().hasLabel('explained').id()")).hasSize(1);
        http.query("g.V().hasLabel('explained').drop()");
    }

    @Test
    void profileRefusesAWriteThatTheScriptOnlyExplains() throws Exception {
        assertThat(requestReport("profile", "g.addV('stray').explain()").statusCode())
                .isEqualTo(400);
        assertThat(http.query("g.V().hasLabel('stray')")).isEmpty();
    }

    private static HttpResponse<String> postLikeGraphExplorer(String script, String queryId) throws Exception {
        String body =
                JSON.writeValueAsString(Map.of("gremlin", script, "language", "gremlin-lang", "queryId", queryId));
        return http.post(
                "/gremlin", body, "Content-Type", "application/json", "Accept", "application/vnd.gremlin-v3.0+json");
    }

    private static HttpResponse<String> requestReport(String kind, String script) throws Exception {
        Map<String, Object> body = kind.equals("explain")
                ? Map.of("gremlin", script, "explain.mode", "dynamic")
                : Map.of(
                        "gremlin",
                        script,
                        "profile.results",
                        true,
                        "profile.chop",
                        250,
                        "profile.serializer",
                        "application/json",
                        "profile.indexOps",
                        false,
                        "profile.debug",
                        false);
        return http.post("/gremlin/" + kind, JSON.writeValueAsString(body));
    }

    @Test
    void namesTheSupportedDriversToADriverOfTinkerPop4() throws Exception {
        HttpResponse<String> response = http.postScript("g.inject(1)", "Accept", "application/vnd.graphbinary-v4.0");

        assertThat(response.statusCode()).isEqualTo(406);
        assertThat(response.body()).contains("driver of 3.7 or 3.8", "TinkerPop 4");
    }
}
