package io.stratagraph.protocol.cluster;

import io.stratagraph.model.Slots;
import io.stratagraph.model.Timestamps;
import java.util.OptionalLong;

/**
 * Derives transaction ids from the timestamps of one view. A timestamp is granted to one view only and its low bits are
 * zero, so adding a sequence number gives a value that is unique in the cluster. The hash is a bijection.
 */
final class TransactionIds {
    private long lastValue;

    /** Returns nothing if the sequence numbers of {@code latestTimestamp} are used up. */
    OptionalLong allocateId(long latestTimestamp) {
        if (lastValue >= latestTimestamp && !Timestamps.canIncrement(lastValue)) {
            return OptionalLong.empty();
        }
        lastValue = Math.max(lastValue + 1, latestTimestamp);
        return OptionalLong.of(Slots.hash(lastValue));
    }
}
