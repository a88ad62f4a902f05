package io.stratagraph.simulation;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Counts the bytes that a node writes to its files, and those that its tasks allocate. */
public final class CostMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private boolean countsAllocations;
    private boolean isInTask;
    private long allocatedBytes;
    private long writtenBytes;

    /** Off by default, because it costs two native calls per event. Call it between events. */
    public void startCountingAllocations() {
        countsAllocations = true;
    }

    /** Leaves out what the simulated files and stores allocate to keep their contents. Valid between events. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Leaves out the writes to stores. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    void recordWrite(int byteCount) {
        writtenBytes += byteCount;
    }

    void startTask() {
        isInTask = true;
        resumeCounting();
    }

    void finishTask() {
        pauseCounting();
        isInTask = false;
    }

    void pauseCounting() {
        allocatedBytes += readThreadCounter();
    }

    void resumeCounting() {
        allocatedBytes -= readThreadCounter();
    }

    private long readThreadCounter() {
        return countsAllocations && isInTask ? THREADS.getCurrentThreadAllocatedBytes() : 0;
    }
}
