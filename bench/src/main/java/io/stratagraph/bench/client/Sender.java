package io.stratagraph.bench.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;

/** Sends traversals to a list of Gremlin servers. */
public interface Sender extends AutoCloseable {
    /**
     * Sends {@code bytecode} to endpoint {@code endpointIndex} modulo the endpoint count. The future has all results,
     * with bulks expanded, or fails with a {@link RequestFailure}. It has no timeout.
     */
    CompletableFuture<List<Object>> send(int endpointIndex, Bytecode bytecode);

    /** Writes the requests that {@link #send} has buffered. */
    default void flush() {}

    @Override
    void close();
}
