package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.stratagraph.bench.client.LeanSender;
import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.client.Servers;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
@Timeout(180)
class LaneBalanceTest {
    private static final Query ENDLESS_QUERY = new Query((g, _) -> g.with("evaluationTimeout", 600_000L)
            .inject(1L)
            .repeat(__.constant(1L))
            .until(__.is(P.lt(0L))));
    private static final Query INCREMENT = new Query((g, _) -> g.V(1L)
            .property(
                    Cardinality.single,
                    "count",
                    __.union(__.values("count"), __.constant(1L)).sum())
            .values("count"));
    private static final Query.Shape ECHO = (g, arguments) -> g.inject(arguments.getFirst());
    private static final Pattern FORWARDED_COUNT =
            Pattern.compile("(?m)^stratagraph_front_forwarded_requests_total (\\S+)");

    private final EventLoop loop = LeanSender.createEventLoops(1).next();

    @AfterEach
    void stopLoop() {
        loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void runsRequestsOfOneConnectionOnOtherLanesAndCancelsThemWhenItCloses(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = startCluster(directory)) {
            LeanSender sender = new LeanSender(loop, new Servers(List.of(cluster.getEndpoint(0))), 1);
            sender.getConnectedFuture().join();
            CompletableFuture<List<Object>> endless = sendQuery(sender, ENDLESS_QUERY);

            for (long number = 0; readForwardedCount(cluster) < 50; number++) {
                assertThat(endless).isNotDone();
                assertThat(sendQuery(sender, new Query(ECHO, number)).join()).containsExactly(number);
            }
            for (double count = readForwardedCount(cluster); readForwardedCount(cluster) == count; ) {
                endless = sendQuery(sender, ENDLESS_QUERY);
                Thread.sleep(Duration.ofMillis(100));
            }
            assertThat(endless).isNotDone();
            loop.execute(sender::close);

            HttpProbe probe = HttpProbe.of(cluster.getEndpoint(0));
            while (!probe.get("/gremlin/status").body().contains("\"runningQueryCount\":0")) {
                Thread.sleep(Duration.ofMillis(50));
            }
        }
    }

    @Test
    void appliesEachIncrementOnceThatMovesToTheLaneOfItsCounter(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = startCluster(directory)) {
            LeanSender sender = new LeanSender(loop, new Servers(List.of(cluster.getEndpoint(0))), 6);
            sender.getConnectedFuture().join();
            sendQuery(
                            sender,
                            new Query((g, _) -> g.addV()
                                    .property(T.id, 1L)
                                    .property("count", 0L)
                                    .id()))
                    .join();

            List<Object> counts = new ArrayList<>();
            for (int round = 0; round < 10; round++) {
                Stream.generate(() -> sendQuery(sender, INCREMENT))
                        .limit(60)
                        .toList()
                        .forEach(increment -> counts.addAll(increment.join()));
            }

            assertThat(counts)
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.rangeClosed(1, 600).boxed().toList());
            assertThat(readForwardedCount(cluster)).isGreaterThan(100);
        }
    }

    private static TestCluster startCluster(Path directory) throws Exception {
        return TestCluster.start(
                directory,
                new ClusterLayout(
                        1,
                        ClusterShape.of(1, 1, 1),
                        TestCluster.findFreeBasePort(),
                        2_400L << 20,
                        List.of("--lanes=3")));
    }

    private CompletableFuture<List<Object>> sendQuery(LeanSender sender, Query query) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            CompletableFuture<List<Object>> results = sender.send(0, query);
                            sender.flush();
                            return results;
                        },
                        loop)
                .thenCompose(results -> results);
    }

    private static double readForwardedCount(TestCluster cluster) throws Exception {
        String metrics = HttpProbe.of(cluster.getCluster().getNode("front1").toAdminAddress())
                .get("/metrics")
                .body();
        return Double.parseDouble(FORWARDED_COUNT
                .matcher(metrics)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));
    }
}
