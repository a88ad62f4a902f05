package io.stratagraph.storage.partition.state;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.storage.graph.GraphStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Applies the mutations of one commit to the graph in slices. Its locks hide the slices from readers, and its intent records
 * appear together at the end. The result does not depend on the slice sizes.
 */
final class SlicedCommit {
    /** A slice that derives more than this from its mutations halves the next. Any other doubles it. */
    private static final int MAX_SLICE_INTENT_BYTES = 1 << 20;

    private static final int MAX_UNSPILLED_BYTES = IntentLog.MAX_STEP_BYTES / 2;

    /** Completes when the graph and the intent log hold the whole commit, or the state is closed. */
    final CompletableFuture<Void> ended = new CompletableFuture<>();

    private final GraphStore graph;
    private final Version version;
    private final List<Mutation> mutations;
    private final IntentLog intentLog;
    private int nextSliceSize;

    /** At most {@code mutations.size()}. */
    private int appliedCount;

    SlicedCommit(GraphStore graph, IntentLog intentLog, PreparedTransaction transaction, long commitTimestamp) {
        this.graph = graph;
        this.intentLog = intentLog;
        this.version = new Version(commitTimestamp, transaction.getId());
        this.mutations = transaction.getMutations();
    }

    /** Returns the size of the next slice, or 0 if that would be the last. */
    int chooseSliceSize(int firstSize, int maxSize) {
        int size = Math.min(appliedCount == 0 ? firstSize : nextSliceSize, maxSize);
        return mutations.size() - appliedCount > size ? size : 0;
    }

    /** Returns whether the intent records should be spilled before the next slice. */
    boolean needsSpill() {
        return intentLog.getUnwrittenBytes() > MAX_UNSPILLED_BYTES;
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
        intentLog.holdEnd();
        intentLog.beginStep();
        long previousBytes = intentLog.getBytesSinceTrim();
        graph.apply(version, mutations.subList(appliedCount, endIndex), intentLog::append);
        boolean isLarge = intentLog.getBytesSinceTrim() - previousBytes > MAX_SLICE_INTENT_BYTES;
        nextSliceSize = isLarge ? Math.max(1, mutationCount / 2) : 2 * mutationCount;
        appliedCount = endIndex;
    }

    void applyRemainder(Version committedVersion) {
        if (!committedVersion.equals(version)) {
            throw new IllegalStateException(
                    "Version=%s is committed while version=%s is partly applied".formatted(committedVersion, version));
        }
        intentLog.releaseEnd();
        graph.apply(version, mutations.subList(appliedCount, mutations.size()), intentLog::append);
    }
}
