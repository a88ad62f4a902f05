package io.stratagraph.front.server.request;

import static io.stratagraph.query.language.Query.IDEMPOTENCY_KEY;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.transaction.Isolation;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one request.
 *
 * @param batchSize the most results in one WebSocket message
 */
public record RequestOptions(
        long timeoutMillis,
        int batchSize,
        boolean materializesProperties,
        Isolation isolation,
        @Nullable String idempotencyKey) {
    static final long MAX_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

    private static final int DEFAULT_BATCH_SIZE = 64;

    /** Reads each setting from {@code queryOptions}, which {@code g.with()} set, or else from {@code arguments}. */
    static RequestOptions parse(Map<?, ?> arguments, Map<String, Object> queryOptions, long defaultTimeoutMillis) {
        OptionNames.checkOptions(queryOptions.keySet());
        OptionNames.checkArguments(arguments.keySet());
        Settings settings = new Settings(arguments, queryOptions);
        long timeoutMillis = settings.getCount(
                Tokens.ARGS_EVAL_TIMEOUT, 0, settings.getCount(OptionNames.SCRIPT_TIMEOUT, 0, defaultTimeoutMillis));
        long batchSize = settings.getCount(Tokens.ARGS_BATCH_SIZE, 1, DEFAULT_BATCH_SIZE);
        return new RequestOptions(
                // In TinkerPop, 0 disables the timeout.
                timeoutMillis == 0 ? MAX_TIMEOUT_MILLIS : Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS),
                (int) Math.min(batchSize, Integer.MAX_VALUE),
                parseMaterialization(settings.find(Tokens.ARGS_MATERIALIZE_PROPERTIES)),
                parseIsolation(settings.find(OptionNames.ISOLATION)),
                parseIdempotencyKey(settings));
    }

    private static Isolation parseIsolation(@Nullable Object value) {
        if (value == null || value.equals("serializable")) {
            return Isolation.SERIALIZABLE;
        }
        if (value.equals("snapshot")) {
            return Isolation.SNAPSHOT;
        }
        throw StratagraphException.invalidRequest("isolation must be 'serializable' or 'snapshot', not " + value);
    }

    private static boolean parseMaterialization(@Nullable Object value) {
        if (value == null || value.equals(Tokens.MATERIALIZE_PROPERTIES_ALL)) {
            return true;
        }
        if (value.equals(Tokens.MATERIALIZE_PROPERTIES_TOKENS)) {
            return false;
        }
        throw StratagraphException.invalidRequest("materializeProperties must be 'all' or 'tokens', not " + value);
    }

    private static @Nullable String parseIdempotencyKey(Settings settings) {
        Object key = settings.find(IDEMPOTENCY_KEY);
        if (key == null && !settings.queryOptions().containsKey(IDEMPOTENCY_KEY)) {
            return null;
        }
        Object argument = settings.arguments().get(IDEMPOTENCY_KEY);
        if (argument != null && !argument.toString().equals(String.valueOf(key))) {
            throw StratagraphException.invalidRequest(
                    "g.with() and the request's arguments give different values of idempotencyKey; a request has one");
        }
        if (key instanceof String || key instanceof UUID || key instanceof Long || key instanceof Integer) {
            return key.toString();
        }
        throw StratagraphException.invalidRequest("idempotencyKey must be a string, a UUID or an integer");
    }

    private record Settings(Map<?, ?> arguments, Map<String, Object> queryOptions) {
        @Nullable
        Object find(String name) {
            Object value = queryOptions.get(name);
            return value != null ? value : arguments.get(name);
        }

        long getCount(String name, long minimum, long defaultValue) {
            Object value = find(name);
            if (value == null) {
                return defaultValue;
            }
            if (value instanceof Number number && number.doubleValue() >= minimum) {
                // Rounding down would turn a timeout below 1 ms into 0, which disables it.
                return (long) Math.ceil(number.doubleValue());
            }
            throw StratagraphException.invalidRequest(
                    name + " must be an integer of at least " + minimum + ", not " + value);
        }
    }
}
