package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a reader of an earlier leader's stream has missed, so that it keeps the rest of its cache. Such a write has been applied,
 * and is then in the undo log, or still holds its locks.
 */
final class MissedWriteFinder {
    /** Takes a few milliseconds of the loop. */
    private static final int MAX_CHANGE_COUNT = 1 << 16;

    private final LeaderTerm term;
    private final StreamMethods.ResumePoint point;
    private final List<SearchCondition> searches;
    private final IntSet knownTags = new IntOpenHashSet();
    private final ByteWriter tags = new ByteWriter();
    private final LongSet passingIdHashes = new LongLinkedOpenHashSet();

    MissedWriteFinder(LeaderTerm term, StreamMethods.ResumePoint point) {
        this.term = term;
        this.point = point;
        this.searches = point.tests().stream()
                .map(test -> new SearchCondition(false, List.of(), List.of(test), null))
                .toList();
    }

    /** Returns null if they are too many or too old. */
    StreamMethods.@Nullable MissedWrites findMissedWrites() {
        if (!term.state
                .getGraph()
                .getChangedUnits()
                .tryVisitChangesAfter(point.closedTimestamp(), MAX_CHANGE_COUNT, this::addAppliedChange)) {
            return null;
        }
        int mutationCount = 0;
        for (PendingTransaction pending : term.locks.getAll()) {
            mutationCount += pending.prepared.getMutations().size();
            if (mutationCount > MAX_CHANGE_COUNT) {
                return null;
            }
            pending.prepared.getMutations().forEach(this::addPendingChange);
        }
        return new StreamMethods.MissedWrites(
                tags.toByteArray(), passingIdHashes.toLongArray(), term.state.getHighestCommitTimestamp());
    }

    private void addAppliedChange(KeySpace space, ElementId vertex) {
        int target = switch (space) {
            case OUT_EDGE -> ChangeEvents.OUT_EDGES;
            case IN_EDGE -> ChangeEvents.IN_EDGES;
            default -> ChangeEvents.ROW;
        };
        addTag(InterestSet.computeTag(target, vertex.getHash()));
        if (target == ChangeEvents.ROW && searches.stream().anyMatch(search -> mayMatchVertex(vertex, search))) {
            passingIdHashes.add(vertex.getHash());
        }
    }

    private boolean mayMatchVertex(ElementId vertex, SearchCondition search) {
        return term.state.getGraph().getSearchMatcher().mayMatchVertex(vertex, search, (_, _) -> false);
    }

    private void addPendingChange(Mutation mutation) {
        long key = ChangeEvents.computeKey(mutation);
        if (key != InterestSet.NO_KEY) {
            addTag(InterestSet.getTag(key));
        }
        if (StreamReaders.passesTest(mutation, point.tests())) {
            passingIdHashes.add(
                    Objects.requireNonNull(ChangeEvents.findVertex(mutation)).getHash());
        }
    }

    private void addTag(int tag) {
        if (knownTags.add(tag)) {
            tags.writeInt(tag);
        }
    }
}
