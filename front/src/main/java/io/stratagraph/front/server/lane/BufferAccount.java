package io.stratagraph.front.server.lane;

import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;

/** Charges the bytes of a request that is still arriving, or of a held response. Unlike a {@link MemoryAccount}, it stays usable after an eviction. */
public final class BufferAccount {
    public static final ClientError REFUSAL =
            ClientError.of(MemoryCharges.createPressureError("the request that was being read"));

    private final MemoryPool pool;
    private final Runnable evictionHandler;
    private MemoryAccount account;

    /** {@code evictionHandler} must drop the buffer. */
    public BufferAccount(MemoryPool pool, Runnable evictionHandler) {
        this.pool = pool;
        this.evictionHandler = evictionHandler;
        this.account = pool.openAccount(this::evictBuffer);
    }

    /** Runs the eviction handler if the buffer cannot grow to {@code byteCount}. */
    public void setByteCount(long byteCount) {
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
