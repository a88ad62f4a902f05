package io.stratagraph.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Synchronous reads of keys in unsigned lexicographic order. Usable on the loop and inside {@link
 * EventLoop#runInBackground}. Callers must not modify returned arrays.
 */
public interface KeyValueReader {
    /** Returns the value of {@code key}, or null if it is absent. */
    byte @Nullable [] get(byte[] key);

    /** Iterates over {@code fromKey <= key < toKey} in ascending order, as of this call. */
    KeyValueIterator scan(byte[] fromKey, byte[] toKey);

    /** Iterates over {@code fromKey <= key < toKey} in descending order, as of this call. */
    KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey);
}
