package io.stratagraph.storage.metadata;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Placement;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.List;

/** The last confirmed cluster map that a storage node has seen, from which the metadata partition regains lost changes. */
final class StoredMap {
    private final KeyValueStore store;
    private final byte[] key;
    private final String nodeName;
    private ClusterMap map;

    /** The newest map that another node has offered. It is not stored, because the offer is repeated. */
    private ClusterMap offeredMap = ClusterMap.EMPTY;

    StoredMap(KeyValueStore store, byte[] key, String nodeName) {
        this.store = store;
        this.key = key;
        this.nodeName = nodeName;
        byte[] stored = store.get(key);
        this.map = stored == null
                ? ClusterMap.EMPTY
                : MetadataState.fromBytes(stored).map();
    }

    ClusterMap getMap() {
        return map.isPlaced() ? map : offeredMap;
    }

    void acceptOffer(ClusterMap offer) {
        offeredMap = ClusterMap.chooseNewer(offeredMap, offer);
    }

    /**
     * The first map, and one that gives this node other replicas or changes the recovery epoch, a decommission or the slot table, is flushed at once. Any other is
     * flushed with the next checkpoint.
     */
    void storeIfConfirmed(ClusterMap next) {
        if (!next.recovery().isMapConfirmed()) {
            return;
        }
        store.write(new WriteBatch().put(key, new MetadataState(0, 0, next).toBytes()));
        if (!map.isPlaced()
                || !listOwnPartitions(next).equals(listOwnPartitions(map))
                || next.recovery().epoch() != map.recovery().epoch()
                || !next.slots().equals(map.slots())
                || !next.decommissions().equals(map.decommissions())) {
            store.flush();
        }
        map = next;
    }

    private List<Integer> listOwnPartitions(ClusterMap source) {
        return source.findPlacements(nodeName).stream().map(Placement::id).toList();
    }
}
