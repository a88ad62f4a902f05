package io.stratagraph.front.server.lane;

import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.wire.IdempotencyKeySearch.Keys;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.transaction.IdempotencyKeys;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps the refusal of a resend from saying that nothing was applied. A release that checks less may have committed the same request,
 * and a request that is refused before it runs never reaches its idempotency key. Confined to the lane's loop.
 */
public final class ResendCheck {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Refused requests bypass admission, so this bounds the work that they cause in storage. */
    private static final int MAX_PENDING_COUNT = 256;

    private static final String UNREAD = "its idempotencyKey could not be read";

    private final TransactionManager transactions;
    private int pendingCount;

    ResendCheck(TransactionManager transactions) {
        this.transactions = transactions;
    }

    /** Passes {@code error} to {@code sender}, or an unknown outcome if a write with one of {@code candidates} may be stored. */
    public void checkRefusal(Login login, Keys candidates, ClientError error, Consumer<ClientError> sender) {
        List<String> keys = candidates.values().stream()
                .filter(key -> UnicodeText.findUnpairedSurrogate(key) < 0)
                .toList();
        if ((keys.isEmpty() && candidates.isComplete())
                || error.code() != ErrorCode.INVALID_REQUEST
                || !login.role().includes(Role.WRITE)) {
            sender.accept(error);
        } else if (!candidates.isComplete() || pendingCount == MAX_PENDING_COUNT) {
            sender.accept(createUnknownOutcome(UNREAD, error));
        } else {
            pendingCount++;
            IdempotencyKeys.isAnyStored(
                            transactions, keys, transactions.getLoop().getNanos() + TIMEOUT_NANOS)
                    .whenComplete((isStored, failure) -> {
                        pendingCount--;
                        if (failure != null) {
                            sender.accept(createUnknownOutcome(UNREAD, error));
                        } else {
                            sender.accept(
                                    isStored
                                            ? createUnknownOutcome("a write with its idempotencyKey is stored", error)
                                            : error);
                        }
                    });
        }
    }

    private static ClientError createUnknownOutcome(String cause, ClientError refusal) {
        return ClientError.of(StratagraphException.unknownOutcome(
                "an earlier attempt of this request may be applied, since %s. Correct it and keep the key; this attempt was refused: %s"
                        .formatted(cause, refusal.getDetail())));
    }
}
