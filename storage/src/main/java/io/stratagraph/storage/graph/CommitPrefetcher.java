package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.List;

/**
 * Brings the cached rows and lists that a batch of mutations changes into the processor's cache. Each look-up is three dependent
 * memory accesses, which overlap here and would not while the mutations are applied one by one. Changes no state.
 */
final class CommitPrefetcher {
    /** More would displace each other from the processor's cache before they are used. */
    private static final int MAX_MUTATION_COUNT = 256;

    /** An edge changes a head and a list. */
    private static final int MAX_UNITS_PER_MUTATION = 2;

    private final UnitCache cache;
    private final KeyLayout layout;
    private final EdgeTable edges;
    private final ByteWriter keyWriter = new ByteWriter();
    private final long[] hashes = new long[MAX_UNITS_PER_MUTATION * MAX_MUTATION_COUNT];

    CommitPrefetcher(UnitCache cache, KeyLayout layout, EdgeTable edges) {
        this.cache = cache;
        this.layout = layout;
        this.edges = edges;
    }

    void prefetchUnits(List<Mutation> mutations) {
        int count = 0;
        for (int index = 0; index < Math.min(mutations.size(), MAX_MUTATION_COUNT); index++) {
            Mutation mutation = mutations.get(index);
            if (mutation instanceof Mutation.SetProperty write) {
                hashes[count++] = computeUnitHash(KeySpace.VERTEX, write.vertex());
            } else if (mutation instanceof Mutation.AddEdge add && cache.mayHaveLists()) {
                hashes[count++] = computeUnitHash(
                        KeySpace.of(add.half()), add.edge().key().getVertex(add.half()));
                edges.writeListKey(keyWriter, add.edge());
                hashes[count++] = cache.computeHash(Slice.of(keyWriter));
            }
        }
        cache.probe(hashes, count);
    }

    /** Leaves the unit key in {@link #keyWriter}. */
    private long computeUnitHash(KeySpace space, ElementId vertex) {
        layout.writeUnitKey(keyWriter, space, vertex);
        return cache.computeHash(Slice.of(keyWriter));
    }
}
