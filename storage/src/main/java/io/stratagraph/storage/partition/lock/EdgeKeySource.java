package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.state.PartitionState;
import org.jspecify.annotations.Nullable;

/** The storage keys that tell whether a pending edge lies past the limit of a read. */
interface EdgeKeySource {
    /** See {@link GraphStore#findLimitKey}. */
    byte @Nullable [] findLimitKey(ReadOperation.Adjacency read, ElementId vertex, long timestamp);

    /** See {@link GraphStore#findEdgeKey}. */
    byte @Nullable [] findEdgeKey(Mutation.AddEdge addition);

    /** An edge's key is valid until this changes. */
    long getSchemaVersion();

    /** The keys of a partition's graph. */
    record Stored(PartitionState state) implements EdgeKeySource {
        @Override
        public byte @Nullable [] findLimitKey(ReadOperation.Adjacency read, ElementId vertex, long timestamp) {
            return state.getGraph().findLimitKey(read, vertex, timestamp);
        }

        @Override
        public byte @Nullable [] findEdgeKey(Mutation.AddEdge addition) {
            return state.getGraph().findEdgeKey(addition.half(), addition.edge());
        }

        @Override
        public long getSchemaVersion() {
            return state.getSchema().version();
        }
    }
}
