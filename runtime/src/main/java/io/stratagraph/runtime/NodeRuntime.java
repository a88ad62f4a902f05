package io.stratagraph.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;

/** Everything outside itself that a node, or one lane of a front server, may use. Real or simulated. */
public interface NodeRuntime {
    EventLoop getLoop();

    Rpc getRpc();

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
     * Takes the node out of service because of a corrupt or full disk or a broken invariant: it stops answering and
     * reports {@code message} to the operator. Returns normally. Thread-safe.
     */
    void failNode(String message, @Nullable Throwable cause);
}
