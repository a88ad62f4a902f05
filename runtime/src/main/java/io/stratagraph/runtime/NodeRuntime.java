package io.stratagraph.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside itself that one event loop of a node may use. Real or simulated.
 *
 * <p>The loops of a node share its connections, files and stores, and each future completes on the loop that asked. They
 * share no other mutable object, and exchange immutable messages through {@link EventLoop#execute(Runnable)}.
 */
public interface NodeRuntime {
    EventLoop getLoop();

    /** Returns the runtimes of all loops of this node, in the same order on each. */
    List<? extends NodeRuntime> getLoopRuntimes();

    /** Returns the index of this runtime in {@link #getLoopRuntimes}. */
    default int getLoopIndex() {
        return getLoopRuntimes().indexOf(this);
    }

    /** Returns this loop's share of the node's memory for requests. */
    MemoryPool getMemoryPool();

    Rpc getRpc();

    /** Returns the machine's wall clock, which may be wrong by any amount and may jump in either direction. */
    long getEpochMillis();

    /** Returns the node's files. Throws {@link IllegalStateException} if the runtime has no data directory. */
    Disk getDisk();

    /** Opens or creates the store {@code name}. Each store has its own write buffer and files: use few. */
    default KeyValueStore openStore(String name) {
        return openStore(name, 0);
    }

    /**
     * Opens or creates a store that also keeps Bloom filters on the first {@code prefixLength} bytes of its keys (0:
     * none). They speed up ascending scans whose bounds share such a prefix, and change no result.
     */
    KeyValueStore openStore(String name, int prefixLength);

    MeterRegistry getMeterRegistry();

    /**
     * Takes the node out of service because of a corrupt or full disk or a broken invariant: it stops responding and
     * reports {@code message} to the operator. Returns normally. Thread-safe.
     */
    void failNode(String message, @Nullable Throwable cause);
}
