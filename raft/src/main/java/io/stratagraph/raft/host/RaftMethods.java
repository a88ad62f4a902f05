package io.stratagraph.raft.host;

import io.stratagraph.raft.core.LogBase;
import io.stratagraph.raft.core.Message;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;

/** The wire protocol between Raft hosts. */
final class RaftMethods {
    static final RpcMethod<Envelope, Void> DELIVER = RpcMethod.of(1, "raft.deliver", Envelope.class, Void.class)
            .withWorkClass(WorkClass.CONSENSUS)
            .withPartition(envelope -> envelope.message().groupId());

    /** Returns whether the receiver wants the snapshot. */
    static final RpcMethod<SnapshotOffer, Boolean> OFFER_SNAPSHOT = RpcMethod.of(
                    2, "raft.offerSnapshot", SnapshotOffer.class, Boolean.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(SnapshotOffer::groupId);

    /** Returns whether the fragment was accepted; false ends the transfer. */
    static final RpcMethod<SnapshotFragment, Boolean> WRITE_SNAPSHOT = RpcMethod.of(
                    3, "raft.writeSnapshot", SnapshotFragment.class, Boolean.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(SnapshotFragment::groupId);

    /**
     * One message. Groups share no envelope, because the receiver may run them on different loops.
     *
     * @param receiver guards against another node that now has the receiver's address
     * @param senderAddress lets a node with an empty disk respond to a leader that it has never heard of
     * @param stallTicks the sender's {@link StallMonitor#getStallTicks}
     * @param featureVersion bounds the formats of the entries; see {@link io.stratagraph.runtime.FormatGate}
     */
    record Envelope(
            String sender,
            String receiver,
            NodeAddress senderAddress,
            int stallTicks,
            int featureVersion,
            Message message) {}

    /** {@code featureVersion} bounds the formats in the snapshot. The receiver checks it before it deletes its state. */
    record SnapshotOffer(
            int groupId,
            long transferId,
            String leaderName,
            long term,
            long leaderIncarnation,
            int featureVersion,
            LogBase base) {}

    /**
     * A part of a chunk of the state machine's snapshot. An empty chunk completes the snapshot.
     *
     * @param fragmentIndex counts from 0 over the whole transfer
     */
    record SnapshotFragment(int groupId, long transferId, long fragmentIndex, byte[] data, boolean endsChunk) {}

    private RaftMethods() {}
}
