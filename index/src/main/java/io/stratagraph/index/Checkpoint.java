package io.stratagraph.index;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.Recovery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the stored postings of a shard represent. It is written in the same atomic batch as they are.
 *
 * @param positions by partition id: the built indexes reflect exactly the intent records up to this position
 * @param indexes every index that may have stored postings
 */
record Checkpoint(Map<Integer, Position> positions, List<Index> indexes) {
    static final Codec<Checkpoint> CODEC = Codecs.forType(Checkpoint.class);
    static final Checkpoint EMPTY = new Checkpoint(Map.of(), List.of());

    /** A position in an intent log, and the last recovery epoch in which the partition accepted it. */
    record Position(long epoch, long value) {}

    /** The layout in a store of format 1. */
    record Format1(Map<Integer, Long> positions, List<Index> indexes) {}

    static Checkpoint decodeFormat1(byte[] stored) {
        Format1 checkpoint = Codecs.forType(Format1.class).fromBytes(stored);
        Map<Integer, Position> positions = new TreeMap<>();
        checkpoint
                .positions()
                .forEach((partitionId, value) -> positions.put(partitionId, new Position(Recovery.FIRST_EPOCH, value)));
        return new Checkpoint(positions, checkpoint.indexes());
    }

    /**
     * The state of one index.
     *
     * @param built false while the postings are incomplete; a restart then discards them
     * @param collectionWatermark no posting that was retired after it is missing from the store
     */
    record Index(int id, boolean built, long collectionWatermark) {}
}
