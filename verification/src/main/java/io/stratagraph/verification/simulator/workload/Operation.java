package io.stratagraph.verification.simulator.workload;

import io.stratagraph.verification.simulator.history.RecordedTransaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction with its arguments fixed. Its body may run several times.
 *
 * @param followUp what the client sends next, through any front server, if this one succeeds
 */
public record Operation(
        String name,
        boolean isWrite,
        Function<RecordedTransaction, CompletableFuture<?>> body,
        @Nullable Operation followUp) {
    public static Operation read(String name, Function<RecordedTransaction, CompletableFuture<?>> body) {
        return new Operation(name, false, body, null);
    }

    public static Operation write(String name, Function<RecordedTransaction, CompletableFuture<?>> body) {
        return new Operation(name, true, body, null);
    }

    /** Returns a write that reads nothing. */
    public static Operation blindWrite(String name, Consumer<RecordedTransaction> body) {
        return write(name, transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(null);
        });
    }

    public Operation withFollowUp(Operation next) {
        return new Operation(name, isWrite, body, next);
    }

    /** Returns one transaction that runs this body and then that of {@code next}. */
    public Operation combineWith(Operation next) {
        return new Operation(
                name + "+" + next.name,
                isWrite || next.isWrite,
                transaction -> body.apply(transaction).thenCompose(ignored -> next.body.apply(transaction)),
                followUp);
    }
}
