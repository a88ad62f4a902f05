package io.stratagraph.bench.stress;

import java.time.Duration;
import java.util.Map;

/** One script, and the way in which a client sends it and reads its results. */
record StressRequest(String name, String script, Map<String, Object> bindings, Delivery delivery, Duration timeout) {
    enum Delivery {
        /** A script in GraphBinary over a WebSocket, like all others that name no format. */
        SCRIPT,
        BYTECODE,
        GRAPHSON,
        HTTP,
        /** Three times in one {@code g.tx()}, which then commits. */
        TRANSACTION,
        /** Once in a {@code g.tx()}, which stays open until a later request closes the connection. */
        ABANDONED_TRANSACTION,
        /** Eight times on one connection, before any response is read. */
        PIPELINE,
        /** The client reads nothing until the timeout has passed. */
        DELAYED_READ,
        /** The client closes its connection while the request runs. */
        DISCONNECT
    }
}
