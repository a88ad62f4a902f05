package io.stratagraph.front.server;

import io.stratagraph.query.language.Query;
import java.util.UUID;

/** What the status endpoint shows of a request. */
record RunningQuery(UUID id, String userName, Query query) {}
