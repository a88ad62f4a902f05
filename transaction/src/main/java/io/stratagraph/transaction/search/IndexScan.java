package io.stratagraph.transaction.search;

import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.protocol.index.FuzzyMatcher;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One way to find a superset of a search's results: every result has a posting of {@code index} in {@code ranges}.
 *
 * @param fixedPrefix in an ordered scan of a composite index, the bytes before the key of the ordered component; otherwise empty
 * @param textCondition what the string of a key must satisfy, where the front server tests every value of the index
 */
record IndexScan(
        IndexDefinition index,
        KeyRanges ranges,
        Shape shape,
        byte[] fixedPrefix,
        @Nullable FuzzyWord fuzzyWord,
        @Nullable Predicate<String> textCondition) {

    private static final byte[] NO_PREFIX = {};

    /** How narrow the ranges are, from the most to the least selective in the absence of statistics. */
    enum Shape {
        UNIQUE_VALUES,
        VALUES,
        BOUNDED_RANGE,
        OPEN_RANGE,
        ALL_VALUES;

        /** Returns the shape of the values that pass all {@code predicates}, in an index that is not unique. */
        static Shape classifyPredicates(List<ValuePredicate> predicates) {
            boolean hasLowerBound = false;
            boolean hasUpperBound = false;
            for (ValuePredicate predicate : predicates) {
                switch (predicate.operator()) {
                    case EQ, WITHIN -> {
                        return VALUES;
                    }
                    case GT, GTE -> hasLowerBound = true;
                    case LT, LTE -> hasUpperBound = true;
                    case STARTING_WITH -> {
                        hasLowerBound = true;
                        hasUpperBound = true;
                    }
                    case EXISTS, NEQ, WITHOUT -> {}
                }
            }
            if (hasLowerBound && hasUpperBound) {
                return BOUNDED_RANGE;
            }
            return hasLowerBound || hasUpperBound ? OPEN_RANGE : ALL_VALUES;
        }
    }

    IndexScan(IndexDefinition index, KeyRanges ranges, Shape shape) {
        this(index, ranges, shape, null, null);
    }

    IndexScan(
            IndexDefinition index,
            KeyRanges ranges,
            Shape shape,
            @Nullable FuzzyWord fuzzyWord,
            @Nullable Predicate<String> textCondition) {
        this(index, ranges, shape, NO_PREFIX, fuzzyWord, textCondition);
    }

    /** Returns whether {@code index} keeps the two date types under different tags. */
    static boolean separatesDateTypes(IndexDefinition index) {
        return index.keyFormat() == KeyFormat.LITERAL && index.getOnlyType() == IndexType.DATETIME;
    }

    IndexScan withRanges(KeyRanges newRanges) {
        return new IndexScan(index, newRanges, shape, fixedPrefix, null, null);
    }

    /** Returns the key of {@code value} in a scan that is ordered by the last property of its index, or null if that does not fit. */
    byte @Nullable [] findOrderedKey(Object value) {
        IndexType type = index.types().getLast();
        if (!type.fits(value)) {
            return null;
        }
        return index.isComposite()
                ? CompositeRanges.concatenate(fixedPrefix, type.encodeKey(value))
                : index.encodeValueKey(value);
    }

    /** Splits this scan into parts within which key order is that of {@link #createPostingOrder}. */
    List<IndexScan> splitIntoSortedParts(boolean descending) {
        if (!separatesDateTypes(index) && !(descending && hasMultiValuedKey())) {
            return List.of(this);
        }
        Stream<KeyRanges> values = separatesDateTypes(index)
                ? Stream.of(KeyRanges.ofTag(IndexKeys.DATE_TIME), KeyRanges.ofTag(IndexKeys.DATE))
                : Stream.of(KeyRanges.ALL_VALUES);
        return Stream.concat(Stream.of(KeyRanges.ofTag(IndexKeys.MULTI_VALUED)), values)
                .map(part -> withRanges(ranges.intersect(part)))
                .toList();
    }

    /** Returns whether the scan visits the vertices with several values. They come first in both directions. */
    boolean hasMultiValuedKey() {
        return ranges.contains(IndexKeys.encodeTag(IndexKeys.MULTI_VALUED));
    }

    /** Returns the order by value that merges the postings of all shards and sorted parts. */
    Comparator<byte[]> createPostingOrder(boolean descending) {
        if (!separatesDateTypes(index) && !hasMultiValuedKey()) {
            return Postings.getOrder(descending);
        }
        Comparator<byte[]> ascending = separatesDateTypes(index)
                ? Comparator.<byte[], Instant>comparing(posting ->
                                posting[0] == IndexKeys.MULTI_VALUED ? Instant.MIN : IndexKeys.decodeInstant(posting))
                        .thenComparing(Postings.ASCENDING)
                : Postings.ASCENDING;
        return Comparator.<byte[], Boolean>comparing(posting -> posting[0] != IndexKeys.MULTI_VALUED)
                .thenComparing(descending ? ascending.reversed() : ascending);
    }

    /** Returns the test of whether this scan visits the postings of a key. */
    Predicate<byte[]> createKeyCondition() {
        if (textCondition != null) {
            return key -> ranges.contains(key) && textCondition.test(IndexKeys.decodeString(key));
        }
        if (fuzzyWord == null) {
            return ranges::contains;
        }
        FuzzyMatcher matcher = new FuzzyMatcher(fuzzyWord);
        return key -> ranges.contains(key) && matcher.matches(key);
    }
}
