package io.stratagraph.protocol.transaction;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A participant without keys, which gets no prepare. It logs the commit when the coordinator confirms it after {@code check}, or an abort
 * when it is fenced first. It never reports a prepare record, so recovery cannot commit a transaction whose check has not passed.
 */
record Witness(int partition, CommitCheck check) {
    /**
     * Chooses a random serving partition outside {@code keyPartitions}, or returns null if none has a leader. It prefers one that has the
     * leader of a key partition, so that the commit needs no further node.
     */
    static @Nullable Witness choose(
            ClusterView view, Set<Integer> keyPartitions, CommitCheck check, RandomGenerator random) {
        SlotTable slots = view.getMap().slots();
        PartitionRouter router = view.getRouter();
        String preferredLeader = router.getLeader(keyPartitions.iterator().next());
        int firstIndex = random.nextInt(slots.getServingCount());
        Witness witness = null;
        for (int offset = 0; offset < slots.getServingCount(); offset++) {
            int partition = slots.getServingPartition((firstIndex + offset) % slots.getServingCount());
            boolean isPreferred = router.getLeader(partition).equals(preferredLeader);
            if ((isPreferred || witness == null)
                    && !keyPartitions.contains(partition)
                    && !router.getRoute(partition).isLeaderInDoubt()) {
                witness = new Witness(partition, check);
                if (isPreferred) {
                    break;
                }
            }
        }
        return witness;
    }
}
