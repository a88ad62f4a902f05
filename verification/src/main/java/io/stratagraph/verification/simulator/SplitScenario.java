package io.stratagraph.verification.simulator;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNetwork;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.storage.placement.SplitPolicy;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.fault.FaultInjector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Draws whether a seed splits partitions, on request or by itself. A handover is over in milliseconds, so requests and faults are aimed
 * at its messages.
 */
final class SplitScenario implements SimulatedNetwork.Interceptor {
    private static final int MAX_SPLIT_COUNT = 3;
    private static final int OUTDATED_MAP_SEED_INTERVAL = 3;
    private static final int MAX_AIMED_FAULT_COUNT = 3;
    private static final int MAX_AIMED_REQUEST_COUNT = 200;
    private static final int REQUESTS_PER_HANDOVER = 8;
    private static final long MAX_REQUEST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long EARLY_SPLIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Allows for a target whose node has left, and for the history that each target must gather. */
    private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(60);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final OperatorClient operator;
    private final Runnable requestSender;
    private final boolean hasShortHistory;
    private final boolean isEnabled;
    private final boolean isAutomatic;
    private final List<CompletableFuture<?>> commands = new ArrayList<>();
    private @Nullable FaultInjector faults;
    private int aimedFaultCount;
    private int aimedRequestCount;

    SplitScenario(SimulatedCluster cluster, Runnable requestSender, boolean isRequired) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.operator = new OperatorClient(cluster);
        this.requestSender = requestSender;
        // With the production history window, a split lasts longer than most faults.
        this.hasShortHistory = cluster.getLayout()
                        .partitionOptions()
                        .historyWindow()
                        .compareTo(PartitionOptions.DEFAULT.historyWindow())
                < 0;
        this.isEnabled = hasShortHistory || random.nextInt(4) == 0 || isRequired;
        this.isAutomatic = isEnabled && random.nextInt(4) == 0;
    }

    /** Starts splits at random times within {@code period}. Some of their steps get a fault of {@code injector}. */
    void scheduleSplits(Duration period, @Nullable FaultInjector injector) {
        if (!isEnabled) {
            return;
        }
        faults = injector;
        aimedRequestCount = 0;
        Cancellable interception = simulation.getNetwork().addInterceptor(this);
        simulation.schedule(period.toNanos(), interception::cancel);
        if (isAutomatic) {
            setPolicy(new SplitPolicy(
                    true, SplitPolicy.AUTOMATIC.maxPartitionBytes(), Duration.ofMillis(random.nextInt(1000))));
        }
        for (int count = random.nextInt(MAX_SPLIT_COUNT); count >= 0; count--) {
            simulation.schedule(
                    random.nextLong(count == 0 ? EARLY_SPLIT_NANOS : period.toNanos()),
                    () -> requestSplit(random.nextInt(Slots.SLOT_COUNT)));
        }
    }

    /** Demands that every requested split ends once the faults have, and that no other keeps running. */
    void finishSplits() {
        setPolicy(SplitPolicy.MANUAL);
        cluster.waitUntilEmpty(
                "a split has not ended",
                SPLIT_TIMEOUT,
                () -> commands.stream().allMatch(CompletableFuture::isDone)
                        ? List.of()
                        : List.of(operator.getLastRefusal()));
        if (isEnabled) {
            cluster.waitUntilEmpty(
                    "these partitions are still incoming",
                    SPLIT_TIMEOUT,
                    () -> simulation.await(operator.callWithRetries(front -> front.view()
                            .getSnapshotTimestamp()
                            .thenApply(_ -> front.view().getMap().slots().listPartitions(SlotTable.State.INCOMING)))));
        }
    }

    /** Draws whether the seed has an {@link OutdatedMapPhase}, which needs a spare storage node and lasts for a history window. */
    boolean drawOutdatedMap() {
        return hasShortHistory
                && cluster.getNodes(NodeRole.STORAGE).size()
                        > cluster.getLayout().shape().replicaCount()
                && random.nextInt(OUTDATED_MAP_SEED_INTERVAL) == 0;
    }

    /** Needs a cluster whose nodes are all ready. */
    void splitWithOutdatedMap() {
        new OutdatedMapPhase(cluster, this::requestSplit).run();
        finishSplits();
    }

    @Override
    public boolean intercept(SimulatedMessage message) {
        int methodId = message.getMethod().id();
        if (methodId == SplitMethods.END_TRANSFER.id()) {
            aimAt(message, REQUESTS_PER_HANDOVER, 4);
        } else if (methodId == SplitMethods.IMPORT.id()) {
            SplitMethods.ImportRequest request = (SplitMethods.ImportRequest)
                    message.decodeRequest(SplitMethods.IMPORT).orElseThrow();
            boolean isActivation =
                    request.batches().stream().anyMatch(batch -> batch.step() instanceof ImportBatch.Activate);
            aimAt(message, message.isRequest() ? 1 : 0, isActivation ? 12 : 100);
        }
        return false;
    }

    private void aimAt(SimulatedMessage message, int requestCount, int messagesPerFault) {
        for (int count = 0; count < requestCount && aimedRequestCount < MAX_AIMED_REQUEST_COUNT; count++) {
            aimedRequestCount++;
            simulation.schedule(random.nextLong(MAX_REQUEST_DELAY_NANOS), requestSender);
        }
        if (faults != null && aimedFaultCount < MAX_AIMED_FAULT_COUNT && random.nextInt(messagesPerFault) == 0) {
            aimedFaultCount++;
            faults.injectFaultAt(message);
        }
    }

    private void setPolicy(SplitPolicy policy) {
        cluster.getNodes(NodeRole.STORAGE).forEach(node -> node.setSplitPolicy(policy));
    }

    /** Splits the partition of {@code slot}, as {@code cluster split} does. */
    private CompletableFuture<?> requestSplit(int slot) {
        CompletableFuture<?> command = operator.callWithRetries(
                        front -> front.view().getSnapshotTimestamp().thenApply(_ -> {
                            ClusterMap map = front.view().getMap();
                            SplitMethods.requireSupport(map);
                            return map.getPartitionOfSlot(slot);
                        }))
                .thenCompose(partition -> operator.callWithRetries(front -> pollSplit(front, partition)));
        commands.add(command);
        return command;
    }

    /** The partition may be gone: another split has replaced it, or the metadata partition has lost it. */
    private static CompletableFuture<Void> pollSplit(FrontProcess front, int partition) {
        return front.view()
                .getSnapshotTimestamp()
                .thenCompose(_ -> !front.view().getMap().slots().isServing(partition)
                        ? CompletableFuture.completedFuture(null)
                        : ClusterOperations.splitPartition(
                                        front.view(), new SplitMethods.SplitRequest(partition, List.of()), () -> {})
                                .thenAccept(progress -> {
                                    if (!progress.done()) {
                                        throw StratagraphException.retryable(progress.message());
                                    }
                                }));
    }
}
