package io.stratagraph.client;

import io.stratagraph.protocol.admin.AdminProtocol;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The {@linkplain AdminProtocol#LEASES_HEADER leases} for a series of batches to one endpoint. A lease that was received is advanced by the time
 * since, so a batch needs no round trip of its own, and by the time that a batch takes, so one on a slow link still arrives within it. Thread-safe.
 */
final class BatchLeases {
    private static final int PROCESS_ID_LENGTH = 16;

    /** Bounds the drift between the two clocks. */
    private static final Duration MAX_AGE = Duration.ofMinutes(1);

    private static final Duration MAX_EXTENSION = Duration.ofMinutes(5);

    /** No server accepts {@code leases} after {@code endNanos} of this process's clock. */
    record Grant(List<String> leases, long endNanos) {}

    private record ClockReading(long serverNanos, long receiptNanos) {}

    private final int maxLeaseCount;
    private final SequencedMap<String, ClockReading> readingsByProcessId = new LinkedHashMap<>();
    private long extensionNanos;

    BatchLeases(int maxLeaseCount) {
        this.maxLeaseCount = maxLeaseCount;
    }

    synchronized Grant computeGrant(long nowNanos) {
        readingsByProcessId.values().removeIf(reading -> nowNanos - reading.receiptNanos > MAX_AGE.toNanos());
        return new Grant(
                readingsByProcessId.entrySet().stream()
                        .map(entry -> entry.getKey()
                                + HexFormat.of()
                                        .toHexDigits(entry.getValue().serverNanos
                                                + (nowNanos - entry.getValue().receiptNanos)
                                                + extensionNanos))
                        .toList(),
                nowNanos + extensionNanos + AdminProtocol.LEASE_DURATION.toNanos());
    }

    synchronized void addLease(String lease, long receiptNanos) {
        if (lease.length() == 2 * PROCESS_ID_LENGTH) {
            readingsByProcessId.putLast(
                    lease.substring(0, PROCESS_ID_LENGTH),
                    new ClockReading(HexFormat.fromHexDigitsToLong(lease.substring(PROCESS_ID_LENGTH)), receiptNanos));
        }
        if (readingsByProcessId.size() > maxLeaseCount) {
            readingsByProcessId.pollFirstEntry();
        }
    }

    /** The extension follows a slower response at once, and faster ones gradually, since batches differ in size. */
    synchronized void recordResponseTime(long durationNanos) {
        extensionNanos =
                Math.min(Math.max(2 * durationNanos, extensionNanos - extensionNanos / 8), MAX_EXTENSION.toNanos());
    }
}
