package io.stratagraph.client.archive;

import io.stratagraph.client.archive.ChangeArchive.Position;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;

/** Reads the transactions of an archive through one {@link RestorePoint}, and tells a {@link SchemaChoice} what surrounds that point. */
final class ChangeSelection {
    /** The ordinary disorder of the times that front servers have given. */
    private static final long CLOCK_TOLERANCE_MILLIS = 5_000;

    private final ChangeArchive archive;
    private final RestorePoint point;
    private final SchemaChoice schemas;

    /** After the last transaction that was read, and at the highest time of those. */
    private Position reached;

    /** The end of the last segment that was read. */
    private Position end;

    /** Whether the commit history covers the snapshot, and so has dated it. */
    private boolean isSnapshotRecorded;

    ChangeSelection(ChangeArchive archive, RestorePoint point, SchemaChoice schemas) {
        this.archive = archive;
        this.point = point;
        this.schemas = schemas;
        this.reached = archive.getStart();
        this.end = archive.getStart();
    }

    /** Returns the position of the last transaction, or of the snapshot if there is none. Throws unless the archive has the point. */
    Position readMutations(IOConsumer<Mutation> consumer) throws IOException {
        Segment last = null;
        try (Stream<Segment> stream = archive.streamSegments()) {
            Iterator<Segment> segments = stream.iterator();
            while ((last == null || !isComplete(last)) && segments.hasNext()) {
                last = segments.next();
                List<Segment.Transaction> omitted = readSegment(last, consumer);
                if (!omitted.isEmpty()) {
                    checkSnapshotTime(
                            omitted.getFirst().version(), omitted.getFirst().epochMillis());
                    schemas.addOmittedTransaction(omitted.getFirst());
                    schemas.addObservation(last.schema(), false);
                    if (point instanceof RestorePoint.AtTime time
                            && !last.hasRecordedTime(omitted.getFirst().version())) {
                        checkLaterTimes(time, omitted, segments);
                    }
                    schemas.addHistory(last.schemaHistory());
                    return reached;
                }
                schemas.addObservation(last.schema(), precedesPoint(last));
            }
        }
        if (point.compareToPosition(end) > 0) {
            throw new CommandException("%s is after the end of this backup's changes, at time=%s"
                    .formatted(point, Instant.ofEpochMilli(end.epochMillis())));
        }
        if (last != null) {
            checkSnapshotTime(last.end().version(), last.completeMillis());
            schemas.addHistory(last.schemaHistory());
        }
        return reached;
    }

    /** Without a commit history, a segment's time is that of one front server, which may be ahead. */
    private boolean isComplete(Segment segment) {
        return point.compareToPosition(end) <= 0
                && (segment.hasCommitHistory() || point instanceof RestorePoint.AtCursor);
    }

    /** The observed schema is of the segment's end only if the follower was current. */
    private boolean precedesPoint(Segment segment) {
        long observedMillis = segment.schema().epochMillis();
        return point instanceof RestorePoint.AtTime(long epochMillis)
                ? observedMillis <= epochMillis
                : point.compareToPosition(end) >= 0 && observedMillis <= end.epochMillis();
    }

    /** Returns the transactions from the first one that follows the point. */
    private List<Segment.Transaction> readSegment(Segment segment, IOConsumer<Mutation> consumer) throws IOException {
        Position previousEnd = end;
        isSnapshotRecorded |=
                segment.hasRecordedTime(archive.getStart().cursor().version());
        end = archive.getStart().advanceBy(segment);
        List<Segment.Transaction> transactions = segment.transactions();
        for (int index = 0; index < transactions.size(); index++) {
            Segment.Transaction transaction = transactions.get(index);
            if (!previousEnd.precedesVersion(transaction.version())) {
                continue;
            }
            FeedCursor cursor = new FeedCursor(segment.end().epoch(), transaction.version());
            if (point.compareToPosition(new Position(cursor, transaction.epochMillis())) < 0) {
                return transactions.subList(index, transactions.size());
            }
            for (Mutation mutation : transaction.mutations()) {
                consumer.accept(mutation);
            }
            schemas.addTransaction(transaction);
            reached = new Position(cursor, Math.max(reached.epochMillis(), transaction.epochMillis()));
        }
        return List.of();
    }

    /**
     * Release 0.4.0 dated a snapshot by one front server, which may have been behind. Timestamps advance with real time, so {@code
     * laterVersion} at {@code laterMillis} dates it again. Throws if the bare snapshot is the result, and that date follows the point.
     */
    private void checkSnapshotTime(Version laterVersion, long laterMillis) {
        Position start = archive.getStart();
        long snapshotTimestamp = start.cursor().version().commitTimestamp();
        long snapshotMillis = laterMillis - Timestamps.toMillis(laterVersion.commitTimestamp() - snapshotTimestamp);
        if (point instanceof RestorePoint.AtTime time
                && !isSnapshotRecorded
                && reached.equals(start)
                && time.epochMillis() < snapshotMillis - CLOCK_TOLERANCE_MILLIS) {
            throw new CommandException(
                    "%s is ambiguous, because the clocks of the front servers differed: the snapshot of this backup has time=%s, but its changes date it at time=%s. Use an earlier backup, or pass --until the snapshot's cursor=%s"
                            .formatted(
                                    time,
                                    Instant.ofEpochMilli(start.epochMillis()),
                                    Instant.ofEpochMilli(snapshotMillis),
                                    start.cursor()));
        }
    }

    /** Throws if the transactions after the first omitted one show that its time, or theirs, is from a wrong clock. */
    private void checkLaterTimes(
            RestorePoint.AtTime time, List<Segment.Transaction> omitted, Iterator<Segment> segments) {
        Segment.Transaction first = omitted.getFirst();
        Segment.Transaction earlier = Stream.concat(omitted.stream(), readNextTransactions(segments).stream())
                .filter(transaction -> transaction.epochMillis() < time.epochMillis() - CLOCK_TOLERANCE_MILLIS)
                .findFirst()
                .orElse(null);
        if (earlier != null) {
            throw new CommandException(
                    "%s is ambiguous, because the clocks of the front servers differed: a transaction with commit_time=%s precedes one with commit_time=%s. Pass --until a cursor instead; the last one before both is cursor=%s"
                            .formatted(
                                    time,
                                    Instant.ofEpochMilli(first.epochMillis()),
                                    Instant.ofEpochMilli(earlier.epochMillis()),
                                    reached.cursor()));
        }
    }

    /** Returns the unread transactions of the next segment that has some. Damage after the point does not fail a restore. */
    private List<Segment.Transaction> readNextTransactions(Iterator<Segment> segments) {
        List<Segment.Transaction> transactions = List.of();
        try {
            while (transactions.isEmpty() && segments.hasNext()) {
                transactions = segments.next().transactions().stream()
                        .filter(transaction -> end.precedesVersion(transaction.version()))
                        .toList();
            }
        } catch (CommandException | UncheckedIOException _) {
            return List.of();
        }
        return transactions;
    }
}
