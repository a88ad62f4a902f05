package io.stratagraph.runtime;

/** A cursor that starts before its first entry: {@code while (it.next()) use(it.getKey())}. Must be closed. */
public interface KeyValueIterator extends AutoCloseable {
    /** Moves to the next entry and returns false if there is none. */
    boolean next();

    /**
     * Repositions the cursor so that {@link #next} moves to the first entry at or after {@code key} in iteration
     * order. {@code key} must be within the bounds of the scan.
     */
    void seek(byte[] key);

    byte[] getKey();

    byte[] getValue();

    @Override
    void close();
}
