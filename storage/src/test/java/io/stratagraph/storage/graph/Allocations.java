package io.stratagraph.storage.graph;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures memory without a heap limit. The simulator runs all work on the calling thread. */
public final class Allocations {
    private Allocations() {}

    public static long measureBytes(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
