package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.front.admin.schema.BuildResumer;
import io.stratagraph.index.IndexNode;
import io.stratagraph.model.VersionRange;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.DecommissionedNodesFile;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PeerMonitor;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.placement.SplitPolicy;
import io.stratagraph.transaction.SearchRefreshPolicy;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.cache.CacheOptions;
import io.stratagraph.transaction.cache.FrontCache;
import io.stratagraph.transaction.expiry.ExpiryOptions;
import io.stratagraph.transaction.expiry.ExpirySweeper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated machine and the production node that runs on it. */
public final class ClusterNode {
    private static final int MAX_STORAGE_LOOP_COUNT = 3;
    private static final Duration EXPIRY_POLL_INTERVAL = Duration.ofMillis(100);

    private final SimulatedNode machine;
    private NodeConfig config;
    private final SimulatedLayout layout;
    private final RandomGenerator random;
    private BooleanSupplier readiness = () -> false;
    private @Nullable FrontProcess front;
    private @Nullable FrontCache cache;
    private @Nullable StorageNode storage;
    private @Nullable NodeRuntime lastRuntime;
    private SplitPolicy splitPolicy = SplitPolicy.MANUAL;
    private boolean isRetired;

    ClusterNode(SimulatedNode machine, NodeConfig config, SimulatedLayout layout, RandomGenerator random) {
        this.random = random;
        this.machine = machine;
        this.config = config;
        this.layout = layout;
    }

    ClusterNode copyTo(SimulatedNode otherMachine) {
        return new ClusterNode(otherMachine, config, layout, random);
    }

    /** Makes the next process one of a release that supports {@code featureVersions}. */
    public void installRelease(VersionRange featureVersions) {
        config = new NodeConfig(
                config.node(),
                config.metadataVoters(),
                config.shape(),
                config.cacheBytes(),
                featureVersions,
                config.initialSlots());
    }

    void setMetadataVoters(Map<String, NodeAddress> metadataVoters) {
        config = new NodeConfig(
                config.node(),
                metadataVoters,
                config.shape(),
                config.cacheBytes(),
                config.featureVersions(),
                config.initialSlots());
    }

    /** Applies to the running storage process and to later ones. */
    public void setSplitPolicy(SplitPolicy policy) {
        splitPolicy = policy;
        if (storage != null) {
            storage.setSplitPolicy(policy);
        }
    }

    /** Starts a process unless one is running or the node is retired. A storage node draws its loop count anew. */
    public void start() {
        start(() -> getRole() == NodeRole.STORAGE ? random.nextInt(1, MAX_STORAGE_LOOP_COUNT + 1) : 1);
    }

    /** Like {@link #start()}, with the loop count that {@code loopCount} gives. */
    public void start(IntSupplier loopCount) {
        if (machine.isRunning() || isRetired) {
            return;
        }
        readiness = () -> false;
        front = null;
        cache = null;
        storage = null;
        machine.setLoopConditions(layout.loopConditions());
        boolean hasCache = getRole() == NodeRole.FRONT && layout.frontCache() != null;
        NodeRuntime runtime = machine.start(loopCount.getAsInt() + (hasCache ? 1 : 0));
        lastRuntime = runtime;
        runtime.getLoop()
                .execute(() -> readiness = switch (config.node().role()) {
                    case STORAGE -> startStorage(runtime);
                    case INDEX -> startIndex(runtime);
                    case FRONT -> startFront(runtime);
                });
    }

    public boolean isReady() {
        return machine.isRunning() && readiness.getAsBoolean();
    }

    /** Returns whether the last process has a cluster id, and a disk that names metadata voters beyond {@code --metadata}. */
    public boolean canUseStoredVoters() {
        boolean hasStoredVoters = getRole() == NodeRole.STORAGE
                ? storage != null && !storage.listGroups().isEmpty()
                : getRuntime().getDisk().listFiles().contains("expelled-nodes");
        return hasStoredVoters
                && getRuntime().getRpc().getMembership().getClusterId().isAssigned();
    }

    /** Returns the running process of a front server, or null. */
    public @Nullable FrontProcess findFront() {
        return machine.isRunning() ? front : null;
    }

    /** Returns the cache of a running front server, or null. */
    public @Nullable FrontCache findCache() {
        return machine.isRunning() ? cache : null;
    }

    /** Returns the running process of a storage node, or null. */
    public @Nullable StorageNode findStorage() {
        return machine.isRunning() ? storage : null;
    }

    /** Applies {@code stop} and never starts the node again. */
    public void retire(Consumer<SimulatedNode> stop) {
        isRetired = true;
        stop.accept(machine);
    }

    public boolean isRetired() {
        return isRetired;
    }

    /** Returns the runtime of the first loop of the last process. */
    public NodeRuntime getRuntime() {
        return Objects.requireNonNull(lastRuntime);
    }

    public SimulatedNode getMachine() {
        return machine;
    }

    public NodeRole getRole() {
        return config.node().role();
    }

    @Override
    public String toString() {
        return config.name();
    }

    private BooleanSupplier startStorage(NodeRuntime runtime) {
        StorageNode.open(runtime, config, layout.raftOptions(), layout.partitionOptions(), layout.rebuildDelay())
                .whenComplete((node, error) -> {
                    if (error != null) {
                        runtime.failNode("Cannot open the storage node", error);
                    } else {
                        storage = node;
                        node.setSplitPolicy(splitPolicy);
                        node.start();
                    }
                });
        return () -> storage != null && storage.isReady();
    }

    private BooleanSupplier startIndex(NodeRuntime runtime) {
        IndexNode node = new IndexNode(runtime, config);
        node.start();
        return node::isReady;
    }

    private BooleanSupplier startFront(NodeRuntime runtime) {
        ClusterView view = new ClusterView(runtime, config);
        DecommissionedNodesFile.loadInto(runtime, view).startRecording();
        front = new FrontProcess(
                runtime,
                view,
                new TransactionManager(
                        runtime, view, layout.forwardsIntents(), layout.readPolicy(), drawRefreshPolicy()));
        openCache(front);
        new BuildResumer(runtime, view, front.transactions()).start();
        PeerMonitor peerMonitor = new PeerMonitor(runtime, view);
        view.start(() -> new NodeStatus(view.isReady(), List.of(), 0, List.of(), 0, 0, peerMonitor.getFailingLinks()));
        new ExpirySweeper(
                        runtime,
                        view,
                        front.transactions(),
                        new ExpiryOptions(EXPIRY_POLL_INTERVAL, random.nextInt(1, 9), random.nextInt(3)))
                .start();
        return view::isReady;
    }

    private void openCache(FrontProcess process) {
        CacheOptions options = layout.frontCache();
        EventLoop loop = process.runtime().getLoop();
        if (options != null) {
            FrontCache.open(process.runtime().getLoopRuntimes().getLast(), config, layout.readPolicy(), options)
                    .thenAcceptAsync(
                            opened -> {
                                cache = opened;
                                process.transactions().setCache(opened.createReader(loop, process.view()));
                            },
                            loop);
        }
    }

    /** Each process draws its own, so that both protocols for searching writes run at once. */
    private SearchRefreshPolicy drawRefreshPolicy() {
        return random.nextInt(3) == 0 ? SearchRefreshPolicy.OFF : SearchRefreshPolicy.ALWAYS;
    }
}
