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

    /** Returns the {@code endpointIndex} for a request that may go to any endpoint. {@code defaultIndex} breaks a tie. */
    default int chooseEndpointIndex(int defaultIndex) {
        return defaultIndex;
    }

    /** Writes the requests that {@link #send} has buffered. */
    default void flush() {}

    @Override
    void close();
}
