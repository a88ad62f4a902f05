package io.stratagraph.simulation;

import org.jspecify.annotations.Nullable;

/** An uncaught exception, an unexpected node failure or a missed deadline. The message has the seed that replays it. */
public final class SimulationFailure extends AssertionError {
    private static final long serialVersionUID = 1L;

    SimulationFailure(long seed, long timeNanos, String message, @Nullable Throwable cause) {
        super("seed=%d timeMillis=%.3f: %s".formatted(seed, timeNanos / 1e6, message), cause);
    }
}
