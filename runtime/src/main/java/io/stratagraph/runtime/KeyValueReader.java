package io.stratagraph.runtime;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Synchronous reads of keys in unsigned lexicographic order. Usable on the loop and inside {@link
 * EventLoop#runInBackground}. Callers must not modify returned arrays.
 */
public interface KeyValueReader {
    /** Returns the value of {@code key}, or null if it is absent. */
    byte @Nullable [] get(byte[] key);

    /** Like {@link #get} for each of {@code keys}, and cheaper. Large values are read only as the iterator reaches them. */
    default Iterator<byte @Nullable []> getAll(List<byte[]> keys) {
        return keys.stream().<byte @Nullable []>map(this::get).iterator();
    }

    /**
     * Returns an ascending iterator for many short scans, each of which starts with {@link KeyValueIterator#seek}. A scan may
     * end after the last key that shares the {@linkplain NodeRuntime#openStore(String, int) prefix} of its target.
     */
    default KeyValueIterator scanPrefixes() {
        return scan(new byte[0], getPrefixScanEnd());
    }

    /** Returns the exclusive upper bound of {@link #scanPrefixes}. */
    static byte[] getPrefixScanEnd() {
        return new byte[] {(byte) 0xFF};
    }

    /** Iterates over {@code fromKey <= key < toKey} in ascending order, as of this call. */
    KeyValueIterator scan(byte[] fromKey, byte[] toKey);

    /** Iterates over {@code fromKey <= key < toKey} in descending order, as of this call. */
    KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey);
}
