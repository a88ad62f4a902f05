package io.stratagraph.client.archive;

import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.backup.ArchiveHistory;
import io.stratagraph.protocol.feed.FeedCursor;
import java.util.function.BiFunction;

/** Reads the {@link ArchiveHistory} through {@code serverCall}, which takes the name and the body of an operation. */
public record HistoryReader(BiFunction<String, String, byte[]> serverCall) {
    /** A front server of release 0.4.0 lacks the operation, and its cluster has no history. */
    public ArchiveHistory fetchHistory(FeedCursor start, FeedCursor end) {
        try {
            return ArchiveHistory.BODY_CODEC.fromBytes(serverCall.apply(ArchiveHistory.OPERATION, start + " " + end));
        } catch (CommandException e) {
            if (AdminClient.isUnknownOperation(e)) {
                return ArchiveHistory.EMPTY;
            }
            throw e;
        }
    }
}
