package io.stratagraph.front.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.wire.GraphBinaryFormat;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.Isolation;
import java.util.Collections;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResultStreamTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.addNode("front").start().getLoop();
    private int sentCount;

    private final Responder responder =
            new Responder(GraphBinaryFormat.STANDARD, DriverProfile.UNKNOWN, new UUID(0, 1), false) {
                @Override
                public boolean isStreaming() {
                    return true;
                }

                @Override
                public CompletableFuture<Void> awaitCapacity() {
                    return CompletableFuture.completedFuture(null);
                }

                @Override
                public void send(ByteBuf message) {
                    sentCount++;
                }

                @Override
                public void sendError(ClientError error) {}
            };

    @Test
    void stopsEncodingTheResultsOfAFailedAttempt() {
        RequestOptions options = new RequestOptions(1_000, 100, true, Isolation.SERIALIZABLE, null);
        ActiveRequest state = new ActiveRequest(new MemoryPool(1 << 20), loop.getNanos(), 1_000);
        ResultStream stream = new ResultStream(
                new QueryRequest(null, null, options, loop, state, responder), ResultStream.Mode.STREAMING);
        simulation.await(stream.offerResults(Collections.nCopies(1_000, "value"), false));

        CompletableFuture<Void> encoding = stream.offerResults(Collections.nCopies(1_000, "value"), false);
        stream.stopStreaming(true);

        assertThatThrownBy(() -> simulation.await(encoding))
                .hasMessageContaining("while its results were being encoded");
        assertThat(sentCount).isEqualTo(10);
    }
}
