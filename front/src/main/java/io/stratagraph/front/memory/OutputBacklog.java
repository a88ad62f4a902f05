package io.stratagraph.front.memory;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The output that one client has not read: pauses its producers and charges it to the lane's pool. Confined to the lane's loop.
 *
 * <p>Evicting a backlog closes the connection, so a client first gets {@link #GRACE_NANOS} to read a large response, as long as
 * all such exempt backlogs take at most a quarter of the pool.
 */
public final class OutputBacklog {
    static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final MemoryAccount exemptAccount;
    private final long maxExemptBytes;
    private final MemoryAccount account;
    private CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);

    /** Not null while the backlog is exempt from eviction. */
    private @Nullable Cancellable graceTimer;

    private long byteCount;

    /** {@code exemptAccount} is shared by the lane's connections. {@code evictionHandler} must close this one. */
    public OutputBacklog(EventLoop loop, MemoryPool pool, MemoryAccount exemptAccount, Runnable evictionHandler) {
        this.loop = loop;
        this.exemptAccount = exemptAccount;
        this.maxExemptBytes = pool.getLimitBytes() / 4;
        this.account = pool.openAccount(evictionHandler);
    }

    /** Returns a future that completes when there is no backlog. */
    public CompletableFuture<Void> awaitCapacity() {
        return capacity;
    }

    /** The bytes are already allocated, so they are charged even beyond the pool's limit. */
    public void setByteCount(long newByteCount) {
        if (newByteCount == byteCount) {
            return;
        }
        if (byteCount == 0) {
            capacity = new CompletableFuture<>();
            graceTimer = loop.schedule(GRACE_NANOS, this::endGrace);
        }
        MemoryAccount charged = graceTimer == null ? account : exemptAccount;
        charged.release(byteCount);
        charged.forceReserve(newByteCount);
        byteCount = newByteCount;
        if (byteCount == 0 || exemptAccount.getReservedBytes() > maxExemptBytes) {
            endGrace();
        }
        if (byteCount == 0) {
            capacity.complete(null);
        }
    }

    private void endGrace() {
        if (graceTimer != null) {
            graceTimer.cancel();
            graceTimer = null;
            exemptAccount.release(byteCount);
            account.forceReserve(byteCount);
        }
    }
}
