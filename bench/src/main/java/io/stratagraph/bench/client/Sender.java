package io.stratagraph.bench.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends traversals to a list of Gremlin servers. */
public interface Sender extends AutoCloseable {
    /**
     * Sends {@code query} as bytecode to endpoint {@code endpointIndex} modulo the endpoint count. The future has all results,
     * with bulks expanded, or fails with a {@link RequestFailure}. It has no timeout.
     */
    CompletableFuture<List<Object>> send(int endpointIndex, Query query);

    /** Writes the requests that {@link #send} has buffered. */
    default void flush() {}

    @Override
    void close();
}
