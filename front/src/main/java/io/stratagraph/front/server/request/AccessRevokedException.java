package io.stratagraph.front.server.request;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** A request of a transaction whose user was removed or changed after it began. */
public final class AccessRevokedException extends StratagraphException {
    public AccessRevokedException() {
        super(
                ErrorCode.INVALID_REQUEST,
                "the transaction has ended because the role or the password of its user has changed; roll back and run it again");
    }
}
