package io.stratagraph.runtime;

/**
 * Small values that outlive the process but not the machine's current boot, and that no copy of a disk includes. One
 * process has it open at a time. Each slot belongs to one loop.
 */
public interface BootStore {
    int MAX_VALUE_BYTES = 250;

    /** Returns the value of {@code slot}, which is at least 0, or an empty array. */
    byte[] read(int slot);

    /** Replaces the value. From the return on, every process reads {@code value} or an empty array, and never an older one. */
    void write(int slot, byte[] value);
}
