package io.stratagraph.transaction.cache;

/** An entry that is an object, because it is filling or has unmerged changes. Lanes read its final fields and its state. */
final class OpenEntry {
    static final int CLOSED = -1;

    final int target;
    final int tag;
    final byte[] encodedId;
    volatile CacheEntry state;

    /** See {@link Credits}. */
    int credit;

    /** The index among the table's open entries, or {@link #CLOSED} once the entry has been packed or removed. */
    int index = CLOSED;

    int chargedBytes;

    /** False until the leader knows of a new entry. The stream might otherwise deliver a lock without its release. */
    boolean isCollecting = true;

    OpenEntry(int target, int tag, byte[] encodedId, CacheEntry state, int credit) {
        this.target = target;
        this.tag = tag;
        this.encodedId = encodedId;
        this.state = state;
        this.credit = credit;
    }

    boolean isOpen() {
        return index != CLOSED;
    }
}
