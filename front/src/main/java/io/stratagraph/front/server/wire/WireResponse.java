package io.stratagraph.front.server.wire;

import io.stratagraph.front.server.driver.DriverProfile;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * One response message.
 *
 * @param results null in a message without data; an item is a value, or a {@code Traverser} that carries a bulk
 * @param asTraversers whether every result is sent as a traverser, as the response to bytecode requires
 * @param driver the reader of the results
 */
public record WireResponse(
        @Nullable UUID requestId,
        ResponseStatusCode status,
        String message,
        Map<String, Object> attributes,
        @Nullable List<?> results,
        boolean asTraversers,
        DriverProfile driver) {

    public static WireResponse ofStatus(@Nullable UUID requestId, ResponseStatusCode status, String message) {
        return new WireResponse(requestId, status, message, Map.of(), null, false, DriverProfile.UNKNOWN);
    }

    public static WireResponse ofResults(
            UUID requestId, ResponseStatusCode status, List<?> results, boolean asTraversers, DriverProfile driver) {
        return new WireResponse(requestId, status, "", Map.of(), results, asTraversers, driver);
    }
}
