package io.stratagraph.front.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.model.StratagraphException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Creates operator commands whose request and response are records in JSON with snake-case names. */
public final class JsonOperation {
    /** Created on first use, since most front servers never need it. */
    private static final class Json {
        static final ObjectMapper MAPPER = new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
    }

    private JsonOperation() {}

    /** Creates a command that ignores the request body. */
    public static AdminOperation of(String name, Role requiredRole, Supplier<CompletableFuture<?>> handler) {
        return ofRawRequest(name, requiredRole, _ -> handler.get());
    }

    /** Creates a command whose request must have every component of {@code requestType}. */
    public static <Q> AdminOperation of(
            String name, Role requiredRole, Class<Q> requestType, Function<Q, CompletableFuture<?>> handler) {
        return ofRawRequest(name, requiredRole, request -> handler.apply(parseRequest(name, request, requestType)));
    }

    /** Creates a command of which only the response is JSON. */
    static AdminOperation ofRawRequest(String name, Role requiredRole, Function<byte[], CompletableFuture<?>> handler) {
        return new AdminOperation(
                name, requiredRole, request -> handler.apply(request).thenApply(JsonOperation::toJson));
    }

    private static <Q> Q parseRequest(String name, byte[] request, Class<Q> requestType) {
        Q value;
        try {
            value = Json.MAPPER.readValue(request, requestType);
        } catch (IOException e) {
            throw e.getCause() instanceof StratagraphException refusal
                    ? refusal
                    : StratagraphException.invalidRequest(
                            "Malformed request for operation=%s: %s".formatted(name, e.getMessage()));
        }
        if (value == null) {
            throw StratagraphException.invalidRequest("The request for operation=%s is null".formatted(name));
        }
        return value;
    }

    private static byte[] toJson(Object response) {
        try {
            return Json.MAPPER.writeValueAsBytes(response);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
