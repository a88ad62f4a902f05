package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMethods.BoundsRequest;
import io.stratagraph.protocol.feed.FeedMethods.BoundsResponse;
import io.stratagraph.protocol.feed.FeedMethods.PullRequest;
import io.stratagraph.protocol.feed.FeedMethods.PullResponse;
import io.stratagraph.protocol.feed.FeedMethods.Read;
import io.stratagraph.protocol.feed.FeedMethods.RepairPullRequest;
import io.stratagraph.protocol.feed.FeedMethods.RepairPullResponse;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.FeedLog;
import io.stratagraph.storage.partition.state.FeedLog.Mark;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves a leader's feed log. A pull is a read at an issued timestamp, so every later prepare commits above it, in this term and
 * in later ones. The log then has every commit below both that timestamp and the pending writes.
 */
public final class FeedService {
    /** Bounds the time for which the response to one pull occupies the loop. */
    private static final int MAX_PULL_BYTES = 1 << 20;

    /**
     * How far a front server's time of a commit may follow its position. A write can sort at the start of its attempt, which lasts up to
     * a minute; the rest allows for a clock that is ahead. The reader skips the earlier transactions.
     */
    private static final long SEEK_MARGIN_MILLIS = TimeUnit.MINUTES.toMillis(2);

    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LeaderTerm term;
    private final ReadService reads;
    private final FeedScanner scanner;

    FeedService(LeaderTerm term, ReadService reads) {
        this.term = term;
        this.reads = reads;
        this.scanner = new FeedScanner(term);
    }

    public CompletableFuture<PullResponse> pull(PullRequest request, RequestContext context) {
        Read read = request.read();
        return admitRead(read, context).thenCompose(isAdmitted -> {
            if (!isAdmitted) {
                return CompletableFuture.completedFuture(PullResponse.ofRedirect(term.getLeaderHint()));
            }
            checkEpoch(request.cursor(), read);
            long resolvedTimestamp = Math.min(read.timestamp(), term.locks.getOldestWriteTimestamp() - 1);
            Version cursor = request.cursor().version();
            return scanner.readRecords(
                    continuesSource(read)
                            ? Version.max(cursor, term.state.getFeedLog().getStart())
                            : cursor,
                    Version.getLastAt(resolvedTimestamp),
                    Math.min(request.maxByteCount(), MAX_PULL_BYTES),
                    context);
        });
    }

    /** A log that is off belongs to a partition that has lost the schema with the feed, and every later commit. */
    public CompletableFuture<RepairPullResponse> pullForRepair(RepairPullRequest request, RequestContext context) {
        if (getMarks().isEmpty()) {
            return CompletableFuture.completedFuture(
                    new RepairPullResponse(Version.ZERO, new PullResponse(List.of(), request.last(), null)));
        }
        Version start = term.state.getFeedLog().getStart();
        return scanner.readRecords(
                        Version.max(request.cursor().version(), start),
                        request.last(),
                        Math.min(request.maxByteCount(), MAX_PULL_BYTES),
                        context)
                .thenApply(page -> new RepairPullResponse(start, page));
    }

    public CompletableFuture<BoundsResponse> getBounds(BoundsRequest request, RequestContext context) {
        return admitRead(request.read(), context).thenApply(isAdmitted -> {
            List<Mark> marks = getMarks();
            if (!isAdmitted) {
                return BoundsResponse.ofRedirect(term.getLeaderHint());
            }
            long maxRetentionSeconds = term.context.options().erasurePeriod().toSeconds();
            if (marks.isEmpty()) {
                return new BoundsResponse(Version.ZERO, Version.ZERO, maxRetentionSeconds, null);
            }
            Version start = continuesSource(request.read())
                    ? Version.ZERO
                    : marks.getFirst().highest();
            boolean reachesTime =
                    marks.getFirst().epochMillis() <= request.epochMillis() || start.commitTimestamp() == 0;
            Version beforeTime = marks.stream()
                    .takeWhile(mark -> mark.epochMillis() + SEEK_MARGIN_MILLIS <= request.epochMillis())
                    .map(Mark::highest)
                    .reduce(start, Version::max);
            return new BoundsResponse(start, reachesTime ? beforeTime : null, maxRetentionSeconds, null);
        });
    }

    /** Completes with whether this leader serves {@code read} at that moment. */
    private CompletableFuture<Boolean> admitRead(Read read, RequestContext context) {
        List<Mark> marks = getMarks();
        boolean isRetired = term.state.getSplit().isRetired();
        boolean isStarting = (read.includesTargets() && !isRetired)
                || term.state.getSchema().version() < read.schemaVersion()
                || (!marks.isEmpty() && marks.getFirst().epochMillis() == Mark.NO_TIME);
        if (isStarting && !term.isEnded() && servesEpoch(read)) {
            context.throwIfCancelled();
            term.clock.fetchTimestamp();
            return term.context.loop().delay(POLL_DELAY_NANOS).thenCompose(_ -> admitRead(read, context));
        }
        if (isRetired) {
            if (!read.includesTargets()) {
                throw StratagraphException.retryable(
                        "Partition=%d was split during the request".formatted(read.partition()));
            }
            // No leader commits here any more, so the read needs no lease.
            return CompletableFuture.completedFuture(!term.isEnded() && servesEpoch(read));
        }
        return reads.waitUntilStable(read.timestamp(), () -> null)
                .thenApply(refusal -> refusal == null && servesEpoch(read));
    }

    /** A split also turns the log on, but not for readers. */
    private List<Mark> getMarks() {
        return term.state.getSchema().feed() == null
                ? List.of()
                : term.state.getFeedLog().getMarks();
    }

    /** Returns whether the caller gets the commits before the log's start from the partition that this one replaces. */
    private boolean continuesSource(Read read) {
        return read.includesSource() && term.state.getSplit().continuesFeedOfSource();
    }

    private boolean servesEpoch(Read read) {
        return term.state.getEpochState().getEpoch() == read.epoch()
                && term.state.getEpochState().getStatus() == RecoveryMethods.Status.SERVING;
    }

    private void checkEpoch(FeedCursor cursor, Read read) {
        FeedLog log = term.state.getFeedLog();
        long timestamp = cursor.version().commitTimestamp();
        if (log.isOn()
                && !read.includesTargets()
                && (timestamp > read.timestamp()
                        || (cursor.epoch() != read.epoch() && !log.continuesEpoch(cursor.epoch(), timestamp)))) {
            throw StratagraphException.invalidRequest(
                    "cursor=%s is invalid: it is from another cluster, or this one has lost writes since. Export the graph, and continue from the cursor of the export"
                            .formatted(cursor));
        }
    }
}
