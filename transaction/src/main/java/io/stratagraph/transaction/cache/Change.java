package io.stratagraph.transaction.cache;

import io.stratagraph.protocol.stream.ChangeEvents;

/**
 * One mutation of a {@link CacheEntry} that is not merged into its base yet.
 *
 * @param timestamp the commit timestamp, or the lowest possible one unless {@code isCommitted}
 * @param operation that of {@link ChangeEvents}, or {@link #EXCLUSION}
 * @param scope the token of the written property or of the edge's label, so that a reader of others can skip the change
 * @param orderKey the token of the property by which the edge's label is sorted
 * @param content the new row, the new field of the property, or the edge. It is empty for a drop and for the removal of a property
 */
record Change(
        long transactionId,
        long timestamp,
        boolean isCommitted,
        int operation,
        int scope,
        int orderKey,
        byte[] content) {
    /** The scope of the creation and the drop of a vertex. */
    static final int WHOLE_ENTRY = NameTable.NO_TOKEN;

    private static final int EXCLUSION = 0;

    /** Returns a change that is pending in every snapshot, and so keeps all reads of {@code scope} from its entry. */
    static Change createExclusion(int scope) {
        return new Change(0, 0, false, EXCLUSION, scope, NameTable.NO_TOKEN, Fields.EMPTY);
    }

    boolean isExclusion() {
        return operation == EXCLUSION;
    }

    boolean changesEdge() {
        return operation == ChangeEvents.ADD_EDGE || operation == ChangeEvents.REMOVE_EDGE;
    }

    /** Compares the versions of two committed changes. */
    boolean precedes(Change other) {
        return timestamp != other.timestamp ? timestamp < other.timestamp : transactionId < other.transactionId;
    }

    Change withCommit(long commitTimestamp) {
        return new Change(transactionId, commitTimestamp, true, operation, scope, orderKey, content);
    }

    /** Returns the value that follows {@code value}, which it does not modify. */
    byte[] applyTo(byte[] value, CacheOptions options) {
        return switch (operation) {
            case ChangeEvents.CREATE_VERTEX, ChangeEvents.DROP_VERTEX -> content;
            case ChangeEvents.SET_PROPERTY -> CachedRow.setProperty(value, scope, content);
            case ChangeEvents.ADD_EDGE, ChangeEvents.REMOVE_EDGE -> CachedLists.applyChange(value, this, options);
            default -> throw new IllegalStateException("Cannot apply a change with operation=" + operation);
        };
    }
}
