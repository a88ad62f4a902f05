package io.stratagraph.storage.metadata;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Completes the deferred resume of a metadata replica once another voter is active.
 *
 * <p>The operator decommissions a majority only while its processes are stopped. Each of them defers its resume at the next
 * start, so none finds an active voter of its epoch, and they elect no leader that a new front server could follow.
 */
final class RunningVoterProbe {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final RaftGroup group;

    /** The voters with a call in progress. */
    private final Set<String> probedVoters = new HashSet<>();

    RunningVoterProbe(NodeRuntime runtime, ClusterView view, RaftGroup group) {
        this.runtime = runtime;
        this.view = view;
        this.group = group;
    }

    /** Repeats while the resume is deferred. */
    void probeVoters() {
        if (!group.isResumeDeferred()) {
            return;
        }
        for (String voter : group.getConfiguration().voters()) {
            NodeAddress address = view.findAddress(voter);
            if (address != null && !voter.equals(view.getConfig().name()) && probedVoters.add(voter)) {
                probeVoter(voter, address).whenComplete((_, _) -> probedVoters.remove(voter));
            }
        }
        runtime.getLoop().schedule(PERIOD_NANOS, this::probeVoters);
    }

    private CompletableFuture<Void> probeVoter(String voter, NodeAddress address) {
        TimestampRequest request = new TimestampRequest(0, 0, Recovery.FIRST_EPOCH);
        return runtime.getRpc()
                .call(address, MetadataProtocol.GET_TIMESTAMP, request, CALL_TIMEOUT_NANOS)
                .thenCompose(response -> response.activationIndex() == 0
                        ? CompletableFuture.completedFuture(null)
                        : verifyActivation(address).thenAccept(isVerified -> {
                            if (isVerified) {
                                group.resumeBesideVoter(voter, response.term());
                            }
                        }));
    }

    /**
     * A process of release 0.3.0 is active by its restart record alone. It opens data partitions only under a confirmed cluster
     * map, so an open one shows that the partition has had a leader since that process started.
     */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<Boolean> verifyActivation(NodeAddress address) {
        int admittedVersion = runtime.getRpc().getMembership().getFormatGate().getAdmittedVersion();
        if (admittedVersion > 0 && FeatureVersion.fromNumber(admittedVersion).hasDeferredResume()) {
            return CompletableFuture.completedFuture(true);
        }
        return runtime.getRpc()
                .call(address, ElectionConsentProtocol.GET_INVENTORY, null, CALL_TIMEOUT_NANOS)
                .thenApply(inventory -> inventory.replicas().stream()
                        .anyMatch(replica -> replica.partition() != ClusterMap.METADATA_PARTITION));
    }
}
