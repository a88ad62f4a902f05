package io.stratagraph.raft.host;

import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.StateMachine.SnapshotSink;
import io.stratagraph.raft.core.Replica;
import io.stratagraph.raft.host.RaftMethods.SnapshotChunk;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one replica's state machine with the chunks of the newest accepted transfer, each once and in order. The log
 * changes only after the state machine has made the snapshot durable.
 */
final class SnapshotReceiver {
    private static final CompletableFuture<Boolean> REFUSED = CompletableFuture.completedFuture(false);

    private record Transfer(SnapshotOffer offer, SnapshotSink sink) {}

    private final Replica replica;
    private final StateMachine stateMachine;
    private @Nullable Transfer transfer;
    private int nextChunkIndex;
    private CompletableFuture<Boolean> lastWrite = REFUSED;
    private boolean isClosed;

    SnapshotReceiver(Replica replica, StateMachine stateMachine) {
        this.replica = replica;
        this.stateMachine = stateMachine;
    }

    /** Returns whether the offer is accepted. {@code beforeInstall} runs before the state is discarded. */
    boolean onOffer(SnapshotOffer offer, Runnable beforeInstall) {
        if (transfer != null && transfer.offer().transferId() == offer.transferId()) {
            return true;
        }
        if (!lastWrite.isDone()
                || !replica.beginSnapshot(offer.leaderName(), offer.term(), offer.leaderIncarnation(), offer.base())) {
            return false;
        }
        beforeInstall.run();
        transfer = new Transfer(offer, stateMachine.installSnapshot(offer.base().getIndex()));
        nextChunkIndex = 0;
        return true;
    }

    CompletableFuture<Boolean> onChunk(SnapshotChunk chunk) {
        Transfer current = transfer;
        if (current == null || current.offer().transferId() != chunk.transferId()) {
            return REFUSED;
        }
        if (chunk.chunkIndex() == nextChunkIndex - 1) {
            return lastWrite;
        }
        if (chunk.chunkIndex() != nextChunkIndex || !lastWrite.isDone()) {
            return REFUSED;
        }
        nextChunkIndex++;
        CompletableFuture<Void> written = chunk.data().length > 0
                ? current.sink().writeChunk(chunk.data())
                : current.sink().finish().thenRun(() -> {
                    if (!isClosed) {
                        replica.finishSnapshot(current.offer().base());
                    }
                });
        lastWrite = written.thenApply(ignored -> true);
        return lastWrite;
    }

    /** Abandons the current transfer, and completes when the state machine is durably empty. */
    CompletableFuture<Boolean> installEmptyState() {
        transfer = null;
        lastWrite = lastWrite.thenCompose(_ ->
                isClosed ? REFUSED : stateMachine.installSnapshot(0).finish().thenApply(_ -> true));
        return lastWrite;
    }

    void close() {
        isClosed = true;
    }
}
