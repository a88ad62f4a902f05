package io.stratagraph.cli.options;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.Retries;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Supplier;

/** The front servers from which a command reads the change feed. It moves to another one after a failure, and retries during an outage. */
public final class FeedConnection {
    /** Applies to a command that stops at the present. Any other outlasts every outage. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    private final OutputOptions output;
    private final Duration timeout;
    private final FrontServers servers;

    /** Fails at once, without retries, if the endpoint is wrong. */
    public FeedConnection(EndpointOptions endpoint, OutputOptions output, boolean stopsAtCurrent) {
        this.output = output;
        this.timeout = stopsAtCurrent ? OUTAGE_TIMEOUT : NO_TIMEOUT;
        endpoint.createClient().bindToCluster();
        this.servers = callWithRetries(() -> endpoint.discoverServers(output));
    }

    public byte[] callServer(String operation, String body) {
        return callWithRetries(() ->
                servers.callServer(0, server -> server.call(operation, body.getBytes(StandardCharsets.UTF_8))));
    }

    /** Sends {@code script} once. */
    public JsonNode runQuery(String script) {
        return servers.callServer(0, server -> server.runQuery(script));
    }

    private <R> R callWithRetries(Supplier<R> attempt) {
        return Retries.callWithRetries(
                timeout, failure -> output.printProgress("Retrying after " + failure.getMessage()), attempt);
    }
}
