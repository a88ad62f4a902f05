package io.stratagraph.bench.isolation;

/** The clients that send one kind of {@link HeavyWork}. */
interface HeavyClients extends AutoCloseable {
    /** Sends requests during the interval that ends at {@code endNanos}, and returns when all of them have ended. */
    void sendRequests(long endNanos, OutcomeCounter outcomes) throws InterruptedException;

    @Override
    default void close() {}
}
