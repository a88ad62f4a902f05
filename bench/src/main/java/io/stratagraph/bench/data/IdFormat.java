package io.stratagraph.bench.data;

import org.jspecify.annotations.Nullable;

/** Maps vertex numbers to the ids that the database stores. */
public enum IdFormat {
    INTEGER,
    STRING,
    /** Multiples of 256, because JanusGraph reserves the low 8 bits of a numeric id. */
    JANUSGRAPH;

    private static final String STRING_PREFIX = "vertex-";
    private static final int JANUSGRAPH_RESERVED_BITS = 8;

    public Object toId(int vertex) {
        return switch (this) {
            case INTEGER -> vertex + 1L;
            case STRING -> STRING_PREFIX + vertex;
            case JANUSGRAPH -> (vertex + 1L) << JANUSGRAPH_RESERVED_BITS;
        };
    }

    /** Returns the vertex number of {@code id}, or -1 if {@link #toId} does not produce it. */
    public int toVertex(@Nullable Object id) {
        int vertex = switch (id) {
            case Long number -> (int) (this == JANUSGRAPH ? number >> JANUSGRAPH_RESERVED_BITS : number) - 1;
            case String text -> parseVertex(text);
            case null, default -> -1;
        };
        return vertex >= 0 && toId(vertex).equals(id) ? vertex : -1;
    }

    private static int parseVertex(String id) {
        try {
            return Integer.parseInt(id, STRING_PREFIX.length(), id.length(), 10);
        } catch (NumberFormatException | IndexOutOfBoundsException exception) {
            return -1;
        }
    }
}
