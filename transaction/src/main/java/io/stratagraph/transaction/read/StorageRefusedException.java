package io.stratagraph.transaction.read;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** A leader refused a read as retryable, for example because it has no history at the snapshot. */
public final class StorageRefusedException extends StratagraphException {
    private static final long serialVersionUID = 1L;

    public StorageRefusedException(String detail) {
        super(ErrorCode.RETRYABLE, detail);
    }
}
