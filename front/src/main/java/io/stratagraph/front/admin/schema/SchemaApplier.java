package io.stratagraph.front.admin.schema;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Applies an operator's schema file after checking its new indexes against the stored graph. */
final class SchemaApplier {
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final SchemaStore schemas;
    private final TransactionManager transactions;

    SchemaApplier(SchemaStore schemas, TransactionManager transactions) {
        this.schemas = schemas;
        this.transactions = transactions;
    }

    CompletableFuture<SchemaChange> applySchema(SchemaSpec spec, ApplyOptions options, Runnable cancellationCheck) {
        return transactions
                .runRead(transactions.getLoop().getNanos() + CHECK_TIMEOUT_NANOS, transaction -> {
                    List<IndexDefinition> newIndexes = spec.applyTo(transaction.getSchema()).indexes().stream()
                            .filter(index ->
                                    index.id() >= transaction.getSchema().nextIndexId()
                                            && !index.label().equals(IndexDefinition.ANY_LABEL))
                            .toList();
                    return IndexLabelCheck.checkLabels(transaction.getReader(), newIndexes);
                })
                .thenCompose(_ -> schemas.apply(spec, options, cancellationCheck));
    }
}
