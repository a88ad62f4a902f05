package io.stratagraph.front.server;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Cancels a set of running tasks together. Confined to one loop. */
final class CancellationScope {
    private final Set<Runnable> cancellers = new LinkedHashSet<>();
    private boolean cancelled;

    /** Runs {@code canceller} if the scope is cancelled before {@code completion} completes. */
    void register(Runnable canceller, CompletableFuture<?> completion) {
        if (cancelled) {
            canceller.run();
            return;
        }
        cancellers.add(canceller);
        completion.whenComplete((_, _) -> cancellers.remove(canceller));
    }

    boolean isCancelled() {
        return cancelled;
    }

    void cancelAll() {
        cancelled = true;
        List.copyOf(cancellers).forEach(Runnable::run);
    }
}
