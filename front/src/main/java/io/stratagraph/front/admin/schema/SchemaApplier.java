package io.stratagraph.front.admin.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.DurationText;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Applies an operator's schema file after checking its new indexes and expiry rules against the stored graph, and its change feed against the erasure period. */
final class SchemaApplier {
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Rpc rpc;
    private final ClusterView view;
    private final SchemaStore schemas;
    private final TransactionManager transactions;

    SchemaApplier(Rpc rpc, ClusterView view, SchemaStore schemas, TransactionManager transactions) {
        this.rpc = rpc;
        this.view = view;
        this.schemas = schemas;
        this.transactions = transactions;
    }

    CompletableFuture<SchemaChange> applySchema(SchemaSpec spec, ApplyOptions options, Runnable cancellationCheck) {
        return applyAfterChecks(
                spec, options, cancellationCheck, () -> describeRemovingRules(spec, options, cancellationCheck));
    }

    /**
     * Runs {@code precondition}, which may fail, after all slow checks. Searches for no expired elements, since a restore has its own consent
     * for those.
     */
    CompletableFuture<SchemaChange> applyForRestore(
            SchemaSpec spec,
            ApplyOptions options,
            Runnable cancellationCheck,
            Supplier<CompletableFuture<?>> precondition) {
        return applyAfterChecks(
                spec, options, cancellationCheck, () -> precondition.get().thenApply(_ -> List.of()));
    }

    /** {@code lastCheck} yields the findings that need consent. */
    private CompletableFuture<SchemaChange> applyAfterChecks(
            SchemaSpec spec,
            ApplyOptions options,
            Runnable cancellationCheck,
            Supplier<CompletableFuture<List<String>>> lastCheck) {
        return transactions
                .runRead(computeDeadlineNanos(), transaction -> {
                    List<IndexDefinition> newIndexes = spec.applyTo(transaction.getSchema()).indexes().stream()
                            .filter(index ->
                                    index.id() >= transaction.getSchema().nextIndexId()
                                            && !index.coversEdges()
                                            && !index.label().equals(IndexDefinition.ANY_LABEL))
                            .toList();
                    return IndexLabelCheck.checkLabels(transaction.getReader(), newIndexes);
                })
                .thenCompose(_ -> checkRetention(spec))
                .thenCompose(_ -> lastCheck.get())
                .thenCompose(findings -> findings.isEmpty()
                        ? schemas.apply(spec, options, cancellationCheck)
                        : requireConsent(spec, options, findings))
                .thenCompose(change -> waitForFeed().thenApply(_ -> change));
    }

    /** Searches for the rules of a new scope. {@link DropGuard} covers any other, whatever it would remove. */
    private CompletableFuture<List<String>> describeRemovingRules(
            SchemaSpec spec, ApplyOptions options, Runnable cancellationCheck) {
        if (spec.expiryRules().isEmpty() || (options.allowDrop() && !options.dryRun())) {
            return CompletableFuture.completedFuture(List.of());
        }
        return schemas.read()
                .thenCompose(schema -> ExpiredElementSearch.describeRemovingRules(
                        rpc,
                        view,
                        transactions,
                        spec.expiryRules().stream()
                                .filter(rule -> schema.expiryRules().stream().noneMatch(rule::hasSameScope))
                                .toList(),
                        cancellationCheck));
    }

    /** Changes nothing. The refusal also lists the drops, since the same option would allow them. */
    private CompletableFuture<SchemaChange> requireConsent(
            SchemaSpec spec, ApplyOptions options, List<String> findings) {
        return schemas.apply(spec, new ApplyOptions(options.keepExisting(), options.allowDrop(), /* dryRun= */ true))
                .thenApply(change -> {
                    if (options.dryRun()) {
                        return new SchemaChange(change.added(), change.dropped(), /* needsAllowDrop= */ true);
                    }
                    throw StratagraphException.invalidRequest(
                            "Nothing was changed, because:\n  %s\nCheck each rule's `after`, in which m means minutes. To remove the elements, run `schema apply` with --allow-drop%s"
                                    .formatted(
                                            String.join("\n  ", findings),
                                            change.needsAllowDrop()
                                                    ? ". That also drops:\n  " + String.join("\n  ", change.dropped())
                                                    : ""));
                });
    }

    private CompletableFuture<Void> checkRetention(SchemaSpec spec) {
        FeedConfig feed = spec.feed();
        if (feed == null || !view.getMap().featureVersion().hasChangeFeed()) {
            return CompletableFuture.completedFuture(null);
        }
        return new FeedMerger(view)
                .fetchMaxRetentionSeconds(computeDeadlineNanos())
                .thenAccept(maxSeconds -> {
                    if (feed.retentionSeconds() > maxSeconds) {
                        throw StratagraphException.invalidRequest(
                                "The change feed's retention=%s would keep deleted values beyond erasurePeriod=%s. Shorten it, or raise `node run --erasure-period` on every storage node"
                                        .formatted(feed.formatRetention(), DurationText.formatSeconds(maxSeconds)));
                    }
                });
    }

    /** Completes once every partition logs its commits, so that the cursor of each later snapshot is valid. */
    private CompletableFuture<?> waitForFeed() {
        return schemas.read()
                .thenCompose(schema -> schema.feed() == null
                        ? CompletableFuture.completedFuture(null)
                        : new FeedMerger(view).findCurrentCursor(computeDeadlineNanos()));
    }

    private long computeDeadlineNanos() {
        return transactions.getLoop().getNanos() + CHECK_TIMEOUT_NANOS;
    }
}
