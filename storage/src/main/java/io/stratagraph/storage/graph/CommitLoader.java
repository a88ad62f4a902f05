package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Loads what validating and applying mutations reads, so that neither blocks the loop. */
final class CommitLoader {
    /** The possible keys of removed edges can be far larger than the commit. Applying it reads those beyond this size itself. */
    private static final long MAX_EDGE_KEY_BYTES = 32 << 20;

    private static final int BYTES_PER_LOAD = 200;

    private final VersionedStore store;
    private final KeyLayout layout;
    private final VertexTable vertices;
    private final EdgeTable edges;
    private final WriteCosts costs;

    CommitLoader(VersionedStore store, KeyLayout layout, VertexTable vertices, EdgeTable edges, WriteCosts costs) {
        this.store = store;
        this.layout = layout;
        this.vertices = vertices;
        this.edges = edges;
        this.costs = costs;
    }

    /** See {@link GraphStore#loadRows}. */
    @Nullable
    LoadedKeys loadRows(List<Mutation> mutations, int maxVertexBytes) {
        if (allMatch(mutations, this::isRowCached)) {
            return null;
        }
        LoadedKeys keys = store.createLoadedKeys();
        addRows(keys, mutations, true);
        keys.continueWith(() -> {
            if (!keys.findStubKeys().isEmpty()) {
                for (ElementId id : costs.findInspectedVertices(mutations, maxVertexBytes)) {
                    keys.addKey(UnitKind.WHOLE_ROW, vertices.getKey(id), WorkClass.COMMIT);
                }
            }
        });
        return keys;
    }

    /** See {@link GraphStore#loadAssumedRows}. */
    @Nullable
    LoadedKeys loadAssumedRows(List<ReadCondition> conditions) {
        LoadedKeys keys = null;
        for (ReadCondition condition : conditions) {
            if (condition instanceof ReadCondition.AssumedVertex(ElementId id) && !vertices.isCached(id)) {
                keys = keys == null ? store.createLoadedKeys() : keys;
                keys.addKey(UnitKind.VALUE, vertices.getKey(id), WorkClass.COMMIT);
            }
        }
        return keys;
    }

    /** See {@link GraphStore#loadForApply}. */
    @Nullable
    LoadedKeys loadForApply(List<Mutation> mutations) {
        if (allMatch(mutations, this::canApplyFromCache)) {
            return null;
        }
        LoadedKeys keys = store.createLoadedKeys();
        addRows(keys, mutations, false);
        long edgeKeyBytes = 0;
        for (Mutation mutation : mutations) {
            byte[] claimKey = findReplacedClaim(mutation);
            if (claimKey != null) {
                keys.addKey(UnitKind.VALUE, claimKey, WorkClass.COMMIT);
            } else if (mutation instanceof Mutation.RemoveEdge removal && edgeKeyBytes < MAX_EDGE_KEY_BYTES) {
                for (byte[] key : edges.findTestedKeys(removal)) {
                    keys.addKey(UnitKind.EDGE, key, WorkClass.COMMIT);
                    edgeKeyBytes += key.length + BYTES_PER_LOAD;
                }
            }
        }
        return keys;
    }

    /** See {@link GraphStore#loadLargeRows}. */
    LoadedKeys loadLargeRows(LoadedKeys loaded) {
        LoadedKeys rows = store.createLoadedKeys();
        loaded.findStubKeys().forEach(key -> rows.addKey(UnitKind.WHOLE_ROW, key, WorkClass.COMMIT));
        return rows;
    }

    private void addRows(LoadedKeys keys, List<Mutation> mutations, boolean includesCreated) {
        ElementId previousId = null;
        for (Mutation mutation : mutations) {
            ElementId id = WriteCosts.findVertex(mutation);
            if (id != null && !id.equals(previousId)) {
                previousId = id;
                if (includesCreated || !(mutation instanceof Mutation.CreateVertex)) {
                    keys.addKey(UnitKind.VALUE, vertices.getKey(id), WorkClass.COMMIT);
                }
            }
        }
    }

    private boolean canApplyFromCache(Mutation mutation) {
        if (mutation instanceof Mutation.RemoveEdge removal) {
            return edges.findTestedKeys(removal).isEmpty();
        }
        byte[] claimKey = findReplacedClaim(mutation);
        return claimKey != null
                ? store.isCached(Slice.of(claimKey))
                : mutation instanceof Mutation.CreateVertex || isRowCached(mutation);
    }

    private boolean isRowCached(Mutation mutation) {
        ElementId id = WriteCosts.findVertex(mutation);
        return id == null || vertices.isCached(id);
    }

    private byte @Nullable [] findReplacedClaim(Mutation mutation) {
        if (mutation instanceof Mutation.PutClaim put) {
            return put.isKnownFree() ? null : layout.getClaimKey(put.key());
        }
        return mutation instanceof Mutation.RemoveClaim removal ? layout.getClaimKey(removal.key()) : null;
    }

    private static boolean allMatch(List<Mutation> mutations, Predicate<Mutation> predicate) {
        for (Mutation mutation : mutations) {
            if (!predicate.test(mutation)) {
                return false;
            }
        }
        return true;
    }
}
