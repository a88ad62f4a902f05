package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.PostingScanResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Merges the scan of one partition with its intent log during a build.
 *
 * <p>Invariant: every record that a scanned page does not reflect is applied after that page. Records before the scan
 * are dropped, and its pages must reflect them; records during the scan are deferred; later ones are applied.
 */
final class PartitionBuild {
    /** More deferred records than this are applied, and the scan continues in a newer snapshot. */
    private static final int MAX_DEFERRED_BYTES = 2 << 20;

    /** The same while a page is in flight, which is then outdated and read again. */
    private static final int MAX_DEFERRED_BYTES_DURING_PAGE = 16 << 20;

    private final PartitionFollower follower;
    private final PostingScan scan;
    private final Consumer<IntentRecord> applier;
    private final List<IntentRecord> deferredRecords = new ArrayList<>();
    private long deferredBytes;
    private boolean started;
    /** The records after this position are deferred. */
    private long deferralPosition;
    /** The highest log end of the applied pages. */
    private long scannedLogEnd;

    PartitionBuild(PartitionFollower follower, PostingScan scan, Consumer<IntentRecord> applier) {
        this.follower = follower;
        this.scan = scan;
        this.applier = applier;
    }

    /** Takes the next record of the log. */
    void onRecord(IntentRecord record) {
        if (scan.isFinished()) {
            applier.accept(record);
        } else if (started) {
            deferredRecords.add(record);
            deferredBytes += record.estimateByteCount();
            if (deferredBytes > MAX_DEFERRED_BYTES_DURING_PAGE) {
                applyDeferredRecords();
            }
        }
    }

    /** Reads the next page. Pass it to {@link #applyPage}, or call {@link #releaseSnapshot} if it fails. */
    CompletableFuture<PostingScanResponse.Page> readPage() {
        if (!started) {
            started = true;
            deferralPosition = follower.getAppliedPosition();
        } else if (deferredBytes > MAX_DEFERRED_BYTES) {
            releaseSnapshot();
        }
        return scan.readPage(PostingScan.PAGE_VERTEX_COUNT);
    }

    /** Returns false for a page that may lack records that were already dropped or applied. */
    boolean isCurrent(PostingScanResponse.Page page) {
        return page.logEnd() >= deferralPosition;
    }

    void applyPage(PostingScanResponse.Page page) {
        page.postings().forEach(applier);
        scannedLogEnd = Math.max(scannedLogEnd, page.logEnd());
        scan.advance(page);
        if (scan.isFinished()) {
            releaseSnapshot();
        }
    }

    /** Applies the deferred records; later pages must reflect them. No page may be in flight. */
    void releaseSnapshot() {
        scan.close();
        applyDeferredRecords();
    }

    private void applyDeferredRecords() {
        deferredRecords.forEach(applier);
        deferredBytes = 0;
        deferredRecords.clear();
        deferralPosition = follower.getAppliedPosition();
    }

    boolean isScanned() {
        return scan.isFinished();
    }

    /** Returns whether the postings are exactly those of the partition at the follower's position. */
    boolean isComplete() {
        return isScanned() && follower.getAppliedPosition() >= scannedLogEnd;
    }

    void cancel() {
        if (started && !isScanned()) {
            scan.close();
        }
    }
}
