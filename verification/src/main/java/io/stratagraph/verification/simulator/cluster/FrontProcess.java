package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.TransactionManager;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One process of a simulated front server: everything below the Gremlin layer. */
public record FrontProcess(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
    /** Starts {@code operation} on this process's loop. The result never completes if the process dies first. */
    public <T> CompletableFuture<T> call(Function<FrontProcess, CompletableFuture<T>> operation) {
        return Futures.callOnLoop(runtime.getLoop(), () -> operation.apply(this));
    }

    /** Returns the event loop time {@code timeout} from now. */
    public long getDeadlineNanos(Duration timeout) {
        return runtime.getLoop().getNanos() + timeout.toNanos();
    }
}
