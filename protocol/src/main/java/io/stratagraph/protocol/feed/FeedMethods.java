package io.stratagraph.protocol.feed;

import io.stratagraph.model.Version;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls with which a partition's leader serves its feed log, from feature version 4. They keep no state for a reader. */
public final class FeedMethods {
    /** Fails as {@code INVALID_REQUEST} if the log is off, or may lack a record after the cursor. */
    public static final RpcMethod<PullRequest, PullResponse> PULL = RpcMethod.of(
                    100, "feed.pull", PullRequest.class, PullResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(request -> request.read().partition());

    /** Responds once the partition has logged the schema of the request, whether its log is on or off. */
    public static final RpcMethod<BoundsRequest, BoundsResponse> GET_BOUNDS = RpcMethod.of(
                    101, "feed.getBounds", BoundsRequest.class, BoundsResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(request -> request.read().partition());

    /** Served by the metadata leader, from feature version 5. */
    public static final RpcMethod<HistoryRequest, CommitHistory> GET_HISTORY = RpcMethod.of(
                    160, "feed.getHistory", HistoryRequest.class, CommitHistory.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Like {@link #PULL}, for a partition that a recovery repairs. It needs no lease, since no client writes. From feature version 5. */
    public static final RpcMethod<RepairPullRequest, RepairPullResponse> PULL_FOR_REPAIR = RpcMethod.of(
                    140, "feed.pullForRepair", RepairPullRequest.class, RepairPullResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(RepairPullRequest::partition);

    private FeedMethods() {}

    /** Asks for the records after both {@code cursor} and the start of the log, through {@code last}. */
    public record RepairPullRequest(int partition, FeedCursor cursor, Version last, int maxByteCount) {}

    /** The log may lack records through {@code start}. */
    public record RepairPullResponse(Version start, PullResponse page) {}

    /** Asks for the history of a range of timestamps, whose last one must have been issued. */
    public record HistoryRequest(long firstTimestamp, long lastTimestamp, boolean includesSchemas) {}

    /**
     * Makes a call a read at the issued {@code timestamp}: the leader needs its lease, and later prepares commit above it.
     *
     * @param schemaVersion the leader waits until it has applied this version
     * @param includesSource whether the caller also reads the retired partition that this one was split from
     * @param includesTargets whether the caller also reads the partitions that this one was split into
     */
    public record Read(
            int partition,
            long epoch,
            long schemaVersion,
            long timestamp,
            boolean includesSource,
            boolean includesTargets) {
        public Read(int partition, long epoch, long schemaVersion, long timestamp) {
            this(partition, epoch, schemaVersion, timestamp, false, false);
        }
    }

    /**
     * Asks for the records that follow {@code cursor}.
     *
     * @param maxByteCount limits the records. Only one whose version directly follows the cursor's may exceed it, so a reader gets a
     *     large transaction alone, with its second pull
     */
    public record PullRequest(Read read, FeedCursor cursor, int maxByteCount) {}

    /**
     * The response to a {@link PullRequest}, unless it has a {@code redirect}.
     *
     * @param records in version order, all that the partition will ever have after the cursor and through {@code resolved}
     * @param resolved at most the read's timestamp. It is below the cursor while a transaction that old is pending
     */
    public record PullResponse(
            List<FeedRecord> records,
            Version resolved,
            @Nullable Redirect redirect) {
        public static PullResponse ofRedirect(@Nullable String leaderHint) {
            return new PullResponse(List.of(), Version.ZERO, new Redirect(leaderHint));
        }
    }

    /** Asks for the {@link BoundsResponse} at the wall time {@code epochMillis}. */
    public record BoundsRequest(Read read, long epochMillis) {}

    /**
     * The response to a {@link BoundsRequest}, unless it has a {@code redirect}.
     *
     * @param start the lowest cursor that a pull accepts
     * @param beforeTime at least {@code start}, and applied before the requested time. Null if the log lacks commits after that time
     * @param maxRetentionSeconds the leader's erasure period
     */
    public record BoundsResponse(
            Version start,
            @Nullable Version beforeTime,
            long maxRetentionSeconds,
            @Nullable Redirect redirect) {
        public static BoundsResponse ofRedirect(@Nullable String leaderHint) {
            return new BoundsResponse(Version.ZERO, null, 0, new Redirect(leaderHint));
        }
    }
}
