package io.stratagraph.runtime;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * Bounds the formats that a process handles. Whatever passes data on to another node names the sender's admitted feature
 * version, and the receiver drops it until it has admitted that version too. Thread-safe, and performs no I/O.
 */
public final class FormatGate {
    private final AtomicInteger admittedVersion = new AtomicInteger();
    private volatile IntConsumer requestHandler = this::admitVersion;

    /** Returns a number that never decreases, and is at least the feature version of everything that the process holds. */
    public int getAdmittedVersion() {
        return admittedVersion.get();
    }

    /** Returns whether data of {@code version} may be stored now, and otherwise asks the handler to admit it. */
    public boolean tryAdmit(int version) {
        if (version > admittedVersion.get()) {
            requestHandler.accept(version);
        }
        return version <= admittedVersion.get();
    }

    /** Replaces the handler that admits every version at once. It is called on any loop, and repeatedly for one version. */
    public void setRequestHandler(IntConsumer handler) {
        requestHandler = handler;
    }

    public void admitVersion(int version) {
        admittedVersion.accumulateAndGet(version, Math::max);
    }
}
