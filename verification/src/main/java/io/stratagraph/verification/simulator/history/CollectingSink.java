package io.stratagraph.verification.simulator.history;

import io.stratagraph.query.execution.ResultSink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends to {@code results}, and accepts more once the future from {@code clientReady} completes. */
public record CollectingSink(List<@Nullable Object> results, Supplier<CompletableFuture<Void>> clientReady)
        implements ResultSink {
    @Override
    public boolean acceptsBulk() {
        return false;
    }

    @Override
    public boolean materializesProperties() {
        return true;
    }

    @Override
    public CompletableFuture<Void> offerResults(List<@Nullable Object> chunk, boolean last) {
        results.addAll(chunk);
        return clientReady.get();
    }
}
