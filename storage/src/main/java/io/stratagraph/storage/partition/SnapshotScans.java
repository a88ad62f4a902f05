package io.stratagraph.storage.partition;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.index.PostingScanRequest;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.storage.graph.GraphSnapshot;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.state.PartitionState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that a node keeps pinned for long scans, such as index rebuilds and backups.
 *
 * <p>Pages are read off the event loop and one at a time per node, so scans yield to live traffic and still get a
 * guaranteed share: at most one thread.
 */
final class SnapshotScans {
    /** Per partition, because one job pins every partition of a loop. */
    private static final int MAX_SCAN_COUNT = 64;

    /** Per scan. */
    private static final int MAX_QUEUED_PAGE_COUNT = 256;

    /** A scan that is unused for this long gives way to a new one if its partition is at the limit. */
    private static final Duration MIN_EVICTION_IDLE_TIME = PinnedSnapshot.RENEWAL_PERIOD.multipliedBy(2);

    private static final Duration DEFAULT_IDLE_TIMEOUT =
            Duration.ofSeconds(PostingScanRequest.SNAPSHOT_TIMEOUT_SECONDS);

    private record ScanKey(long scanId, int partition) {}

    /** A pinned snapshot, with the schema and the end of the intent log when it was taken. */
    static final class Scan {
        final GraphSnapshot snapshot;
        final Schema schema;
        final long intentLogEnd;
        private final long idleTimeoutNanos;
        private long lastUsedNanos;
        private int queuedPageCount;
        private boolean isClosed;

        private Scan(PartitionState state, GraphSnapshot snapshot, Duration idleTimeout) {
            idleTimeoutNanos = idleTimeout.toNanos();
            this.snapshot = snapshot;
            schema = state.getSchema();
            intentLogEnd = state.getIntentLog().getEnd();
        }

        private void releaseIfUnused() {
            if (isClosed && queuedPageCount == 0) {
                snapshot.close();
            }
        }
    }

    private final EventLoop loop;
    private final Map<ScanKey, Scan> scans = new LinkedHashMap<>();

    /** The first page is being read. */
    private final Deque<Runnable> pages = new ArrayDeque<>();

    SnapshotScans(EventLoop loop) {
        this.loop = loop;
    }

    @Nullable
    Scan find(long scanId, int partition) {
        return scans.get(new ScanKey(scanId, partition));
    }

    boolean hasScan(int partition) {
        return scans.keySet().stream().anyMatch(key -> key.partition == partition);
    }

    /** Applies {@code pinGraph} to the graph of {@code state}, unless the scan has a snapshot already. */
    Scan open(long scanId, PartitionState state, Function<GraphStore, GraphSnapshot> pinGraph) {
        return open(scanId, state, DEFAULT_IDLE_TIMEOUT, pinGraph);
    }

    Scan open(long scanId, PartitionState state, Duration idleTimeout, Function<GraphStore, GraphSnapshot> pinGraph) {
        Scan scan = find(scanId, state.getPartition());
        if (scan == null) {
            // Only the repair has snapshots then, and the cluster serves nothing until it ends.
            if (state.getEpochState().getStatus() != RecoveryMethods.Status.REPAIRING) {
                enforceScanLimit(state.getPartition());
            }
            scan = new Scan(state, pinGraph.apply(state.getGraph()), idleTimeout);
            scan.lastUsedNanos = loop.getNanos();
            scans.put(new ScanKey(scanId, state.getPartition()), scan);
        }
        return scan;
    }

    private void enforceScanLimit(int partition) {
        List<Map.Entry<ScanKey, Scan>> entries = scans.entrySet().stream()
                .filter(entry -> entry.getKey().partition == partition)
                .sorted(Comparator.comparingLong(entry -> entry.getValue().lastUsedNanos))
                .toList();
        if (entries.size() < MAX_SCAN_COUNT) {
            return;
        }
        if (loop.getNanos() - entries.getFirst().getValue().lastUsedNanos < MIN_EVICTION_IDLE_TIME.toNanos()) {
            throw StratagraphException.retryable(
                    "Partition=%d has maxOpenScans=%d".formatted(partition, MAX_SCAN_COUNT));
        }
        close(entries.getFirst().getKey());
    }

    /** Restarts the idle timeout of a scan, if it is open. */
    void renewScan(long scanId, int partition) {
        Scan scan = find(scanId, partition);
        if (scan != null) {
            scan.lastUsedNanos = loop.getNanos();
        }
    }

    /** Queues {@code pageReader}, which reads from the snapshot of {@code scan} on another thread. */
    <T> CompletableFuture<T> readPage(Scan scan, Callable<T> pageReader) {
        if (scan.queuedPageCount >= MAX_QUEUED_PAGE_COUNT) {
            throw StratagraphException.retryable("The scan has maxQueuedScanPages=" + MAX_QUEUED_PAGE_COUNT);
        }
        scan.lastUsedNanos = loop.getNanos();
        scan.queuedPageCount++;
        CompletableFuture<T> page = new CompletableFuture<>();
        pages.addLast(() -> Futures.forward(loop.runInBackground(pageReader), page));
        page.whenComplete((_, _) -> {
            scan.queuedPageCount--;
            scan.releaseIfUnused();
            pages.removeFirst();
            if (!pages.isEmpty()) {
                pages.getFirst().run();
            }
        });
        if (pages.size() == 1) {
            pages.getFirst().run();
        }
        return page;
    }

    /** Releases the snapshots of {@code scanId} on all partitions. */
    void close(long scanId) {
        List.copyOf(scans.keySet()).stream().filter(key -> key.scanId == scanId).forEach(this::close);
    }

    void closeIdleScans() {
        long nowNanos = loop.getNanos();
        for (Map.Entry<ScanKey, Scan> entry : List.copyOf(scans.entrySet())) {
            if (nowNanos - entry.getValue().lastUsedNanos > entry.getValue().idleTimeoutNanos) {
                close(entry.getKey());
            }
        }
    }

    void closeAll() {
        List.copyOf(scans.keySet()).forEach(this::close);
    }

    private void close(ScanKey key) {
        Scan scan = scans.remove(key);
        if (scan != null) {
            scan.isClosed = true;
            scan.releaseIfUnused();
        }
    }
}
