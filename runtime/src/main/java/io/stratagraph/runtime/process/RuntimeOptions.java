package io.stratagraph.runtime.process;

import io.stratagraph.runtime.net.TlsFiles;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a process.
 *
 * @param clusterSecret what every node proves to its peers
 * @param tls the files for mutual TLS between nodes, or null for plain TCP
 * @param storeMemoryBytes the budget for RocksDB's block cache and write buffers together
 * @param maxSendInterval the longest that a busy node delays a message to batch it with others; zero disables pacing
 * @param erasurePeriod how often the stores and logs replace their files, which removes deleted values from them
 */
public record RuntimeOptions(
        byte[] clusterSecret,
        @Nullable TlsFiles tls,
        long storeMemoryBytes,
        Duration maxSendInterval,
        Duration erasurePeriod) {
    public static final Duration DEFAULT_ERASURE_PERIOD = Duration.ofDays(1);

    /** Chosen in journal/decisions/shared-connections.md. */
    public static final Duration DEFAULT_MAX_SEND_INTERVAL = Duration.ofMillis(24);

    public RuntimeOptions(byte[] clusterSecret, @Nullable TlsFiles tls, long storeMemoryBytes) {
        this(clusterSecret, tls, storeMemoryBytes, DEFAULT_MAX_SEND_INTERVAL, DEFAULT_ERASURE_PERIOD);
    }

    public RuntimeOptions(
            byte[] clusterSecret, @Nullable TlsFiles tls, long storeMemoryBytes, Duration maxSendInterval) {
        this(clusterSecret, tls, storeMemoryBytes, maxSendInterval, DEFAULT_ERASURE_PERIOD);
    }
}
