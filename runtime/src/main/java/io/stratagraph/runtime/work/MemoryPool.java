package io.stratagraph.runtime.work;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that the requests of one event loop may hold together. When they run out, the largest {@link MemoryAccount}
 * fails, so a small request never fails because of a large one. Confined to its loop.
 *
 * <p>Half of each loop's share is its own. The other halves are shared, so that one large request can use most of the node's memory.
 */
public final class MemoryPool {
    /** Evicting a smaller account would free nothing that matters, and listing every request's account costs 1% of a loop. */
    private static final long MAX_UNLISTED_BYTES = 32 << 10;

    private static final long MIN_UNLISTED_COUNT_TO_FILL = 16_384;

    private final long maxUnlistedBytes;
    private final long limitBytes;
    private final long ownBytes;
    private final SharedMemory shared;
    private final SharedMemory temporaryMemory;
    private final DemandLedger demands;

    /** At most {@code max(0, reservedBytes - ownBytes)} between reservations. */
    private long borrowedBytes;

    /** The evictable accounts with {@code reservedBytes > maxUnlistedBytes}, except the unsorted ones. The largest is first; of equal ones, the last to change. */
    private final NavigableSet<MemoryAccount> accounts =
            new TreeSet<>(Comparator.<MemoryAccount>comparingLong(account -> account.listedBytes)
                    .thenComparingLong(account -> account.listingNumber)
                    .reversed());

    /** Those that have changed since the pool was last full. Most are closed before it is full again, and are never sorted. */
    private final List<MemoryAccount> unsortedAccounts = new ArrayList<>();

    private long listingCount;

    /** The sum over all accounts. It exceeds {@code ownBytes + borrowedBytes} only by {@link MemoryAccount#forceReserve}. */
    private long reservedBytes;

    public MemoryPool(long limitBytes) {
        this(limitBytes, new SharedMemory(limitBytes / 2), new SharedMemory(limitBytes), new DemandLedger());
    }

    private MemoryPool(long limitBytes, SharedMemory shared, SharedMemory temporaryMemory, DemandLedger demands) {
        this.demands = demands;
        this.temporaryMemory = temporaryMemory;
        this.limitBytes = limitBytes;
        this.maxUnlistedBytes = Math.min(MAX_UNLISTED_BYTES, limitBytes / MIN_UNLISTED_COUNT_TO_FILL);
        this.ownBytes = limitBytes - limitBytes / 2;
        this.shared = shared;
    }

    /** Creates the pools of a node's loops, each with a share of {@code limitBytes}. */
    public static List<MemoryPool> createPools(int loopCount, long limitBytes) {
        SharedMemory shared = new SharedMemory(limitBytes / 2 * loopCount);
        SharedMemory temporaryMemory = new SharedMemory(limitBytes * loopCount);
        DemandLedger demands = new DemandLedger();
        return Stream.generate(() -> new MemoryPool(limitBytes, shared, temporaryMemory, demands))
                .limit(loopCount)
                .toList();
    }

    /**
     * Opens an account. If it is evicted in favor of a smaller one, it is closed and {@code evictionHandler} runs, inside that
     * account's reservation. The handler must make the owner drop what it holds. With null, the account is never evicted.
     */
    public MemoryAccount openAccount(@Nullable Runnable evictionHandler) {
        return new MemoryAccount(this, evictionHandler);
    }

    /** Returns the node's separate budget, as large as all pools, for short-lived copies of work that can wait but not fail. */
    public SharedMemory getTemporaryMemory() {
        return temporaryMemory;
    }

    /** Returns the most that the pool can hold, when the other loops need only their own bytes. */
    public long getMaxBytes() {
        return ownBytes + shared.getTotalBytes();
    }

    /**
     * Changes by {@code deltaBytes} what one operation with accounts on several loops needs from this pool. Returns how much of
     * {@link #getMaxBytes} it would take on an idle node: those bytes, and what its other loops must borrow.
     */
    public long addDemand(long operationId, long deltaBytes) {
        return demands.addDemand(operationId, this, deltaBytes, ownBytes);
    }

    /** Returns this loop's share of the node's memory. */
    public long getLimitBytes() {
        return limitBytes;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Evicts accounts that are larger than {@code requester} would be until {@code byteCount} is free, if that is possible. */
    boolean tryFreeBytes(MemoryAccount requester, long byteCount) {
        while (!tryEnsureCapacity(byteCount)) {
            sortAccounts();
            MemoryAccount largest = accounts.isEmpty() ? requester : accounts.first();
            if (largest.getReservedBytes() - requester.getReservedBytes() <= byteCount) {
                return false;
            }
            largest.evict();
        }
        return true;
    }

    private boolean tryEnsureCapacity(long byteCount) {
        long missingBytes = byteCount - (ownBytes + borrowedBytes - reservedBytes);
        if (missingBytes <= 0 || byteCount == 0) {
            return true;
        }
        boolean isBorrowed = shared.tryBorrow(missingBytes);
        borrowedBytes += isBorrowed ? missingBytes : 0;
        return isBorrowed;
    }

    /** Records that {@code account} has just changed by {@code deltaBytes}, which is not 0. */
    void recordChange(MemoryAccount account, long deltaBytes) {
        reservedBytes += deltaBytes;
        long surplusBytes = borrowedBytes - Math.max(0, reservedBytes - ownBytes);
        if (surplusBytes > 0) {
            borrowedBytes -= surplusBytes;
            shared.returnBytes(surplusBytes);
        }
        if (account.listedBytes > 0) {
            accounts.remove(account);
            account.listedBytes = 0;
        }
        boolean isListed = account.isEvictable() && account.getReservedBytes() > maxUnlistedBytes;
        account.listingNumber = listingCount++;
        if (isListed && account.unsortedIndex < 0) {
            account.unsortedIndex = unsortedAccounts.size();
            unsortedAccounts.add(account);
        } else if (!isListed && account.unsortedIndex >= 0) {
            MemoryAccount last = unsortedAccounts.getLast();
            unsortedAccounts.set(account.unsortedIndex, last);
            unsortedAccounts.removeLast();
            last.unsortedIndex = account.unsortedIndex;
            account.unsortedIndex = -1;
        }
    }

    private void sortAccounts() {
        for (MemoryAccount account : unsortedAccounts) {
            account.unsortedIndex = -1;
            account.listedBytes = account.getReservedBytes();
            accounts.add(account);
        }
        unsortedAccounts.clear();
    }
}
