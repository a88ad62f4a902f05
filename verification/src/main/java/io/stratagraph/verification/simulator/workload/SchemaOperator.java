package io.stratagraph.verification.simulator.workload;

import io.stratagraph.front.admin.schema.IndexActivator;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Adds and drops indexes and the edge order under load, as {@code schema apply} does, retrying through any front. */
public final class SchemaOperator {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(null);

    public SchemaOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
    }

    /** Stores {@link Accounts#SCHEMA} in an empty cluster. */
    public void installSchema() {
        apply(new SchemaSpec(
                Accounts.SCHEMA.indexes().stream().map(SchemaSpec.Index::of).toList(), Accounts.SCHEMA.edgeOrders()));
    }

    /** Starts a random change once the earlier ones are finished. The {@code ip} and {@code text} indexes stay. */
    public void changeSchema() {
        List<SchemaSpec.Index> indexes = new ArrayList<>();
        for (IndexDefinition index : Accounts.SCHEMA.indexes()) {
            if (index.type() == IndexType.IP || index.type() == IndexType.TEXT || random.nextBoolean()) {
                indexes.add(SchemaSpec.Index.of(index));
            }
        }
        if (random.nextBoolean()) {
            indexes.add(new SchemaSpec.Index(Accounts.LABEL, Accounts.BALANCE, IndexType.LONG, false));
        }
        apply(new SchemaSpec(indexes, random.nextBoolean() ? Accounts.SCHEMA.edgeOrders() : List.of()));
    }

    public boolean isIdle() {
        return lastChange.isDone();
    }

    private void apply(SchemaSpec spec) {
        lastChange = lastChange
                .thenCompose(ignored -> callWithRetries(front -> new SchemaStore(front.view()).apply(spec, false)))
                .thenCompose(change -> buildIndexes(new byte[0]));
    }

    private CompletableFuture<Void> buildIndexes(byte[] continuation) {
        return callWithRetries(front ->
                        new IndexActivator(front.runtime(), front.view(), front.transactions()).advance(continuation))
                .thenCompose(progress -> progress.done()
                        ? CompletableFuture.completedFuture(null)
                        : buildIndexes(progress.continuation()));
    }

    private <T> CompletableFuture<T> callWithRetries(Function<FrontProcess, CompletableFuture<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        attempt(step, result);
        return result;
    }

    private <T> void attempt(Function<FrontProcess, CompletableFuture<T>> step, CompletableFuture<T> result) {
        List<FrontProcess> fronts = cluster.getReadyFronts();
        if (fronts.isEmpty()) {
            simulation.schedule(RETRY_DELAY_NANOS, () -> attempt(step, result));
            return;
        }
        FrontProcess front = fronts.get(random.nextInt(fronts.size()));
        CompletableFuture<T> call = front.call(step);
        call.whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else if (!(Futures.unwrap(error) instanceof StratagraphException)) {
                simulation.reportFailure("A schema operation failed without an error code: " + error, error);
            }
        });
        watch(front, call, () -> attempt(step, result));
    }

    /** Runs {@code retry} if {@code call} fails or its front server dies. */
    private void watch(FrontProcess front, CompletableFuture<?> call, Runnable retry) {
        simulation.schedule(RETRY_DELAY_NANOS, () -> {
            if (call.isCompletedExceptionally()
                    || (!call.isDone() && !cluster.getReadyFronts().contains(front))) {
                retry.run();
            } else if (!call.isDone()) {
                watch(front, call, retry);
            }
        });
    }
}
