package io.stratagraph.front.server;

import io.stratagraph.front.query.Query;

/**
 * An admitted request.
 *
 * @param deadlineNanos on the clock of the connection's loop
 */
record QueryRequest(
        Query query, RequestOptions options, long deadlineNanos, ClientConnection connection, Responder responder) {}
