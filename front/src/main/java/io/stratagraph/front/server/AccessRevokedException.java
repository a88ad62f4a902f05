package io.stratagraph.front.server;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** A request of a transaction whose user was removed or changed after it began. */
final class AccessRevokedException extends StratagraphException {
    AccessRevokedException() {
        super(
                ErrorCode.INVALID_REQUEST,
                "the transaction has ended because the role or the password of its user has changed; roll back and run it again");
    }
}
