package io.stratagraph.query.execution;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The elements of the source of an {@link OrderedRead} for one row, in the order of a key. */
interface OrderedSource {
    /**
     * Some elements.
     *
     * @param position no later element has a value of the key that sorts before it; absent if that is not known of any value
     * @param includesTies whether every later element sorts after the elements so far whose key is {@code position}
     */
    record Chunk(List<Object> elements, Object position, boolean includesTies, boolean isLast) {}

    /** Reads about {@code count} elements, or fewer. It is not called after the last chunk. */
    CompletableFuture<Chunk> readChunk(int count);

    /** Returns whether the elements with one value of the key come in the order of the sort. */
    boolean ordersTies();
}
