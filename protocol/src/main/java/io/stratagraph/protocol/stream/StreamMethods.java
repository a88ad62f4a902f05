package io.stratagraph.protocol.stream;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The call with which a front server follows the change streams of all partitions that one node leads, from feature version 4. */
public final class StreamMethods {
    /** Counts as a read of each partition at the request's timestamp, and never waits. */
    public static final RpcMethod<SyncRequest, SyncResponse> SYNC = RpcMethod.of(
                    108, "stream.sync", SyncRequest.class, SyncResponse.class)
            .withWorkClass(WorkClass.COMMIT);

    /** The stream id of a reader that has none yet. */
    public static final long NO_STREAM = 0;

    private StreamMethods() {}

    /**
     * Asks for the events after {@code cursors}.
     *
     * @param readerId is random, and distinguishes the processes that follow a stream
     * @param sequenceNumber increases with each request of the reader
     */
    public record SyncRequest(long readerId, long sequenceNumber, long epoch, long timestamp, List<Cursor> cursors) {}

    /**
     * How far a reader has applied one stream.
     *
     * @param position an offset in the leader's log, between two events
     * @param isPipelined whether earlier calls are open, so that the events which they return need not be repeated
     * @param nameCount the size of the last {@link Events#names}
     * @param interest applies before the response is selected, unless the leader has applied that of a later request
     * @param resumePoint is set if the partition may have a new leader
     */
    public record Cursor(
            int partition,
            SlotRange slots,
            long streamId,
            long position,
            boolean isPipelined,
            int nameCount,
            @Nullable InterestUpdate interest,
            @Nullable ResumePoint resumePoint) {}

    /** Asks for {@link MissedWrites} if the stream restarts. The reader knows every write of interest through {@code closedTimestamp}. */
    public record ResumePoint(long closedTimestamp, List<PropertyFilter> tests) {}

    /**
     * The writes that commit above a {@link ResumePoint}, and were locked before the new stream starts. That stream has every key, until
     * the next {@link InterestUpdate}.
     *
     * @param tags the {@link InterestSet#computeTag} of each row and direction that they change, as fixed ints
     * @param passingIdHashes includes each vertex that they let pass a test in a snapshot from {@code timestamp} on
     */
    public record MissedWrites(byte[] tags, long[] passingIdHashes, long timestamp) {}

    /**
     * Changes which events a reader receives.
     *
     * @param indexBits the logarithm of the size of its {@link InterestSet}
     * @param words the new values of some words, by {@link InterestSet#writeWord}
     * @param tests the reader also receives every write of a value that passes one of these, without its outcome
     */
    public record InterestUpdate(int indexBits, byte[] words, List<PropertyFilter> tests) {}

    /** Has one result for each cursor, in their order. */
    public record SyncResponse(List<Result> results) {}

    /** What a node knows about one partition. */
    public sealed interface Result permits Events, NotLeader {}

    /** The node does not lead the partition with the requested epoch and slots. */
    public record NotLeader(@Nullable String leaderHint) implements Result {}

    /**
     * The events of interest from {@code startPosition} to the current {@code endPosition}.
     *
     * @param streamId names the leader's log and its state for this reader
     * @param isRestart whether the cursor cannot be continued. The reader must then discard what it derived from the stream,
     *     or what {@code missedWrites} may have changed
     * @param events encoded by {@link ChangeEvents}
     * @param closedTimestamp every write that commits at or below it, under any leader, was locked before {@code endPosition}
     * @param oldestLockTimestamp the lowest {@code minCommitTimestamp} of a write that holds locks, or {@link Long#MAX_VALUE}
     * @param newestLockTimestamp at least the highest one
     * @param names the partition's labels and keys that have a token, from 1; null if the reader has them
     * @param layout null unless {@code isRestart}
     * @param missedWrites null unless {@code isRestart}, and the leader can serve the cursor's {@link ResumePoint}
     */
    public record Events(
            long streamId,
            boolean isRestart,
            long startPosition,
            long endPosition,
            byte[] events,
            long closedTimestamp,
            long oldestLockTimestamp,
            long newestLockTimestamp,
            @Nullable List<String> names,
            @Nullable ListLayout layout,
            @Nullable MissedWrites missedWrites)
            implements Result {}

    /**
     * How a leader stores edge lists. A change of it starts a new stream.
     *
     * @param migratingLabels those whose edges are not all in {@code orders} yet
     */
    public record ListLayout(List<EdgeOrder> orders, List<String> migratingLabels) {}
}
