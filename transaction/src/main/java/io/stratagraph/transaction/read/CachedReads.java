package io.stratagraph.transaction.read;

/** Serves the reads of one lane from memory where it can. */
public interface CachedReads {
    /**
     * Takes over {@code read}, which has at least one id. Now or later, it must set each key's result and count it with {@link
     * FrontierRead#finishKeys}, pass the key to {@link FrontierRead#readFromStorage}, or fail the read.
     */
    void read(FrontierRead<?> read);
}
