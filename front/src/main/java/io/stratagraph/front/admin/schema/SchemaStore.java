package io.stratagraph.front.admin.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Reads the schema from the metadata partition, and changes it by compare-and-set on its version. */
public final class SchemaStore {
    private static final int MAX_ATTEMPT_COUNT = 8;

    private record Plan(Schema successor, List<String> lostEntries) {}

    private final ClusterView view;

    public SchemaStore(ClusterView view) {
        this.view = view;
    }

    /** Returns a schema with every change that was committed before this call. */
    public CompletableFuture<Schema> read() {
        return view.getSnapshotTimestamp().thenApply(timestamp -> view.getMap().schema());
    }

    /**
     * Drops what {@code spec} lacks, as far as {@code options} allow, and adds its new indexes as building; {@link
     * IndexActivator} finishes those. Consent is checked against the very version that the change replaces.
     */
    public CompletableFuture<SchemaChange> apply(SchemaSpec spec, ApplyOptions options) {
        return apply(spec, options, () -> {});
    }

    /** Runs {@code cancellationCheck}, which may throw, before each attempt to store the change. */
    CompletableFuture<SchemaChange> apply(SchemaSpec spec, ApplyOptions options, Runnable cancellationCheck) {
        return update(
                        (schema, _) -> {
                            cancellationCheck.run();
                            if (spec.feed() != null
                                    && !view.getMap().featureVersion().hasChangeFeed()) {
                                throw StratagraphException.invalidRequest(
                                        "The change feed needs feature version 4; run `cluster upgrade finalize` first");
                            }
                            if (!view.getMap().featureVersion().hasCompositeAndEdgeIndexes()
                                    && !spec.indexes().stream()
                                            .allMatch(index -> index.scope().isVertexProperty())) {
                                throw StratagraphException.invalidRequest(
                                        "Composite and edge indexes need feature version 4; run `cluster upgrade finalize` first");
                            }
                            Plan plan = planChange(schema, spec, options);
                            if (options.dryRun()) {
                                return schema;
                            }
                            if (!options.allowDrop() && !plan.lostEntries().isEmpty()) {
                                throw DropGuard.createRefusal(plan.lostEntries(), options.keepExisting());
                            }
                            return plan.successor();
                        },
                        cancellationCheck,
                        1)
                .thenApply(before -> {
                    Plan plan = planChange(before, spec, options);
                    return SchemaChange.between(
                            before.withoutRebuilds(),
                            plan.successor(),
                            !plan.lostEntries().isEmpty());
                });
    }

    private static Plan planChange(Schema schema, SchemaSpec spec, ApplyOptions options) {
        SchemaSpec target = options.keepExisting() ? spec.addExisting(schema) : spec;
        return new Plan(
                target.applyTo(schema),
                DropGuard.listLostEntries(schema.withoutRebuilds(), target, options.keepExisting()));
    }

    /** Removes the dropping indexes of {@code settled}, unless another change has intervened. */
    CompletableFuture<Boolean> removeDroppingIndexes(Schema settled) {
        return view.callMetadataLeader(
                MetadataProtocol.SET_SCHEMA,
                settled.withIndexes(settled.withoutDroppingIndexes().indexes()),
                () -> {});
    }

    /**
     * Stores the successor that {@code change} returns for the current schema, unless it returns that schema. It sees no
     * dropping index, and a unique index that it removes becomes one. Returns the schema that it saw last.
     */
    CompletableFuture<Schema> update(UnaryOperator<Schema> change) {
        return update((schema, _) -> change.apply(schema), () -> {}, 1);
    }

    /** Like {@link #update}, but {@code change} also gets the dropping indexes, the latest drop first. */
    CompletableFuture<Schema> updateWithDroppingIndexes(BiFunction<Schema, List<IndexDefinition>, Schema> change) {
        return update(change, () -> {}, 1);
    }

    private CompletableFuture<Schema> update(
            BiFunction<Schema, List<IndexDefinition>, Schema> change, Runnable cancellationCheck, int attempt) {
        return read().thenCompose(current -> {
            Schema before = current.withoutDroppingIndexes();
            Schema after = change.apply(
                    before,
                    current.indexes().stream()
                            .filter(IndexDefinition::isDropping)
                            .toList());
            CompletableFuture<Boolean> stored = after.equals(before)
                    ? CompletableFuture.completedFuture(true)
                    : view.callMetadataLeader(
                            MetadataProtocol.SET_SCHEMA, after.withDroppingIndexesOf(current), cancellationCheck);
            return stored.thenCompose(succeeded -> {
                if (succeeded) {
                    return CompletableFuture.completedFuture(before);
                }
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw StratagraphException.retryable(
                            "Other schema changes intervened in each of attemptCount=" + attempt);
                }
                return update(change, cancellationCheck, attempt + 1);
            });
        });
    }
}
