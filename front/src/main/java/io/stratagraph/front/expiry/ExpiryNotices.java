package io.stratagraph.front.expiry;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Tells the operator which expiry rules meet values that never expire. */
public final class ExpiryNotices {
    /** {@code cluster status} must also respond while a partition is unavailable, which it reports by itself. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ClusterView view;

    public ExpiryNotices(EventLoop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    /** Returns sentences that name rules, but no property value. */
    public CompletableFuture<List<String>> listNotices() {
        ClusterMap map = view.getMap();
        if (map.schema().expiryRules().isEmpty() || !map.featureVersion().includes(FeatureVersion.SEARCH_VALIDATION)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return Futures.collectAll(IntStream.range(0, map.getPartitionCount())
                        .mapToObj(this::fetchRules)
                        .toList())
                .thenApply(reported -> map.schema().expiryRules().stream()
                        .filter(rule -> reported.stream().anyMatch(rules -> rules.contains(rule)))
                        .map(ExpiryNotices::formatNotice)
                        .toList());
    }

    private CompletableFuture<List<ExpiryRule>> fetchRules(int partition) {
        return view.getRouter()
                .callLeader(
                        partition,
                        ExpiryMethods.FIND_INVALID_TIMES,
                        partition,
                        loop.getNanos() + TIMEOUT_NANOS,
                        ExpiryMethods.InvalidTimes::redirect)
                .handle((response, error) -> error == null ? response.rules() : List.of());
    }

    private static String formatNotice(ExpiryRule rule) {
        return ("The %s meets values that are no time, so their elements never expire. Store a date, or epoch seconds or"
                        + " milliseconds of the years 2001 to 2286.")
                .formatted(SchemaChange.describeExpiryRule(rule));
    }
}
