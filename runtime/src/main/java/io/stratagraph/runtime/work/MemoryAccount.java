package io.stratagraph.runtime.work;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The bytes that one consumer has declared to a {@link MemoryPool}. Charge it per batch, not per element. */
public final class MemoryAccount implements AutoCloseable {
    private final MemoryPool pool;
    private final @Nullable Runnable evictionHandler;

    /** At least 0, and 0 once the account is closed. */
    private long reservedBytes;

    private boolean isClosed;

    /** The account's sort key in its pool. {@code listedBytes} is 0 while it is not listed there. */
    long listedBytes;

    long listingNumber;

    /** The account's index among the unsorted ones of its pool, or -1. */
    int unsortedIndex = -1;

    MemoryAccount(MemoryPool pool, @Nullable Runnable evictionHandler) {
        this.pool = pool;
        this.evictionHandler = evictionHandler;
    }

    /** Returns false, and reserves nothing, if the account is closed, or if the pool is full and has no larger one to evict. */
    public boolean tryReserve(long byteCount) {
        if (isClosed || !pool.tryFreeBytes(this, byteCount)) {
            return false;
        }
        forceReserve(byteCount);
        // The handler of an evicted account may have closed this one.
        return !isClosed;
    }

    /** Reserves even beyond the pool's limit, for work that must not fail, such as applying a committed log entry. */
    public void forceReserve(long byteCount) {
        addBytes(byteCount);
    }

    /** Has no effect on a closed account. */
    public void release(long byteCount) {
        addBytes(-byteCount);
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Releases everything. */
    @Override
    public void close() {
        release(reservedBytes);
        isClosed = true;
    }

    boolean isEvictable() {
        return evictionHandler != null;
    }

    void evict() {
        close();
        Objects.requireNonNull(evictionHandler).run();
    }

    private void addBytes(long deltaBytes) {
        if (isClosed || deltaBytes == 0) {
            return;
        }
        if (reservedBytes + deltaBytes < 0) {
            throw new IllegalStateException(
                    "Cannot release byteCount=%d of reservedBytes=%d".formatted(-deltaBytes, reservedBytes));
        }
        reservedBytes += deltaBytes;
        pool.recordChange(this, deltaBytes);
    }
}
