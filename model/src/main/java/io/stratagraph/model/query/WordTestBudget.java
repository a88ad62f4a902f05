package io.stratagraph.model.query;

import io.stratagraph.model.schema.Word;
import io.stratagraph.model.schema.Words;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the work of testing texts against word searches. A text that the remaining budget does not cover is assumed to match, so a
 * negative result is always exact. Costs are those of {@link Words#estimateCost}. Not thread-safe.
 */
public final class WordTestBudget {
    private static final int SMALL_BUDGET = 64 << 10;
    private static final int LARGE_BUDGET = 16 << 20;
    private static final int MAX_CACHED_LENGTH = 1 << 20;

    private final Map<String, Set<Word>> wordsByText = new HashMap<>();
    private int cachedLength;
    private long remainingCost;
    private boolean hasAssumedMatch;

    private WordTestBudget(long maxCost) {
        this.remainingCost = maxCost;
    }

    /** Allows a few milliseconds of work, as an event loop can spare. */
    public static WordTestBudget createSmall() {
        return new WordTestBudget(SMALL_BUDGET);
    }

    /** Allows about 2 s of work, which covers any one value. */
    public static WordTestBudget createLarge() {
        return new WordTestBudget(LARGE_BUDGET);
    }

    /** Returns copies of {@code searches} whose word tests draw on this budget. */
    public List<SearchCondition> limitSearches(List<SearchCondition> searches) {
        return searches.stream().map(this::limitSearch).toList();
    }

    public SearchCondition limitSearch(SearchCondition search) {
        TermFilter filter = search.termFilter();
        if (filter == null || !(filter.getMatcher() instanceof WordMatcher matcher)) {
            return search;
        }
        return new SearchCondition(
                search.findsEdges(),
                search.labels(),
                search.filters(),
                search.bound(),
                filter.withMatcher(text -> mayMatch(matcher, text)),
                search.testsEveryKey());
    }

    /** Returns whether a positive result may have been wrong. */
    public boolean hasAssumedMatch() {
        return hasAssumedMatch;
    }

    private boolean mayMatch(WordMatcher matcher, String text) {
        Set<Word> words = wordsByText.get(text);
        if (words == null) {
            if (!tryCharge(text.length() > remainingCost ? text.length() : Words.estimateCost(text))) {
                return true;
            }
            if (cachedLength + text.length() > MAX_CACHED_LENGTH) {
                wordsByText.clear();
                cachedLength = 0;
            }
            words = WordMatcher.collectWords(text);
            wordsByText.put(text, words);
            cachedLength += text.length();
        }
        return !tryCharge(matcher.estimateCost(words.size())) || matcher.testWords(words);
    }

    private boolean tryCharge(long cost) {
        if (cost > remainingCost) {
            hasAssumedMatch = true;
            return false;
        }
        remainingCost -= cost;
        return true;
    }
}
