package io.stratagraph.protocol.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls of the commit protocol that storage nodes serve. All are idempotent. */
public final class TransactionMethods {
    /** Validates, locks and replicates a prepare record, or replicates an abort record. */
    public static final RpcMethod<PrepareRequest, PrepareResponse> PREPARE = RpcMethod.of(
                    41, "transaction.prepare", PrepareRequest.class, PrepareResponse.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(PrepareRequest::partition);

    /** One-way. Delivers a decision; a participant that misses it runs recovery. */
    public static final RpcMethod<ResolveRequest, Void> RESOLVE = RpcMethod.of(
                    42, "transaction.resolve", ResolveRequest.class, Void.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(ResolveRequest::partition);

    /** Like {@link #RESOLVE}, and responds with the intent records once the commit is applied. */
    public static final RpcMethod<ResolveRequest, TransactionStatus> RESOLVE_WITH_INTENTS = RpcMethod.of(
                    43, "transaction.resolveWithIntents", ResolveRequest.class, TransactionStatus.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(ResolveRequest::partition);

    /** Returns the status. A participant with no record first replicates an abort record. */
    public static final RpcMethod<FenceRequest, TransactionStatus> FENCE = RpcMethod.of(
                    44, "transaction.fence", FenceRequest.class, TransactionStatus.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(FenceRequest::partition);

    /**
     * Takes a partition id. Any replica responds with a timestamp below which the partition has durably resolved every
     * attempt and prepares no more; a node without a replica responds with 0.
     */
    public static final RpcMethod<Integer, Long> GET_RESOLVED_TIMESTAMP = RpcMethod.of(
                    45, "transaction.getResolvedTimestamp", Integer.class, Long.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(partition -> partition);

    /** Responds when the lock is granted, in arrival order. The caller goes on without it after any failure. */
    public static final RpcMethod<AdvisoryLock, Void> ACQUIRE_ADVISORY_LOCK = RpcMethod.of(
                    46, "transaction.acquireAdvisoryLock", AdvisoryLock.class, Void.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(AdvisoryLock::partition);

    /** One-way. Releases the lock, or withdraws the request for it. */
    public static final RpcMethod<AdvisoryLock, Void> RELEASE_ADVISORY_LOCK = RpcMethod.of(
                    47, "transaction.releaseAdvisoryLock", AdvisoryLock.class, Void.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(AdvisoryLock::partition);

    /** Replicates the commit at a witness, unless that has been fenced. From feature version 4. */
    public static final RpcMethod<ConfirmRequest, TransactionStatus> CONFIRM = RpcMethod.of(
                    105, "transaction.confirm", ConfirmRequest.class, TransactionStatus.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(ConfirmRequest::partition);

    private TransactionMethods() {}

    /** One request, with a random {@code holderId}, for the lock that orders the writers of a contended vertex. */
    public record AdvisoryLock(int partition, ElementId vertex, long holderId) {
        /** A lock expires no earlier than this after its grant. */
        public static final long MIN_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    }

    /**
     * The prepare of one participant.
     *
     * @param maxWaitMillis how long the leader may wait for locks and memory before it votes
     * @param returnsIntents applies to a transaction with a single participant, which this request commits
     */
    public record PrepareRequest(
            int partition, long epoch, PrepareRecord record, int maxWaitMillis, boolean returnsIntents) {
        public static final Codec<PrepareRequest> CODEC = Codec.of(
                (writer, request) -> {
                    writer.writeVarInt(request.partition);
                    writer.writeLong(request.epoch);
                    PrepareRecord.CODEC.encode(writer, request.record);
                    writer.writeVarInt(request.maxWaitMillis);
                    writer.writeBoolean(request.returnsIntents);
                },
                reader -> new PrepareRequest(
                        reader.readVarInt(),
                        reader.readLong(),
                        PrepareRecord.CODEC.decode(reader),
                        reader.readVarInt(),
                        reader.readBoolean()));
    }

    /** A participant's vote, and how long commits currently wait for its loop. */
    public record PrepareResponse(TransactionStatus status, long queueDelayMillis) {
        public PartitionRouter.@Nullable Redirect toRedirect() {
            return status.toRedirect();
        }
    }

    /** A final decision for a participant that has reported a prepare record. */
    public record ResolveRequest(int partition, long transactionId, long commitTimestamp) {
        /** The {@code commitTimestamp} of an aborted transaction. */
        public static final long ABORTED = 0;

        public static final Codec<ResolveRequest> CODEC = Codec.of(
                (writer, request) -> {
                    writer.writeVarInt(request.partition);
                    writer.writeLong(request.transactionId);
                    writer.writeLong(request.commitTimestamp);
                },
                reader -> new ResolveRequest(reader.readVarInt(), reader.readLong(), reader.readLong()));
    }

    /** Names the participant and the attempt for {@link #FENCE}. */
    public record FenceRequest(int partition, TransactionKey key) {}

    /**
     * Commits a transaction whose other participants all have a prepare record.
     *
     * @param commitTimestamp the highest of their votes
     * @param participants as in their records, so with {@code partition}
     */
    public record ConfirmRequest(
            int partition, long epoch, TransactionKey key, long commitTimestamp, List<Integer> participants) {}
}
