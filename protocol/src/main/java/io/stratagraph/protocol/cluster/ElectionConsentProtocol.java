package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The calls with which {@link MajorityRecovery} reaches storage nodes. They need no leader of any partition. */
public final class ElectionConsentProtocol {
    public static final RpcMethod<Void, Inventory> GET_INVENTORY =
            RpcMethod.of(31, "getReplicaInventory", Void.class, Inventory.class).withWorkClass(WorkClass.COMMIT);

    /** Needs a {@linkplain RequestLeases lease}. The next inventory shows the effect. */
    public static final RpcMethod<ElectionConsent, Void> GIVE_CONSENT = RpcMethod.of(
                    32, "giveElectionConsent", ElectionConsent.class, Void.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(ElectionConsent::partition);

    private ElectionConsentProtocol() {}

    /**
     * The Raft replicas of one node.
     *
     * @param nodeName guards against another node that now has the address
     * @param replicas the open ones; a node opens data partitions only after it has received a cluster map
     * @param storedPartitions the partitions that have a log on its disk, open or not
     */
    public record Inventory(String nodeName, List<Replica> replicas, List<Integer> storedPartitions) {}

    /**
     * One open replica.
     *
     * @param voters those of the newest configuration in its log
     * @param isLeader whether it has won the election of {@code term}
     * @param isServing whether it leads and has committed an entry of {@code term}
     * @param isIntact false for a disk that was empty, or of an older epoch, and has not caught up since
     * @param hasState whether its state machine can apply its log
     * @param isComplete whether it has a state and is more than a partial copy of another replica
     */
    public record Replica(
            String nodeName,
            int partition,
            long incarnation,
            long epoch,
            long term,
            long lastTerm,
            long lastIndex,
            List<String> voters,
            boolean isLeader,
            boolean isServing,
            boolean isIntact,
            boolean hasState,
            boolean isComplete) {
        /** Raft's order of logs. */
        static final Comparator<Replica> LOG_ORDER =
                Comparator.comparingLong(Replica::lastTerm).thenComparingLong(Replica::lastIndex);
    }

    /**
     * Lets one replica hold an election without some voters. It is void unless the replica is still in {@code term} and
     * the remaining voters still have the {@code incarnations}, and it expires within seconds.
     *
     * @param dataLossEpoch 0 if a majority is intact; otherwise the epoch that begins with the receiver's log
     */
    public record ElectionConsent(
            int partition, long term, Map<String, Long> incarnations, List<String> omittedVoters, long dataLossEpoch) {}
}
