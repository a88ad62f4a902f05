package io.stratagraph.front.server.request;

import io.stratagraph.query.language.Query;
import java.util.UUID;

/** What the status endpoint shows of a request. */
public record RunningQuery(UUID id, String userName, Query query) {}
