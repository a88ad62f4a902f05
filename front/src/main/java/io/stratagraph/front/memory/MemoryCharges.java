package io.stratagraph.front.memory;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.work.MemoryPool;

/** The charges for what has a limit of its own, such as a request's size or a transaction's writes. */
public final class MemoryCharges {
    /** The objects of a small request. */
    private static final int REQUEST_OVERHEAD_BYTES = 2 << 10;

    private static final int DECODED_BYTES_PER_MESSAGE_BYTE = 8;

    private MemoryCharges() {}

    /** Caps {@code byteCount} so that one request within its limits runs on any heap, whose unaccounted share takes the rest. */
    public static long limitCharge(MemoryPool pool, long byteCount) {
        return limitCharge(pool.getMaxBytes(), byteCount);
    }

    /** Like the other overload, for a pool of {@code poolBytes}. */
    public static long limitCharge(long poolBytes, long byteCount) {
        return Math.min(byteCount, poolBytes / 3);
    }

    public static long computeRequestCharge(MemoryPool pool, long messageBytes) {
        return limitCharge(pool, REQUEST_OVERHEAD_BYTES + DECODED_BYTES_PER_MESSAGE_BYTE * messageBytes);
    }

    public static StratagraphException createPressureError(String consumer) {
        return StratagraphException.retryable(
                "the front server is short of memory, and its largest consumer was " + consumer);
    }
}
