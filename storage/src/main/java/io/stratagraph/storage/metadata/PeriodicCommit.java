package io.stratagraph.storage.metadata;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.RecoveryMethods.Report;
import io.stratagraph.protocol.cluster.RecoveryMethods.Status;
import io.stratagraph.protocol.transaction.CommonCommit;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeRuntime;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Follows every period with a write by a {@link CommonCommit}. A partition that returns to a state from before it then differs from
 * all others, even if its lost writes involved no other partition and no index.
 */
final class PeriodicCommit {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final ClusterView view;
    private final CommonCommit commonCommit;
    private final Supplier<CompletableFuture<Map<Integer, Report>>> reportSupplier;
    private final Cancellable timer;
    private long lastCommitTimestamp;

    PeriodicCommit(
            NodeRuntime runtime, ClusterView view, Supplier<CompletableFuture<Map<Integer, Report>>> reportSupplier) {
        this.view = view;
        this.commonCommit = new CommonCommit(runtime, view);
        this.reportSupplier = reportSupplier;
        this.timer = runtime.getLoop().scheduleRepeating(PERIOD_NANOS, this::commitIfDue);
    }

    void close() {
        timer.cancel();
    }

    /** Skips the period while a partition does not respond, since the transaction would stay pending in all others. */
    private void commitIfDue() {
        if (view.getMap().isPlaced()
                && view.getMap().slots().getServingCount() > 1
                && view.getMap().recovery().isServing()) {
            reportSupplier.get().thenAccept(reports -> {
                if (isDue(reports.values())) {
                    commonCommit
                            .commit()
                            .thenAccept(timestamp -> timestamp.ifPresent(value -> lastCommitTimestamp = value));
                }
            });
        }
    }

    private boolean isDue(Collection<Report> reports) {
        return reports.stream().allMatch(report -> report.status() == Status.SERVING)
                && reports.stream().anyMatch(report -> report.highestCommitTimestamp() > lastCommitTimestamp);
    }
}
