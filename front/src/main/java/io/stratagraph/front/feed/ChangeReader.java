package io.stratagraph.front.feed;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.feed.ChangesResponse;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.FeedRecord;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves one request for changes. It reads pages until it has its limit, or all that was acknowledged before the request. Nothing
 * is kept between requests, so a slow reader holds one response at most. Records are decoded and formatted off the lane.
 */
public final class ChangeReader {
    private static final int MIN_PAGE_BYTES = 128 << 10;
    private static final int MAX_PAGE_BYTES = 4 << 20;
    private static final int PAGE_BYTES_PER_TRANSACTION = 512;

    /** A response takes no further page once it has this size. */
    private static final int FULL_RESPONSE_BYTES = 1 << 20;

    /** A record exists encoded, decoded and as JSON, which is copied once. */
    private static final int MEMORY_BYTES_PER_RECORD_BYTE = 5;

    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** How long a response that has transactions waits for the pending ones behind them. */
    private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A request that has found nothing by then returns its progress. */
    private static final long MAX_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final FeedMerger merger;
    private final ChangesQuery query;
    private final RequestContext context;
    private final ChangeLines lines;
    private final long startNanos;
    private final CompletableFuture<ChangesResponse> response = new CompletableFuture<>();
    private int pageBytes;
    private long reservedBytes;

    private ChangeReader(EventLoop loop, FeedMerger merger, ChangesQuery query, RequestContext context) {
        this.loop = loop;
        this.merger = merger;
        this.query = query;
        this.context = context;
        this.lines = new ChangeLines(query);
        this.startNanos = loop.getNanos();
        this.pageBytes =
                Math.clamp((long) query.limit() * PAGE_BYTES_PER_TRANSACTION, MIN_PAGE_BYTES, getMaxPageBytes());
    }

    public static AdminOperation createOperation(EventLoop loop, ClusterView view) {
        FeedMerger merger = new FeedMerger(view);
        return new AdminOperation(
                ChangesResponse.OPERATION,
                Role.READ,
                (body, context) -> new ChangeReader(
                                loop, merger, ChangesQuery.parse(new String(body, StandardCharsets.UTF_8)), context)
                        .readChanges()
                        .thenApply(ChangesResponse.BODY_CODEC::toBytes));
    }

    private CompletableFuture<ChangesResponse> readChanges() {
        findStart()
                .thenCompose(this::fetchPage)
                .thenCompose(page -> consumePage(page, page.current()))
                .exceptionally(this::failResponse);
        return response;
    }

    private CompletableFuture<FeedCursor> findStart() {
        if (query.cursor() != null) {
            return query.cursor().equals(ChangesQuery.EARLIEST)
                    ? merger.findEarliestCursor(context.getDeadlineNanos())
                    : CompletableFuture.completedFuture(FeedCursor.parse(query.cursor()));
        }
        return query.since() == null
                ? merger.findCurrentCursor(context.getDeadlineNanos())
                : merger.findCursorBefore(query.since().toEpochMilli(), context.getDeadlineNanos());
    }

    private CompletableFuture<FeedMerger.Page> fetchPage(FeedCursor cursor) {
        context.throwIfCancelled();
        return merger.readPage(cursor, pageBytes, context.getDeadlineNanos());
    }

    private CompletableFuture<Void> consumePage(FeedMerger.Page page, FeedCursor current) {
        reserveMemory(page);
        CompletableFuture<FeedCursor> added = page.transactions().isEmpty()
                ? CompletableFuture.completedFuture(page.cursor())
                : merger.fetchTimes(page)
                        .thenCompose(history -> Futures.collectAll(lines.dividePage(page).stream()
                                .map(part -> loop.runInBackground(() -> lines.formatSlice(part, history)))
                                .toList()))
                        .thenApply(lines::addSlices);
        return added.thenAccept(cursor -> {
            if (isFinished(cursor, current)) {
                response.complete(new ChangesResponse(cursor, current, lines.toByteArray()));
                return;
            }
            pageBytes = page.isTruncated() ? Math.min(2 * pageBytes, getMaxPageBytes()) : pageBytes;
            loop.delay(page.isTruncated() ? 0 : POLL_DELAY_NANOS)
                    .thenCompose(_ -> fetchPage(cursor))
                    .thenCompose(next -> consumePage(next, current))
                    .exceptionally(this::failResponse);
        });
    }

    private boolean isFinished(FeedCursor cursor, FeedCursor current) {
        long elapsedNanos = loop.getNanos() - startNanos;
        boolean isCurrent = cursor.version().compareTo(current.version()) >= 0;
        if (lines.getLineCount() == 0) {
            return elapsedNanos >= (isCurrent ? TimeUnit.SECONDS.toNanos(query.waitSeconds()) : MAX_SEARCH_NANOS);
        }
        return isCurrent
                || lines.getLineCount() == query.limit()
                || lines.getByteCount() >= FULL_RESPONSE_BYTES
                || elapsedNanos >= MAX_HOLD_NANOS;
    }

    /** The reservation is capped, because a refusal of one large transaction would block the reader for good. */
    private void reserveMemory(FeedMerger.Page page) {
        long recordBytes = 0;
        for (FeedMerger.Transaction transaction : page.transactions()) {
            for (FeedRecord record : transaction.records()) {
                recordBytes += record.getEncodedByteCount();
            }
        }
        long requiredBytes = Math.min(
                lines.getByteCount() + MEMORY_BYTES_PER_RECORD_BYTE * recordBytes, context.getMaxMemoryBytes() / 2);
        if (requiredBytes > reservedBytes) {
            context.reserveMemory(requiredBytes - reservedBytes);
            reservedBytes = requiredBytes;
        }
    }

    private int getMaxPageBytes() {
        return Math.clamp(
                context.getMaxMemoryBytes() / (4 * MEMORY_BYTES_PER_RECORD_BYTE), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private Void failResponse(Throwable error) {
        response.completeExceptionally(error);
        return null;
    }
}
