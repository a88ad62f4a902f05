package io.stratagraph.storage;

import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first loop's access to one {@link StorageLoop}, its own included. */
final class LoopHandle {
    private static final Logger LOG = LoggerFactory.getLogger(LoopHandle.class);

    /** The node's heartbeat waits this long for a loop, and then repeats the loop's previous part. */
    private static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop firstLoop;
    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final CompletableFuture<StorageLoop> services = new CompletableFuture<>();

    private Heartbeat lastHeartbeat;
    private CompletableFuture<Void> heartbeatRequest = CompletableFuture.completedFuture(null);
    private long heartbeatRequestNanos;
    private boolean isStalled;

    /** Runs {@code factory} on the loop of {@code runtime}: at once if that is {@code firstLoop}. */
    LoopHandle(EventLoop firstLoop, NodeRuntime runtime, NodeConfig config, Supplier<StorageLoop> factory) {
        this.firstLoop = firstLoop;
        this.runtime = runtime;
        this.config = config;
        this.lastHeartbeat = Heartbeat.of(config, NodeStatus.of(false), 0);
        runOnLoop(() -> services.complete(factory.get()));
    }

    /** Returns the loop's objects once they exist. Only that loop may use them, or a simulation between its events. */
    Optional<StorageLoop> findServices() {
        return Optional.ofNullable(services.getNow(null));
    }

    /** Runs {@code task} on the loop. An exception takes the node out of service. */
    void execute(Consumer<StorageLoop> task) {
        runOnLoop(() -> findServices().ifPresent(task));
    }

    /** Starts {@code operation} on the loop. The future completes on the first loop. */
    <T> CompletableFuture<T> call(Function<StorageLoop, CompletableFuture<T>> operation) {
        return Futures.callAcrossLoops(firstLoop, runtime.getLoop(), () -> services.thenCompose(operation));
    }

    /** Returns the loop's part of the node's heartbeat. A stalled loop is not ready and reports no replica. */
    CompletableFuture<Heartbeat> collectHeartbeat() {
        if (heartbeatRequest.isDone()) {
            heartbeatRequestNanos = firstLoop.getNanos();
            CompletableFuture<Heartbeat> response = new CompletableFuture<>();
            heartbeatRequest = response.thenAcceptAsync(heartbeat -> lastHeartbeat = heartbeat, firstLoop);
            execute(loop -> response.complete(loop.createHeartbeat()));
        }
        return heartbeatRequest.applyToEither(firstLoop.delay(HEARTBEAT_TIMEOUT_NANOS), _ -> getHeartbeat());
    }

    private Heartbeat getHeartbeat() {
        boolean wasStalled = isStalled;
        isStalled = services.isDone()
                && !heartbeatRequest.isDone()
                && firstLoop.getNanos() - heartbeatRequestNanos > STALL_TIMEOUT_NANOS;
        if (isStalled != wasStalled) {
            LOG.warn(
                    "Storage loop={} {}",
                    runtime.getLoopIndex(),
                    isStalled ? "has stopped running tasks" : "runs tasks again");
        }
        if (!isStalled) {
            return lastHeartbeat;
        }
        String problem = "Storage loop=%d runs no tasks. Check the node's disk, and restart the node if this lasts."
                .formatted(runtime.getLoopIndex());
        return Heartbeat.of(config, new NodeStatus(false, List.of(), 0, List.of(problem)), lastHeartbeat.mapVersion());
    }

    private void runOnLoop(Runnable task) {
        if (runtime.getLoop().equals(firstLoop)) {
            task.run();
        } else {
            runtime.getLoop().execute(task);
        }
    }
}
