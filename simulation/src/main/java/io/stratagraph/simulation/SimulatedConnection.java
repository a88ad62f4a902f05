package io.stratagraph.simulation;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.CallHeader;
import io.stratagraph.runtime.CallResponder;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection from one process to an address. The first request that arrives binds it to the process running there.
 *
 * <p>Invariant: a call fails as {@code NOT_SENT} only if the connection was refused before it was bound, and a refused
 * connection delivers nothing.
 */
final class SimulatedConnection {
    private static final long LOSS_DETECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** One direction of the connection. */
    final class Pipe {
        private final SimulatedRpc sender;
        private final List<SimulatedMessage> frame = new ArrayList<>();
        private long lastArrivalNanos;

        private Pipe(SimulatedRpc sender) {
            this.sender = sender;
        }

        private void addMessage(SimulatedMessage message) {
            if (frame.isEmpty()) {
                sender.flushLater(this);
            }
            frame.add(message);
        }

        void flush() {
            lastArrivalNanos = network.transmit(frame, lastArrivalNanos);
            frame.clear();
        }
    }

    private final SimulatedNetwork network;
    private final SimulatedRpc client;
    private final SimulatedNode target;
    private final Pipe requests;
    private final Map<Long, SimulatedCall<?>> pendingCalls = new LinkedHashMap<>();
    private @Nullable SimulatedProcess server;

    /** By the server's endpoint; never iterated. */
    private final Map<SimulatedRpc, Pipe> responsePipes = new HashMap<>();

    private long connectionId;
    private long nextCallId;
    private boolean isRefused;
    private boolean isClosedAtClient;
    private boolean isClosedAtServer;

    SimulatedConnection(SimulatedNetwork network, SimulatedRpc client, SimulatedNode target) {
        this.network = network;
        this.client = client;
        this.target = target;
        this.requests = new Pipe(client);
    }

    <Q, R> CompletableFuture<R> call(
            RpcMethod<Q, R> method, Q request, long timeoutNanos, @Nullable Consumer<R> partialListener) {
        CallHeader header = CallHeader.createForCall(method, request, ++nextCallId, timeoutNanos);
        sendRequest(method, request, header);
        SimulatedCall<R> call = new SimulatedCall<>(method, partialListener);
        pendingCalls.put(header.callId(), call);
        Cancellable timer = client.getLoop().schedule(timeoutNanos, () -> {
            sendCancellation(header);
            call.completeExceptionally(RpcException.createTimeout(method, target.getAddress(), timeoutNanos));
        });
        call.whenComplete((response, error) -> {
            timer.cancel();
            pendingCalls.remove(header.callId());
            if (call.isCancelled()) {
                sendCancellation(header);
            }
        });
        return call;
    }

    <Q> void sendRequest(RpcMethod<Q, ?> method, Q request, CallHeader header) {
        byte[] payload = method.requestCodec().toBytes(request);
        Runnable delivery = () -> receiveRequest(method, header, payload);
        requests.addMessage(new SimulatedMessage(client.getNode(), target, method, true, payload, payload, delivery)
                .withLossHandler(() -> failStreamingCall(header.callId())));
    }

    /** Closes both ends; each end learns of it unless its link is blocked. */
    void reset() {
        isRefused |= server == null;
        resetClient();
        resetServer();
    }

    /** The caller of a streaming call relies on TCP, which delivers a message or, after a while, ends the connection. */
    private void failStreamingCall(long callId) {
        SimulatedCall<?> call = pendingCalls.get(callId);
        if (call != null && call.isStreaming()) {
            RpcException error =
                    new RpcException(RpcException.Kind.CONNECTION_LOST, "A message of callId=" + callId + " was lost");
            client.getLoop()
                    .execute(() ->
                            client.getLoop().schedule(LOSS_DETECTION_NANOS, () -> call.completeExceptionally(error)));
        }
    }

    private void sendCancellation(CallHeader header) {
        network.transmitReset(client.getNode(), target, () -> {
            if (server != null) {
                SimulatedRpc endpoint = server.getEndpoint(header.partition());
                endpoint.getLoop().execute(() -> endpoint.dispatcher.enqueueCancellation(connectionId, header));
            }
        });
    }

    private void receiveRequest(RpcMethod<?, ?> method, CallHeader header, byte[] payload) {
        if (server == null && !isRefused) {
            bindProcess();
        }
        if (server == null || server.isStopped() || isClosedAtServer) {
            if (target.isPoweredOn()) {
                isRefused |= server == null;
                resetClient();
            }
            return;
        }
        SimulatedRpc endpoint = server.getEndpoint(header.partition());
        SimulatedLoop loop = endpoint.getLoop();
        loop.execute(() -> endpoint.dispatcher.enqueueRequest(
                new Responder(endpoint, method, payload), header, new ByteReader(payload), loop.getNanos(), () -> {}));
    }

    private void bindProcess() {
        SimulatedProcess process = target.getProcess();
        if (process != null && completeHandshake(process.membership)) {
            server = process;
            connectionId = process.acceptConnection(this);
        }
    }

    private boolean completeHandshake(ClusterMembership serverMembership) {
        ClusterMembership clientMembership = client.getMembership();
        boolean isServerAdmitted = clientMembership.admitPeer(target.getAddress(), serverMembership.getClusterId());
        return serverMembership.admitPeer(null, clientMembership.getClusterId()) && isServerAdmitted;
    }

    /** Sends the responses of one run of a handler. */
    private final class Responder implements CallResponder {
        private final SimulatedRpc endpoint;
        private final RpcMethod<?, ?> calledMethod;
        private final byte[] requestPayload;
        private int responseCount;

        Responder(SimulatedRpc endpoint, RpcMethod<?, ?> calledMethod, byte[] requestPayload) {
            this.endpoint = endpoint;
            this.calledMethod = calledMethod;
            this.requestPayload = requestPayload;
        }

        @Override
        public long getConnectionId() {
            return connectionId;
        }

        @Override
        public boolean isOpen() {
            return !isClosedAtServer;
        }

        @Override
        public <R> void sendResponse(long callId, RpcMethod<?, R> method, R response, boolean isPartial) {
            byte[] payload = method.responseCodec().toBytes(response);
            transmitResponse(callId, payload, call -> call.deliverResponse(payload, isPartial));
        }

        @Override
        public void sendError(long callId, RuntimeException error) {
            // The wire format carries the code and the message, but not the subclass.
            RuntimeException copy = error instanceof StratagraphException refusal
                    ? new StratagraphException(refusal.getCode(), refusal.getDetail())
                    : error;
            transmitResponse(callId, null, call -> call.completeExceptionally(copy));
        }

        private void transmitResponse(long callId, byte @Nullable [] payload, Consumer<SimulatedCall<?>> action) {
            int responseIndex = responseCount++;
            Runnable completion = () -> {
                SimulatedCall<?> call = pendingCalls.get(callId);
                if (call != null && call.admitResponse(this, responseIndex)) {
                    action.accept(call);
                }
            };
            Runnable delivery = () -> {
                if (!client.getLoop().isStopped()) {
                    client.getLoop().execute(completion);
                } else if (client.getNode().isPoweredOn()) {
                    resetServer();
                }
            };
            responsePipes
                    .computeIfAbsent(endpoint, Pipe::new)
                    .addMessage(new SimulatedMessage(
                                    target, client.getNode(), calledMethod, false, requestPayload, payload, delivery)
                            .withLossHandler(() -> failStreamingCall(callId)));
        }
    }

    private void resetClient() {
        network.transmitReset(target, client.getNode(), () -> client.getLoop().execute(this::closeAtClient));
    }

    private void resetServer() {
        SimulatedProcess bound = server;
        if (bound != null) {
            network.transmitReset(client.getNode(), target, () -> {
                if (!isClosedAtServer) {
                    isClosedAtServer = true;
                    bound.onInboundClosed(connectionId);
                }
            });
        }
    }

    private void closeAtClient() {
        if (isClosedAtClient) {
            return;
        }
        isClosedAtClient = true;
        client.removeOutbound(target.getAddress());
        RpcException.Kind kind = server == null ? RpcException.Kind.NOT_SENT : RpcException.Kind.CONNECTION_LOST;
        for (CompletableFuture<?> future : List.copyOf(pendingCalls.values())) {
            future.completeExceptionally(new RpcException(kind, "Connection to " + target.getAddress() + " closed"));
        }
        client.notifyOutboundClosed(target.getAddress());
    }
}
