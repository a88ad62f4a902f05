package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.SearchCondition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The search conditions of a leader's pending transactions. A condition conflicts with a write that may add a match.
 *
 * <p>Blind writes of one vertex commit in any order, and each may supply a part of a match. A property write is therefore tested
 * together with the stored row and all other pending writes: each tested key may take its values from any of them.
 *
 * <p>A request whose tests exceed one {@link MatchTest.Slice} becomes <em>tentative</em> until it locks or is rejected: later requests
 * test its searches and writes like those of a pending transaction. So it has to test only the transactions that preceded it, and of
 * the writes that make up a match, the last one to arrive is tested beside all the others. Nothing waits for a tentative request; if
 * either side of a match is one, the search fails.
 *
 * <p>Each slice has one {@code WordTestBudget}, so a write of more text than that conflicts with every word search of its label and key.
 */
final class SearchLocks {
    sealed interface Result {
        record Clear() implements Result {}

        record Incomplete() implements Result {}

        /** A write that the request cannot wait for may add a match to one of its searches. */
        record Invalidated() implements Result {}

        /** {@code holder} may add a match to a search of the request. */
        record Writer(PendingTransaction holder) implements Result {}

        /** The request may add a match to a search of {@code holder}. */
        record Searcher(PendingTransaction holder) implements Result {}
    }

    private static final Result CLEAR = new Result.Clear();

    /** The test of a request against the writes, or else the searches, of the transaction with {@code otherId}. */
    private record Pair(long otherId, boolean isOtherWriter, MatchTest test) {}

    /** A request with its untested pairs. */
    private static final class Progress {
        final LockRequest request;
        final WriteCandidates candidates;
        final Deque<Pair> pairs = new ArrayDeque<>();
        boolean isInvalidated;

        Progress(LockRequest request) {
            this.request = request;
            this.candidates = new WriteCandidates(request.mutations(), request.accessSets());
        }
    }

    private final Map<PendingTransaction, List<SearchCondition>> searchesByHolder = new LinkedHashMap<>();
    private final Map<Long, Progress> tentativeRequests = new LinkedHashMap<>();

    /** The property writes of the {@link #tentativeRequests}, by vertex. */
    private final Map<Object, List<AccessSet>> tentativeUpdates = new HashMap<>();

    private final LockTable locks;
    private final LockManager.Partition partition;

    SearchLocks(LockTable locks, LockManager.Partition partition) {
        this.locks = locks;
        this.partition = partition;
    }

    void add(PendingTransaction holder, List<SearchCondition> searches) {
        removeTentative(holder.prepared.getId());
        if (!searches.isEmpty()) {
            searchesByHolder.put(holder, searches);
        }
    }

    void remove(PendingTransaction holder) {
        if (!searchesByHolder.isEmpty()) {
            searchesByHolder.remove(holder);
        }
    }

    void removeTentative(long transactionId) {
        Progress progress = tentativeRequests.isEmpty() ? null : tentativeRequests.remove(transactionId);
        if (progress != null) {
            for (AccessSet update : progress.candidates.getUpdates()) {
                List<AccessSet> updates = Objects.requireNonNull(tentativeUpdates.get(update.key));
                updates.remove(update);
                if (updates.isEmpty()) {
                    tentativeUpdates.remove(update.key);
                }
            }
        }
    }

    /** Tests {@code request} for one slice. Ignores the searchers that commit below {@code minCommitTimestamp} or not at all. */
    Result findConflict(LockRequest request, long minCommitTimestamp) {
        if (request.searches().isEmpty() && searchesByHolder.isEmpty() && tentativeRequests.isEmpty()) {
            return CLEAR;
        }
        Progress resumed = tentativeRequests.get(request.getId());
        Progress progress = resumed == null ? listPairs(request) : resumed;
        Result result = progress.isInvalidated ? new Result.Invalidated() : testPairs(progress, minCommitTimestamp);
        if (resumed == null && result instanceof Result.Incomplete) {
            tentativeRequests.put(request.getId(), progress);
            for (AccessSet update : progress.candidates.getUpdates()) {
                tentativeUpdates
                        .computeIfAbsent(update.key, _ -> new ArrayList<>(1))
                        .add(update);
            }
        }
        return result;
    }

    MatchTest createTest(WriteCandidates candidates, List<SearchCondition> searches) {
        return new MatchTest(candidates, searches, this::mayCompleteMatch);
    }

    private Progress listPairs(LockRequest request) {
        Progress progress = new Progress(request);
        if (!request.searches().isEmpty()) {
            for (PendingTransaction pending : locks.getAll()) {
                addPair(progress, pending.prepared.getId(), true, pending.getWriteCandidates(), request.searches());
            }
        }
        searchesByHolder.forEach(
                (holder, searches) -> addPair(progress, holder.prepared.getId(), false, progress.candidates, searches));
        tentativeRequests.forEach((id, other) -> {
            addPair(progress, id, true, other.candidates, request.searches());
            addPair(progress, id, false, progress.candidates, other.request.searches());
        });
        return progress;
    }

    private void addPair(
            Progress progress,
            long otherId,
            boolean isOtherWriter,
            WriteCandidates candidates,
            List<SearchCondition> searches) {
        if (candidates.getCount() > 0 && !searches.isEmpty()) {
            progress.pairs.add(new Pair(otherId, isOtherWriter, createTest(candidates, searches)));
        }
    }

    /** Skips a transaction that has ended. If it has committed a match, the validation of the searches finds that. */
    private Result testPairs(Progress progress, long minCommitTimestamp) {
        MatchTest.Slice slice = new MatchTest.Slice();
        for (; !progress.pairs.isEmpty(); progress.pairs.removeFirst()) {
            Pair pair = progress.pairs.getFirst();
            PendingTransaction holder = locks.find(pair.otherId);
            Progress tentative = holder == null ? tentativeRequests.get(pair.otherId) : null;
            if (!mayConflict(pair, holder, tentative, minCommitTimestamp)) {
                continue;
            }
            MatchTest.Outcome outcome = pair.test.runSlice(slice);
            if (outcome == MatchTest.Outcome.INCOMPLETE) {
                return new Result.Incomplete();
            }
            if (outcome == MatchTest.Outcome.NO_MATCH) {
                continue;
            }
            if (holder != null) {
                return pair.isOtherWriter ? new Result.Writer(holder) : new Result.Searcher(holder);
            }
            if (pair.isOtherWriter) {
                progress.isInvalidated = true;
                return new Result.Invalidated();
            }
            Objects.requireNonNull(tentative).isInvalidated = true;
        }
        return CLEAR;
    }

    private static boolean mayConflict(
            Pair pair, @Nullable PendingTransaction holder, @Nullable Progress tentative, long minCommitTimestamp) {
        if (holder == null) {
            return tentative != null && !tentative.isInvalidated;
        }
        return pair.isOtherWriter || holder.prepared.getRecord().getMaxSearchCommitTimestamp() >= minCommitTimestamp;
    }

    private boolean mayCompleteMatch(AccessSet update, SearchCondition search) {
        if (update.getWrites().stream()
                .noneMatch(write ->
                        write instanceof Mutation.SetProperty set && search.mayGainMatch(set.key(), set.values()))) {
            return false;
        }
        ElementId vertex = (ElementId) update.key;
        return partition.mayMatchVertex(
                vertex, search, (key, test) -> writesValue(update, key, test) || hasOtherWriter(vertex, key, test));
    }

    private boolean hasOtherWriter(ElementId vertex, String key, Predicate<Object> test) {
        Predicate<AccessSet> suppliesValue = other -> writesValue(other, key, test);
        return locks.hasPropertyWriter(vertex, key, suppliesValue)
                || tentativeUpdates.getOrDefault(vertex, List.of()).stream().anyMatch(suppliesValue);
    }

    private static boolean writesValue(AccessSet accessSet, String key, Predicate<Object> test) {
        return accessSet.getWrites().stream()
                .anyMatch(write -> write instanceof Mutation.SetProperty set
                        && set.key().equals(key)
                        && SearchCondition.containsPassingValue(set.values(), test));
    }
}
