package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Repeats an idempotent operator command, through any running front server, until it succeeds. */
public final class OperatorClient {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;

    public OperatorClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
    }

    public <T> CompletableFuture<T> callWithRetries(Function<FrontProcess, CompletableFuture<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        runAttempt(step, result);
        return result;
    }

    private <T> void runAttempt(Function<FrontProcess, CompletableFuture<T>> step, CompletableFuture<T> result) {
        List<FrontProcess> fronts = cluster.getRunningFronts();
        if (fronts.isEmpty()) {
            simulation.schedule(RETRY_DELAY_NANOS, () -> runAttempt(step, result));
            return;
        }
        FrontProcess front = fronts.get(random.nextInt(fronts.size()));
        CompletableFuture<T> call = front.call(step);
        call.whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else if (!(Futures.unwrap(error) instanceof StratagraphException)) {
                simulation.reportFailure("An operator command failed without an error code: " + error, error);
            }
        });
        watchCall(front, call, () -> runAttempt(step, result));
    }

    /** Runs {@code retry} if {@code call} fails or its front server dies. */
    private void watchCall(FrontProcess front, CompletableFuture<?> call, Runnable retry) {
        simulation.schedule(RETRY_DELAY_NANOS, () -> {
            if (call.isCompletedExceptionally()
                    || (!call.isDone() && !cluster.getRunningFronts().contains(front))) {
                retry.run();
            } else if (!call.isDone()) {
                watchCall(front, call, retry);
            }
        });
    }
}
