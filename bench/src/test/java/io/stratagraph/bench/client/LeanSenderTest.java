package io.stratagraph.bench.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.RequestSampler;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeanSenderTest {
    private static final Query ANY_QUERY = new Query((g, _) -> g.V());

    private final EventLoop loop = LeanSender.createEventLoops(1).next();

    @AfterEach
    void stopLoop() {
        loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @CsvSource({"INTEGER, STANDARD", "STRING, STANDARD", "STRING, WINDOWED"})
    void sendsTheBytesOfTheStockDriver(IdFormat idFormat, Mix mix) {
        Dataset dataset = new Dataset(new DatasetSpec(10_000, 1, idFormat, mix));
        WriteLog writes = new WriteLog(dataset, List.of(new Schedule(1, 0, 0, 100, 500, 1)));
        RequestSampler sampler = new RequestSampler(writes);
        try (RecordingServer server = new RecordingServer(request -> List.of(ResponseMessage.build(request)
                .code(ResponseStatusCode.NO_CONTENT)
                .create()))) {
            Cluster cluster = Cluster.build(server.address.host())
                    .port(server.address.port())
                    .create();
            GraphTraversalSource g =
                    AnonymousTraversalSource.traversal().with(DriverRemoteConnection.using(cluster, "g"));
            Queries queries = new Queries(writes);
            LeanSender sender = connectSender(server);
            for (int index = 0; index < 500; index++) {
                Query query = queries.buildQuery(sampler.getRequest(index));
                sendQuery(sender, query);
                byte[] leanFrame = eraseRequestId(server.frames.getLast());
                assertThat(query.buildTraversal(g).toList()).isEmpty();
                assertThat(leanFrame).isEqualTo(eraseRequestId(server.frames.getLast()));
            }
            assertThat(server.frames).hasSize(1000);
            cluster.closeAsync();
        }
    }

    @Test
    void joinsPartialResponsesAndExpandsBulks() {
        try (RecordingServer server = new RecordingServer(request -> List.of(
                ResponseMessage.build(request)
                        .code(ResponseStatusCode.PARTIAL_CONTENT)
                        .result(List.of(new DefaultRemoteTraverser<>("a", 2)))
                        .create(),
                ResponseMessage.build(request)
                        .result(List.of(new DefaultRemoteTraverser<>("b", 1)))
                        .create()))) {
            assertThat(sendQuery(connectSender(server), ANY_QUERY)).containsExactly("a", "a", "b");
        }
    }

    @Test
    void treatsAnErrorWithoutPrefixAsUnknownOutcome() {
        try (RecordingServer server = new RecordingServer(request -> List.of(ResponseMessage.build(request)
                .code(ResponseStatusCode.SERVER_ERROR)
                .statusMessage("Backend failed")
                .create()))) {
            LeanSender sender = connectSender(server);
            assertThatThrownBy(() -> sendQuery(sender, ANY_QUERY))
                    .hasRootCauseMessage("UNKNOWN_OUTCOME: Backend failed");
        }
    }

    private LeanSender connectSender(RecordingServer server) {
        LeanSender sender = new LeanSender(loop, new Servers(List.of(server.address)), 1);
        sender.getConnectedFuture().join();
        return sender;
    }

    private List<Object> sendQuery(LeanSender sender, Query query) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            CompletableFuture<List<Object>> results = sender.send(0, query);
                            sender.flush();
                            return results;
                        },
                        loop)
                .thenCompose(Function.identity())
                .join();
    }

    private static byte[] eraseRequestId(byte[] frame) {
        Arrays.fill(frame, RequestTemplate.REQUEST_ID_OFFSET, RequestTemplate.REQUEST_ID_OFFSET + 16, (byte) 0);
        return frame;
    }
}
