package io.stratagraph.storage.partition.state;

import java.time.Duration;

/**
 * Retention limits of a partition replica. They bound memory and disk, and never affect an answer.
 *
 * @param outcomeWindow how long an attempt may take to reach a participant, and to learn its outcome there
 * @param historyWindow how long a leader serves a snapshot
 * @param maxIntentCount the intent records that are kept for an index replica that lags
 */
public record PartitionOptions(Duration outcomeWindow, Duration historyWindow, long maxIntentCount) {
    public static final PartitionOptions DEFAULT =
            new PartitionOptions(Duration.ofSeconds(15), Duration.ofSeconds(60), 8_000_000);
}
