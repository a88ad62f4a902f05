package io.stratagraph.transaction.read;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.PartitionRoute;
import io.stratagraph.protocol.cluster.PartitionRouter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The consecutive attempts in which no replica of a partition served a read, and when the next one is due. */
final class ReadOutage {
    private static final Logger LOG = LoggerFactory.getLogger(ReadOutage.class);

    private final int partition;
    private final PartitionRoute route;
    private int attemptNumber;
    private int failureCount;
    private long startNanos;
    private long retryNanos;
    private boolean hasRefusedRead;

    ReadOutage(int partition, PartitionRoute route) {
        this.partition = partition;
        this.route = route;
    }

    boolean isActive() {
        return failureCount > 0;
    }

    /** Returns a number that the calls share which are sent between two failures, so that they count as one attempt. */
    int getAttemptNumber() {
        return attemptNumber;
    }

    /** Returns whether the outage has lasted longer than an election does. */
    boolean isProlonged(long nowNanos) {
        return isActive() && route.exceedsElectionTime(nowNanos - startNanos);
    }

    /** Returns the time until the next attempt, which is negative once that is overdue. */
    long getRetryDelayNanos(long nowNanos) {
        return isActive() ? retryNanos - nowNanos : 0;
    }

    void recordFailure(int failedAttemptNumber, long nowNanos) {
        if (failedAttemptNumber != attemptNumber) {
            return;
        }
        attemptNumber++;
        if (failureCount++ == 0) {
            startNanos = nowNanos;
        }
        retryNanos = nowNanos + PartitionRouter.getRetryDelayNanos(failureCount);
        route.reportReadFailure();
    }

    /** Ends the outage, because a read was served or because nothing recent is known. */
    void reset() {
        failureCount = 0;
    }

    void recordSuccess() {
        reset();
        if (hasRefusedRead) {
            hasRefusedRead = false;
            LOG.info("Partition={} serves reads again", partition);
        }
    }

    /** Records that a read is refused, and returns its error. */
    StratagraphException refuseRead() {
        route.reportUnavailable();
        String detail =
                "Partition=%d is unavailable: none of its replicas serves reads; unreachable nodes=%s. `cluster status` shows the cause."
                        .formatted(partition, route.listUnreachableNodes());
        if (!hasRefusedRead) {
            hasRefusedRead = true;
            LOG.warn("{}", detail);
        }
        return StratagraphException.retryable(detail);
    }
}
