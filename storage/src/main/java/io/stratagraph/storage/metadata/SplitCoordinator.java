package io.stratagraph.storage.metadata;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.split.SplitMethods.SplitProgress;
import io.stratagraph.protocol.transaction.CommonCommit;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.placement.SplitPlanner;
import io.stratagraph.storage.placement.SplitPolicy;
import io.stratagraph.storage.placement.SplitRules;
import io.stratagraph.storage.placement.SplitRules.Target;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts splits and stores their outcomes, while its node leads the metadata partition. The cluster map holds all
 * state that a successor needs.
 */
public final class SplitCoordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SplitCoordinator.class);
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Beside the copy itself, a target needs space for its log and for compactions. */
    private static final int REQUIRED_BYTES_PER_COPIED_BYTE = 2;

    /** After a cancellation, the next automatic split waits for the settle period, doubled up to this many times. */
    private static final int MAX_BACKOFF_DOUBLING_COUNT = 5;

    /** After a switch, the nodes recompile code and fill caches. The next automatic split waits for the settle period divided by this. */
    private static final int SWITCH_SETTLE_DIVISOR = 6;

    private final NodeRuntime runtime;
    private final MetadataService metadata;
    private final UsageProbe usage;
    private final RetiredPartitionCollector collector;
    private final Cancellable timer;
    private volatile SplitPolicy policy = SplitPolicy.MANUAL;

    private List<String> lastNodeNames = List.of();
    private long nextAttemptNanos;
    private int cancellationCount;
    private boolean isAttemptRunning;

    /** Whether the last automatic split could not begin. */
    private boolean isBlocked;

    /** By source, why its last attempt was cancelled. */
    private final Map<Integer, String> cancellationCauses = new TreeMap<>();

    /** Why the automatic split that is due has not started. */
    private @Nullable String notice;

    public SplitCoordinator(NodeRuntime runtime, ClusterView view, MetadataService metadata) {
        this.runtime = runtime;
        this.metadata = metadata;
        this.usage = new UsageProbe(runtime.getRpc());
        this.collector = new RetiredPartitionCollector(runtime.getRpc(), usage, new CommonCommit(runtime, view));
        this.timer = runtime.getLoop().scheduleRepeating(TICK_NANOS, this::runTick);
        view.getLeases().registerHandler(SplitMethods.SPLIT, (_, request) -> requestSplit(request));
        runtime.getRpc().register(SplitMethods.END_TRANSFER, (_, end) -> endTransfer(end));
    }

    /** Thread-safe. */
    public void setPolicy(SplitPolicy policy) {
        this.policy = policy;
    }

    /** Returns a sentence for the operator while an automatic split is postponed. */
    public Optional<String> findNotice() {
        return Optional.ofNullable(notice);
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private CompletableFuture<SplitProgress> requestSplit(SplitMethods.SplitRequest request) {
        MetadataLeader leader = metadata.requireLeader();
        int source = request.partition();
        return leader.getStatus().thenCompose(status -> {
            ClusterMap map = status.map();
            List<SlotRange> ranges = divideOnRequest(map, request);
            if (!map.slots().isServing(source) || map.slots().isSplitting(source)) {
                return CompletableFuture.completedFuture(describeProgress(status, source));
            }
            String obstacle = findObstacle(status);
            if (obstacle != null) {
                return CompletableFuture.completedFuture(
                        new SplitProgress(false, List.of(), describePostponement(source, obstacle)));
            }
            List<Target> targets = new SplitPlanner(map, listUsableNodes(status)).placeTargets(source, ranges, false);
            return beginSplit(leader, map, source, targets)
                    .thenApply(_ -> describeProgress(leader.describeCluster(), source));
        });
    }

    private static List<SlotRange> divideOnRequest(ClusterMap map, SplitMethods.SplitRequest request) {
        SplitMethods.requireSupport(map);
        SlotTable.Entry entry = map.slots().findEntry(request.partition());
        if (entry == null || entry.state() == State.INCOMING) {
            throw StratagraphException.invalidRequest(
                    "partition=%d does not serve; `cluster status --json` lists those that do"
                            .formatted(request.partition()));
        }
        SlotRange slots = entry.slots();
        if (request.slots().size() > 1) {
            throw StratagraphException.invalidRequest("Expected at most one of slots=" + request.slots());
        }
        int slot = request.slots().isEmpty()
                ? slots.start() + slots.getSlotCount() / 2
                : request.slots().getFirst();
        if (slot <= slots.start() || slot >= slots.end()) {
            throw StratagraphException.invalidRequest(
                    "partition=%d has slots=%s and cannot be split at slot=%d, since each part needs a slot"
                            .formatted(request.partition(), slots, slot));
        }
        return List.of(new SlotRange(slots.start(), slot), new SlotRange(slot, slots.end()));
    }

    private SplitProgress describeProgress(ClusterStatus status, int source) {
        SlotTable slots = status.map().slots();
        boolean isDone = !slots.isServing(source);
        List<Integer> targets = slots.listSuccessors(source, isDone ? State.SERVING : State.INCOMING).stream()
                .map(SlotTable.Entry::partition)
                .toList();
        if (isDone) {
            return new SplitProgress(true, targets, "Partition %d is replaced by %s".formatted(source, targets));
        }
        String prefix = SplitMethods.describeSplit(source, targets, "");
        String message = status.reports().stream()
                .flatMap(report -> Stream.ofNullable(report.findStatus()))
                .flatMap(node -> node.problems().stream())
                .filter(sentence -> sentence.startsWith(prefix))
                .findFirst()
                .orElse(prefix + "starting");
        return new SplitProgress(
                false,
                targets,
                !cancellationCauses.containsKey(source)
                        ? message
                        : "%s. The last attempt was cancelled: %s".formatted(message, cancellationCauses.get(source)));
    }

    /** Returns why no split can start now, or null. */
    private static @Nullable String findObstacle(ClusterStatus status) {
        ClusterMap map = status.map();
        if (!map.recovery().isServing()) {
            return "the cluster is recovering";
        }
        // Each step of such a build changes the schema, and an index replica starts its scan again after a split.
        if (map.isBuildingShards()
                || map.schema().indexes().stream().anyMatch(index -> index.isBuilding() && !index.isDropping())) {
            return "an index or index shard is being built";
        }
        return listUsableNodes(status).size() < map.replicaCount()
                ? "fewer than %d storage nodes are ready".formatted(map.replicaCount())
                : null;
    }

    /** Fails as {@code INVALID_REQUEST} if the partition ids or the disk space do not suffice. */
    private CompletableFuture<?> beginSplit(MetadataLeader leader, ClusterMap map, int source, List<Target> targets) {
        if (map.slots().getNextPartitionId() + targets.size() > SlotTable.PARTITION_ID_COUNT) {
            throw StratagraphException.invalidRequest(describePostponement(
                    source, "the cluster has used all partition ids. Restore a backup into a new cluster"));
        }
        ClusterMap planned = SplitRules.beginSplit(map, source, targets);
        Map<Integer, CompletableFuture<Long>> graphBytes = new TreeMap<>();
        return Futures.collectAll(targets.stream()
                        .flatMap(target -> target.replicas().stream())
                        .distinct()
                        .map(name -> requireDiskSpace(
                                planned,
                                source,
                                name,
                                id -> graphBytes.computeIfAbsent(id, _ -> usage.fetchGraphBytes(map, id))))
                        .toList())
                .thenCompose(_ -> {
                    LOG.info("Splitting partition={} into targets={}", source, targets);
                    return leader.updateMap(current -> SplitRules.beginSplit(current, source, targets));
                });
    }

    /** The node needs space for all copies that it receives under {@code planned}, as if none of them had begun. */
    private CompletableFuture<Void> requireDiskSpace(
            ClusterMap planned, int source, String nodeName, IntFunction<CompletableFuture<Long>> graphBytes) {
        return Futures.collectAll(SplitRules.computeIncomingShares(planned, nodeName).entrySet().stream()
                        .map(share -> graphBytes.apply(share.getKey()).thenApply(byteCount ->
                                (long) (REQUIRED_BYTES_PER_COPIED_BYTE * share.getValue() * byteCount)))
                        .toList())
                .thenAcceptBoth(usage.fetchUsage(planned, nodeName, source), (byteCounts, node) -> {
                    long requiredBytes =
                            byteCounts.stream().mapToLong(Long::longValue).sum();
                    if (node.freeBytes() < requiredBytes) {
                        throw StratagraphException.invalidRequest(describePostponement(
                                source,
                                "%s has %d MiB of free disk space, and the copy needs %d MiB there. Free disk space, or add storage nodes"
                                        .formatted(
                                                nodeName,
                                                node.freeBytes() >> 20,
                                                Math.ceilDiv(requiredBytes, 1 << 20))));
                    }
                });
    }

    private static String describePostponement(int source, String cause) {
        return "The split of partition %d is postponed: %s.".formatted(source, cause);
    }

    /** Returns whether the source is retired. */
    private CompletableFuture<Boolean> endTransfer(SplitMethods.TransferEnd end) {
        MetadataLeader leader = metadata.requireLeader();
        String cause = end.cancellationCause();
        if (leader.describeCluster().map().slots().hasState(end.target(), State.INCOMING)) {
            recordOutcome(end.source(), cause);
        }
        return leader.updateMap(map -> {
                    if (cause == null) {
                        return SplitRules.finishSplit(map, end.source(), end.target());
                    }
                    return SplitRules.cancelSplit(map, end.source(), end.target());
                })
                .thenApply(map -> !map.slots().isServing(end.source()));
    }

    private void recordOutcome(int source, @Nullable String cancellationCause) {
        long nowNanos = runtime.getLoop().getNanos();
        if (cancellationCause == null) {
            cancellationCauses.remove(source);
            cancellationCount = 0;
            nextAttemptNanos = nowNanos
                    + Math.max(
                            nextAttemptNanos - nowNanos, policy.settlePeriod().toNanos() / SWITCH_SETTLE_DIVISOR);
            return;
        }
        LOG.warn("The split of partition={} is cancelled: {}", source, cancellationCause);
        cancellationCauses.put(source, cancellationCause);
        // One fault may cancel many splits.
        if (cancellationCount == 0 || nowNanos - nextAttemptNanos >= 0) {
            nextAttemptNanos = nowNanos
                    + (policy.settlePeriod().toNanos() << Math.min(cancellationCount++, MAX_BACKOFF_DOUBLING_COUNT));
        }
    }

    private void runTick() {
        MetadataLeader leader = metadata.findLeader();
        ClusterStatus status = leader == null ? null : leader.describeCluster();
        if (leader == null
                || status == null
                || !status.map().isPlaced()
                || !status.map().featureVersion().hasSplits()) {
            lastNodeNames = List.of();
            notice = null;
            return;
        }
        cancelOnDecommission(status.map());
        collector.collectPartitions(leader, status);
        if (policy.isAutomatic() && !isAttemptRunning) {
            splitIfDue(leader, status);
        }
    }

    /** No replica of a target moves, so the decommission would wait for the whole copy. */
    private void cancelOnDecommission(ClusterMap map) {
        for (int target : map.slots().listPartitions(State.INCOMING)) {
            for (String name : map.listReplicas(target)) {
                if (map.findDecommissionState(name) != null) {
                    endTransfer(new SplitMethods.TransferEnd(
                            SplitRules.getSource(map, target), target, name + " is being decommissioned"));
                    return;
                }
            }
        }
    }

    private void splitIfDue(MetadataLeader leader, ClusterStatus status) {
        ClusterMap map = status.map();
        long nowNanos = runtime.getLoop().getNanos();
        List<String> memberNames = listMembers(status)
                .filter(report -> !report.isDown())
                .map(report -> report.node().name())
                .toList();
        if (!memberNames.equals(lastNodeNames)) {
            lastNodeNames = memberNames;
            nextAttemptNanos = nowNanos + policy.settlePeriod().toNanos();
        }
        SplitPlanner planner = new SplitPlanner(map, memberNames);
        List<Integer> wide = memberNames.isEmpty() ? List.of() : planner.listWidePartitions();
        Optional<Integer> due = (wide.isEmpty() ? usage.listLargePartitions(map, policy.maxPartitionBytes()) : wide)
                .stream().filter(planner::hasIdleSourceNodes).findFirst();
        String obstacle = findObstacle(status);
        boolean canSplit = obstacle == null && cancellationCount == 0 && !isBlocked;
        // The placement ticks more often, and would move a replica to a new node before this method has seen that node.
        leader.getPlacement()
                .setSplitDueTest(later -> canSplit
                        && (!wide.isEmpty()
                                || later.nodes().size() > map.nodes().size()));
        if (due.isEmpty()) {
            notice = null;
            isBlocked = false;
            return;
        }
        int source = due.get();
        if (obstacle == null) {
            obstacle = findAutomaticObstacle(status, source, memberNames);
        }
        if (obstacle != null) {
            notice = describePostponement(source, obstacle);
            return;
        }
        if (nowNanos - nextAttemptNanos < 0) {
            if (!isBlocked) {
                notice = !cancellationCauses.containsKey(source)
                        ? "Partition %d is split soon, unless the storage nodes change; no action is needed."
                                .formatted(source)
                        : describePostponement(
                                source, "the last attempt was cancelled: " + cancellationCauses.get(source));
            }
            return;
        }
        // As in a new cluster: one partition per data loop, and at least two per node.
        List<SlotRange> ranges = !wide.isEmpty()
                ? planner.divideForNodes(
                        source, Math.max(2, runtime.getLoopRuntimes().size() - 1))
                : map.slots().getRange(source).divideEvenly(2);
        List<Target> targets = planner.placeTargets(source, ranges, true);
        if (!planner.hasIdleReceivers(targets)) {
            notice = null;
            return;
        }
        isAttemptRunning = true;
        probeNewNodes(status, targets).whenComplete((_, error) -> {
            if (error == null) {
                beginAutomaticSplit(leader, map, source, targets);
            } else {
                isAttemptRunning = false;
                notice = describePostponement(source, "a storage node is warming up");
            }
        });
    }

    /**
     * Fails unless each node of {@code targets} that has no partition yet accepts a leadership. Such a node may be ready while its warm-up still
     * takes its processors. The other nodes are not asked, since an overloaded one refuses too.
     */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<?> probeNewNodes(ClusterStatus status, List<Target> targets) {
        return Futures.collectAll(listMembers(status)
                .filter(report -> targets.stream()
                        .anyMatch(target ->
                                target.replicas().contains(report.node().name())))
                .filter(report -> Stream.ofNullable(report.findStatus())
                        .flatMap(node -> node.replicas().stream())
                        .allMatch(replica -> replica.partition() == ClusterMap.METADATA_PARTITION))
                .map(report -> runtime.getRpc()
                        .call(
                                report.node().address(),
                                MetadataProtocol.PROBE_NEXT_LEADER,
                                null,
                                UsageProbe.CALL_TIMEOUT_NANOS))
                .toList());
    }

    private void beginAutomaticSplit(MetadataLeader leader, ClusterMap map, int source, List<Target> targets) {
        Futures.callSafely(() -> beginSplit(leader, map, source, targets)).whenComplete((_, error) -> {
            isAttemptRunning = false;
            isBlocked = error != null;
            notice = error != null && Futures.unwrap(error) instanceof StratagraphException refusal
                    ? refusal.getDetail()
                    : null;
            if (isBlocked) {
                nextAttemptNanos =
                        runtime.getLoop().getNanos() + policy.settlePeriod().toNanos();
            }
        });
    }

    /** Returns what only a split without a request waits for, or null. */
    private static @Nullable String findAutomaticObstacle(ClusterStatus status, int source, List<String> memberNames) {
        if (!listUsableNodes(status).equals(memberNames)) {
            return "a storage node is starting";
        }
        if (!status.map().getPlacement(source).retiring().isEmpty()) {
            return "one of its replicas is moving";
        }
        return status.reports().stream()
                        .anyMatch(report -> report.node().role() == NodeRole.INDEX && report.isUp() && !isReady(report))
                ? "an index node is not ready"
                : null;
    }

    private static List<String> listUsableNodes(ClusterStatus status) {
        return listMembers(status)
                .filter(SplitCoordinator::isReady)
                .map(report -> report.node().name())
                .toList();
    }

    private static Stream<NodeReport> listMembers(ClusterStatus status) {
        return status.reports().stream()
                .filter(report -> report.node().role() == NodeRole.STORAGE
                        && status.map().findDecommissionState(report.node().name()) == null);
    }

    private static boolean isReady(NodeReport report) {
        NodeStatus status = report.findStatus();
        return report.isUp() && status != null && status.ready();
    }
}
