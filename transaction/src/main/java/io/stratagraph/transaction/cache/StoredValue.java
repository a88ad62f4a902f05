package io.stratagraph.transaction.cache;

/** A view of the newest value of an entry, for the cache's loop. It is valid until the table changes. */
final class StoredValue {
    byte[] array = Fields.EMPTY;
    int start;
    int end;
    boolean isRow;
    boolean isDeclined;

    /** Whether the entry has no unmerged changes, so that the value is its base. */
    boolean isPacked;

    /** Returns the list of {@code label}, or {@link Fields#NOT_FOUND}. */
    int findList(int label) {
        return isRow ? Fields.NOT_FOUND : Fields.findField(array, start, end, label);
    }
}
