package io.stratagraph.raft.host;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.StateMachine.SnapshotSink;
import io.stratagraph.raft.core.Replica;
import io.stratagraph.raft.host.RaftMethods.SnapshotFragment;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one replica's state machine with the chunks of the newest accepted transfer, each once and in order. The log
 * changes only after the state machine has made the snapshot durable.
 */
final class SnapshotReceiver {
    private static final CompletableFuture<Boolean> REFUSED = CompletableFuture.completedFuture(false);

    private record Transfer(SnapshotOffer offer, SnapshotSink sink, ByteWriter partialChunk) {}

    private final Replica replica;
    private final StateMachine stateMachine;
    private @Nullable Transfer transfer;
    private long nextFragmentIndex;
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
        transfer = new Transfer(offer, stateMachine.installSnapshot(offer.base().getIndex()), new ByteWriter());
        nextFragmentIndex = 0;
        return true;
    }

    CompletableFuture<Boolean> onFragment(SnapshotFragment fragment) {
        Transfer current = transfer;
        if (current == null || current.offer().transferId() != fragment.transferId()) {
            return REFUSED;
        }
        if (fragment.fragmentIndex() == nextFragmentIndex - 1) {
            return lastWrite;
        }
        if (fragment.fragmentIndex() != nextFragmentIndex || !lastWrite.isDone()) {
            return REFUSED;
        }
        nextFragmentIndex++;
        current.partialChunk().writeRaw(fragment.data());
        if (!fragment.endsChunk()) {
            lastWrite = CompletableFuture.completedFuture(true);
            return lastWrite;
        }
        byte[] chunk = current.partialChunk().toByteArray();
        transfer = new Transfer(current.offer(), current.sink(), new ByteWriter());
        CompletableFuture<Void> written = chunk.length > 0
                ? current.sink().writeChunk(chunk)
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
