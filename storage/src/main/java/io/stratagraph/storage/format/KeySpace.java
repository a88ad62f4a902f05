package io.stratagraph.storage.format;

import io.stratagraph.model.graph.Direction;

/** The kinds of stored keys. The ordinal is part of the stored format. */
public enum KeySpace {
    /** The format version, the name dictionary and the edge layouts. */
    METADATA,
    /** One row per vertex. */
    VERTEX,
    /** One key per outgoing edge half. */
    OUT_EDGE,
    /** One key per incoming edge half. */
    IN_EDGE,
    /** Finds the outgoing halves of an ordered list by their target vertex. */
    EDGE_BY_TARGET,
    /** One key per claim. */
    CLAIM,
    /** Orders the claims that expire by their expiry timestamp, which takes the position of the hash. */
    CLAIM_EXPIRY,
    /** Finds the vertices of a label, which takes the position of the owner. */
    VERTEX_BY_LABEL;

    public static final int COUNT = values().length;

    public static KeySpace fromOrdinal(int ordinal) {
        return values()[ordinal];
    }

    public static KeySpace of(Direction direction) {
        return direction == Direction.OUT ? OUT_EDGE : IN_EDGE;
    }
}
