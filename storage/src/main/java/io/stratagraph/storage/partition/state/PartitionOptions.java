package io.stratagraph.storage.partition.state;

import io.stratagraph.runtime.process.RuntimeOptions;
import java.time.Duration;

/**
 * Retention limits of a partition replica. They bound memory and disk, and never affect an answer.
 *
 * @param outcomeWindow how long an attempt may take to reach a participant, and to learn its outcome there
 * @param historyWindow how long a leader serves a snapshot
 * @param maxIntentCount the intent records that are kept for an index replica that lags
 * @param erasurePeriod limits the retention of the feed log
 */
public record PartitionOptions(
        Duration outcomeWindow, Duration historyWindow, long maxIntentCount, Duration erasurePeriod) {
    public static final PartitionOptions DEFAULT =
            new PartitionOptions(Duration.ofSeconds(15), Duration.ofSeconds(60), 8_000_000);

    public PartitionOptions(Duration outcomeWindow, Duration historyWindow, long maxIntentCount) {
        this(outcomeWindow, historyWindow, maxIntentCount, RuntimeOptions.DEFAULT_ERASURE_PERIOD);
    }

    public PartitionOptions withErasurePeriod(Duration period) {
        return new PartitionOptions(outcomeWindow, historyWindow, maxIntentCount, period);
    }
}
