package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.verification.simulator.history.RecordedTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction with its arguments fixed. Its body may run several times.
 *
 * @param precondition is tested before the body if another body follows in the same transaction. The database checks
 *     an invalid write only at the commit, against the net changes, so a later body could make it valid
 * @param followUp what the client sends next, through any front server, if this one succeeds
 */
public record Operation(
        String name,
        boolean isWrite,
        Function<RecordedTransaction, CompletableFuture<?>> body,
        Function<RecordedTransaction, CompletableFuture<Boolean>> precondition,
        @Nullable Operation followUp) {

    public static Operation read(String name, Function<RecordedTransaction, CompletableFuture<?>> body) {
        return new Operation(name, false, body, Operation::holdsAlways, null);
    }

    public static Operation write(String name, Function<RecordedTransaction, CompletableFuture<?>> body) {
        return new Operation(name, true, body, Operation::holdsAlways, null);
    }

    /** Returns a write that reads nothing. */
    public static Operation blindWrite(String name, Consumer<RecordedTransaction> body) {
        return write(name, transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(null);
        });
    }

    public Operation withFollowUp(Operation next) {
        return new Operation(name, isWrite, body, precondition, next);
    }

    Operation withPrecondition(Function<RecordedTransaction, CompletableFuture<Boolean>> test) {
        return new Operation(name, isWrite, body, test, followUp);
    }

    /** Sets the precondition that the vertices exist. */
    Operation withTargets(List<ElementId> ids) {
        return withPrecondition(transaction -> transaction.testExistence(ids));
    }

    /** Returns one transaction that runs this body and then that of {@code next}. */
    public Operation combineWith(Operation next) {
        return new Operation(
                name + "+" + next.name,
                isWrite || next.isWrite,
                transaction -> precondition
                        .apply(transaction)
                        .thenCompose(holds -> holds
                                ? body.apply(transaction).thenApply(ignored -> true)
                                : CompletableFuture.completedFuture(false))
                        .thenCompose(ignored -> next.body.apply(transaction)),
                next.precondition,
                followUp);
    }

    private static CompletableFuture<Boolean> holdsAlways(RecordedTransaction transaction) {
        return CompletableFuture.completedFuture(true);
    }
}
