package io.stratagraph.transaction;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** An idempotency key is stored without the fingerprint of its write. No further attempt can tell whether this request is that write. */
final class UnverifiableResendException extends StratagraphException {
    private static final long serialVersionUID = 1L;

    UnverifiableResendException() {
        super(
                ErrorCode.UNKNOWN_OUTCOME,
                "Release 0.1.0 applied a write with this idempotencyKey, and did not record which one. This request changed nothing. If it is a resend, the write is stored; a new write needs a new key");
    }
}
