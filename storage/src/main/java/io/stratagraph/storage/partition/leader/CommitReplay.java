package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.feed.FeedRecord;
import io.stratagraph.storage.partition.state.FeedEntry;
import io.stratagraph.storage.partition.state.FeedLog;
import io.stratagraph.storage.partition.state.PartitionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the commits that a source has applied after its snapshot from its feed log, in log order. */
final class CommitReplay {
    /** One commit; {@code byteCount} is the encoded size of its mutations. */
    record Commit(Version version, List<Mutation> mutations, int byteCount) {}

    private final PartitionContext context;
    private final FeedLog log;

    /** The last record read, while further fragments of it may follow. */
    private @Nullable FeedRecord openRecord;

    /** Any mark of {@code log}, and the size of the entries between it and the start of the replay. */
    private final FeedLog.Mark origin;

    private final long startBytes;
    private long position;
    private long readBytes;

    /** Starts at the end of {@code log}, so the timestamp of the snapshot must be issued afterwards. */
    CommitReplay(PartitionContext context, FeedLog log) {
        this.context = context;
        this.log = log;
        this.position = log.getEnd();
        this.origin = log.getMarks().getFirst();
        this.startBytes = log.getByteCountAfter(origin);
    }

    long getRemainingCount() {
        return log.getEnd() - position;
    }

    /** Returns about the size of the entries since the start of the replay. */
    long getLoggedBytes() {
        return log.getByteCountAfter(origin) - startBytes;
    }

    long getReadBytes() {
        return readBytes;
    }

    long getRemainingBytes() {
        return getLoggedBytes() - readBytes;
    }

    /** Returns the next commits that are above {@code snapshotTimestamp}. Those may have been applied before the snapshot was pinned. */
    CompletableFuture<List<Commit>> readPage(long snapshotTimestamp, int pageBytes) {
        requireEntries();
        return (log.isInMemory(position)
                        ? CompletableFuture.completedFuture(log.readAfter(position, pageBytes))
                        : log.loadAfter(position, pageBytes, context.engine()))
                .thenCompose(entries -> {
                    requireEntries();
                    List<FeedRecord> records = joinFragments(entries);
                    records.removeIf(record -> record.version().commitTimestamp() <= snapshotTimestamp);
                    return records.isEmpty()
                            ? CompletableFuture.completedFuture(List.of())
                            : context.loop()
                                    .runInBackground(() -> records.stream()
                                            .map(record -> new Commit(
                                                    record.version(),
                                                    record.decodeShare().mutations(),
                                                    record.getEncodedByteCount()))
                                            .toList());
                });
    }

    private List<FeedRecord> joinFragments(List<FeedEntry> entries) {
        List<FeedRecord> records = new ArrayList<>();
        if (openRecord != null) {
            records.add(openRecord);
        }
        for (FeedEntry entry : entries) {
            if (records.isEmpty() || !records.getLast().version().equals(entry.version())) {
                records.add(new FeedRecord(entry.version(), entry.schemaVersion(), new ArrayList<>(1)));
            }
            records.getLast().fragments().add(entry.fragment());
            readBytes += entry.estimateByteCount();
        }
        position += entries.size();
        openRecord = position < log.getEnd() && !records.isEmpty() ? records.removeLast() : null;
        return records;
    }

    private void requireEntries() {
        if (!log.isOn() || position < log.getTrimmedPosition()) {
            throw StratagraphException.retryable("the feed log no longer has position=" + (position + 1));
        }
    }
}
