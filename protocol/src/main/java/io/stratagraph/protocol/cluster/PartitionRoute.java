package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one loop knows about the replicas of one partition: which probably leads, and which are reachable and fast. */
public final class PartitionRoute {
    /** How long requests wait for a partition before they are refused. An election takes about half of this. */
    public static final long MAX_OUTAGE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

    /** The followers of a leader that stalls repeatedly delay their election by up to this long. */
    static final long MAX_ELECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(6);

    /** In a longer outage, this many requests still wait, and detect its end. */
    public static final int MAX_OUTAGE_WAIT_COUNT = 16;

    private static final Logger LOG = LoggerFactory.getLogger(PartitionRoute.class);

    /** How long a partition counts as leaderless after the last failure, unless a leader responds. */
    private static final long LEADERLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long a partition counts as unavailable after the last refused read, unless a replica serves one. */
    private static final long UNAVAILABLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long reads avoid a follower that has redirected one. */
    private static final long REDIRECT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long LATENCY_ROUND_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** The period while reads are no slower than when all replicas were alike. Overload would otherwise add probes. */
    private static final long UNIFORM_LATENCY_ROUND_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int FAILURES_PER_MAP_REQUEST = 12;

    /** The calls that wait in an outage back off for seconds, so a new one is admitted this often. */
    private static final long TRIAL_CALL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long SUCCESSOR_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final class Replica {
        final ReplicaMonitor monitor;
        final SlowReplicaDetector detector = new SlowReplicaDetector();
        boolean isInOwnZone;
        long lastRedirectNanos;
        long nextSuccessorCheckNanos;

        Replica(ReplicaMonitor monitor, long nowNanos) {
            this.monitor = monitor;
            this.lastRedirectNanos = nowNanos - REDIRECT_NANOS;
            this.nextSuccessorCheckNanos = nowNanos;
        }

        String getName() {
            return monitor.getNodeName();
        }
    }

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final int partition;
    private final LatencyBaseline baseline = new LatencyBaseline();

    /** Those of the cluster map, in its order, and any other node that was named as leader since. */
    private List<Replica> replicas = new ArrayList<>();

    /** Those of replicas that left the cluster map with open calls. Only its monitor makes a read leave a silent replica. */
    private final List<ReplicaMonitor> removedMonitors = new ArrayList<>();

    private String leaderName = "";

    /** Null, or the element of {@code replicas} that was last chosen for reads. */
    private @Nullable Replica lastReadReplica;

    /** Changes of {@code leaderName} since a leader last responded. */
    private int failureCount;

    private long firstFailureNanos;
    private long lastFailureNanos;
    private long nextTrialCallNanos;
    private long lastStallNanos;
    private int openLeaderCallCount;
    private int readFailureCount;
    private int relayIndex;
    private long unavailableUntilNanos;
    private long meanReadLatencyNanos;
    private boolean hasReadSinceRound;
    private boolean isLatencyRoundRunning;
    private long lastLatencyRoundNanos;

    /** The mean read latency at the last round if that found all replicas alike, and otherwise 0. */
    private long uniformLatencyNanos;

    PartitionRoute(NodeRuntime runtime, ClusterView view, int partition) {
        this.runtime = runtime;
        this.view = view;
        this.partition = partition;
        this.unavailableUntilNanos = runtime.getLoop().getNanos();
        this.lastStallNanos = unavailableUntilNanos - MAX_OUTAGE_WAIT_NANOS;
        this.lastLatencyRoundNanos = unavailableUntilNanos - LATENCY_ROUND_PERIOD_NANOS;
    }

    /** Returns the replica for the next reads, or null if none is reachable. */
    public @Nullable ReplicaMonitor chooseReadReplica(ReadPolicy policy, long nowNanos) {
        // Only the leader can have a lower rank, and then the state of the other replicas need not be loaded.
        long leaderRankLimit = policy == ReadPolicy.ZONE ? 1 : 2;
        if (lastReadReplica != null && getReadRank(lastReadReplica, policy, nowNanos) < leaderRankLimit) {
            return lastReadReplica.monitor;
        }
        Replica best = null;
        long bestRank = Long.MAX_VALUE;
        for (Replica replica : replicas) {
            long rank = getReadRank(replica, policy, nowNanos);
            if (rank < bestRank) {
                best = replica;
                bestRank = rank;
            }
        }
        lastReadReplica = best;
        return best == null ? null : best.monitor;
    }

    /** Records that {@code nodeName} served a read: as the leader if {@code redirect} is null, and else as a follower. */
    public void reportRead(String nodeName, PartitionRouter.@Nullable Redirect redirect, long nowNanos) {
        unavailableUntilNanos = nowNanos;
        if (redirect == null) {
            reportSuccess(nodeName);
        } else {
            tryFollowHint(redirect.leaderHint());
        }
    }

    /** Records the time from sending a batch of short reads to its last result. */
    public void reportReadLatency(long latencyNanos) {
        meanReadLatencyNanos += (latencyNanos - meanReadLatencyNanos) / 8;
        hasReadSinceRound = true;
    }

    /** Records that {@code nodeName} could serve a read neither as the leader nor as a follower. */
    public void reportReadRedirect(String nodeName, @Nullable String leaderHint) {
        getReplica(nodeName).lastRedirectNanos = getNanos();
        if (nodeName.equals(leaderName)) {
            reportFailure(nodeName, leaderHint);
        } else {
            tryFollowHint(leaderHint);
        }
    }

    /** Records an attempt to read that no replica served. */
    public void reportReadFailure() {
        requestMapPeriodically(++readFailureCount);
    }

    /** Records that a read was refused because no replica served it. */
    public void reportUnavailable() {
        unavailableUntilNanos = getNanos() + UNAVAILABLE_NANOS;
        view.getRouter().addSuspectRoute(partition);
    }

    /** Returns the nodes whose replicas this loop cannot reach. */
    public List<String> listUnreachableNodes() {
        return replicas.stream()
                .filter(replica -> replica.monitor.isUnreachable())
                .map(Replica::getName)
                .toList();
    }

    void update(ClusterMap map, List<String> replicaNames) {
        for (Replica replica : replicas) {
            if (replica.monitor.hasOpenCalls() && !replicaNames.contains(replica.getName())) {
                removedMonitors.add(replica.monitor);
            }
        }
        replicas = new ArrayList<>(replicaNames.stream().map(this::getReplica).toList());
        lastReadReplica = null;
        String ownZone = view.getConfig().node().zone();
        for (Replica replica : replicas) {
            NodeInfo node = map.findNode(replica.getName());
            replica.isInOwnZone = node != null && !ownZone.isEmpty() && ownZone.equals(node.zone());
        }
        if (!replicaNames.contains(leaderName)) {
            leaderName = replicaNames.getFirst();
        }
    }

    String getLeaderName() {
        return leaderName;
    }

    public ReplicaMonitor getMonitor(String nodeName) {
        return getReplica(nodeName).monitor;
    }

    void reportSuccess(String nodeName) {
        leaderName = getReplica(nodeName).getName();
        failureCount = 0;
    }

    void reportFailure(String nodeName, @Nullable String leaderHint) {
        if (!leaderName.equals(nodeName)) {
            return;
        }
        if (!tryFollowHint(leaderHint)) {
            avoidLeader(nodeName);
        }
        lastFailureNanos = getNanos();
        if (failureCount == 0) {
            firstFailureNanos = lastFailureNanos;
            nextTrialCallNanos = lastFailureNanos;
        }
        view.getRouter().addSuspectRoute(partition);
        requestMapPeriodically(++failureCount);
    }

    /** Makes the next replica the probable leader if that is {@code nodeName} now. */
    void avoidLeader(String nodeName) {
        if (leaderName.equals(nodeName)) {
            int index = replicas.indexOf(getReplica(nodeName));
            leaderName = replicas.get((index + 1) % replicas.size()).getName();
        }
    }

    /**
     * Tells {@code target}, whose calls are overdue, the term of any other replica that leads. A leader that is cut off from its
     * followers responds to probes, and may take them for stalled and hold its calls for seconds.
     */
    void checkForSuccessor(ReplicaMonitor target) {
        Replica overdue = replicas.stream()
                .filter(replica -> replica.monitor.equals(target))
                .findFirst()
                .orElse(null);
        if (overdue == null || target.isUnreachable() || getNanos() - overdue.nextSuccessorCheckNanos < 0) {
            return;
        }
        overdue.nextSuccessorCheckNanos = getNanos() + SUCCESSOR_CHECK_PERIOD_NANOS;
        NodeAddress targetAddress = target.getAddress();
        for (Replica other : replicas) {
            if (other.equals(overdue) || other.monitor.isUnreachable()) {
                continue;
            }
            runtime.getRpc()
                    .call(
                            other.monitor.getAddress(),
                            RoutingMethods.GET_LEADER_TERM,
                            partition,
                            ReplicaMonitor.PROBE_TIMEOUT_NANOS)
                    .thenAccept(term -> {
                        if (term > 0) {
                            runtime.getRpc()
                                    .send(
                                            targetAddress,
                                            RoutingMethods.REPORT_LEADER_TERM,
                                            new RoutingMethods.LeaderTerm(partition, term));
                        }
                    });
        }
    }

    /** Returns whether the latest attempts found no leader, however long ago. */
    public boolean isLeaderInDoubt() {
        return failureCount > 1;
    }

    boolean isKnownLeaderless() {
        return isLeaderInDoubt() && getNanos() - lastFailureNanos < LEADERLESS_NANOS;
    }

    /** Returns false if {@link #isWaitingForLeader} stays false until the next failure or unanswered probe. */
    boolean isSuspect() {
        return failureCount > 0
                || unavailableUntilNanos - getNanos() > 0
                || replicas.stream().anyMatch(replica -> replica.monitor.isSuspect());
    }

    boolean isWaitingForLeader() {
        return isKnownLeaderless()
                || (openLeaderCallCount > 0 && failureCount > 0)
                || unavailableUntilNanos - getNanos() > 0
                || replicas.stream().anyMatch(replica -> replica.monitor.isSilent());
    }

    boolean isAvoided(String nodeName) {
        return replicas.stream()
                .anyMatch(replica ->
                        replica.detector.isSlow() && replica.getName().equals(nodeName));
    }

    /** Returns whether this loop has found no leader for longer than an election takes. */
    public boolean isOutageProlonged() {
        return isLeaderInDoubt() && exceedsElectionTime(lastFailureNanos - firstFailureNanos);
    }

    /** Returns whether an election would have ended within the last {@code waitNanos}. A majority may first wait for a stalled leader. */
    public boolean exceedsElectionTime(long waitNanos) {
        if (hasStalledMinority()) {
            lastStallNanos = getNanos();
        }
        return Math.min(waitNanos, getNanos() - lastStallNanos) > MAX_OUTAGE_WAIT_NANOS
                || waitNanos > MAX_OUTAGE_WAIT_NANOS + MAX_ELECTION_DELAY_NANOS;
    }

    private boolean hasStalledMinority() {
        return replicas.stream().anyMatch(replica -> replica.monitor.isStalled())
                && 2 * listUnreachableNodes().size() < replicas.size();
    }

    /** Returns false if a new call to the leader would only add to those that wait in a prolonged outage. */
    public boolean tryAdmitLeaderCall() {
        if (openLeaderCallCount < MAX_OUTAGE_WAIT_COUNT || !isOutageProlonged()) {
            return true;
        }
        if (getNanos() - nextTrialCallNanos < 0) {
            return false;
        }
        nextTrialCallNanos = getNanos() + TRIAL_CALL_PERIOD_NANOS;
        return true;
    }

    void addOpenLeaderCalls(int count) {
        openLeaderCallCount += count;
    }

    boolean isUnavailable() {
        return unavailableUntilNanos - getNanos() > 0 || listUnreachableNodes().size() == replicas.size();
    }

    /** Returns the replica through which to call {@code target}, or null for a direct call. */
    @Nullable
    ReplicaMonitor findRelay(ReplicaMonitor target) {
        for (int count = 0; target.isUnreachable() && count < replicas.size(); count++, relayIndex++) {
            relayIndex %= replicas.size();
            if (!replicas.get(relayIndex).monitor.isUnreachable()) {
                return replicas.get(relayIndex).monitor;
            }
        }
        return null;
    }

    /** Moves on to the next relay, unless a concurrent call has done so. */
    void reportRelayFailure(ReplicaMonitor target, ReplicaMonitor relay) {
        if (relay.equals(findRelay(target))) {
            relayIndex++;
        }
    }

    /** Returns whether the route needs another tick. */
    boolean tick(long nowNanos) {
        removedMonitors.removeIf(monitor -> !monitor.hasOpenCalls());
        removedMonitors.forEach(ReplicaMonitor::tick);
        boolean needsTick = !removedMonitors.isEmpty();
        boolean hasSlowReplica = false;
        for (Replica replica : replicas) {
            needsTick |= replica.monitor.tick();
            hasSlowReplica |= replica.detector.isSlow();
        }
        long periodNanos =
                hasSlowReplica || meanReadLatencyNanos > uniformLatencyNanos + SlowReplicaDetector.MARGIN_NANOS
                        ? LATENCY_ROUND_PERIOD_NANOS
                        : UNIFORM_LATENCY_ROUND_PERIOD_NANOS;
        if ((hasSlowReplica || meanReadLatencyNanos > SlowReplicaDetector.MARGIN_NANOS)
                && hasReadSinceRound
                && !isLatencyRoundRunning
                && nowNanos - lastLatencyRoundNanos >= periodNanos) {
            lastLatencyRoundNanos = nowNanos;
            startLatencyRound();
        }
        return needsTick;
    }

    private void startLatencyRound() {
        isLatencyRoundRunning = true;
        hasReadSinceRound = false;
        List<Replica> measured = List.copyOf(replicas);
        List<CompletableFuture<Long>> probes = measured.stream()
                .map(replica -> replica.monitor.isUnreachable()
                        ? CompletableFuture.completedFuture(ReplicaMonitor.PROBE_TIMEOUT_NANOS)
                        : replica.monitor.measureLatency())
                .toList();
        Futures.collectAll(probes).thenAccept(latencies -> finishLatencyRound(measured, latencies));
    }

    private void finishLatencyRound(List<Replica> measured, List<Long> latencies) {
        isLatencyRoundRunning = false;
        long baselineNanos = baseline.recordRound(latencies);
        boolean isUniform = latencies.stream()
                .noneMatch(latencyNanos -> SlowReplicaDetector.isOutlier(latencyNanos, baselineNanos));
        uniformLatencyNanos = isUniform ? meanReadLatencyNanos : 0;
        for (int index = 0; index < measured.size(); index++) {
            Replica replica = measured.get(index);
            // A slow node has many replicas, so only the first to be avoided and the last to recover are logged.
            if (replica.detector.recordRound(latencies.get(index), baselineNanos, getNanos())
                    && view.getRouter().countAvoidedReplicas(replica.getName())
                            == (replica.detector.isSlow() ? 1 : 0)) {
                LOG.info(
                        "Reads {} node={}: partition={}, latencyMillis={}, baselineMillis={}",
                        replica.detector.isSlow() ? "avoid" : "no longer avoid",
                        replica.getName(),
                        partition,
                        TimeUnit.NANOSECONDS.toMillis(latencies.get(index)),
                        TimeUnit.NANOSECONDS.toMillis(baselineNanos));
            }
        }
    }

    /** Orders the replicas: by the policy, then the slow ones, then the followers by how recently they redirected a read. */
    private long getReadRank(Replica replica, ReadPolicy policy, long nowNanos) {
        if (replica.monitor.isUnreachable()) {
            return Long.MAX_VALUE;
        }
        boolean isLeader = replica.getName().equals(leaderName);
        long redirectRank = isLeader ? 0 : Math.max(0, replica.lastRedirectNanos + REDIRECT_NANOS - nowNanos);
        int leaderRank = isLeader ? 0 : 1;
        int zoneRank = replica.isInOwnZone ? 0 : 1;
        int policyRank = policy == ReadPolicy.ZONE ? 2 * zoneRank + leaderRank : 2 * leaderRank + zoneRank;
        return 8 * redirectRank + (replica.detector.isSlow() ? 4 : 0) + policyRank;
    }

    private boolean tryFollowHint(@Nullable String leaderHint) {
        if (leaderHint == null || view.findAddress(leaderHint) == null) {
            return false;
        }
        leaderName = getReplica(leaderHint).getName();
        return true;
    }

    /** The replicas may have moved; a timestamp brings the current map. */
    private void requestMapPeriodically(int count) {
        if (count % FAILURES_PER_MAP_REQUEST == 0) {
            view.getTimestamp();
        }
    }

    private Replica getReplica(String nodeName) {
        for (Replica replica : replicas) {
            if (replica.getName().equals(nodeName)) {
                return replica;
            }
        }
        replicas.add(new Replica(new ReplicaMonitor(runtime, view, partition, nodeName), getNanos()));
        return replicas.getLast();
    }

    private long getNanos() {
        return runtime.getLoop().getNanos();
    }
}
