package io.stratagraph.transaction.expiry;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.expiry.MajorityClock;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.TransactionManager;
import java.time.Instant;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The expiry of one front server: it confirms the time, and runs one {@link PartitionSweep} per serving partition. Confined to the
 * lane that sends heartbeats, which keep its cluster map current without any request.
 *
 * <p>An element is removed only by a transaction that validates its time, under the schema version of its rule, at a time from the
 * {@link MajorityClock}. Everything else here, such as leases, cursors and pacing, affects only how soon that happens.
 */
public final class ExpirySweeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ExpirySweeper.class);

    final EventLoop loop;
    final ClusterView view;
    final TransactionManager transactions;
    final ExpiryOptions options;
    final ExpiryMetrics metrics;
    final Set<Integer> sweptPartitions = new HashSet<>();

    private final Rpc rpc;

    /** From the last round of the {@link MajorityClock}; empty if that had no majority. */
    private OptionalLong confirmedMillis = OptionalLong.empty();

    private boolean isClosed;

    public ExpirySweeper(
            NodeRuntime runtime, ClusterView view, TransactionManager transactions, ExpiryOptions options) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.view = view;
        this.transactions = transactions;
        this.options = options;
        this.metrics = new ExpiryMetrics(runtime.getMeterRegistry());
    }

    public void start() {
        scheduleTask(options.pollInterval().toNanos(), this::pollCluster);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    OptionalLong getConfirmedMillis() {
        return confirmedMillis;
    }

    /** Runs {@code task} after {@code delayNanos}, unless the sweeper is closed by then. */
    void scheduleTask(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, () -> {
            if (!isClosed) {
                loop.execute(WorkClass.BACKGROUND, task);
            }
        });
    }

    private void pollCluster() {
        for (int partition : view.getMap().slots().listServingPartitions()) {
            if (sweptPartitions.add(partition)) {
                new PartitionSweep(this, partition).runRound();
            }
        }
        if (view.getMap().schema().expiryRules().isEmpty()) {
            confirmedMillis = OptionalLong.empty();
            start();
            return;
        }
        MajorityClock.fetchEpochMillis(rpc, view.getMap()).whenComplete((epochMillis, error) -> {
            if (error != null && confirmedMillis.isPresent()) {
                LOG.warn("Expiry is paused: {}", Futures.unwrap(error).getMessage());
            } else if (error == null && confirmedMillis.isEmpty()) {
                LOG.info(
                        "Expiry is running: a majority of storage nodes has reached time={}",
                        Instant.ofEpochMilli(epochMillis));
            }
            confirmedMillis = error == null ? OptionalLong.of(epochMillis) : OptionalLong.empty();
            start();
        });
    }
}
