package io.stratagraph.transaction.cache;

/** An entry that is an object, because it is filling or has unmerged changes. Lanes read its final fields and its state. */
final class OpenEntry {
    static final int CLOSED = -1;

    final int target;
    final int tag;
    final byte[] encodedId;
    volatile CacheEntry state;

    /** See {@link EntryTable#MAX_CREDIT}. Lanes renew it without synchronization, and a lost update only changes what is evicted. */
    int credit;

    /** The index among the table's open entries, or {@link #CLOSED} once the entry has been packed or removed. */
    int index = CLOSED;

    int chargedBytes;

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
