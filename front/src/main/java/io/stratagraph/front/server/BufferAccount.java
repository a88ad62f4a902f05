package io.stratagraph.front.server;

import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;

/** Charges the bytes of a request that is still arriving, or of a held response. Unlike a {@link MemoryAccount}, it stays usable after an eviction. */
final class BufferAccount {
    static final ClientError REFUSAL =
            ClientError.of(MemoryCharges.createPressureError("the request that was being read"));

    private final MemoryPool pool;
    private final Runnable evictionHandler;
    private MemoryAccount account;

    /** {@code evictionHandler} must drop the buffer. */
    BufferAccount(MemoryPool pool, Runnable evictionHandler) {
        this.pool = pool;
        this.evictionHandler = evictionHandler;
        this.account = pool.openAccount(this::evictBuffer);
    }

    /** Runs the eviction handler if the buffer cannot grow to {@code byteCount}. */
    void setByteCount(long byteCount) {
        long deltaBytes = MemoryCharges.limitCharge(pool, byteCount) - account.getReservedBytes();
        if (deltaBytes <= 0) {
            account.release(-deltaBytes);
        } else if (!account.tryReserve(deltaBytes)) {
            evictBuffer();
        }
    }

    private void evictBuffer() {
        account.close();
        account = pool.openAccount(this::evictBuffer);
        evictionHandler.run();
    }
}
