package io.stratagraph.storage.partition.leader;

/** Limits the writes of a source to half of what its split replays, while the replay would otherwise not catch up. Small writes never wait. */
final class SplitThrottle {
    /** Counts the mutations and the rows that they rewrite. */
    private static final int MIN_DELAYED_BYTES = 8 << 10;

    private boolean isOn;

    /** The encoded mutations that may still be admitted. The last admitted write may make it negative. */
    private long creditBytes;

    boolean isOn() {
        return isOn;
    }

    void turnOn() {
        isOn = true;
        revokeCredit();
    }

    /** Keeps a debt, so that replaying the last large write admits no further one. */
    void revokeCredit() {
        creditBytes = Math.min(creditBytes, 0);
    }

    void turnOff() {
        isOn = false;
        creditBytes = 0;
    }

    /** Returns whether a write of {@code encodedBytes} that rewrites {@code rowBytes} may proceed, and counts it if so. */
    boolean tryAdmit(long encodedBytes, long rowBytes) {
        if (!isOn) {
            return true;
        }
        boolean isAdmitted = creditBytes > 0 || encodedBytes + rowBytes < MIN_DELAYED_BYTES;
        creditBytes -= isAdmitted ? encodedBytes : 0;
        return isAdmitted;
    }

    /** Unused credit does not accumulate beyond {@code maxCreditBytes}. */
    void recordReplay(long encodedBytes, long maxCreditBytes) {
        creditBytes = Math.min(creditBytes + encodedBytes / 2, maxCreditBytes);
    }

    /** For a replay that has caught up, and waits for something else. */
    void resetCredit(long byteCount) {
        creditBytes = byteCount;
    }
}
