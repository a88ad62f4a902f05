package io.stratagraph.transaction.read;

import java.util.concurrent.TimeUnit;

/** A token bucket that limits immediate resends to a tenth of the new ones, beyond a burst and a small rate. Performs no I/O. */
final class ResendBudget {
    /** Covers everything that a full window has in transit when its replica fails. */
    static final int BURST_COUNT = ReadWindow.MAX_LIMIT;

    static final int READS_PER_RESEND = 10;

    /** The time that earns one resend without any new read. */
    static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** From 0 to {@code BURST_COUNT * RESEND_NANOS} after each resend. */
    private long creditNanos = BURST_COUNT * RESEND_NANOS;

    private long refillNanos;

    ResendBudget(long nowNanos) {
        this.refillNanos = nowNanos;
    }

    void recordRead() {
        creditNanos += RESEND_NANOS / READS_PER_RESEND;
    }

    boolean tryResend(long nowNanos) {
        creditNanos = Math.min(creditNanos + nowNanos - refillNanos, BURST_COUNT * RESEND_NANOS);
        refillNanos = nowNanos;
        if (creditNanos < RESEND_NANOS) {
            return false;
        }
        creditNanos -= RESEND_NANOS;
        return true;
    }
}
