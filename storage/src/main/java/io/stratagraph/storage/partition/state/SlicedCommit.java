package io.stratagraph.storage.partition.state;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.storage.graph.GraphStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Applies the mutations of one commit to the graph in slices. Its locks hide the slices from readers, and its intent records
 * appear together at the end. The result does not depend on the slice sizes.
 */
final class SlicedCommit {
    /** Completes when the graph and the intent log hold the whole commit, or the state is closed. */
    final CompletableFuture<Void> ended = new CompletableFuture<>();

    private final GraphStore graph;
    private final Version version;
    private final List<Mutation> mutations;
    private final PackedIntents intents = new PackedIntents();

    /** At most {@code mutations.size()}. */
    private int appliedCount;

    SlicedCommit(GraphStore graph, PreparedTransaction transaction, long commitTimestamp) {
        this.graph = graph;
        this.version = new Version(commitTimestamp, transaction.getId());
        this.mutations = transaction.getMutations();
    }

    int getRemainingCount() {
        return mutations.size() - appliedCount;
    }

    /** Applies {@code mutationCount} mutations, and any further ones that rewrite the same vertex as the last. */
    void applySlice(int mutationCount) {
        int endIndex = appliedCount + mutationCount;
        ElementId vertex = mutations.get(endIndex - 1).findRewrittenVertex();
        while (vertex != null
                && endIndex < mutations.size()
                && vertex.equals(mutations.get(endIndex).findRewrittenVertex())) {
            endIndex++;
        }
        graph.apply(version, mutations.subList(appliedCount, endIndex), intents::addRecord);
        appliedCount = endIndex;
    }

    void applyRemainder(Version committedVersion, Consumer<IntentRecord> intentSink) {
        if (!committedVersion.equals(version)) {
            throw new IllegalStateException(
                    "Version=%s is committed while version=%s is partly applied".formatted(committedVersion, version));
        }
        intents.forEachRecord(intentSink);
        graph.apply(version, mutations.subList(appliedCount, mutations.size()), intentSink);
    }
}
