package io.stratagraph.front.admin.schema;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.DuplicateRegistry;
import io.stratagraph.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Tells the operator which indexes are being rebuilt, and which unique values have several owners. */
public final class IndexNotices {
    private static final int MAX_NAMED_COUNT = 20;

    /** The commands that show the notices must also respond while a partition is unavailable. */
    private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterView view;
    private final TransactionManager transactions;

    public IndexNotices(ClusterView view, TransactionManager transactions) {
        this.view = view;
        this.transactions = transactions;
    }

    /** Returns sentences that name indexes and vertex ids, but no property value. */
    public CompletableFuture<List<String>> listNotices() {
        List<String> notices = new ArrayList<>();
        List<CompletableFuture<List<String>>> duplicateNotices = new ArrayList<>();
        for (IndexDefinition index : view.getMap().schema().indexes()) {
            if (index.isDropping()
                    || (index.isBuilding() && !view.getMap().schema().isRebuild(index))) {
                notices.add("Index %s is %s. Unless `schema apply` is still running, run it again."
                        .formatted(index.getName(), index.isDropping() ? "dropping" : "building"));
            }
            if (index.isBuilding() || index.isDropping()) {
                continue;
            }
            if (index.needsRebuild()) {
                notices.add("Index %s is being rebuilt after an upgrade. It finishes by itself."
                        .formatted(index.getName()));
            }
            if (index.unique()) {
                duplicateNotices.add(describeDuplicates(index));
            }
        }
        return Futures.collectAll(duplicateNotices).handle((found, error) -> {
            if (error == null) {
                found.forEach(notices::addAll);
            } else if (!BuildSteps.isRetryable(error)) {
                throw new CompletionException(Futures.unwrap(error));
            } else {
                notices.add(
                        "Unique indexes were not checked for kept duplicates, because storage did not respond in time.");
            }
            return notices;
        });
    }

    private CompletableFuture<List<String>> describeDuplicates(IndexDefinition index) {
        return transactions
                .runRead(
                        transactions.getLoop().getNanos() + READ_TIMEOUT_NANOS,
                        transaction -> DuplicateRegistry.listDuplicates(transaction, index, MAX_NAMED_COUNT + 1))
                .thenApply(
                        duplicates -> duplicates.isEmpty() ? List.of() : List.of(formatDuplicates(index, duplicates)));
    }

    private static String formatDuplicates(IndexDefinition index, List<List<ElementId>> duplicates) {
        return "Unique index %s has vertices that share a value: %s%s. Change or drop the value on all but one of each group."
                .formatted(
                        index.getName(),
                        duplicates.stream()
                                .limit(MAX_NAMED_COUNT)
                                .map(List::toString)
                                .collect(Collectors.joining(", ")),
                        duplicates.size() > MAX_NAMED_COUNT ? " and more" : "");
    }
}
