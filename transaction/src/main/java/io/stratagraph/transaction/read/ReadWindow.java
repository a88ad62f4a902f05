package io.stratagraph.transaction.read;

import io.stratagraph.protocol.cluster.CongestionWindow;
import java.util.concurrent.TimeUnit;

/** Limits the cost of one lane's short reads at one partition. Further reads wait on the front server, where their age is known. */
final class ReadWindow extends CongestionWindow {
    static final int MIN_LIMIT = ReadCall.FULL_COST;
    static final int MAX_LIMIT = 32 * ReadCall.FULL_COST;
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    ReadWindow(long nowNanos) {
        super(MIN_LIMIT, MAX_LIMIT, TARGET_DELAY_NANOS, nowNanos);
    }
}
