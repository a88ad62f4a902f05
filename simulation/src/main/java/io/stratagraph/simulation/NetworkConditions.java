package io.stratagraph.simulation;

import java.time.Duration;

/**
 * Faults of every link. Probabilities are per message.
 *
 * @param reorderProbability chance that a message is held back by up to {@code maxReorderDelay}, so later ones pass it
 * @param duplicateProbability chance that a second copy arrives up to {@code maxReorderDelay} later
 */
public record NetworkConditions(
        Duration minLatency,
        Duration maxLatency,
        double dropProbability,
        double duplicateProbability,
        double reorderProbability,
        Duration maxReorderDelay) {
    /** Delivers every message once and in order. */
    public static final NetworkConditions RELIABLE =
            new NetworkConditions(Duration.ofNanos(50_000), Duration.ofNanos(500_000), 0, 0, 0, Duration.ofMillis(50));

    public NetworkConditions withFaults(double drop, double duplicate, double reorder) {
        return new NetworkConditions(minLatency, maxLatency, drop, duplicate, reorder, maxReorderDelay);
    }

    public NetworkConditions withLatency(Duration min, Duration max) {
        return new NetworkConditions(
                min, max, dropProbability, duplicateProbability, reorderProbability, maxReorderDelay);
    }

    public NetworkConditions withMaxReorderDelay(Duration delay) {
        return new NetworkConditions(
                minLatency, maxLatency, dropProbability, duplicateProbability, reorderProbability, delay);
    }
}
