package io.stratagraph.transaction;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** A request has applied nothing, and must run again on the lane that queues the writes of a contended vertex. */
public final class ForeignVertexException extends StratagraphException {
    private static final long serialVersionUID = 1L;

    private final int slot;

    ForeignVertexException(int slot) {
        super(ErrorCode.RETRYABLE, "another lane queues the writes of a contended vertex in slot=" + slot);
        this.slot = slot;
    }

    public int getSlot() {
        return slot;
    }
}
