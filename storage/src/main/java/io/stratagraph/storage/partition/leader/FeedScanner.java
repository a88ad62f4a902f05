package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.protocol.feed.FeedMethods.PullResponse;
import io.stratagraph.protocol.feed.FeedRecord;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.state.FeedEntry;
import io.stratagraph.storage.partition.state.FeedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads a range of versions from a leader's feed log, which is not sorted by them. A scan seeks by the entries' highest timestamps,
 * keeps the lowest versions that fit its limit, and ends at a floor above them.
 *
 * <p>A transaction that stayed prepared during an outage holds the floors down until its entry, which may be hours of writes
 * later. Each page before it must scan that far, so the scanner remembers the spans that had only later versions.
 */
final class FeedScanner {
    private static final int READ_BYTES = 128 << 10;
    private static final int FIRST_SEEK_STEP = 64;

    /** Covers 8 GiB of log with 5 MiB of heap. */
    private static final int MAX_SPAN_COUNT = 1 << 16;

    /** The entries from a position through {@code end}, with their lowest commit timestamp and the last one's floor. */
    private record Span(long end, long lowestTimestamp, long floor) {}

    private final LeaderTerm term;
    private final FeedLog log;

    /** By the position before the first entry. */
    private final NavigableMap<Long, Span> spans = new TreeMap<>();

    FeedScanner(LeaderTerm term) {
        this.term = term;
        this.log = term.state.getFeedLog();
    }

    /** Returns a prefix of the records above {@code cursor} and through {@code resolved}, all of which the log has now. */
    CompletableFuture<PullResponse> readRecords(
            Version cursor, Version resolved, int maxByteCount, RequestContext context) {
        spans.headMap(log.getTrimmedPosition()).clear();
        Scan scan = new Scan(cursor, resolved, maxByteCount, context);
        scan.runStep(() -> scan.seekEntry(FIRST_SEEK_STEP));
        return scan.response;
    }

    private final class Scan {
        final CompletableFuture<PullResponse> response = new CompletableFuture<>();
        private final Version cursor;
        private final int maxByteCount;
        private final RequestContext context;
        private final long end = log.getEnd();
        private final NavigableMap<Version, FeedRecord> records = new TreeMap<>();

        /** At least every key of {@link #records}. It decreases when they exceed their limit. */
        private Version resolved;

        private long byteCount;
        private long reservedByteCount;

        /** No entry through it is still needed. */
        private long position;

        /** While seeking, the first entry that the cursor may precede is at most the one after it. */
        private long seekLimit = end;

        Scan(Version cursor, Version resolved, int maxByteCount, RequestContext context) {
            this.cursor = cursor;
            this.resolved = resolved;
            this.maxByteCount = maxByteCount;
            this.context = context;
        }

        /** Runs {@code step} if the log still has everything above the cursor. */
        void runStep(Runnable step) {
            try {
                context.throwIfCancelled();
                if (term.isEnded()) {
                    response.complete(PullResponse.ofRedirect(term.getLeaderHint()));
                    return;
                }
                if (!log.isOn() || term.state.getSchema().feed() == null) {
                    throw StratagraphException.invalidRequest("The change feed has been turned off");
                }
                if (cursor.compareTo(log.getStart()) < 0) {
                    throw StratagraphException.invalidRequest(
                            "The cursor has expired: partition=%d does not have all later changes. Export the graph, and continue from the cursor of the export"
                                    .formatted(term.state.getPartition()));
                }
                position = Math.max(position, log.getTrimmedPosition());
                step.run();
            } catch (RuntimeException e) {
                response.completeExceptionally(e);
            }
        }

        /** Steps back from the end, where most readers are, and bisects once it has passed the cursor. */
        void seekEntry(long step) {
            if (seekLimit - position <= FIRST_SEEK_STEP) {
                scanEntries();
                return;
            }
            long probe = Math.max(seekLimit - step, (position + seekLimit) / 2);
            readEntries(probe, 1, entries -> {
                if (!entries.isEmpty() && entries.getFirst().highestTimestamp() >= cursor.commitTimestamp()) {
                    seekLimit = probe;
                } else {
                    position = Math.max(position, probe);
                }
                seekEntry(Math.min(4 * step, end));
            });
        }

        private void scanEntries() {
            if (skipKnownSpans() || position >= end || resolved.compareTo(cursor) <= 0) {
                sendResponse();
                return;
            }
            long start = position;
            readEntries(start, READ_BYTES, entries -> {
                long lowestTimestamp = Long.MAX_VALUE;
                for (FeedEntry entry : entries) {
                    if (entry.floor() >= resolved.commitTimestamp()) {
                        sendResponse();
                        return;
                    }
                    lowestTimestamp = Math.min(lowestTimestamp, entry.version().commitTimestamp());
                    collectEntry(entry);
                }
                position = Math.max(position, start + entries.size());
                if (!entries.isEmpty()
                        && lowestTimestamp > resolved.commitTimestamp()
                        && spans.size() < MAX_SPAN_COUNT) {
                    spans.put(
                            start,
                            new Span(
                                    start + entries.size(),
                                    lowestTimestamp,
                                    entries.getLast().floor()));
                }
                scanEntries();
            });
        }

        /** Returns whether it has passed a floor that ends the scan. */
        private boolean skipKnownSpans() {
            while (true) {
                Map.Entry<Long, Span> known = spans.floorEntry(position);
                Span span = known == null ? null : known.getValue();
                if (span == null || span.end <= position || span.lowestTimestamp <= resolved.commitTimestamp()) {
                    return false;
                }
                if (span.floor >= resolved.commitTimestamp()) {
                    return true;
                }
                position = span.end;
            }
        }

        private void collectEntry(FeedEntry entry) {
            Version version = entry.version();
            if (version.compareTo(cursor) <= 0 || version.compareTo(resolved) > 0) {
                return;
            }
            records.computeIfAbsent(version, _ -> new FeedRecord(version, entry.schemaVersion(), new ArrayList<>(1)))
                    .fragments()
                    .add(entry.fragment());
            byteCount += entry.estimateByteCount();
            while (byteCount > maxByteCount
                    && !records.lastKey().getPredecessor().equals(cursor)) {
                FeedRecord evicted = records.pollLastEntry().getValue();
                byteCount -= evicted.getEncodedByteCount()
                        + (long) evicted.fragments().size() * FeedRecord.OVERHEAD_BYTES;
                resolved = evicted.version().getPredecessor();
            }
            if (byteCount > reservedByteCount) {
                context.reserveMemory(byteCount - reservedByteCount);
                reservedByteCount = byteCount;
            }
        }

        /** The entries are empty if {@code start} is trimmed meanwhile. */
        private void readEntries(long start, int maxReadBytes, Consumer<List<FeedEntry>> consumer) {
            if (log.isInMemory(start)) {
                consumer.accept(log.readAfter(start, maxReadBytes));
                return;
            }
            log.loadAfter(start, maxReadBytes, term.context.engine())
                    .whenComplete((entries, error) -> term.context
                            .loop()
                            .execute(
                                    WorkClass.BACKGROUND,
                                    () -> runStep(() -> {
                                        if (error == null) {
                                            consumer.accept(entries);
                                        } else {
                                            response.completeExceptionally(error);
                                        }
                                    })));
        }

        private void sendResponse() {
            response.complete(new PullResponse(List.copyOf(records.values()), resolved, null));
        }
    }
}
