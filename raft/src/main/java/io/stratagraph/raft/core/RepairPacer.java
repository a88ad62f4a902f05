package io.stratagraph.raft.core;

/**
 * Sizes the messages of a repair, of which one is in transit at a time, so that they do not fill the link's queue and
 * delay heartbeats. A message may take {@link #TARGET_DELAY_NANOS} longer than the fastest one. Performs no I/O.
 */
public final class RepairPacer {
    static final int MIN_MESSAGE_BYTES = 16 << 10;
    static final int MAX_MESSAGE_BYTES = 2 << 20;
    static final long TARGET_DELAY_NANOS = Timing.TICK_NANOS;

    private int messageBytes = MIN_MESSAGE_BYTES;
    private long baseRoundTripNanos;

    public int getMessageBytes() {
        return messageBytes;
    }

    /** Adjusts the size after the response to a message of {@code byteCount} bytes. */
    public void recordRoundTrip(long byteCount, long roundTripNanos) {
        // The smallest message measures the link anew, because its latency may have risen.
        baseRoundTripNanos =
                messageBytes == MIN_MESSAGE_BYTES ? roundTripNanos : Math.min(baseRoundTripNanos, roundTripNanos);
        long nextBytes = roundTripNanos - baseRoundTripNanos > TARGET_DELAY_NANOS
                ? messageBytes / 2
                : Math.max(messageBytes, Math.min(byteCount, messageBytes) * 3 / 2);
        messageBytes = Math.clamp(nextBytes, MIN_MESSAGE_BYTES, MAX_MESSAGE_BYTES);
    }
}
