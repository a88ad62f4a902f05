package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.Simulation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Repeats an idempotent operator command, through any running front server, until it succeeds. */
public final class OperatorClient {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private String lastRefusal = "none";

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

    public String getLastRefusal() {
        return lastRefusal;
    }

    /** Runs {@code node decommission} for {@code lostNodes} and {@code cluster recover}, both with {@code --accept-data-loss}. */
    public CompletableFuture<?> acceptDataLoss(Supplier<List<String>> lostNodes, Consumer<Outage> outageListener) {
        int nextId = cluster.getInitialSlots().getNextPartitionId();
        List<Integer> partitions = IntStream.concat(
                        IntStream.concat(
                                IntStream.of(ClusterMap.METADATA_PARTITION),
                                IntStream.range(nextId, nextId + SlotTables.SPLIT_ID_COUNT)),
                        cluster.getInitialSlots().getEntries().stream().mapToInt(SlotTable.Entry::partition))
                .boxed()
                .toList();
        return callWithRetries(front -> pollWithConsent(front, lostNodes.get(), partitions, outageListener))
                .thenCompose(_ -> Futures.collectAll(lostNodes.get().stream()
                        .map(nodeName -> decommissionNode(nodeName, lostNodes))
                        .toList()));
    }

    /**
     * Until {@code isDone}, gives the only second consent that the manual requires: for a partition whose sole voter has rebooted.
     * Any other partition that asks again keeps waiting, which fails the seed.
     */
    public void acceptRebootsOfSoleVoters(Supplier<List<String>> lostNodes, BooleanSupplier isDone) {
        callWithRetries(front -> isDone.getAsBoolean()
                ? CompletableFuture.completedFuture(null)
                : pollWithConsent(front, lostNodes.get(), listPartitionsOfRecoveringSoleVoters(), _ -> {})
                        .thenRun(() -> {
                            throw StratagraphException.retryable("No partition waits for consent");
                        }));
    }

    private List<Integer> listPartitionsOfRecoveringSoleVoters() {
        return cluster.getNodes().stream()
                .map(ClusterNode::findStorage)
                .filter(Objects::nonNull)
                .flatMap(storage -> storage.listGroups().stream())
                .filter(group ->
                        !group.isActive() && group.getConfiguration().voters().size() == 1)
                .map(RaftGroup::getGroupId)
                .toList();
    }

    private CompletableFuture<Void> pollWithConsent(
            FrontProcess front, List<String> lostNodes, List<Integer> partitions, Consumer<Outage> outageListener) {
        return pollRecovery(front, lostNodes, partitions, outageListener)
                .thenCompose(_ -> pollRecovery(front, List.of(), partitions, outageListener));
    }

    /** Runs {@code node decommission} until the node is removed. No election waits for the {@code leavingNodes}. */
    public CompletableFuture<Void> decommissionNode(String nodeName, Supplier<List<String>> leavingNodes) {
        return callWithRetries(front -> pollRecovery(front, leavingNodes.get(), List.of(), _ -> {})
                .thenCompose(_ -> front.view().decommissionNode(nodeName))
                .thenAccept(progress -> {
                    if (progress.state() != Decommission.State.REMOVED) {
                        throw StratagraphException.retryable("Not removed yet: " + progress);
                    }
                }));
    }

    /** Fails as retryable while an outage remains. */
    private CompletableFuture<Void> pollRecovery(
            FrontProcess front,
            List<String> lostNodes,
            List<Integer> acceptedPartitions,
            Consumer<Outage> outageListener) {
        return front.view()
                .createMajorityRecovery()
                .poll(new MajorityRecovery.Request(
                        lostNodes, acceptedPartitions, TimeUnit.NANOSECONDS.toSeconds(simulation.getNanos())))
                .thenAccept(progress -> {
                    if (!progress.outages().isEmpty()) {
                        progress.outages().forEach(outageListener);
                        throw StratagraphException.retryable("Not resumed yet: " + progress);
                    }
                });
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
            } else if (Futures.unwrap(error) instanceof StratagraphException refusal) {
                lastRefusal = refusal.getDetail();
            } else {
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
