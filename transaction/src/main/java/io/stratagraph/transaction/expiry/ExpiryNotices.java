package io.stratagraph.transaction.expiry;

import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.RestoreMarker;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells the operator what keeps expiry from removing elements: values that are no time, or an unfinished restore. */
public final class ExpiryNotices {
    /** {@code cluster status} must also respond while a partition is unavailable, which it reports by itself. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ClusterView view;
    private final TransactionManager transactions;

    public ExpiryNotices(ClusterView view, TransactionManager transactions) {
        this.loop = transactions.getLoop();
        this.transactions = transactions;
        this.view = view;
    }

    /** Returns sentences that name rules, but no property value. */
    public CompletableFuture<List<String>> listNotices() {
        ClusterMap map = view.getMap();
        return map.schema().expiryRules().isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : Futures.collectAll(List.of(describeRestore(), describeInvalidTimes(map)))
                        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<String>> describeRestore() {
        return transactions
                .runWrite(loop.getNanos() + TIMEOUT_NANOS, transaction -> new RestoreMarker(transaction).readDigest())
                .handle(
                        (digest, error) -> error != null || digest.isEmpty()
                                ? List.of()
                                : List.of(
                                        "Expiry is paused, because a restore is unfinished. Continue it with `backup restore --resume`."));
    }

    private CompletableFuture<List<String>> describeInvalidTimes(ClusterMap map) {
        return Futures.collectAll(map.slots().listServingPartitions().stream()
                        .map(this::fetchRules)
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
