package io.stratagraph.front.server.session;

import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.request.QueryRequest;

/**
 * An admitted request of a session.
 *
 * @param opensTransaction whether it begins a transaction if the session has none
 */
public record SessionRequest(
        QueryRequest request, Login login, SessionConnection connection, boolean opensTransaction) {}
