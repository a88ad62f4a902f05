package io.stratagraph.storage.partition.state;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.graph.LoadedKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies an import batch's writes to stored vertices ahead of its log entry, in slices within the {@link ApplyBudget}. A batch joins many
 * commits of the source, so its rows can exceed the heap although those of each commit fit.
 *
 * <p>Unlike a {@link SlicedCommit}, the slices are written back, without a record of the progress. That is safe because nobody reads the
 * target yet, and applying them again has the same result: a property keeps its highest version, and each creation among them follows a drop.
 */
final class ImportedRows {
    /** A batch that rewrites no more than this is applied at once. */
    private static final long SLICE_BYTES = 2 << 20;

    /** The mutations of one commit for one vertex. */
    private record Write(Version version, List<Mutation> mutations) {}

    /** Rewrites about {@code rowBytes}. */
    private record Slice(List<Write> writes, long rowBytes) {}

    private final EventLoop loop;
    private final PartitionState state;
    private final GraphStore graph;
    private final StateWriter writer;

    /** Null until the rows of the next entry are measured. */
    private @Nullable Deque<Slice> slices;

    /** The lengths of the rows of the batch, and later of the first slice. */
    private @Nullable LoadedKeys rowLengths;

    private @Nullable LoadedKeys largeRows;

    ImportedRows(EventLoop loop, PartitionState state, StateWriter writer) {
        this.loop = loop;
        this.state = state;
        this.graph = state.getGraph();
        this.writer = writer;
    }

    /** Returns true once what remains of {@code commands} rewrites few rows. A leader puts at most one batch of records into an entry. */
    boolean tryApplyAhead(List<Command> commands, boolean isNext, Runnable onReady) {
        ImportBatch batch = findRewritingBatch(commands);
        if (batch == null) {
            return true;
        }
        if (!isNext || (slices == null && !tryPlanSlices(batch, onReady))) {
            return false;
        }
        if (Objects.requireNonNull(slices).isEmpty()) {
            slices = null;
            return true;
        }
        if (tryApplySlice(slices.getFirst(), onReady)) {
            slices.removeFirst();
            loop.execute(WorkClass.APPLY, onReady);
        }
        return false;
    }

    /** Returns the vertex whose row or mark {@code mutation} changes, or null. */
    static @Nullable ElementId findVertex(Mutation mutation) {
        return switch (mutation) {
            case Mutation.CreateVertex create -> create.vertex().id();
            case Mutation.MarkVertex mark -> mark.vertex();
            default -> mutation.findRewrittenVertex();
        };
    }

    private static @Nullable ImportBatch findRewritingBatch(List<Command> commands) {
        for (Command command : commands) {
            if (command instanceof Command.Split(SplitStep.Import step)
                    && step.getRecords().commits().stream()
                            .flatMap(commit -> commit.mutations().stream())
                            .anyMatch(mutation -> mutation.findRewrittenVertex() != null)) {
                return step.batch();
            }
        }
        return null;
    }

    private boolean tryPlanSlices(ImportBatch batch, Runnable onReady) {
        Map<ElementId, List<Write>> writesByVertex = groupWritesOfStoredVertices((ImportBatch.Records) batch.step());
        Deque<Slice> planned = new ArrayDeque<>();
        // A repeated batch has no effect, and so needs no row.
        if (state.getSplit().acceptsBatch(batch)) {
            if (!tryLoadRowLengths(
                    writesByVertex.values().stream().flatMap(List::stream).toList(), onReady)) {
                return false;
            }
            planned = divideIntoSlices(writesByVertex);
            releaseRows();
            if (planned.size() <= 1) {
                planned.clear();
                writesByVertex.clear();
            }
        }
        state.getSplit().skipVertices(writesByVertex.keySet());
        slices = planned;
        return true;
    }

    /** Omits the vertices that {@code records} create before they rewrite them. */
    private static Map<ElementId, List<Write>> groupWritesOfStoredVertices(ImportBatch.Records records) {
        Map<ElementId, List<Write>> writesByVertex = new LinkedHashMap<>();
        for (ImportBatch.Commit commit : records.commits()) {
            for (Mutation mutation : commit.mutations()) {
                ElementId vertex = findVertex(mutation);
                if (vertex != null) {
                    List<Write> writes = writesByVertex.computeIfAbsent(vertex, _ -> new ArrayList<>());
                    if (writes.isEmpty() || !writes.getLast().version.equals(commit.version())) {
                        writes.add(new Write(commit.version(), new ArrayList<>()));
                    }
                    writes.getLast().mutations.add(mutation);
                }
            }
        }
        writesByVertex
                .values()
                .removeIf(writes -> listMutations(writes).stream()
                        .filter(mutation -> !(mutation instanceof Mutation.MarkVertex))
                        .limit(1)
                        .allMatch(Mutation.CreateVertex.class::isInstance));
        return writesByVertex;
    }

    private Deque<Slice> divideIntoSlices(Map<ElementId, List<Write>> writesByVertex) {
        Deque<Slice> divided = new ArrayDeque<>();
        writesByVertex.forEach((vertex, writes) -> {
            int rowBytes = graph.getVertexBytes(vertex);
            for (Write write : writes) {
                Slice slice = divided.isEmpty() || divided.getLast().rowBytes + rowBytes > SLICE_BYTES
                        ? new Slice(new ArrayList<>(), 0)
                        : divided.removeLast();
                slice.writes.add(write);
                divided.addLast(new Slice(slice.writes, slice.rowBytes + rowBytes));
            }
        });
        return divided;
    }

    private boolean tryApplySlice(Slice slice, Runnable onReady) {
        ApplyBudget.Share share = state.getApplyShare();
        if (!share.tryBeginEntry(true, onReady) || !tryLoadRowLengths(slice.writes, onReady)) {
            return false;
        }
        if (largeRows == null && rowLengths != null) {
            if (!share.tryReserveCopies(EntryPreloader.COPIES_PER_BYTE * slice.rowBytes)) {
                loop.schedule(EntryPreloader.RESERVATION_RETRY_NANOS, onReady);
                return false;
            }
            largeRows = graph.loadLargeRows(rowLengths);
        }
        if (!EntryPreloader.isDone(largeRows == null ? null : largeRows.getFuture(), onReady)) {
            return false;
        }
        slice.writes.forEach(write -> graph.apply(write.version, write.mutations, _ -> {}));
        releaseRows();
        share.endEntry(state.getDirtyBytes());
        writer.markChanged();
        return true;
    }

    private boolean tryLoadRowLengths(List<Write> writes, Runnable onReady) {
        if (rowLengths == null) {
            rowLengths = graph.loadForApply(listMutations(writes));
        }
        return EntryPreloader.isDone(rowLengths == null ? null : rowLengths.getFuture(), onReady);
    }

    private void releaseRows() {
        EntryPreloader.release(rowLengths);
        EntryPreloader.release(largeRows);
        rowLengths = null;
        largeRows = null;
    }

    private static List<Mutation> listMutations(List<Write> writes) {
        return writes.stream().flatMap(write -> write.mutations.stream()).toList();
    }
}
