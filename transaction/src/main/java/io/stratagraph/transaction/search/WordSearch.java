package io.stratagraph.transaction.search;

import io.stratagraph.model.query.WordMatcher;
import io.stratagraph.model.query.WordMatcher.Alternative;
import io.stratagraph.model.query.WordMatcher.TermPattern;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.transaction.search.IndexScan.Shape;
import java.util.List;
import java.util.stream.IntStream;

/** Plans the index scans of a {@code words}, {@code prefix} or {@code fuzzy} search. Performs no I/O. */
final class WordSearch {
    private static final int MAX_PROBED_TERM_COUNT = 3;

    private final List<Alternative> alternatives;
    private final WordMatcher matcher;

    WordSearch(WordMatcher matcher) {
        this.alternatives = matcher.getAlternatives();
        this.matcher = matcher;
    }

    /** Returns scans that each find every match. A literal index has other terms, so only its whole values serve. */
    List<IndexScan> planScans(IndexDefinition index) {
        if (alternatives.isEmpty()) {
            return List.of(new IndexScan(index, KeyRanges.EMPTY, Shape.VALUES));
        }
        if (index.needsRebuild()) {
            return List.of(new IndexScan(index, KeyRanges.ofTag(IndexKeys.STRING), Shape.ALL_VALUES, null, matcher));
        }
        int scanCount = alternatives.stream()
                .mapToInt(alternative -> alternative.patterns().size())
                .reduce(MAX_PROBED_TERM_COUNT, Math::min);
        return IntStream.range(0, scanCount)
                .mapToObj(rank -> createUnionScan(
                        index,
                        alternatives.stream()
                                .map(alternative -> alternative.patterns().get(rank))
                                .distinct()
                                .toList()))
                .toList();
    }

    private static IndexScan createUnionScan(IndexDefinition index, List<TermPattern> patterns) {
        int editCount = patterns.stream().mapToInt(TermPattern::editCount).max().orElseThrow();
        return new IndexScan(
                index,
                KeyRanges.unionOf(patterns.stream().map(WordSearch::getKeyRange).toList()),
                patterns.stream().anyMatch(TermPattern::isPrefix) ? Shape.BOUNDED_RANGE : Shape.VALUES,
                editCount == 0
                        ? null
                        : new FuzzyWord(patterns.stream().map(TermPattern::text).toList(), editCount),
                null);
    }

    private static KeyRange getKeyRange(TermPattern pattern) {
        if (pattern.editCount() > 0) {
            return KeyRange.ofPrefix(IndexKeys.encodeTag(IndexKeys.WORD));
        }
        return KeyRange.ofPrefix(
                pattern.isPrefix()
                        ? IndexKeys.encodeStringPrefix(IndexKeys.WORD, pattern.text())
                        : IndexKeys.encodeString(IndexKeys.WORD, pattern.text()));
    }
}
