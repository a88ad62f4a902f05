package io.stratagraph.simulation;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in one thread and in virtual time. Everything random derives from the seed, so a seed replays exactly.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedNode node = simulation.addNode("storage-1");
 * Server server = new Server(node.start());
 * Response response = simulation.await(server.handle(request));
 * node.crash();
 * server = new Server(node.start());
 * }</pre>
 *
 * <p>Between runs, the test thread may call any object of any node as if it were on that node's loop. An exception that
 * escapes a task or an RPC handler ends the run with a {@link SimulationFailure}.
 */
public final class Simulation {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final int PORT = 7000;

    private final long seed;
    private final SplittableRandom random;
    private final Scheduler scheduler = new Scheduler();
    private final SimulatedNetwork network;
    private @Nullable SimulationFailure failure;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(scheduler, random.split());
    }

    /** Adds a stopped node with an empty disk, whose address has {@code name} as its host. */
    public SimulatedNode addNode(String name) {
        SimulatedNode node = new SimulatedNode(this, new NodeAddress(name, PORT), random.split());
        network.addNode(node);
        return node;
    }

    /**
     * Adds a stopped machine with an empty disk, and with the name and address of {@code original}, so that one node can
     * have two processes. It receives no connection until {@link SimulatedNetwork#routeAddress} says so.
     */
    public SimulatedNode addReplacement(SimulatedNode original) {
        return new SimulatedNode(this, original.getAddress(), random.split());
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the generator for workloads and fault schedules. */
    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns the true time since the start, which no node can observe. */
    public long getNanos() {
        return scheduler.getNanos();
    }

    public long getEventCount() {
        return scheduler.getEventCount();
    }

    /** Returns how many tasks of a work class all loops have run. */
    public long getTaskCount() {
        return scheduler.getTaskCount();
    }

    /** Returns how many look-ups and scans of a store have run on the loop of the simulated {@code runtime} itself. */
    public static long getBlockingReadCount(NodeRuntime runtime) {
        return ((SimulatedLoop) runtime.getLoop()).getBlockingReadCount();
    }

    /** Returns a hash of all event times and message bytes so far. Two runs of one seed have the same digest. */
    public long getDigest() {
        return scheduler.getDigest();
    }

    /** Schedules an action that belongs to no node, such as a fault or a client's request. */
    public Cancellable schedule(long delayNanos, Runnable action) {
        return scheduler.schedule(delayNanos, null, false, action);
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs until {@code condition}, checked after every event, holds. Fails after 60 s of virtual time. */
    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, DEFAULT_TIMEOUT);
    }

    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw createFailure("The condition did not hold within timeout=" + timeout, null);
        }
    }

    /** Returns whether {@code condition} came to hold within {@code timeout}. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long limitNanos = getNanos() + timeout.toNanos();
        boolean hasEvents = true;
        while (failure == null) {
            if (condition.getAsBoolean()) {
                return true;
            }
            if (!hasEvents) {
                return false;
            }
            try {
                hasEvents = scheduler.runNext(limitNanos);
            } catch (RuntimeException e) {
                reportFailure("Uncaught " + e, e);
            }
        }
        throw failure;
    }

    /** Runs until {@code future} completes, and returns its result or throws its unwrapped exception. */
    public <T> T await(CompletableFuture<T> future) {
        return await(future, DEFAULT_TIMEOUT);
    }

    public <T> T await(CompletableFuture<T> future, Duration timeout) {
        runUntil(future::isDone, timeout);
        try {
            return future.join();
        } catch (RuntimeException e) {
            throw Futures.unwrap(e) instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Ends the run after the current event. Unlike an exception, this works inside a future's callback. */
    public void reportFailure(String message, @Nullable Throwable cause) {
        if (failure == null) {
            failure = createFailure(message, cause);
        }
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    private SimulationFailure createFailure(String message, @Nullable Throwable cause) {
        return new SimulationFailure(seed, getNanos(), message, cause);
    }

    /** Returns the true wall time, which starts in 2033. */
    public long getEpochMillis() {
        return 2_000_000_000_000L + TimeUnit.NANOSECONDS.toMillis(getNanos());
    }
}
