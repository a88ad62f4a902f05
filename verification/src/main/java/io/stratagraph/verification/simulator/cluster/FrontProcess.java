package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import java.time.Duration;

/** One process of a simulated front server: everything below the Gremlin layer. */
public record FrontProcess(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
    /** Returns the event loop time {@code timeout} from now. */
    public long getDeadlineNanos(Duration timeout) {
        return runtime.getLoop().getNanos() + timeout.toNanos();
    }
}
