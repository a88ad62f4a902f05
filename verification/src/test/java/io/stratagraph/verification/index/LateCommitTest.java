package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.lane.RequestDispatcher;
import io.stratagraph.front.server.lane.ServerLane;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.front.server.wire.GraphSonFormat;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A session whose commit succeeds after its client was sent an unknown outcome. */
class LateCommitTest {
    private static final String OK = "OK";

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Front front = cluster.addFront(false);
    private final RequestDispatcher dispatcher = new RequestDispatcher(
            front.runtime,
            front.transactions,
            ServerOptions.DEFAULT_TIMEOUT,
            ServerOptions.DEFAULT_SLOW_QUERY_THRESHOLD);
    private final ServerLane lane = new ServerLane(
            front.getLoop(),
            () -> 0,
            front.runtime.getMemoryPool(),
            dispatcher,
            Map.of(),
            () -> front.view.getMap().clusterId(),
            CompletableFuture::new,
            CompletableFuture::new);
    private final ClientConnection connection = new ClientConnection(new EmbeddedChannel(), lane, List.of(lane));

    /** Ends the commit as the request table does after its timeout, at each point of its run. */
    @Test
    void reportsNoLaterRequestAsRetryable() {
        int lateCount = 0;
        for (int id = 0; ; id++) {
            assertThat(runScript(id, "g.tx().begin(); g.addV().property(id, %d).count()".formatted(id)))
                    .isEqualTo(OK);
            CompletableFuture<String> commit = startScript(id, "g.tx().commit()");
            cluster.simulation.runFor(Duration.ofNanos(100_000L * id));
            front.run(() -> {
                dispatcher
                        .listRequests()
                        .forEach(request -> request.finish(
                                StratagraphException.unknownOutcome("its commit may have begun"),
                                front.getLoop().getNanos()));
                return CompletableFuture.completedFuture(null);
            });
            String outcome = cluster.simulation.await(commit);
            if (outcome.equals(OK) && lateCount > 0) {
                return;
            }
            cluster.simulation.runFor(Duration.ofSeconds(1));
            if (!outcome.equals(OK)
                    && runScript(-1 - id, "g.V(%d).id().next()".formatted(id)).equals(OK)) {
                lateCount++;
                assertThat(runScript(id, "g.inject(1)")).as("id=%d", id).startsWith("UNKNOWN_OUTCOME: ");
            }
            assertThat(id).as("No commit has succeeded late").isLessThan(500);
        }
    }

    private String runScript(int sessionId, String script) {
        return cluster.simulation.await(startScript(sessionId, script));
    }

    /** Yields {@link #OK} or the message of the error. */
    private CompletableFuture<String> startScript(int sessionId, String script) {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        UUID requestId = new UUID(1, 1);
        Responder responder = new Responder(GraphSonFormat.TYPED, DriverProfile.UNKNOWN, requestId, false) {
            @Override
            public boolean isStreaming() {
                return false;
            }

            @Override
            public CompletableFuture<Void> awaitCapacity() {
                return CompletableFuture.completedFuture(null);
            }

            @Override
            public void send(ByteBuf message) {
                message.release();
                outcome.complete(OK);
            }

            @Override
            public void sendError(ClientError error) {
                outcome.complete(error.message());
            }
        };
        WireRequest request =
                new WireRequest(requestId, "eval", Map.of("gremlin", script, "session", sessionId), script.length());
        return Futures.callOnLoop(front.getLoop(), () -> {
            dispatcher.dispatch(connection, Login.UNRESTRICTED, new RequestCompiler(request, 30_000), responder);
            return outcome;
        });
    }
}
