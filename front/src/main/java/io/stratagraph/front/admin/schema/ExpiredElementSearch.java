package io.stratagraph.front.admin.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.expiry.MajorityClock;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the rules that would remove a stored element at once, with the scan that expiry itself uses. Confined to the lane's loop. */
final class ExpiredElementSearch {
    private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long MAX_SEARCH_SECONDS = 120;

    private final ClusterView view;
    private final TransactionManager transactions;
    private final Runnable cancellationCheck;
    private final long nowMillis;
    private final long endNanos;

    /** The rules for which no expired element was found yet. */
    private final Set<ExpiryRule> openRules;

    private final List<String> findings = new ArrayList<>();

    private ExpiredElementSearch(
            ClusterView view,
            TransactionManager transactions,
            List<ExpiryRule> rules,
            long nowMillis,
            Runnable cancellationCheck) {
        this.view = view;
        this.transactions = transactions;
        this.cancellationCheck = cancellationCheck;
        this.nowMillis = nowMillis;
        this.endNanos = transactions.getLoop().getNanos() + TimeUnit.SECONDS.toNanos(MAX_SEARCH_SECONDS);
        this.openRules = new LinkedHashSet<>(rules);
    }

    /** Returns one line for each of {@code rules} that would remove an element, or whose search has timed out. */
    static CompletableFuture<List<String>> describeRemovingRules(
            Rpc rpc,
            ClusterView view,
            TransactionManager transactions,
            List<ExpiryRule> rules,
            Runnable cancellationCheck) {
        if (rules.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return MajorityClock.fetchEpochMillis(rpc, view.getMap())
                .thenCompose(nowMillis ->
                        new ExpiredElementSearch(view, transactions, rules, nowMillis, cancellationCheck).scanGraph());
    }

    private CompletableFuture<List<String>> scanGraph() {
        List<Integer> partitions = view.getMap().slots().listServingPartitions();
        List<CompletableFuture<Void>> scans = new ArrayList<>();
        for (ElementType element : ElementType.values()) {
            for (int partition : partitions) {
                CompletableFuture<Void> scan = new CompletableFuture<>();
                scanPages(partition, element, new byte[0], scan);
                scans.add(scan);
            }
        }
        return Futures.collectAll(scans).thenApply(_ -> {
            if (!partitions.equals(view.getMap().slots().listServingPartitions())) {
                throw StratagraphException.retryable("A partition was split during the search for expired elements");
            }
            return findings;
        });
    }

    /** Each page has a snapshot of its own, since the scan can outlast one. */
    private void scanPages(int partition, ElementType element, byte @Nullable [] cursor, CompletableFuture<Void> scan) {
        List<ExpiryRule> rules =
                openRules.stream().filter(rule -> rule.element() == element).toList();
        long nowNanos = transactions.getLoop().getNanos();
        if (cursor == null || rules.isEmpty()) {
            scan.complete(null);
        } else if (nowNanos - endNanos >= 0) {
            rules.forEach(rule -> addFinding(
                    rule, "may remove stored elements; the search for one stopped after " + MAX_SEARCH_SECONDS + " s"));
            scan.complete(null);
        } else {
            long deadlineNanos = nowNanos + PAGE_TIMEOUT_NANOS;
            transactions
                    .runRead(deadlineNanos, transaction -> {
                        cancellationCheck.run();
                        long timestamp = transaction.getTimestamp();
                        ExpiryMethods.ScanRequest request = new ExpiryMethods.ScanRequest(
                                partition,
                                view.getEpoch(timestamp),
                                timestamp,
                                new ExpiryMethods.ExpiryScan(rules, nowMillis, cursor));
                        return view.getRouter()
                                .callLeader(
                                        partition, ExpiryMethods.SCAN, request, deadlineNanos, ReadResult::toRedirect);
                    })
                    .thenAccept(page -> scanPages(partition, element, recordPage(rules, page), scan))
                    .whenComplete((_, error) -> {
                        if (error != null) {
                            scan.completeExceptionally(error);
                        }
                    });
        }
    }

    /** Returns the cursor of the next page, or null after the last. */
    private byte @Nullable [] recordPage(List<ExpiryRule> rules, ReadResult result) {
        return switch (result) {
            case ReadResult.VertexScan page -> {
                page.vertices().forEach(vertex -> recordElement(rules, vertex.label()));
                yield page.cursor();
            }
            case ReadResult.EdgeScan page -> {
                page.edges().forEach(edge -> recordElement(rules, edge.key().label()));
                yield page.cursor();
            }
            case ReadResult.Refused refused -> throw new StratagraphException(refused.code(), refused.detail());
            default ->
                throw new IllegalStateException(
                        "A scan returned type=" + result.getClass().getSimpleName());
        };
    }

    private void recordElement(List<ExpiryRule> rules, String label) {
        rules.stream()
                .filter(rule -> rule.label().equals(label))
                .forEach(rule -> addFinding(rule, "would remove stored elements at once"));
    }

    private void addFinding(ExpiryRule rule, String effect) {
        if (openRules.remove(rule)) {
            findings.add(SchemaChange.describeExpiryRule(rule) + " " + effect);
        }
    }
}
