package io.stratagraph.front.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.wire.DriverProfile;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs queries on one lane until the JVM has compiled the request path, so that the first clients meet no interpreter. They
 * read a sample of the real graph, and their writes are rolled back before anything is sent. Confined to the lane's loop.
 */
public final class WarmUp {
    /** Includes the sample, whose query loads most classes. */
    public static final Duration MAX_DURATION = Duration.ofSeconds(10);

    private static final Duration QUERY_DURATION = Duration.ofSeconds(4);

    /** The optimizing compiler takes a method after 5,000 to 15,000 calls, and few methods run in every query. */
    private static final int MAX_QUERY_COUNT = 40_000;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int CONCURRENT_QUERY_COUNT = 128;
    private static final int START_VERTEX_COUNT = 50;

    /** With a smaller graph and a smaller heap, the cluster is a demo or a test, which gains more from a quick start. */
    private static final int MIN_VERTEX_COUNT = 2_000;

    private static final long MIN_HEAP_BYTES = 1L << 30;

    private final ServerLane lane;
    private final List<byte[]> requests = new ArrayList<>();
    private final CompletableFuture<Void> completion;
    private int successCount;
    private int failureCount;

    private WarmUp(ServerLane lane) {
        this.lane = lane;
        this.completion = lane.loop().delay(MAX_DURATION.toNanos());
    }

    /** The future succeeds within {@link #MAX_DURATION}, whether or not the queries do. */
    public static CompletableFuture<Void> start(ServerLane lane, Schema schema) {
        WarmUp warmUp = new WarmUp(lane);
        warmUp.runQuery(WarmUpQueries.encodeSample(MIN_VERTEX_COUNT), ResultStream.Mode.RETAINING)
                .thenApply(ResultStream::getRetainedResults)
                .exceptionally(_ -> List.of())
                .thenAccept(vertexIds -> warmUp.startQueries(vertexIds, schema));
        return warmUp.completion.thenRun(() ->
                LOG.info("Warmed up with successCount={} failureCount={}", warmUp.successCount, warmUp.failureCount));
    }

    private void startQueries(List<@Nullable Object> vertexIds, Schema schema) {
        if (vertexIds.size() < MIN_VERTEX_COUNT && Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
            completion.complete(null);
            return;
        }
        List<byte[]> searches = WarmUpQueries.encodeSearches(schema);
        for (int count = 0; count < START_VERTEX_COUNT; count++) {
            requests.addAll(searches);
            requests.addAll(WarmUpQueries.encodeQueries(drawVertexId(vertexIds), drawVertexId(vertexIds)));
        }
        Futures.forward(lane.loop().delay(QUERY_DURATION.toNanos()), completion);
        for (int count = 0; count < CONCURRENT_QUERY_COUNT; count++) {
            runNextQuery();
        }
    }

    private Object drawVertexId(List<@Nullable Object> vertexIds) {
        return vertexIds.isEmpty()
                ? 1L
                : Objects.requireNonNull(vertexIds.get(lane.loop().getRandom().nextInt(vertexIds.size())));
    }

    /** A failure ends its sequence of queries, so that a cluster in trouble gets no further load. */
    private void runNextQuery() {
        if (successCount >= MAX_QUERY_COUNT) {
            completion.complete(null);
        }
        if (completion.isDone()) {
            return;
        }
        runQuery(requests.get(lane.loop().getRandom().nextInt(requests.size())), ResultStream.Mode.STREAMING)
                .thenAccept(ResultStream::sendHeldMessages)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                successCount++;
                                runNextQuery();
                            } else {
                                failureCount++;
                            }
                        },
                        lane.loop());
    }

    private CompletableFuture<ResultStream> runQuery(byte[] request, ResultStream.Mode mode) {
        ByteBuf message = Unpooled.wrappedBuffer(request);
        WireFormat format = Objects.requireNonNull(MessageHeader.readFormat(message));
        WireRequest decoded = format.decodeRequest(message);
        return lane.dispatcher().runWithoutCommit(decoded, new DiscardingResponder(format, decoded.id()), mode);
    }

    private static final class DiscardingResponder extends Responder {
        DiscardingResponder(WireFormat format, UUID requestId) {
            super(format, DriverProfile.UNKNOWN, requestId, true);
        }

        @Override
        boolean isStreaming() {
            return true;
        }

        @Override
        CompletableFuture<Void> awaitCapacity() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        void send(ByteBuf message) {}

        @Override
        void sendError(ClientError error) {}
    }
}
