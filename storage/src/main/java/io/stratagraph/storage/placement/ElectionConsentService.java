package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ElectionConsentProtocol;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.ElectionConsent;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Inventory;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Replica;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.ReplicaCondition;
import io.stratagraph.raft.Survivors;
import java.util.concurrent.CompletableFuture;

/** Serves {@link ElectionConsentProtocol} for the Raft replicas of one loop. */
public final class ElectionConsentService {
    private final String nodeName;
    private final RaftHost host;

    public ElectionConsentService(String nodeName, RaftHost host) {
        this.nodeName = nodeName;
        this.host = host;
    }

    public void registerHandlers(RequestLeases leases) {
        leases.registerHandler(ElectionConsentProtocol.GIVE_CONSENT, (_, consent) -> {
            applyConsent(consent);
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Returns this loop's part of the node's inventory. */
    public Inventory createInventory() {
        return new Inventory(
                nodeName, host.getGroups().stream().map(this::describeReplica).toList(), host.getStoredGroupIds());
    }

    private Replica describeReplica(RaftGroup group) {
        GroupStatus status = group.getStatus();
        ReplicaCondition condition = group.getCondition();
        return new Replica(
                nodeName,
                status.groupId(),
                group.getIncarnation(),
                condition.epoch(),
                status.term(),
                condition.lastTerm(),
                status.lastIndex(),
                status.configuration().voters(),
                group.isLeader(),
                group.isLeaderReady(),
                condition.isIntact(),
                condition.hasState(),
                condition.isComplete());
    }

    private void applyConsent(ElectionConsent consent) {
        RaftGroup group = host.getGroup(consent.partition());
        if (group == null) {
            return;
        }
        Survivors survivors = new Survivors(consent.term(), consent.incarnations());
        if (consent.dataLossEpoch() > 0) {
            group.acceptDataLoss(survivors, consent.dataLossEpoch());
        } else {
            consent.omittedVoters().forEach(voter -> group.consentToOmitVoter(voter, survivors));
        }
    }
}
