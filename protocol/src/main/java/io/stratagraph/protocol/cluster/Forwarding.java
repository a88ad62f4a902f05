package io.stratagraph.protocol.cluster;

import io.micrometer.core.instrument.Counter;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.protocol.cluster.RoutingMethods.ForwardRequest;
import io.stratagraph.protocol.cluster.RoutingMethods.ForwardResponse;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.RequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of {@link RoutingMethods#FORWARD}. A <b>relay</b> is the storage node in between. It keeps no state and does not
 * decode the request, so the target and the caller see only a longer network path.
 */
public final class Forwarding {
    private static final Codec<byte[]> RAW_CODEC =
            Codec.of(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));

    private Forwarding() {}

    /** Makes the loop of {@code runtime} a relay. */
    public static void registerHandler(NodeRuntime runtime, ClusterView view) {
        Counter forwardedCalls = Counter.builder("stratagraph.storage.forwarded.calls")
                .description("Requests passed on to a storage node that their sender cannot reach")
                .register(runtime.getMeterRegistry());
        runtime.getRpc().register(RoutingMethods.FORWARD, (peer, request) -> {
            forwardedCalls.increment();
            return forwardRequest(runtime, view.findAddress(request.targetName()), peer.getContext(), request);
        });
    }

    /** Like {@link Rpc#call} to the node {@code targetName}, through the relay at {@code relayAddress}. */
    static <Q, R> CompletableFuture<R> call(
            Rpc rpc,
            NodeAddress relayAddress,
            String targetName,
            RpcMethod<Q, R> method,
            Q request,
            long timeoutNanos) {
        return rpc.call(
                        relayAddress,
                        RoutingMethods.FORWARD.withWorkClass(method.workClass()),
                        wrapRequest(targetName, method, request, false),
                        timeoutNanos)
                .thenApply(response -> {
                    if (response.payload() == null) {
                        throw new RpcException(
                                RpcException.Kind.CONNECTION_LOST,
                                "Node=%s did not respond to method=%s through relay=%s"
                                        .formatted(targetName, method, relayAddress));
                    }
                    return method.responseCodec().fromBytes(response.payload());
                });
    }

    /** Like {@link Rpc#send} to the node {@code targetName}, through the relay at {@code relayAddress}. */
    static <Q> void send(Rpc rpc, NodeAddress relayAddress, String targetName, RpcMethod<Q, ?> method, Q request) {
        rpc.send(
                relayAddress,
                RoutingMethods.FORWARD.withWorkClass(method.workClass()),
                wrapRequest(targetName, method, request, true));
    }

    private static <Q> ForwardRequest wrapRequest(
            String targetName, RpcMethod<Q, ?> method, Q request, boolean isOneWay) {
        return new ForwardRequest(
                targetName,
                method.partitionOf().applyAsInt(request),
                method.id(),
                isOneWay,
                method.requestCodec().toBytes(request));
    }

    private static CompletableFuture<ForwardResponse> forwardRequest(
            NodeRuntime runtime, @Nullable NodeAddress target, RequestContext context, ForwardRequest request) {
        if (target == null) {
            return CompletableFuture.completedFuture(new ForwardResponse(null));
        }
        RpcMethod<byte[], byte[]> method = new RpcMethod<>(
                request.methodId(),
                "forwarded",
                RAW_CODEC,
                RAW_CODEC,
                context.getWorkClass(),
                _ -> request.partition());
        if (request.isOneWay()) {
            runtime.getRpc().send(target, method, request.payload());
            return CompletableFuture.completedFuture(new ForwardResponse(null));
        }
        CompletableFuture<byte[]> call = runtime.getRpc()
                .call(
                        target,
                        method,
                        request.payload(),
                        context.getDeadlineNanos() - runtime.getLoop().getNanos());
        return call.handle((payload, error) -> {
            if (error != null && !ReplicaMonitor.isLinkFailure(Futures.unwrap(error))) {
                throw new CompletionException(Futures.unwrap(error));
            }
            return new ForwardResponse(payload);
        });
    }
}
