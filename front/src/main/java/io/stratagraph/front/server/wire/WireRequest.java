package io.stratagraph.front.server.wire;

import java.util.Map;
import java.util.UUID;

/** A decoded request message, whose arguments are not checked yet. */
public record WireRequest(UUID id, String operation, Map<?, ?> arguments, int byteCount) {
    /** The operations of {@code /gremlin/explain} and {@code /gremlin/profile}. */
    public static final String EXPLAIN = "explain";

    public static final String PROFILE = "profile";
}
