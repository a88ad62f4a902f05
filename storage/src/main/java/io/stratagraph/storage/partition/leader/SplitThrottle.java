package io.stratagraph.storage.partition.leader;

/** Limits the writes of a source to half of what its split replays, while the replay would otherwise not catch up. Small writes never wait. */
final class SplitThrottle {
    /** Counts the mutations and the rows that they rewrite. */
    private static final int MIN_DELAYED_BYTES = 8 << 10;

    /** Large writes get at least this share of the replay, whatever the rate of small ones. */
    private static final int MIN_SHARE_DIVISOR = 16;

    private boolean isOn;

    /** The encoded mutations of the small writes since the last round of the replay. */
    private long smallWriteBytes;

    /** The encoded mutations of large writes that may still be admitted. The last admitted write may make it negative. */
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
        smallWriteBytes = 0;
        creditBytes = 0;
    }

    /** Returns whether a write of {@code encodedBytes} that rewrites {@code rowBytes} may proceed, and counts it if so. */
    boolean tryAdmit(long encodedBytes, long rowBytes) {
        if (!isOn) {
            return true;
        }
        if (encodedBytes + rowBytes < MIN_DELAYED_BYTES) {
            smallWriteBytes += encodedBytes;
            return true;
        }
        boolean isAdmitted = creditBytes > 0;
        creditBytes -= isAdmitted ? encodedBytes : 0;
        return isAdmitted;
    }

    /** Unused credit does not accumulate beyond {@code maxCreditBytes}. */
    void recordReplay(long encodedBytes, long maxCreditBytes) {
        long earnedBytes = Math.max(encodedBytes / 2 - smallWriteBytes, encodedBytes / MIN_SHARE_DIVISOR);
        creditBytes = Math.min(creditBytes + earnedBytes, maxCreditBytes);
        smallWriteBytes = 0;
    }

    /** For a replay that has caught up, and waits for something else. */
    void resetCredit(long byteCount) {
        creditBytes = byteCount;
    }
}
