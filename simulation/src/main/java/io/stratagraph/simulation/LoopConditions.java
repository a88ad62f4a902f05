package io.stratagraph.simulation;

import java.time.Duration;

/**
 * The speed and the limits of a simulated node's event loops.
 *
 * @param maxTaskTime each task of a work class keeps its loop busy for a random time up to this, so that queues can form
 * @param sendInterval how long the tasks of {@code Rpc.runBeforeSend} may wait
 */
public record LoopConditions(Duration maxTaskTime, Duration sendInterval, int sliceWorkUnits, long requestMemoryBytes) {
    public static final LoopConditions DEFAULT =
            new LoopConditions(Duration.ofNanos(2_000), Duration.ZERO, 1024, 256 << 20);

    public LoopConditions withMaxTaskTime(Duration newMaxTaskTime) {
        return new LoopConditions(newMaxTaskTime, sendInterval, sliceWorkUnits, requestMemoryBytes);
    }
}
