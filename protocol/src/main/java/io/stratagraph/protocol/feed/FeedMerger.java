package io.stratagraph.protocol.feed;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.feed.FeedMethods.BoundsRequest;
import io.stratagraph.protocol.feed.FeedMethods.BoundsResponse;
import io.stratagraph.protocol.feed.FeedMethods.PullRequest;
import io.stratagraph.protocol.feed.FeedMethods.PullResponse;
import io.stratagraph.protocol.feed.FeedMethods.Read;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcMethod;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change feed as whole transactions in {@link Version} order. A page is one pull from every serving or retired partition, cut at their
 * lowest resolved version. The cursor is the only state, so any node can read the next page.
 */
public final class FeedMerger {
    private static final long PULL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The shares of one transaction. */
    public record Transaction(Version version, List<FeedRecord> records) {}

    /**
     * The transactions after one cursor and through the next.
     *
     * @param current follows every transaction that was acknowledged before the page was requested
     */
    public record Page(List<Transaction> transactions, FeedCursor cursor, FeedCursor current) {
        /** Returns whether the size limit ended the page, and not the present or a pending write. */
        public boolean isTruncated() {
            return cursor.version().transactionId() != Long.MAX_VALUE;
        }

        public FeedCursor getCursorAfter(Transaction transaction) {
            return new FeedCursor(cursor.epoch(), transaction.version);
        }
    }

    private record Round<R>(FeedCursor current, List<R> responses) {}

    private final ClusterView view;

    public FeedMerger(ClusterView view) {
        this.view = view;
    }

    /** Returns a cursor after every acknowledged transaction, and before all that start later. */
    public CompletableFuture<FeedCursor> findCurrentCursor(long deadlineNanos) {
        return fetchBounds(0, true, deadlineNanos)
                .thenApply(round -> new FeedCursor(
                        round.current.epoch(),
                        Version.max(round.current.version(), findHighest(round.responses, BoundsResponse::start))));
    }

    /** Returns the lowest cursor that has not expired. */
    public CompletableFuture<FeedCursor> findEarliestCursor(long deadlineNanos) {
        return fetchBounds(0, true, deadlineNanos)
                .thenApply(round ->
                        new FeedCursor(round.current.epoch(), findHighest(round.responses, BoundsResponse::start)));
    }

    /**
     * Returns a cursor after which all transactions from {@code epochMillis} on follow. For a time that the {@link CommitHistory} lacks,
     * it is up to a few minutes earlier, by the marks of the logs. Refuses a time of a {@link ClockSetback}.
     */
    public CompletableFuture<FeedCursor> findCursorBefore(long epochMillis, long deadlineNanos) {
        return fetchBounds(epochMillis, true, deadlineNanos)
                .thenCompose(round -> fetchHistory(0, round.current.version().commitTimestamp(), false)
                        .thenApply(history ->
                                new FeedCursor(round.current.epoch(), findVersionBefore(epochMillis, round, history))));
    }

    private static Version findVersionBefore(long epochMillis, Round<BoundsResponse> round, CommitHistory history) {
        Version start = findHighest(round.responses, BoundsResponse::start);
        Version limit = round.current.version();
        ClockSetback setback = ClockSetback.findSetback(ClockSetback.listSetbacks(history), epochMillis);
        if (setback != null) {
            Version corrected =
                    Version.getLastAt(setback.findLastTimestampBefore(history, epochMillis, limit.commitTimestamp()));
            throw StratagraphException.invalidRequest(
                    "%s Pass a cursor instead. If the clocks were ahead before that step, the time is at cursor=%s"
                            .formatted(
                                    setback.describeAmbiguity(epochMillis),
                                    new FeedCursor(round.current.epoch(), corrected)));
        }
        if (!history.anchors().isEmpty()) {
            limit = Version.getLastAt(history.findLastTimestampBefore(epochMillis, limit.commitTimestamp()));
            boolean isRecorded = history.hasTime(limit.commitTimestamp());
            if (limit.compareTo(start) < 0
                    && limit.compareTo(round.current.version()) < 0
                    && history.hasTime(start.commitTimestamp())) {
                throw createSeekError(epochMillis);
            }
            if (isRecorded) {
                return Version.max(start, limit);
            }
        }
        Version marked = findHighest(round.responses, bounds -> {
            if (bounds.beforeTime() == null) {
                throw createSeekError(epochMillis);
            }
            return bounds.beforeTime();
        });
        return marked.compareTo(limit) < 0 ? marked : Version.max(start, limit);
    }

    private static StratagraphException createSeekError(long epochMillis) {
        return StratagraphException.invalidRequest(
                "The change feed does not reach back to time=%s. The cursor `earliest` names the oldest change that it has"
                        .formatted(Instant.ofEpochMilli(epochMillis)));
    }

    /** Returns the times of the transactions of {@code page}, which has at least one. */
    public CompletableFuture<CommitHistory> fetchTimes(Page page) {
        return fetchHistory(
                page.transactions.getFirst().version.commitTimestamp(),
                page.transactions.getLast().version.commitTimestamp(),
                false);
    }

    /** Returns the times of a range of timestamps that the view has seen issued, and optionally its schemas. It is empty before feature version 5. */
    public CompletableFuture<CommitHistory> fetchHistory(
            long firstTimestamp, long lastTimestamp, boolean includesSchemas) {
        return view.getMap().featureVersion().hasCommitHistory()
                ? view.callAcrossLeaders(
                        FeedMethods.GET_HISTORY,
                        new FeedMethods.HistoryRequest(firstTimestamp, lastTimestamp, includesSchemas))
                : CompletableFuture.completedFuture(CommitHistory.EMPTY);
    }

    /** Returns the longest retention that keeps the erasure period of every partition's leader. The feed may be off. */
    public CompletableFuture<Long> fetchMaxRetentionSeconds(long deadlineNanos) {
        return fetchBounds(0, false, deadlineNanos)
                .thenApply(round -> round.responses.stream()
                        .mapToLong(BoundsResponse::maxRetentionSeconds)
                        .min()
                        .orElseThrow());
    }

    /**
     * Returns the page after {@code cursor}, which may be empty although later ones are not. The pulls hold about {@code
     * maxByteCount} together, or one larger transaction. Fails as {@code INVALID_REQUEST} rather than omit a transaction.
     */
    public CompletableFuture<Page> readPage(FeedCursor cursor, int maxByteCount, long deadlineNanos) {
        int pullBytes = maxByteCount / Math.max(1, view.getMap().slots().getServingCount());
        return callAllLeaders(
                        getPullTimestamp(cursor),
                        FeedMethods.PULL,
                        read -> new PullRequest(read, cursor, pullBytes),
                        PullResponse::redirect,
                        true,
                        deadlineNanos)
                .thenApply(round -> mergeResponses(cursor, round));
    }

    /** A poll leaves the lag of the stable timestamp as it is, unless the cursor is the start of a log and so may be above that. */
    private CompletableFuture<Long> getPullTimestamp(FeedCursor cursor) {
        return view.getReadTimestamp()
                .thenCompose(timestamp -> timestamp >= cursor.version().commitTimestamp()
                        ? CompletableFuture.completedFuture(timestamp)
                        : view.getSnapshotTimestamp());
    }

    private static Page mergeResponses(FeedCursor cursor, Round<PullResponse> round) {
        Version resolved = round.responses.stream()
                .map(PullResponse::resolved)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        return new Page(
                groupRecords(round.responses, resolved),
                new FeedCursor(round.current.epoch(), Version.max(cursor.version(), resolved)),
                round.current);
    }

    /** Returns the transactions of {@code responses} through {@code resolved}, in version order. */
    static List<Transaction> groupRecords(List<PullResponse> responses, Version resolved) {
        List<FeedRecord> records = responses.stream()
                .flatMap(response -> response.records().stream())
                .filter(record -> record.version().compareTo(resolved) <= 0)
                .sorted(Comparator.comparing(FeedRecord::version))
                .toList();
        List<Transaction> transactions = new ArrayList<>();
        for (FeedRecord record : records) {
            if (transactions.isEmpty() || !transactions.getLast().version.equals(record.version())) {
                transactions.add(new Transaction(record.version(), new ArrayList<>(2)));
            }
            transactions.getLast().records.add(record);
        }
        return transactions;
    }

    private static Version findHighest(List<BoundsResponse> responses, Function<BoundsResponse, Version> field) {
        return responses.stream().map(field).reduce(Version.ZERO, Version::max);
    }

    private CompletableFuture<Round<BoundsResponse>> fetchBounds(
            long epochMillis, boolean requiresFeed, long deadlineNanos) {
        return callAllLeaders(
                view.getSnapshotTimestamp(),
                FeedMethods.GET_BOUNDS,
                read -> new BoundsRequest(read, epochMillis),
                BoundsResponse::redirect,
                requiresFeed,
                deadlineNanos);
    }

    private <Q, R> CompletableFuture<Round<R>> callAllLeaders(
            CompletableFuture<Long> readTimestamp,
            RpcMethod<Q, R> method,
            Function<Read, Q> requestFactory,
            Function<R, @Nullable Redirect> redirectOf,
            boolean requiresFeed,
            long deadlineNanos) {
        return readTimestamp.thenCompose(timestamp -> {
            ClusterMap map = view.getMap();
            if (!map.isPlaced()) {
                throw StratagraphException.retryable("The cluster has no partitions yet");
            }
            if (requiresFeed && map.schema().feed() == null) {
                throw StratagraphException.invalidRequest(
                        "The change feed is off; add `change_feed: {retention: 24h}` to the schema");
            }
            long epoch = view.getEpoch(timestamp);
            return Futures.collectAll(map.listRequiredPartitions().stream()
                            .map(partition -> view.getRouter()
                                    .callLeader(
                                            partition.id(),
                                            method,
                                            requestFactory.apply(new Read(
                                                    partition.id(),
                                                    epoch,
                                                    map.schema().version(),
                                                    timestamp,
                                                    map.slots().hasRetiredAncestor(partition.id()),
                                                    !map.slots().isServing(partition.id()))),
                                            deadlineNanos,
                                            PULL_TIMEOUT_NANOS,
                                            redirectOf))
                            .toList())
                    .thenApply(
                            responses -> new Round<>(new FeedCursor(epoch, Version.getLastAt(timestamp)), responses));
        });
    }
}
