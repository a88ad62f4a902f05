package io.stratagraph.front.server;

import io.stratagraph.front.server.access.AccessOptions;
import io.stratagraph.protocol.cluster.ReadPolicy;
import java.time.Duration;

/**
 * The settings of a front server.
 *
 * @param port 0 picks a free port
 * @param defaultTimeout the deadline of a request without {@code evaluationTimeout}
 * @param slowQueryThreshold a request that takes longer is logged, without its values
 * @param forwardsIntents whether each commit also sends its intent records to the index replicas
 */
public record ServerOptions(
        String host,
        int port,
        AccessOptions access,
        Duration defaultTimeout,
        Duration slowQueryThreshold,
        int maxConnections,
        boolean forwardsIntents,
        ReadPolicy readPolicy) {

    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    public static final Duration DEFAULT_SLOW_QUERY_THRESHOLD = Duration.ofSeconds(1);
    public static final int DEFAULT_MAX_CONNECTIONS = 10_000;

    public ServerOptions {
        if (!defaultTimeout.isPositive() || slowQueryThreshold.isNegative() || maxConnections < 1) {
            throw new IllegalArgumentException(
                    "defaultTimeout=%s and maxConnections=%d must be positive, and slowQueryThreshold=%s not negative"
                            .formatted(defaultTimeout, maxConnections, slowQueryThreshold));
        }
    }
}
