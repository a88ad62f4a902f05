package io.stratagraph.verification.simulator.fault;

import io.stratagraph.verification.simulator.cluster.ClusterNode;
import org.jspecify.annotations.Nullable;

/** One kind of failure. */
@FunctionalInterface
interface Fault {
    /** Starts the failure at or around {@code victim} and returns what ends it, or null if it cannot apply now. */
    @Nullable
    Runnable inject(ClusterNode victim);
}
