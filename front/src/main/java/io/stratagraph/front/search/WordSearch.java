package io.stratagraph.front.search;

import io.stratagraph.front.search.IndexScan.Shape;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.Word;
import io.stratagraph.model.schema.Words;
import io.stratagraph.protocol.index.FuzzyMatcher;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The operand of a {@code words}, {@code prefix} or {@code fuzzy} search. A value matches if it has every word of one
 * segmentation of the operand. Performs no I/O.
 */
final class WordSearch {
    private static final int MAX_WORD_COUNT = 64;
    private static final int MAX_OPERAND_LENGTH = 32_768;
    private static final int MAX_PROBED_TERM_COUNT = 3;
    private static final int MIN_LENGTH_FOR_ONE_EDIT = 3;
    private static final int MIN_LENGTH_FOR_TWO_EDITS = 6;

    /** An indexed term that equals {@code text}, starts with it, or is within {@code editCount} edits of it. */
    private record TermPattern(String text, boolean isPrefix, int editCount) {
        KeyRange getKeyRange() {
            if (editCount > 0) {
                return KeyRange.ofPrefix(IndexKeys.encodeTag(IndexKeys.WORD));
            }
            return KeyRange.ofPrefix(
                    isPrefix
                            ? IndexKeys.encodeStringPrefix(IndexKeys.WORD, text)
                            : IndexKeys.encodeString(IndexKeys.WORD, text));
        }

        Predicate<String> createCondition() {
            if (editCount > 0) {
                return new FuzzyMatcher(new FuzzyWord(text, editCount))::matchesWord;
            }
            return isPrefix ? word -> word.startsWith(text) : text::equals;
        }
    }

    /**
     * One segmentation of the operand.
     *
     * @param conditions each holds for some word of a matching value
     * @param patterns each fits some term of a matching value; the first are likely to be the most selective
     */
    private record Alternative(List<Predicate<Word>> conditions, List<TermPattern> patterns) {}

    private final List<Alternative> alternatives;

    /** Throws {@code INVALID_REQUEST} for too many words or characters. */
    WordSearch(String mode, String operand) {
        if (operand.length() > MAX_OPERAND_LENGTH) {
            throw StratagraphException.invalidRequest("search parameter '%s' has length=%d, above maxLength=%d"
                    .formatted(mode, operand.length(), MAX_OPERAND_LENGTH));
        }
        alternatives = Words.listSegmentations(operand).stream()
                .map(words -> createAlternative(mode, words))
                .toList();
    }

    boolean matches(String value) {
        Set<Word> words = new LinkedHashSet<>();
        Words.forEachWord(value, words::add);
        return alternatives.stream()
                .anyMatch(alternative -> alternative.conditions().stream()
                        .allMatch(condition -> words.stream().anyMatch(condition)));
    }

    /** Returns scans that each find every match. A literal index has other terms, so only its whole values serve. */
    List<IndexScan> planScans(IndexDefinition index) {
        if (alternatives.isEmpty()) {
            return List.of(new IndexScan(index, KeyRanges.EMPTY, Shape.VALUES));
        }
        if (index.needsRebuild()) {
            return List.of(
                    new IndexScan(index, KeyRanges.ofTag(IndexKeys.STRING), Shape.ALL_VALUES, null, this::matches));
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
                KeyRanges.unionOf(
                        patterns.stream().map(TermPattern::getKeyRange).toList()),
                patterns.stream().anyMatch(TermPattern::isPrefix) ? Shape.BOUNDED_RANGE : Shape.VALUES,
                editCount == 0
                        ? null
                        : new FuzzyWord(patterns.stream().map(TermPattern::text).toList(), editCount),
                null);
    }

    private static Alternative createAlternative(String mode, List<Word> words) {
        int wordCount = words.stream()
                .mapToInt(word -> word.isRun() ? word.countCodePoints() : 1)
                .sum();
        if (wordCount > MAX_WORD_COUNT) {
            throw StratagraphException.invalidRequest("search parameter '%s' has wordCount=%d, above maxWordCount=%d"
                    .formatted(mode, wordCount, MAX_WORD_COUNT));
        }
        List<Predicate<Word>> conditions = new ArrayList<>();
        List<TermPattern> patterns = new ArrayList<>();
        for (int index = 0; index < words.size(); index++) {
            Word word = words.get(index);
            if (word.isRun()) {
                conditions.add(other -> other.isRun() && other.text().contains(word.text()));
                word.listTerms().forEach(term -> patterns.add(new TermPattern(term, false, 0)));
            } else {
                TermPattern pattern = new TermPattern(
                        word.text(),
                        mode.equals("prefix") && index == words.size() - 1,
                        mode.equals("fuzzy") ? getMaxEditCount(word) : 0);
                Predicate<String> condition = pattern.createCondition();
                conditions.add(other -> !other.isRun() && condition.test(other.text()));
                patterns.add(pattern);
            }
        }
        patterns.sort(Comparator.comparing(TermPattern::isPrefix)
                .thenComparingInt(pattern -> -pattern.text().length()));
        return new Alternative(conditions, patterns);
    }

    private static int getMaxEditCount(Word word) {
        int length = word.countCodePoints();
        if (length < MIN_LENGTH_FOR_ONE_EDIT) {
            return 0;
        }
        return length < MIN_LENGTH_FOR_TWO_EDITS ? 1 : FuzzyWord.MAX_EDIT_COUNT;
    }
}
