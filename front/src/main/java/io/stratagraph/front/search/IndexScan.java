package io.stratagraph.front.search;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.index.FuzzyMatcher;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRanges;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One way to find a superset of a search's results: every result has a posting of {@code index} in {@code ranges}. */
record IndexScan(
        IndexDefinition index,
        KeyRanges ranges,
        Shape shape,
        @Nullable FuzzyWord fuzzyWord) {

    /** How narrow the ranges are, from the most to the least selective in the absence of statistics. */
    enum Shape {
        UNIQUE_VALUES,
        VALUES,
        BOUNDED_RANGE,
        OPEN_RANGE,
        ALL_VALUES
    }

    IndexScan(IndexDefinition index, KeyRanges ranges, Shape shape) {
        this(index, ranges, shape, null);
    }

    /** Returns the test of whether this scan visits the postings of a key. */
    Predicate<byte[]> createKeyCondition() {
        if (fuzzyWord == null) {
            return ranges::contains;
        }
        FuzzyMatcher matcher = new FuzzyMatcher(fuzzyWord);
        return key -> ranges.contains(key) && matcher.matches(key);
    }
}
