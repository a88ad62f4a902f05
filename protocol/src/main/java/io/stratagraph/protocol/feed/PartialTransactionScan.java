package io.stratagraph.protocol.feed;

import io.stratagraph.model.Version;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.feed.FeedMethods.PullResponse;
import io.stratagraph.protocol.feed.FeedMethods.RepairPullRequest;
import io.stratagraph.protocol.feed.FeedMethods.RepairPullResponse;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds the transactions that a loss has left applied in only some partitions: the feed logs have fewer of their shares than each share
 * counts. It runs while a recovery repairs the graph, which then discards those logs.
 */
public final class PartialTransactionScan {
    /** The cluster serves nothing meanwhile. The lost transactions are near the start of the scan. */
    private static final long SCAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long PULL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int PAGE_BYTES = 8 << 20;
    private static final int MAX_LISTED_CHANGE_COUNT = 20;

    private final EventLoop loop;
    private final ClusterView view;
    private final Version last;
    private final Consumer<String> descriptionListener;
    private final long deadlineNanos;
    private final CompletableFuture<Boolean> isComplete = new CompletableFuture<>();
    private boolean hasSkippedVersions;

    private PartialTransactionScan(
            EventLoop loop, ClusterView view, Version last, Consumer<String> descriptionListener) {
        this.loop = loop;
        this.view = view;
        this.last = last;
        this.descriptionListener = descriptionListener;
        this.deadlineNanos = loop.getNanos() + SCAN_TIMEOUT_NANOS;
    }

    /**
     * Describes each such transaction after {@code start} and through {@code last}. Returns false if it has not examined them all, because
     * of its timeout or because a log begins later.
     */
    public static CompletableFuture<Boolean> describeTransactions(
            EventLoop loop, ClusterView view, FeedCursor start, Version last, Consumer<String> descriptionListener) {
        PartialTransactionScan scan = new PartialTransactionScan(loop, view, last, descriptionListener);
        scan.readPages(start);
        return scan.isComplete;
    }

    private void readPages(FeedCursor cursor) {
        boolean isAtEnd = cursor.version().compareTo(last) >= 0;
        if (isAtEnd || loop.getNanos() - deadlineNanos >= 0) {
            isComplete.complete(isAtEnd && !hasSkippedVersions);
            return;
        }
        List<Integer> partitions = view.getMap().slots().listServingPartitions();
        Futures.collectAll(partitions.stream()
                        .map(partition -> view.getRouter()
                                .callLeader(
                                        partition,
                                        FeedMethods.PULL_FOR_REPAIR,
                                        new RepairPullRequest(partition, cursor, last, PAGE_BYTES / partitions.size()),
                                        loop.getNanos() + PULL_TIMEOUT_NANOS,
                                        PULL_TIMEOUT_NANOS,
                                        response -> response.page().redirect()))
                        .toList())
                .thenCompose(responses -> examinePage(cursor.version(), responses))
                .thenAccept(next -> loop.execute(() -> readPages(new FeedCursor(cursor.epoch(), next))))
                .exceptionally(error -> {
                    isComplete.completeExceptionally(Futures.unwrap(error));
                    return null;
                });
    }

    /** Returns the version after which the next page begins. */
    private CompletableFuture<Version> examinePage(Version cursor, List<RepairPullResponse> responses) {
        Version start = responses.stream().map(RepairPullResponse::start).reduce(cursor, Version::max);
        if (!start.equals(cursor)) {
            hasSkippedVersions = true;
            return CompletableFuture.completedFuture(start);
        }
        List<PullResponse> pages =
                responses.stream().map(RepairPullResponse::page).toList();
        Version resolved = pages.stream()
                .map(PullResponse::resolved)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        return loop.runInBackground(() -> FeedMerger.groupRecords(pages, resolved).stream()
                        .flatMap(transaction -> describeIfPartial(transaction).stream())
                        .toList())
                .thenApply(descriptions -> {
                    descriptions.forEach(descriptionListener);
                    return resolved;
                });
    }

    /** Names elements and keys, and no values, which a log file would keep beyond their erasure. */
    private static Optional<String> describeIfPartial(FeedMerger.Transaction transaction) {
        List<FeedRecord> records = transaction.records();
        int shareCount = records.getFirst().decodeShare().shareCount();
        if (records.size() >= shareCount) {
            return Optional.empty();
        }
        TransactionChanges surviving = TransactionChanges.decodeRecords(records);
        return Optional.of(
                "Transaction=%s of user='%s' at time=%s is applied in only %d of its %d partitions. Beside unique values and incoming edges, those have changeCount=%d: %s"
                        .formatted(
                                HexFormat.of().toHexDigits(transaction.version().transactionId()),
                                surviving.userName(),
                                Instant.ofEpochMilli(surviving.epochMillis()),
                                records.size(),
                                shareCount,
                                surviving.changes().size(),
                                surviving.changes().stream()
                                        .limit(MAX_LISTED_CHANGE_COUNT)
                                        .map(PartialTransactionScan::describeChange)
                                        .toList()));
    }

    private static String describeChange(ElementChange change) {
        return switch (change) {
            case ElementChange.Vertex vertex ->
                "%s vertex=%s keys=%s"
                        .formatted(
                                vertex.operation(),
                                vertex.id(),
                                vertex.properties().keySet());
            case ElementChange.Edge edge ->
                "%s edge=%s keys=%s"
                        .formatted(
                                edge.operation(),
                                edge.key().toClientId(),
                                edge.properties().keySet());
        };
    }
}
