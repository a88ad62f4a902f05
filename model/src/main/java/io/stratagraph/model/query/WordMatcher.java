package io.stratagraph.model.query;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.Word;
import io.stratagraph.model.schema.Words;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The operand of a {@code words}, {@code prefix} or {@code fuzzy} search. A value matches if it has every word of one
 * segmentation of the operand. Immutable.
 */
public final class WordMatcher implements Predicate<String> {
    private static final int MAX_WORD_COUNT = 64;
    private static final int MAX_OPERAND_LENGTH = 32_768;
    private static final int MIN_LENGTH_FOR_ONE_EDIT = 3;
    private static final int MIN_LENGTH_FOR_TWO_EDITS = 6;
    private static final int EXACT_TESTS_PER_COST_UNIT = 4;

    /** An indexed term that equals {@code text}, starts with it, or is within {@code editCount} edits of it. */
    public record TermPattern(String text, boolean isPrefix, int editCount) {
        Predicate<String> createCondition() {
            if (editCount > 0) {
                int[] spelling = text.codePoints().toArray();
                return word ->
                        EditDistance.isWithinEdits(spelling, word.codePoints().toArray(), editCount);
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
    public record Alternative(List<Predicate<Word>> conditions, List<TermPattern> patterns) {}

    private final List<Alternative> alternatives;
    private final boolean isFuzzy;

    /** Throws {@code INVALID_REQUEST} for too many words or characters. */
    public WordMatcher(String mode, String operand) {
        if (operand.length() > MAX_OPERAND_LENGTH) {
            throw StratagraphException.invalidRequest("search parameter '%s' has length=%d, above maxLength=%d"
                    .formatted(mode, operand.length(), MAX_OPERAND_LENGTH));
        }
        isFuzzy = mode.equals("fuzzy");
        alternatives = Words.listSegmentations(operand).stream()
                .map(words -> createAlternative(mode, words))
                .toList();
    }

    public List<Alternative> getAlternatives() {
        return alternatives;
    }

    @Override
    public boolean test(String value) {
        return testWords(collectWords(value));
    }

    static Set<Word> collectWords(String value) {
        Set<Word> words = new LinkedHashSet<>();
        Words.forEachWord(value, words::add);
        return words;
    }

    /** Returns the cost of {@link #testWords} for {@code wordCount} words, in the unit of {@link Words#estimateCost}. */
    long estimateCost(int wordCount) {
        long testCount = (long) wordCount
                * alternatives.stream()
                        .mapToInt(alternative -> alternative.conditions().size())
                        .sum();
        return isFuzzy ? testCount : testCount / EXACT_TESTS_PER_COST_UNIT;
    }

    boolean testWords(Set<Word> words) {
        return alternatives.stream()
                .anyMatch(alternative -> alternative.conditions().stream()
                        .allMatch(condition -> words.stream().anyMatch(condition)));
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
        return length < MIN_LENGTH_FOR_TWO_EDITS ? 1 : EditDistance.MAX_EDIT_COUNT;
    }
}
