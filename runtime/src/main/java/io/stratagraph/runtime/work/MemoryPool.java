package io.stratagraph.runtime.work;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that the requests of one event loop may hold together. When they run out, the largest {@link MemoryAccount}
 * fails, so a small request never fails because of a large one. Confined to its loop.
 */
public final class MemoryPool {
    private final long limitBytes;

    /** The accounts with {@code reservedBytes > 0}; each knows its index. */
    private final List<MemoryAccount> accounts = new ArrayList<>();

    /** The sum over {@link #accounts}. It exceeds {@code limitBytes} only by {@link MemoryAccount#forceReserve}. */
    private long reservedBytes;

    public MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Opens an account. If it is evicted in favor of a smaller one, it is closed and {@code evictionHandler} runs, inside that
     * account's reservation. The handler must make the owner drop what it holds. With null, the account is never evicted.
     */
    public MemoryAccount openAccount(@Nullable Runnable evictionHandler) {
        return new MemoryAccount(this, evictionHandler);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Evicts accounts that are larger than {@code requester} would be until {@code byteCount} is free, if that is possible. */
    boolean tryFreeBytes(MemoryAccount requester, long byteCount) {
        while (byteCount > limitBytes - reservedBytes) {
            MemoryAccount largest = accounts.stream()
                    .filter(MemoryAccount::isEvictable)
                    .max(Comparator.comparingLong(MemoryAccount::getReservedBytes))
                    .orElse(requester);
            if (largest.getReservedBytes() - requester.getReservedBytes() <= byteCount) {
                return false;
            }
            largest.evict();
        }
        return true;
    }

    /** Records that {@code account} has just changed by {@code deltaBytes}, which is not 0. */
    void recordChange(MemoryAccount account, long deltaBytes) {
        reservedBytes += deltaBytes;
        if (account.getReservedBytes() == deltaBytes) {
            account.poolIndex = accounts.size();
            accounts.add(account);
        } else if (account.getReservedBytes() == 0) {
            MemoryAccount last = accounts.getLast();
            last.poolIndex = account.poolIndex;
            accounts.set(account.poolIndex, last);
            accounts.removeLast();
        }
    }
}
