package io.stratagraph.raft.host;

import io.stratagraph.raft.StateMachine.SnapshotSource;
import io.stratagraph.raft.core.RepairPacer;
import io.stratagraph.raft.host.RaftMethods.SnapshotFragment;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams one snapshot to one follower, in fragments whose size suits the link. The next chunk is read while the last one
 * is sent. Requests are idempotent and are repeated for as long as the snapshot is needed, so after an interruption the
 * transfer continues where it stopped.
 */
final class SnapshotSender {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final Rpc rpc;
    private final Supplier<@Nullable NodeAddress> receiverAddress;
    private final SnapshotOffer offer;
    private final SnapshotSource source;
    private final RepairPacer pacer = new RepairPacer();
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private long nextFragmentIndex;

    /** {@code receiverAddress} returns null once the snapshot is no longer needed. */
    SnapshotSender(
            NodeRuntime runtime,
            Supplier<@Nullable NodeAddress> receiverAddress,
            SnapshotOffer offer,
            SnapshotSource source) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.receiverAddress = receiverAddress;
        this.offer = offer;
        this.source = source;
    }

    /** Completes with whether the follower installed the snapshot, or fails if the source does while it is needed. Closes the source. */
    CompletableFuture<Boolean> send() {
        sendChunkAfter(call(RaftMethods.OFFER_SNAPSHOT, offer));
        return result.whenComplete((isInstalled, error) -> source.close());
    }

    private void sendChunkAfter(CompletableFuture<Boolean> previous) {
        source.readChunk()
                .thenAcceptBoth(previous, (chunk, isAccepted) -> {
                    if (!isAccepted) {
                        result.complete(false);
                    } else if (chunk.length == 0) {
                        sendFragments(chunk, 0).thenAccept(result::complete);
                    } else {
                        sendChunkAfter(sendFragments(chunk, 0));
                    }
                })
                .whenComplete((ignored, error) -> {
                    if (error != null && receiverAddress.get() == null) {
                        // The removal of the leader's replica cancels a source that waits for its write-back.
                        result.complete(false);
                    } else if (error != null) {
                        result.completeExceptionally(error);
                    }
                });
    }

    private CompletableFuture<Boolean> sendFragments(byte[] chunk, int offset) {
        int end = Math.min(chunk.length, offset + pacer.getMessageBytes());
        SnapshotFragment fragment = new SnapshotFragment(
                offer.groupId(),
                offer.transferId(),
                nextFragmentIndex++,
                Arrays.copyOfRange(chunk, offset, end),
                end == chunk.length);
        long startNanos = loop.getNanos();
        return call(RaftMethods.WRITE_SNAPSHOT, fragment).thenCompose(isAccepted -> {
            pacer.recordRoundTrip(end - offset, loop.getNanos() - startNanos);
            return isAccepted && !fragment.endsChunk()
                    ? sendFragments(chunk, end)
                    : CompletableFuture.completedFuture(isAccepted);
        });
    }

    private <Q> CompletableFuture<Boolean> call(RpcMethod<Q, Boolean> method, Q request) {
        NodeAddress address = receiverAddress.get();
        if (address == null) {
            return loop.delay(0).thenApply(_ -> false);
        }
        return rpc.call(address, method, request, TIMEOUT_NANOS)
                .exceptionallyCompose(_ -> loop.delay(RETRY_DELAY_NANOS).thenCompose(_ -> call(method, request)));
    }
}
