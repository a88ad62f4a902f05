package io.stratagraph.simulation;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.RpcPeer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A connection from one process to an address. The first request that arrives binds it to the process running there.
 *
 * <p>Invariant: a call fails as {@code NOT_SENT} only if the connection was refused before it was bound, and a refused
 * connection delivers nothing.
 */
final class SimulatedConnection implements RpcPeer {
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
    private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();
    private @Nullable SimulatedRpc server;
    private @Nullable Pipe responses;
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

    @Override
    public long getConnectionId() {
        return connectionId;
    }

    @Override
    public boolean isOpen() {
        return !isClosedAtServer;
    }

    <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        CompletableFuture<R> future = new CompletableFuture<>();
        send(method, request, future);
        long callId = nextCallId++;
        pendingCalls.put(callId, future);
        Cancellable timer = client.getLoop()
                .schedule(
                        timeoutNanos,
                        () -> future.completeExceptionally(
                                RpcException.createTimeout(method, target.getAddress(), timeoutNanos)));
        future.whenComplete((response, error) -> {
            timer.cancel();
            pendingCalls.remove(callId);
        });
        return future;
    }

    <Q, R> void send(RpcMethod<Q, R> method, Q request, @Nullable CompletableFuture<R> future) {
        byte[] payload = method.requestCodec().toBytes(request);
        Runnable delivery = () -> receiveRequest(method, payload, future);
        requests.addMessage(new SimulatedMessage(client.getNode(), target, method, true, payload, payload, delivery));
    }

    /** Closes both ends; each end learns of it unless its link is blocked. */
    void reset() {
        isRefused |= server == null;
        resetClient();
        resetServer();
    }

    private <R> void receiveRequest(RpcMethod<?, R> method, byte[] payload, @Nullable CompletableFuture<R> future) {
        if (server == null && !isRefused) {
            bindEndpoint();
        }
        SimulatedRpc bound = server;
        if (bound == null || bound.getLoop().isStopped() || isClosedAtServer) {
            if (target.isPoweredOn()) {
                isRefused |= bound == null;
                resetClient();
            }
            return;
        }
        bound.getLoop().execute(() -> {
            CompletableFuture<R> result = bound.invokeHandler(this, method, payload);
            if (future != null && result != null) {
                result.whenComplete((response, error) -> sendResponse(bound, method, payload, future, response, error));
            } else if (future != null) {
                sendResponse(bound, method, payload, future, null, RpcException.createNoHandler(method.id()));
            }
        });
    }

    private void bindEndpoint() {
        SimulatedRuntime process = target.getProcess();
        if (process != null && completeHandshake(process.getRpc().getMembership())) {
            server = process.getRpc();
            responses = new Pipe(server);
            connectionId = server.accept(this);
        }
    }

    private boolean completeHandshake(ClusterMembership serverMembership) {
        ClusterMembership clientMembership = client.getMembership();
        boolean isServerAdmitted = clientMembership.admitPeer(target.getAddress(), serverMembership.getClusterId());
        return serverMembership.admitPeer(null, clientMembership.getClusterId()) && isServerAdmitted;
    }

    private <R> void sendResponse(
            SimulatedRpc sender,
            RpcMethod<?, R> method,
            byte[] requestPayload,
            CompletableFuture<R> future,
            @Nullable R response,
            @Nullable Throwable error) {
        if (isClosedAtServer) {
            return;
        }
        byte[] payload = error == null ? sender.encodeResponse(method, response) : null;
        Runnable completion = payload != null
                ? () -> future.complete(method.responseCodec().fromBytes(payload))
                : () -> future.completeExceptionally(copyError(error));
        Runnable delivery = () -> {
            if (!client.getLoop().isStopped()) {
                client.getLoop().execute(completion);
            } else if (client.getNode().isPoweredOn()) {
                resetServer();
            }
        };
        Objects.requireNonNull(responses)
                .addMessage(new SimulatedMessage(
                        target, client.getNode(), method, false, requestPayload, payload, delivery));
    }

    /** Keeps only what the wire format carries: the code and the message, but not the subclass. */
    private static RuntimeException copyError(@Nullable Throwable error) {
        if (error != null && Futures.unwrap(error) instanceof StratagraphException expected) {
            return new StratagraphException(expected.getCode(), expected.getDetail());
        }
        // A handler's own RpcException is always wrapped, so a bare one comes from this class.
        return error instanceof RpcException noHandler
                ? noHandler
                : new RpcException(RpcException.Kind.REMOTE_FAILURE, String.valueOf(error));
    }

    private void resetClient() {
        network.transmitReset(target, client.getNode(), () -> client.getLoop().execute(this::closeAtClient));
    }

    private void resetServer() {
        SimulatedRpc bound = server;
        if (bound != null) {
            network.transmitReset(
                    client.getNode(),
                    target,
                    () -> bound.getLoop().execute(() -> {
                        if (!isClosedAtServer) {
                            isClosedAtServer = true;
                            bound.onInboundClosed(this);
                        }
                    }));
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
