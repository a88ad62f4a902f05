package io.stratagraph.front.server;

import io.stratagraph.front.server.access.Login;

/**
 * An admitted request of a session.
 *
 * @param opensTransaction whether it begins a transaction if the session has none
 */
record SessionRequest(QueryRequest request, Login login, SessionConnection connection, boolean opensTransaction) {}
