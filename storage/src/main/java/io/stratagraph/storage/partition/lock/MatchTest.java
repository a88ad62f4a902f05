package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.WordTestBudget;
import java.util.List;
import java.util.function.BiPredicate;

/** Tests whether the writes of one transaction may add a match to the searches of another. It can stop and resume at any write. */
final class MatchTest {
    enum Outcome {
        NO_MATCH,
        MATCH,
        INCOMPLETE
    }

    /** The work that one task may do. A unit is one test of a write against a search. */
    static final class Slice {
        static final int MAX_UNIT_COUNT = 2048;

        private final WordTestBudget words = WordTestBudget.createSmall();
        private int remainingUnitCount = MAX_UNIT_COUNT;
    }

    /** Selecting the candidates of a search takes one unit for so many writes. */
    private static final int SELECTED_WRITES_PER_UNIT = 32;

    private final WriteCandidates candidates;
    private final List<SearchCondition> searches;
    private final BiPredicate<AccessSet, SearchCondition> completesMatch;
    private int startedSearchCount;

    /** The candidates for the last started search, and the number of those that do not match. */
    private List<Mutation> creations = List.of();

    private List<AccessSet> updates = List.of();
    private int testedCount;

    MatchTest(
            WriteCandidates candidates,
            List<SearchCondition> searches,
            BiPredicate<AccessSet, SearchCondition> completesMatch) {
        this.candidates = candidates;
        this.searches = searches;
        this.completesMatch = completesMatch;
    }

    /** Continues within {@code slice}. After a match, the next call tests that write again. */
    Outcome runSlice(Slice slice) {
        while (true) {
            if (testedCount < creations.size() + updates.size()) {
                Outcome outcome = testCandidates(slice);
                if (outcome != Outcome.NO_MATCH) {
                    return outcome;
                }
            }
            if (startedSearchCount == searches.size()) {
                return Outcome.NO_MATCH;
            }
            if (slice.remainingUnitCount <= 0) {
                return Outcome.INCOMPLETE;
            }
            SearchCondition search = searches.get(startedSearchCount++);
            creations = candidates.selectCreations(search);
            updates = candidates.selectUpdates(search);
            testedCount = 0;
            slice.remainingUnitCount -= 1 + candidates.getCount() / SELECTED_WRITES_PER_UNIT;
        }
    }

    private Outcome testCandidates(Slice slice) {
        SearchCondition search = slice.words.limitSearch(searches.get(startedSearchCount - 1));
        for (; testedCount < creations.size() + updates.size(); testedCount++) {
            if (slice.remainingUnitCount-- <= 0) {
                return Outcome.INCOMPLETE;
            }
            if (testedCount < creations.size()
                    ? createsMatch(creations.get(testedCount), search)
                    : completesMatch.test(updates.get(testedCount - creations.size()), search)) {
                return Outcome.MATCH;
            }
        }
        return Outcome.NO_MATCH;
    }

    private static boolean createsMatch(Mutation mutation, SearchCondition search) {
        return (mutation instanceof Mutation.CreateVertex create && search.matches(create.vertex()))
                || (mutation instanceof Mutation.AddEdge add && search.matches(add.edge()));
    }
}
