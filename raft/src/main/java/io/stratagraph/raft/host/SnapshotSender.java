package io.stratagraph.raft.host;

import io.stratagraph.raft.StateMachine.SnapshotSource;
import io.stratagraph.raft.host.RaftMethods.SnapshotChunk;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Streams one snapshot to one follower, one chunk at a time; the next chunk is read while the last one is written. */
final class SnapshotSender {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Requests are idempotent, so a chunk that takes long to write or to flush is simply asked about again. */
    private static final int MAX_ATTEMPTS = 30;

    private final Rpc rpc;
    private final NodeAddress address;
    private final SnapshotOffer offer;
    private final SnapshotSource source;
    private final BooleanSupplier isStillNeeded;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    SnapshotSender(
            Rpc rpc, NodeAddress address, SnapshotOffer offer, SnapshotSource source, BooleanSupplier isStillNeeded) {
        this.rpc = rpc;
        this.address = address;
        this.offer = offer;
        this.source = source;
        this.isStillNeeded = isStillNeeded;
    }

    /** Completes with whether the follower installed the snapshot, or fails if the source does. Closes the source. */
    CompletableFuture<Boolean> send() {
        sendChunkAfter(call(RaftMethods.OFFER_SNAPSHOT, offer, 1), 0);
        return result.whenComplete((isInstalled, error) -> source.close());
    }

    private void sendChunkAfter(CompletableFuture<Boolean> previous, int chunkIndex) {
        source.readChunk()
                .thenAcceptBoth(previous, (data, isAccepted) -> {
                    if (!isAccepted || !isStillNeeded.getAsBoolean()) {
                        result.complete(false);
                        return;
                    }
                    SnapshotChunk chunk = new SnapshotChunk(offer.groupId(), offer.transferId(), chunkIndex, data);
                    CompletableFuture<Boolean> written = call(RaftMethods.WRITE_SNAPSHOT, chunk, 1);
                    if (data.length == 0) {
                        written.thenAccept(result::complete);
                    } else {
                        sendChunkAfter(written, chunkIndex + 1);
                    }
                })
                .whenComplete((ignored, error) -> {
                    if (error != null) {
                        result.completeExceptionally(error);
                    }
                });
    }

    private <Q> CompletableFuture<Boolean> call(RpcMethod<Q, Boolean> method, Q request, int attempt) {
        return rpc.call(address, method, request, TIMEOUT_NANOS)
                .exceptionallyCompose(error -> attempt < MAX_ATTEMPTS && isStillNeeded.getAsBoolean()
                        ? call(method, request, attempt + 1)
                        : CompletableFuture.completedFuture(false));
    }
}
