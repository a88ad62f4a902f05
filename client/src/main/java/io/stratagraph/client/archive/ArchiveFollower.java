package io.stratagraph.client.archive;

import io.stratagraph.client.archive.ChangeArchive.Position;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.backup.ArchiveHistory;
import io.stratagraph.protocol.backup.ArchivePage;
import io.stratagraph.protocol.feed.ClockSetback;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.FeedRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Appends the change feed to an archive. Its only state is the archive, so a new follower continues where an earlier one stopped. */
public final class ArchiveFollower {
    private static final Duration SEGMENT_PERIOD = Duration.ofSeconds(3);
    private static final Duration POLL_DELAY = Duration.ofMillis(500);
    /** A page completes the times before the millisecond of its cursor. */
    private static final long COMPLETION_DISTANCE = Timestamps.fromMillis(2);

    private static final int FULL_SEGMENT_BYTES = 16 << 20;

    private final ChangeArchive archive;
    private final Function<FeedCursor, ArchivePage> pageReader;
    private final BiFunction<FeedCursor, FeedCursor, ArchiveHistory> historyReader;
    private final Consumer<String> progressListener;

    /** Those of the archive through the last segment that this follower has read or written. */
    private List<ClockSetback> setbacks = List.of();

    /** The pages of one segment. */
    private record Pages(FeedCursor start, List<ArchivePage> pages, ArchiveHistory history) {
        FeedCursor getEnd() {
            return pages.getLast().changes().cursor();
        }
    }

    /** {@code pageReader} returns the page after a cursor, and {@code historyReader} the history between two. Both retry for as long as the caller wants to outlast an outage. */
    public ArchiveFollower(
            ChangeArchive archive,
            Function<FeedCursor, ArchivePage> pageReader,
            BiFunction<FeedCursor, FeedCursor, ArchiveHistory> historyReader,
            Consumer<String> progressListener) {
        this.archive = archive;
        this.pageReader = pageReader;
        this.historyReader = historyReader;
        this.progressListener = progressListener;
    }

    /** Archives all that was acknowledged before the call, and returns the end. */
    public Position followUntilCurrent() throws IOException, InterruptedException {
        Position end = loadEnd();
        ArchivePage first = pageReader.apply(end.cursor());
        archive.createHead();
        FeedCursor current = first.changes().current();
        ArchiveHistory history = historyReader.apply(current, current);
        boolean hasHistory = !history.schemas().isEmpty();
        Version target =
                hasHistory ? Version.getLastAt(history.presentTimestamp() + COMPLETION_DISTANCE) : current.version();
        while (end.precedesVersion(target) || (!hasHistory && end.epochMillis() < first.epochMillis())) {
            end = appendPages(end, readPages(end.cursor(), Duration.ZERO));
        }
        return end;
    }

    /** Ends only by an exception. A failure to write is retried, since the cluster keeps the changes meanwhile. */
    public void followForever() throws IOException, InterruptedException {
        Position end = loadEnd();
        Pages pages = readPages(end.cursor(), Duration.ZERO);
        archive.createHead();
        progressListener.accept("Following the changes from cursor=" + end.cursor());
        while (true) {
            FeedCursor nextStart = pages.getEnd();
            CompletableFuture<Pages> next = new CompletableFuture<>();
            Thread reader = Thread.startVirtualThread(() -> {
                try {
                    next.complete(readPages(nextStart, SEGMENT_PERIOD));
                } catch (InterruptedException | RuntimeException | Error e) {
                    next.completeExceptionally(e);
                }
            });
            try {
                end = appendWithRetries(end, pages);
                reader.join();
            } finally {
                reader.interrupt();
            }
            pages = next.join();
        }
    }

    private Position loadEnd() throws IOException {
        Segment last = archive.readLastSegment();
        if (last == null) {
            return archive.getStart();
        }
        setbacks = last.setbacks();
        return archive.getStart().advanceBy(last);
    }

    private Position appendWithRetries(Position end, Pages pages) throws InterruptedException {
        while (true) {
            try {
                return appendPages(end, pages);
            } catch (IOException e) {
                progressListener.accept("Retrying after " + e);
                Thread.sleep(SEGMENT_PERIOD);
            }
        }
    }

    private Position appendPages(Position end, Pages pages) throws IOException {
        if (!end.precedesVersion(pages.getEnd().version())) {
            return end;
        }
        if (pages.getEnd().epoch() != end.cursor().epoch()) {
            // Another follower may have archived writes that the cluster has since lost. The cluster then refuses that
            // cursor.
            ArchivePage _ = pageReader.apply(archive.findEnd().cursor());
        }
        setbacks = ClockSetback.mergeSetbacks(setbacks, pages.history().setbacks());
        Segment segment = buildSegment(end, pages);
        archive.appendSegment(segment);
        return archive.getStart().advanceBy(segment);
    }

    private Pages readPages(FeedCursor start, Duration period) throws InterruptedException {
        long startNanos = System.nanoTime();
        List<ArchivePage> pages = new ArrayList<>();
        long byteCount = 0;
        for (FeedCursor cursor = start; ; cursor = pages.getLast().changes().cursor()) {
            ArchivePage page = pageReader.apply(cursor);
            pages.add(page);
            for (FeedMerger.Transaction transaction : page.changes().transactions()) {
                for (FeedRecord record : transaction.records()) {
                    byteCount += record.getEncodedByteCount();
                }
            }
            boolean isTruncated = page.changes().isTruncated();
            Duration timeout = isTruncated ? SEGMENT_PERIOD : period;
            if (byteCount >= FULL_SEGMENT_BYTES || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return new Pages(
                        start, pages, historyReader.apply(start, page.changes().cursor()));
            }
            if (!isTruncated) {
                Thread.sleep(POLL_DELAY);
            }
        }
    }

    private Segment buildSegment(Position end, Pages pages) {
        List<Segment.Transaction> transactions =
                pages.pages().stream().flatMap(page -> page.changes().transactions().stream()).toList().parallelStream()
                        .map(transaction ->
                                convertTransaction(transaction, pages.history().times()))
                        .toList();
        ArchivePage last = pages.pages().getLast();
        return new Segment(
                archive.getBackupDigest(),
                pages.start(),
                pages.getEnd(),
                computeCompleteMillis(end, pages, transactions),
                new Segment.ObservedSchema(last.epochMillis(), last.schemaVersion(), last.schemaJson()),
                transactions,
                pages.history().schemas(),
                setbacks);
    }

    /** A restore stops before the first transaction after its time, so a cursor or a transaction completes every earlier time. */
    private static long computeCompleteMillis(Position end, Pages pages, List<Segment.Transaction> transactions) {
        long endTimestamp = pages.getEnd().version().commitTimestamp();
        if (pages.history().times().hasTime(endTimestamp)) {
            return pages.history().times().getEpochMillis(endTimestamp, 0) - 1;
        }
        long completeMillis = end.epochMillis();
        for (Segment.Transaction transaction : transactions) {
            completeMillis = Math.max(completeMillis, transaction.epochMillis() - 1);
        }
        for (ArchivePage page : pages.pages()) {
            completeMillis = Math.max(completeMillis, page.isCurrent() ? page.epochMillis() : 0);
        }
        return completeMillis;
    }

    private static Segment.Transaction convertTransaction(FeedMerger.Transaction transaction, CommitHistory times) {
        List<Mutation> mutations = new ArrayList<>();
        long epochMillis = 0;
        for (FeedRecord record : transaction.records()) {
            FeedRecord.Share share = record.decodeShare();
            epochMillis = Objects.requireNonNull(share.origin(), "A share after the start of the feed has no origin")
                    .epochMillis();
            for (Mutation mutation : share.mutations()) {
                if (ElementTable.changesElement(mutation)) {
                    mutations.add(mutation);
                }
            }
        }
        return new Segment.Transaction(
                transaction.version(),
                times.getEpochMillis(transaction.version().commitTimestamp(), epochMillis),
                transaction.records().getFirst().schemaVersion(),
                mutations);
    }
}
