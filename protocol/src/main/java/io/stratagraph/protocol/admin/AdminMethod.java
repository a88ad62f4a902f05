package io.stratagraph.protocol.admin;

/**
 * An operation of the operator protocol whose response is a record in JSON.
 *
 * @param name the path below {@code /admin/}
 * @param requestType a record, which is sent as JSON; {@code String}, which is sent as UTF-8 text; or {@code Void}
 */
public record AdminMethod<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
