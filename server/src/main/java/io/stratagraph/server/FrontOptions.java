package io.stratagraph.server;

import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.front.server.access.AccessOptions;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.transaction.cache.CacheOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code node run} that only a front server uses. */
final class FrontOptions {
    /** The memory pools take 40% of the heap, and the collector needs the rest. */
    private static final int MAX_CACHE_PERCENT = 35;

    /** The share of the heap that replicated filters and their rows may take without a front cache. */
    private static final int FILTER_PERCENT = 10;

    @Option(
            names = "--query-timeout-ms",
            paramLabel = "MILLIS",
            description = "The deadline of a request without evaluationTimeout (default: ${DEFAULT-VALUE}).")
    private long timeoutMillis = ServerOptions.DEFAULT_TIMEOUT.toMillis();

    @Option(
            names = "--slow-query-ms",
            paramLabel = "MILLIS",
            description = "Log slower requests, without their values (default: ${DEFAULT-VALUE}).")
    private long slowQueryMillis = ServerOptions.DEFAULT_SLOW_QUERY_THRESHOLD.toMillis();

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "Refuse client connections beyond this many (default: ${DEFAULT-VALUE}).")
    private int maxConnections = ServerOptions.DEFAULT_MAX_CONNECTIONS;

    /**
     * Off because a search pulls anyway: it gains no latency beyond our measurement noise, and raised the index tier's
     * CPU by 23% or more. Turn it on only if the link from storage to index nodes limits their pulls. See
     * journal/decisions/index-freshness.md.
     */
    @Option(
            names = "--forward-intents",
            description = "Send each commit's index updates to the index replicas ahead of their own pull.")
    private boolean forwardsIntents;

    /** {@link ReadPolicy#ZONE} says what it gains and costs. */
    @Option(
            names = "--read-policy",
            paramLabel = "POLICY",
            description =
                    "Read from each partition's `leader` (the default), or from its replica in this node's `zone`.")
    private ReadPolicy readPolicy = ReadPolicy.LEADER;

    /**
     * A traversal whose rows and lists are cached takes one round trip at any depth. Against no cache, 25% gives 1.35 times the capacity on 2 million edges,
     * and halves the median on 30 machines. Off because one host with 200 million edges has 6% less capacity with it, and a cold front server
     * needs more CPU. Turn it on if round trips dominate the latency, or the vertices that are read often fit. See
     * journal/measurements/front-cache-loop.md.
     */
    @Option(
            names = "--front-cache-percent",
            paramLabel = "PERCENT",
            description = "The share of a front server's heap for any cached vertices and edges, up to "
                    + MAX_CACHE_PERCENT + " (default: 0, only replicated filters).")
    private int cachePercent;

    @Option(
            names = "--replicated-filters",
            arity = "1",
            paramLabel = "BOOLEAN",
            description =
                    "Without --front-cache-percent, keep filters for frequent tests that few vertices pass, with up to 64 partitions (default: ${DEFAULT-VALUE}).")
    private boolean hasReplicatedFilters = true;

    /** Returns null if the cache and the filters are off. */
    @Nullable
    CacheOptions toCacheOptions(long heapBytes) {
        if (cachePercent < 0 || cachePercent > MAX_CACHE_PERCENT) {
            throw new IllegalArgumentException(
                    "--front-cache-percent=%d must be from 0 to %d".formatted(cachePercent, MAX_CACHE_PERCENT));
        }
        if (cachePercent > 0) {
            return CacheOptions.ofCapacity(heapBytes / 100 * cachePercent);
        }
        return hasReplicatedFilters
                ? CacheOptions.ofCapacity(heapBytes / 100 * FILTER_PERCENT).withScope(CacheOptions.Scope.FILTERS)
                : null;
    }

    ServerOptions toServerOptions(String host, int port, AccessOptions access) {
        return new ServerOptions(
                host,
                port,
                access,
                Duration.ofMillis(timeoutMillis),
                Duration.ofMillis(slowQueryMillis),
                maxConnections,
                forwardsIntents,
                readPolicy);
    }
}
