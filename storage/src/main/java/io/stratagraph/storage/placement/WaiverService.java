package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.WaiverProtocol;
import io.stratagraph.protocol.cluster.WaiverProtocol.Inventory;
import io.stratagraph.protocol.cluster.WaiverProtocol.Replica;
import io.stratagraph.protocol.cluster.WaiverProtocol.Waiver;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.ReplicaCondition;
import io.stratagraph.raft.Survivors;
import io.stratagraph.runtime.Rpc;

/** Serves {@link WaiverProtocol} for the Raft replicas of one loop. */
public final class WaiverService {
    private final String nodeName;
    private final RaftHost host;

    public WaiverService(String nodeName, RaftHost host) {
        this.nodeName = nodeName;
        this.host = host;
    }

    public void registerHandlers(Rpc rpc) {

        rpc.registerOneWay(WaiverProtocol.WAIVE_VOTERS, (_, waiver) -> applyWaiver(waiver));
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

    private void applyWaiver(Waiver waiver) {
        RaftGroup group = host.getGroup(waiver.partition());
        if (group == null) {
            return;
        }
        Survivors survivors = new Survivors(waiver.term(), waiver.incarnations());
        if (waiver.dataLossEpoch() > 0) {
            group.acceptDataLoss(survivors, waiver.dataLossEpoch());
        } else {
            waiver.waivedVoters().forEach(voter -> group.waiveVoter(voter, survivors));
        }
    }
}
