package io.stratagraph.runtime.work;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that the {@link MemoryPool}s of one node lend each other. Thread-safe. */
final class SharedMemory {
    private final long totalBytes;
    private final AtomicLong freeBytes;

    SharedMemory(long totalBytes) {
        this.totalBytes = totalBytes;
        this.freeBytes = new AtomicLong(totalBytes);
    }

    long getTotalBytes() {
        return totalBytes;
    }

    boolean tryBorrow(long byteCount) {
        return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free) >= byteCount;
    }

    void returnBytes(long byteCount) {
        freeBytes.addAndGet(byteCount);
    }
}
