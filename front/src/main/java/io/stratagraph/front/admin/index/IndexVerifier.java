package io.stratagraph.front.admin.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Compares the live postings of every replica with storage in both directions, as of the start, while writes go on. It
 * triggers neither a pull nor a repair, so a replica that has fallen behind shows as different.
 */
public final class IndexVerifier {
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NodeRuntime runtime;
    private final ClusterView view;

    public IndexVerifier(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    /** Fails as retryable only if storage is unavailable; the report covers what is wrong with replicas. */
    public CompletableFuture<VerificationReport> verify() {
        return view.getTimestamp()
                .thenCompose(timestamp -> Futures.collectAll(
                        view.getMap().shards().stream().map(this::createReport).toList()))
                .thenApply(VerificationReport::mergeReports);
    }

    /** Like {@link #verify}, for one shard. */
    CompletableFuture<VerificationReport> verifyOneShard(AdminProtocol.ShardRequest request) {
        return view.getTimestamp()
                .thenCompose(_ -> createReport(view.getMap().shards().stream()
                        .filter(shard -> shard.id() == request.shard())
                        .findAny()
                        .orElseThrow(() -> StratagraphException.invalidRequest(
                                "The cluster no longer has index shard=%d; run the command again"
                                        .formatted(request.shard())))));
    }

    private CompletableFuture<VerificationReport> createReport(ShardPlacement shard) {
        return verifyShard(shard, 1)
                .thenApply(result -> VerificationReport.of(result.postingCount(), result.replicas()));
    }

    private CompletableFuture<ShardVerifier.Result> verifyShard(ShardPlacement shard, int attempt) {
        boolean lastAttempt = attempt == MAX_ATTEMPT_COUNT;
        return new ShardVerifier(runtime, view, shard)
                .verify(lastAttempt)
                .exceptionallyCompose(error -> lastAttempt || !(Futures.unwrap(error) instanceof StratagraphException)
                        ? CompletableFuture.failedFuture(error)
                        : runtime.getLoop()
                                .delay(RETRY_DELAY_NANOS)
                                .thenCompose(_ -> view.getTimestamp())
                                .thenCompose(_ -> verifyShard(
                                        Objects.requireNonNullElse(view.getMap().findShard(shard.id()), shard),
                                        attempt + 1)));
    }
}
