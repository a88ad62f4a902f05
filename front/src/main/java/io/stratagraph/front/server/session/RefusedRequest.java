package io.stratagraph.front.server.session;

import io.stratagraph.model.ErrorCode;

/**
 * What is known of a session's request that was refused before its admission.
 *
 * @param opensTransaction whether it would have begun a transaction if the session had none
 */
public record RefusedRequest(ErrorCode code, int connectionId, boolean opensTransaction, boolean mayCommit) {}
