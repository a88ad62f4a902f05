package io.stratagraph.transaction.search;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** The index tier can no longer serve a search at its snapshot, and probably can at a new one. */
public final class SnapshotExpiredException extends StratagraphException {
    public SnapshotExpiredException(String detail) {
        super(ErrorCode.RETRYABLE, detail);
    }
}
