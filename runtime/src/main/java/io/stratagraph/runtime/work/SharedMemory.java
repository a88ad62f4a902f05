package io.stratagraph.runtime.work;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that the loops of one node borrow and return. Thread-safe. */
public final class SharedMemory {
    private final long totalBytes;
    private final AtomicLong freeBytes;

    public SharedMemory(long totalBytes) {
        this.totalBytes = totalBytes;
        this.freeBytes = new AtomicLong(totalBytes);
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    public boolean tryBorrow(long byteCount) {
        return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free) >= byteCount;
    }

    public void returnBytes(long byteCount) {
        freeBytes.addAndGet(byteCount);
    }
}
