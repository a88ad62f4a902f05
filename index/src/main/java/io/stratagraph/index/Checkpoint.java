package io.stratagraph.index;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import java.util.List;
import java.util.Map;

/**
 * What the stored postings of a shard represent. It is written in the same atomic batch as they are.
 *
 * @param positions by partition id: the built indexes reflect exactly the intent records up to this position
 * @param indexes every index that may have stored postings
 */
record Checkpoint(Map<Integer, Long> positions, List<Index> indexes) {
    static final Codec<Checkpoint> CODEC = Codecs.forType(Checkpoint.class);
    static final Checkpoint EMPTY = new Checkpoint(Map.of(), List.of());

    /**
     * The state of one index.
     *
     * @param built false while the postings are incomplete; a restart then discards them
     * @param collectionWatermark no posting that was retired after it is missing from the store
     */
    record Index(int id, boolean built, long collectionWatermark) {}
}
