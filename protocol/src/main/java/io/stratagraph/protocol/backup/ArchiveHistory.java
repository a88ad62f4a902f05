package io.stratagraph.protocol.backup;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.feed.ClockSetback;
import io.stratagraph.protocol.feed.CommitHistory;
import java.util.List;

/**
 * The times and schemas of a range of the commit order, for {@code backup follow}.
 *
 * @param times has no schemas
 * @param schemas the one at the start of the range, and each change within it. Empty if the end of the range is not recorded
 * @param presentTimestamp was issued during the request
 * @param setbacks all that the cluster retains if the clocks have a step within the range, and otherwise none
 */
public record ArchiveHistory(
        CommitHistory times, List<SchemaChange> schemas, long presentTimestamp, List<ClockSetback> setbacks) {
    /** The operator command that takes the texts of two cursors, separated by a space. */
    public static final String OPERATION = "backup/history";

    /** The history of a cluster that records none. */
    public static final ArchiveHistory EMPTY = new ArchiveHistory(CommitHistory.EMPTY, List.of(), 0, List.of());

    public static final Codec<ArchiveHistory> BODY_CODEC =
            Codecs.forType(ArchiveHistory.class).withFormatVersion("history of archived changes", 1);

    /** A {@link CommitHistory.SchemaEntry} with its time, or that of the range's first anchor if that is later. {@code json} is the schema as a backup's manifest has it. */
    public record SchemaChange(long timestamp, long epochMillis, byte[] json, boolean followsPrevious) {}
}
