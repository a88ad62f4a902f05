package io.stratagraph.verification.simulator.cost;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.client.RequestTemplate;
import io.stratagraph.bench.client.Traversers;
import io.stratagraph.front.load.LoadOperation;
import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.front.server.access.BrowserGuard;
import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.http.HttpHandler;
import io.stratagraph.front.server.http.HttpRequestReader;
import io.stratagraph.front.server.http.UnreadChanges;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.lane.RequestDispatcher;
import io.stratagraph.front.server.lane.ServerLane;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;

/**
 * A WebSocket connection to a simulated front server, which runs the production handlers from the socket's bytes on. The
 * client's own work happens outside the server's tasks, so it is not counted as the server's.
 */
final class SimulatedClient {
    private static final GraphBinaryMessageSerializerV1 SERIALIZER = new GraphBinaryMessageSerializerV1();
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private record OpenRequest(List<Object> results, Consumer<List<Object>> listener) {}

    private final FrontProcess front;
    private final RequestDispatcher dispatcher;
    private final EmbeddedChannel serverChannel = new EmbeddedChannel();
    private final EmbeddedChannel clientChannel;
    private final Map<Query.Shape, RequestTemplate> templates = new HashMap<>();
    private final Map<UUID, OpenRequest> openRequests = new HashMap<>();
    private long requestCount;

    SimulatedClient(Simulation simulation, FrontProcess front) {
        this.front = front;
        NodeRuntime runtime = front.runtime();
        this.dispatcher = new RequestDispatcher(
                runtime,
                front.transactions(),
                ServerOptions.DEFAULT_TIMEOUT,
                ServerOptions.DEFAULT_SLOW_QUERY_THRESHOLD);
        ServerLane lane = new ServerLane(
                runtime.getLoop(),
                runtime.getRpc()::getSendIntervalNanos,
                runtime.getMemoryPool(),
                dispatcher,
                Map.of(),
                () -> front.view().getMap().clusterId(),
                CompletableFuture::new,
                CompletableFuture::new);
        ClientConnection connection = new ClientConnection(serverChannel, lane, List.of(lane));
        ConnectionAuthenticator authenticator = new ConnectionAuthenticator(serverChannel, null);
        serverChannel
                .pipeline()
                .addLast(
                        connection,
                        new HttpServerCodec(),
                        new HttpRequestReader(
                                authenticator, new BrowserGuard(List.of(), List.of(), false), lane.memory()),
                        new HttpHandler(
                                connection, authenticator, new Semaphore(MAX_MESSAGE_BYTES), new UnreadChanges()));

        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://localhost/gremlin")
                .generateOriginHeader(false)
                .maxFramePayloadLength(MAX_MESSAGE_BYTES)
                .handshakeTimeoutMillis(Long.MAX_VALUE)
                .build();
        WebSocketClientProtocolHandler protocol = new WebSocketClientProtocolHandler(config);
        this.clientChannel =
                new EmbeddedChannel(new HttpClientCodec(), new HttpObjectAggregator(MAX_MESSAGE_BYTES), protocol);
        transmitRequests();
        simulation.runUntil(() -> {
            receiveResponses();
            return protocol.handshaker().isHandshakeComplete();
        });
    }

    CompletableFuture<?> loadBatch(LoadBatch batch) {
        return front.call(
                _ -> dispatcher.runOperation(_ -> {}, "", LoadOperation.create(front.transactions()), batch.toBytes()));
    }

    /** Sends the bytes that a stock driver would. {@link #receiveResponses} passes the results to {@code listener}. */
    void sendQuery(Query query, Consumer<List<Object>> listener) {
        UUID requestId = new UUID(1, ++requestCount);
        ByteBuf payload = Unpooled.buffer();
        templates
                .computeIfAbsent(query.shape(), _ -> new RequestTemplate(query))
                .writeRequest(payload, requestId, query.arguments());
        openRequests.put(requestId, new OpenRequest(new ArrayList<>(), listener));
        clientChannel.writeOutbound(new BinaryWebSocketFrame(payload));
        transmitRequests();
    }

    /** Takes what the server has flushed. Throws if a request has failed. */
    void receiveResponses() {
        for (ByteBuf bytes; (bytes = serverChannel.readOutbound()) != null; ) {
            clientChannel.writeInbound(bytes);
        }
        for (BinaryWebSocketFrame frame; (frame = clientChannel.readInbound()) != null; frame.release()) {
            try {
                handleResponse(SERIALIZER.deserializeResponse(frame.content()));
            } catch (SerializationException exception) {
                throw new IllegalStateException("Cannot decode a response", exception);
            }
        }
    }

    private void transmitRequests() {
        ByteBuf input = serverChannel.alloc().buffer();
        for (ByteBuf bytes; (bytes = clientChannel.readOutbound()) != null; bytes.release()) {
            input.writeBytes(bytes);
        }
        front.runtime().getLoop().execute(() -> serverChannel.writeInbound(input));
    }

    private void handleResponse(ResponseMessage response) {
        ResponseStatusCode code = response.getStatus().getCode();
        if (!code.isSuccess()) {
            throw new IllegalStateException(
                    "A request failed: " + response.getStatus().getMessage());
        }
        OpenRequest request = Objects.requireNonNull(openRequests.get(response.getRequestId()));
        if (response.getResult().getData() instanceof List<?> batch) {
            batch.forEach(result -> Traversers.addExpanded(result, request.results));
        }
        if (code != ResponseStatusCode.PARTIAL_CONTENT) {
            openRequests.remove(response.getRequestId());
            request.listener.accept(request.results);
        }
    }
}
