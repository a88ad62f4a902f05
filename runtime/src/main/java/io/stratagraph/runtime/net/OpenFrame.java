package io.stratagraph.runtime.net;

import java.util.concurrent.atomic.AtomicInteger;

/** The next frame of a connection, from its first message until it is sent. All loops of the node share it. */
final class OpenFrame {
    final Connection connection;
    final long dueNanos;

    /** The loops whose {@code runBeforeSend} tasks for this frame have not run yet. */
    final AtomicInteger awaitedLoopCount = new AtomicInteger();

    /** Whether a loop has found the frame due. It then awaits no further loop, since busy loops would take turns in delaying it. */
    volatile boolean isClosing;

    OpenFrame(Connection connection, long dueNanos) {
        this.connection = connection;
        this.dueNanos = dueNanos;
    }
}
