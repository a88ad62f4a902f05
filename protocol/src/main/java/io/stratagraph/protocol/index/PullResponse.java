package io.stratagraph.protocol.index;

import io.stratagraph.model.graph.IntentRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response to a {@link PullRequest}, with one entry per requested partition in the same order. It never blocks. */
public record PullResponse(List<Partition> partitions) {

    /** The result for one partition. */
    public sealed interface Partition permits Intents, Trimmed, Unavailable, Replaced, InTerm {}

    /**
     * {@code logEnd} and {@code pending} are captured atomically, after {@code maxTimestamp} was raised.
     *
     * @param schemaVersion of the partition; neither records nor pending writes cover an index that it has dropped
     * @param logEnd the position of the last record in the log; may be below the applied position on a deposed leader
     * @param records the records that follow the applied position, without a gap
     * @param pending a live record for every key of every value that a pending write with {@code knownTimestamp <
     *     minCommitTimestamp <= readTimestamp} would store in an indexed property. The lower bound applies only while the schema
     *     is the known one. Null if they are too large for one response, in which case the pull proves no freshness. No further
     *     write can become pending at that timestamp, so repeating the pull succeeds once enough of them are resolved
     * @param retainedTimestamp the pending writes of earlier pulls below this timestamp are resolved or listed again
     */
    public record Intents(
            long schemaVersion,
            long logEnd,
            List<IntentRecord> records,
            @Nullable List<IntentRecord> pending,
            long retainedTimestamp)
            implements Partition {}

    /** The log has trimmed the record after the applied position or lost one up to it, so the replica must rebuild. */
    public record Trimmed(long logEnd) implements Partition {}

    /** The node does not lead the partition, or its timestamp lease does not cover the read timestamp yet. */
    public record Unavailable(@Nullable String leaderName) implements Partition {}

    /** The log has ended at the applied position, and those of {@code targets} continue it from their start. From feature version 4. */
    public record Replaced(List<Integer> targets) implements Partition {}

    /** What an index replica gets in place of {@link Intents} from feature version 5; see {@link HistoryMethods#CHECK_MARK}. */
    public record InTerm(long term, Intents intents) implements Partition {}
}
