package io.stratagraph.verification.simulator.workload;

import io.stratagraph.front.admin.schema.IndexActivator;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and drops indexes and the edge order under load, as {@code schema apply} does. */
public final class SchemaOperator {
    private final OperatorClient client;
    private final RandomGenerator random;
    private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(null);
    private @Nullable FeedConfig feed;

    public SchemaOperator(SimulatedCluster cluster) {
        this.client = new OperatorClient(cluster);
        this.random = cluster.getSimulation().getRandom();
    }

    /** Stores {@link Accounts#SCHEMA} in an empty cluster, with most of the composite and edge indexes. */
    public void installSchema() {
        List<SchemaSpec.Index> indexes = new ArrayList<>();
        Accounts.SCHEMA.indexes().forEach(index -> indexes.add(SchemaSpec.Index.of(index)));
        drawCompositeAndEdgeIndexes(indexes);
        applySchema(new SchemaSpec(indexes, Accounts.SCHEMA.edgeOrders()));
    }

    private void drawCompositeAndEdgeIndexes(List<SchemaSpec.Index> indexes) {
        Stream.concat(CompositeWorkload.INDEXES.stream(), EdgeSearchWorkload.INDEXES.stream())
                .filter(_ -> random.nextInt(3) > 0)
                .forEach(indexes::add);
    }

    /** Starts a random change once the earlier ones are finished. The {@code ip} and {@code text} indexes stay. */
    public void changeSchema() {
        List<SchemaSpec.Index> indexes = new ArrayList<>();
        for (IndexDefinition index : Accounts.SCHEMA.indexes()) {
            if (index.isVertexIndexOfType(IndexType.IP)
                    || index.isVertexIndexOfType(IndexType.TEXT)
                    || random.nextBoolean()) {
                indexes.add(SchemaSpec.Index.of(index));
            }
        }
        if (random.nextBoolean()) {
            indexes.add(new SchemaSpec.Index(Accounts.LABEL, Accounts.BALANCE, IndexType.LONG, false));
        }
        drawCompositeAndEdgeIndexes(indexes);
        applySchema(new SchemaSpec(indexes, random.nextBoolean() ? Accounts.SCHEMA.edgeOrders() : List.of()));
    }

    /** Gives the later changes {@code newFeed}. */
    public void setFeed(@Nullable FeedConfig newFeed) {
        feed = newFeed;
    }

    public boolean isIdle() {
        return lastChange.isDone();
    }

    /** Applies {@code spec} after the earlier changes, and completes when those of its indexes that the feature version allows are ready. */
    public CompletableFuture<?> applySchema(SchemaSpec spec) {
        FeedConfig requestedFeed = feed;
        lastChange = lastChange
                .thenCompose(ignored -> client.callWithRetries(front -> new SchemaStore(front.view())
                        .apply(
                                retainSupportedIndexes(
                                                spec, front.view().getMap().featureVersion())
                                        .withFeed(requestedFeed),
                                ApplyOptions.ALLOW_DROP)))
                .thenCompose(change -> buildIndexes(new byte[0]));
        return lastChange;
    }

    private static SchemaSpec retainSupportedIndexes(SchemaSpec spec, FeatureVersion version) {
        return new SchemaSpec(
                spec.indexes().stream()
                        .filter(index -> version.hasCompositeAndEdgeIndexes()
                                || index.scope().isVertexProperty())
                        .toList(),
                spec.edgeOrders(),
                spec.expiryRules());
    }

    private CompletableFuture<Void> buildIndexes(byte[] continuation) {
        return client.callWithRetries(front ->
                        new IndexActivator(front.runtime(), front.view(), front.transactions()).advance(continuation))
                .thenCompose(progress -> progress.done()
                        ? CompletableFuture.completedFuture(null)
                        : buildIndexes(progress.continuation()));
    }
}
