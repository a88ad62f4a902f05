package io.stratagraph.storage.graph;

import io.stratagraph.storage.format.RowStub;

/** The units in which keys are loaded and cached. The key of each is a prefix of the stored keys that it covers. */
enum UnitKind {
    /** A vertex row or its {@link RowStub}, or a claim. Empty means absent. */
    VALUE,
    /** Whether one edge half exists, which is never cached. Empty means absent. */
    EDGE,
    /** A vertex row of any length, which is never cached. */
    WHOLE_ROW,
    /** The {@link AdjacencyHead} of one direction of a vertex. */
    HEAD,
    /** The first entries of one list, in the format of an {@link AdjacencyHead}. */
    LIST;

    boolean hasLists() {
        return this == HEAD || this == LIST;
    }

    boolean isCacheable() {
        return this != EDGE && this != WHOLE_ROW;
    }
}
