package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the scans that clients request from one {@link VersionedStore}, of which thousands may wait for a thread.
 * The {@link StoreView} of each keeps the history and the long rows of its time reachable, also after the store has dropped them.
 */
final class ClientScans {
    /**
     * A scan of more changes than this is <b>long</b>, and runs on one of the few background threads. Delayed reads of a hot vertex would
     * otherwise take every core from the loops, and so delay the next reads; see journal/bugs/storage/hot-vertex-scans.md.
     */
    static final int MAX_SHORT_CHANGE_COUNT = 2_048;

    /** The same for the scans of commits, which hold locks while they wait. */
    private static final int MAX_COMMIT_CHANGE_COUNT = 16_384;

    /** Further long scans of short reads are refused. Their retries have a newer snapshot, which usually needs no scan. */
    static final int MAX_LONG_SCAN_COUNT = 128;

    private static final class Scan {
        /** Null once the scan is revoked. */
        volatile @Nullable StoreView view;

        final boolean hasLongRows;
        long startDroppedBytes;

        Scan(StoreView view) {
            this.view = view;
            this.hasLongRows = !view.unwrittenRows().isEmpty();
        }

        StoreView getView() {
            StoreView current = view;
            if (current == null) {
                throw StratagraphException.retryable(
                        "A storage node is overloaded: its history was replaced while a read waited for the disk");
            }
            return current;
        }
    }

    private final DiskReadQueue diskReads;
    private final UndoLog log;
    private final UnwrittenRows unwrittenRows;
    private final Set<Scan> openScans = new LinkedHashSet<>();
    private int longScanCount;

    ClientScans(DiskReadQueue diskReads, UndoLog log, UnwrittenRows unwrittenRows) {
        this.diskReads = diskReads;
        this.log = log;
        this.unwrittenRows = unwrittenRows;
    }

    /** Applies {@code reader} to {@code view} on another thread. */
    <T> CompletableFuture<T> startScan(
            StoreView view, WorkClass workClass, RequestContext context, Function<StoreView, T> reader) {
        Scan scan = new Scan(view);
        scan.startDroppedBytes = getDroppedBytes(scan);
        openScans.add(scan);
        int maxChangeCount = switch (workClass) {
            case CONSENSUS, APPLY, COMMIT -> MAX_COMMIT_CHANGE_COUNT;
            case SHORT_READ -> MAX_SHORT_CHANGE_COUNT;
            case BACKGROUND -> Integer.MAX_VALUE;
        };
        return diskReads
                .addScan(workClass, context, () -> reader.apply(scan.getView().limitChanges(maxChangeCount)))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ChangeChains.LongChainException
                        ? startLongScan(workClass, context, () -> reader.apply(scan.getView()))
                        : CompletableFuture.failedFuture(failure))
                .whenComplete((_, _) -> openScans.remove(scan));
    }

    /** Revokes the scans that may retain more than {@code maxBytes} of dropped data. One that has a thread still finishes. */
    void limitRetainedBytes(long maxBytes) {
        for (Scan scan : openScans) {
            if (getDroppedBytes(scan) - scan.startDroppedBytes > maxBytes) {
                scan.view = null;
            }
        }
    }

    private <T> CompletableFuture<T> startLongScan(WorkClass workClass, RequestContext context, Callable<T> work) {
        if (workClass == WorkClass.SHORT_READ && longScanCount >= MAX_LONG_SCAN_COUNT) {
            throw StratagraphException.retryable(
                    "A storage node is overloaded: maxLongScanCount=%d reads of frequently changed vertices are waiting"
                            .formatted(MAX_LONG_SCAN_COUNT));
        }
        longScanCount++;
        return diskReads.addScan(WorkClass.BACKGROUND, context, work).whenComplete((_, _) -> longScanCount--);
    }

    private long getDroppedBytes(Scan scan) {
        return log.getCollectedBytes() + (scan.hasLongRows ? unwrittenRows.getDroppedBytes() : 0);
    }
}
