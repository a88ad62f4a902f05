package io.stratagraph.protocol.cluster;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcHandler;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.runtime.work.WorkClass;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Both ends of the destructive requests between nodes, which must not run after their command has ended. The sender obtains a lease
 * from the receiver, checks that the command still runs, and sends the request with the lease. A lease is a reading of the receiver's
 * monotonic clock, so it needs neither synchronized clocks nor a metadata leader. One instance belongs to one event loop.
 */
public final class RequestLeases {
    public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Takes the partition that selects the loop of the request. */
    public static final RpcMethod<Integer, Lease> GET_LEASE = RpcMethod.of(130, "lease.get", Integer.class, Lease.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(partition -> partition);

    /** Runs a request unless its lease has expired, and returns the encoded response. */
    public static final RpcMethod<LeasedRequest, byte[]> CALL = RpcMethod.of(
                    131, "lease.call", LeasedRequest.class, byte[].class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(LeasedRequest::partition);

    /** {@code issuerId} identifies the loop of one process, and {@code issueNanos} is a reading of its clock. */
    public record Lease(long issuerId, long issueNanos) {}

    /** An encoded request of the method with {@code methodId}. */
    public record LeasedRequest(Lease lease, int partition, int methodId, byte[] payload) {}

    /** Calls one node, directly or through a relay. */
    public interface Channel {
        <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request);

        static Channel createDirect(Rpc rpc, NodeAddress address, long timeoutNanos) {
            return new Channel() {
                @Override
                public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
                    return rpc.call(address, method, request, timeoutNanos);
                }
            };
        }
    }

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final Supplier<ClusterMap> mapSupplier;
    private final Map<Integer, RpcHandler<byte[], byte[]>> handlers = new HashMap<>();

    /** 0 until the first lease is issued. */
    private long issuerId;

    RequestLeases(NodeRuntime runtime, Supplier<ClusterMap> mapSupplier) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.mapSupplier = mapSupplier;
    }

    /** Sets the handler of a destructive {@code method}. It also serves release 0.4.0, which calls the method without a lease. */
    public <Q, R> void registerHandler(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        if (handlers.isEmpty()) {
            runtime.getRpc().register(GET_LEASE, (_, _) -> CompletableFuture.completedFuture(issueLease()));
            runtime.getRpc().register(CALL, this::handleRequest);
        }
        runtime.getRpc().register(method, handler);
        handlers.put(
                method.id(),
                (peer, payload) -> handler.handle(peer, method.requestCodec().fromBytes(payload))
                        .thenApply(method.responseCodec()::toBytes));
    }

    /**
     * Calls a destructive {@code method}. Its handler starts within {@link #DURATION_NANOS} after {@code cancellationCheck}, which may
     * throw, has passed, and not after the result has completed.
     */
    public <Q, R> CompletableFuture<R> callWithLease(
            Channel channel, RpcMethod<Q, R> method, Q request, Runnable cancellationCheck) {
        int partition = method.partitionOf().applyAsInt(request);
        return channel.call(GET_LEASE, partition)
                .handle((lease, error) -> {
                    if (error != null) {
                        return requireEarlierRelease(channel, error)
                                .thenRun(cancellationCheck)
                                .thenCompose(_ -> channel.call(method, request));
                    }
                    cancellationCheck.run();
                    byte[] payload = method.requestCodec().toBytes(request);
                    return sendRequest(channel, new LeasedRequest(lease, partition, method.id(), payload))
                            .thenApply(method.responseCodec()::fromBytes);
                })
                .thenCompose(response -> response);
    }

    /** A request without a response may still arrive, so that failure is reported only once the lease has expired. */
    private CompletableFuture<byte[]> sendRequest(Channel channel, LeasedRequest request) {
        long expiryNanos = loop.getNanos() + DURATION_NANOS;
        return channel.call(CALL, request)
                .exceptionallyCompose(error -> Futures.unwrap(error) instanceof RpcException failure
                                && failure.getKind() != RpcException.Kind.NOT_SENT
                        ? loop.delay(Math.max(0, expiryNanos - loop.getNanos()))
                                .thenCompose(_ -> CompletableFuture.failedFuture(error))
                        : CompletableFuture.failedFuture(error));
    }

    /** Fails with {@code leaseError}, unless its cause may be a receiver of release 0.4.0, which issues no leases. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<Void> requireEarlierRelease(Channel channel, Throwable leaseError) {
        ClusterMap map = mapSupplier.get();
        if (!(Futures.unwrap(leaseError) instanceof RpcException failure)
                || failure.getKind() == RpcException.Kind.TIMEOUT) {
            return CompletableFuture.failedFuture(leaseError);
        }
        CompletableFuture<Integer> version = map.isPlaced()
                ? CompletableFuture.completedFuture(map.featureVersion().getNumber())
                : channel.call(MetadataProtocol.GET_FEATURE_VERSION, null);
        return version.thenCompose(
                number -> number > 0 && FeatureVersion.fromNumber(number).hasRequestLeases()
                        ? CompletableFuture.failedFuture(leaseError)
                        : CompletableFuture.completedFuture(null));
    }

    private Lease issueLease() {
        if (issuerId == 0) {
            issuerId = loop.getRandom().nextLong() | 1;
        }
        return new Lease(issuerId, loop.getNanos());
    }

    private CompletableFuture<byte[]> handleRequest(RpcPeer peer, LeasedRequest request) {
        RpcHandler<byte[], byte[]> handler = handlers.get(request.methodId());
        if (handler == null) {
            throw StratagraphException.retryable(
                    "The node does not serve methodId=%d yet".formatted(request.methodId()));
        }
        if (request.lease().issuerId() != issuerId
                || loop.getNanos() - request.lease().issueNanos() >= DURATION_NANOS) {
            throw StratagraphException.retryable(
                    "The request with methodId=%d did not run: it took over leaseMillis=%d between nodes, or its receiver has restarted"
                            .formatted(request.methodId(), TimeUnit.NANOSECONDS.toMillis(DURATION_NANOS)));
        }
        return handler.handle(peer, request.payload());
    }
}
