package io.stratagraph.model.schema;

import com.ibm.icu.text.Normalizer2;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into words by the Unicode segmentation rules and folds them by NFKC_Casefold, with no stop words or
 * stemming. Intent records of {@code text} indexes hold the result, so a change to it requires a new {@link KeyFormat}.
 */
public final class Words {
    private static final int MAX_COMBINING_COUNT = 64;
    private static final int NON_ASCII_COST = 16;
    private static final Analyzer LOWER_CASE_ANALYZER = new StandardAnalyzer();
    private static final Analyzer RULE_ANALYZER = createAnalyzer(StandardTokenizer::new);

    /** Only for Thai, Lao, Khmer and Burmese: it would also split a word that mixes Latin and Cyrillic letters. */
    private static final Analyzer DICTIONARY_ANALYZER = createAnalyzer(ICUTokenizer::new);

    private record Token(String text, String type, int startOffset, int endOffset) {
        boolean hasType(int standardType) {
            return type.equals(StandardTokenizer.TOKEN_TYPES[standardType]);
        }

        boolean isPartOfRun() {
            return hasType(StandardTokenizer.IDEOGRAPHIC) || hasType(StandardTokenizer.HIRAGANA);
        }

        boolean continuesRun(Token previous) {
            return isPartOfRun() && previous.isPartOfRun() && previous.endOffset == startOffset;
        }
    }

    /** Turns tokens into words, and the adjacent tokens of a run into one. */
    private static final class RunJoiner {
        private final Consumer<Word> sink;
        private final StringBuilder text = new StringBuilder();
        private @Nullable Token previous;

        RunJoiner(Consumer<Word> sink) {
            this.sink = sink;
        }

        void addToken(Token token) {
            if (previous != null && !token.continuesRun(previous)) {
                endWord();
            }
            text.append(token.text());
            previous = token;
        }

        void endWord() {
            if (previous != null) {
                sink.accept(new Word(text.toString(), previous.isPartOfRun()));
                text.setLength(0);
                previous = null;
            }
        }
    }

    private Words() {}

    /**
     * Returns the distinct ways to split {@code text} into words: none if it has no word, and at most two. One folds first
     * and uses dictionaries. The other splits first and uses none, so a trademark sign stays apart from its name, and an
     * unfinished or misspelled Thai word stays whole.
     */
    public static List<List<Word>> listSegmentations(String text) {
        List<Word> foldedFirst = new ArrayList<>();
        List<Word> splitFirst = new ArrayList<>();
        emitSegmentations(text, foldedFirst::add, splitFirst::add);
        return Stream.of(foldedFirst, splitFirst)
                .filter(words -> !words.isEmpty())
                .distinct()
                .toList();
    }

    /** Keeps no word, since folding can turn each character into four. The segmentations of ASCII text are equal, so it gets only one. */
    private static void emitSegmentations(String text, Consumer<Word> foldedFirst, Consumer<Word> splitFirst) {
        RunJoiner folded = new RunJoiner(foldedFirst);
        tokenize(RULE_ANALYZER, foldText(text), token -> {
            if (token.hasType(StandardTokenizer.SOUTHEAST_ASIAN)) {
                tokenize(DICTIONARY_ANALYZER, token.text(), folded::addToken);
            } else {
                folded.addToken(token);
            }
        });
        folded.endWord();
        if (text.chars().anyMatch(unit -> unit > Byte.MAX_VALUE)) {
            RunJoiner unfolded = new RunJoiner(word -> {
                String foldedText = foldText(word.text());
                if (!foldedText.isEmpty()) {
                    splitFirst.accept(new Word(foldedText, word.isRun()));
                }
            });
            tokenize(RULE_ANALYZER, text, unfolded::addToken);
            unfolded.endWord();
        }
    }

    /** Returns the cost of splitting {@code text}, in units of one ASCII character, which takes about 100 ns. */
    public static long estimateCost(String text) {
        long cost = 0;
        for (int index = 0; index < text.length(); index++) {
            cost += text.charAt(index) <= Byte.MAX_VALUE ? 1 : NON_ASCII_COST;
        }
        return cost;
    }

    /** Visits the words of all segmentations, possibly with repeats. */
    public static void forEachWord(String text, Consumer<Word> action) {
        if (isPlainAscii(text)) {
            splitAtSpaces(text.toLowerCase(Locale.ROOT)).forEach(action);
        } else {
            emitSegmentations(text, action, action);
        }
    }

    /** Returns whether the rules only split {@code text} at its spaces and change its case. */
    private static boolean isPlainAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            char unit = text.charAt(index);
            if (unit > Byte.MAX_VALUE || (unit != ' ' && !Character.isLetterOrDigit(unit))) {
                return false;
            }
        }
        return text.length() <= StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH;
    }

    private static List<Word> splitAtSpaces(String text) {
        List<Word> words = new ArrayList<>();
        for (StringTokenizer parts = new StringTokenizer(text, " "); parts.hasMoreTokens(); ) {
            words.add(new Word(parts.nextToken(), false));
        }
        return words;
    }

    /** Returns the distinct terms of {@link KeyFormat#CANONICAL}. */
    static List<String> listTerms(String text) {
        Set<String> terms = new LinkedHashSet<>();
        forEachWord(text, word -> terms.addAll(word.listTerms()));
        return List.copyOf(terms);
    }

    /** Returns the distinct terms of {@link KeyFormat#LITERAL}. */
    static List<String> listLowerCaseTokens(String text) {
        Set<String> terms = new LinkedHashSet<>();
        tokenize(LOWER_CASE_ANALYZER, text, token -> terms.add(token.text()));
        return List.copyOf(terms);
    }

    /**
     * Beyond NFKC_Casefold, this unifies the apostrophes and the four Turkish forms of i. It also restores the Thai and Lao
     * vowel AM, which the dictionaries know only in its composed form.
     */
    private static String foldText(String text) {
        String unified = normalizeText(text)
                .replace('\u2018', '\'')
                .replace('\u2019', '\'')
                .replace('\u02BC', '\'')
                .replace('\u0131', 'i')
                .replace("i\u0307", "i");
        return normalizeText(unified).replace("\u0E4D\u0E32", "\u0E33").replace("\u0ECD\u0EB2", "\u0EB3");
    }

    /** ICU sorts a sequence of combining marks in quadratic time, so a longer one than any language has is cut up. */
    private static String normalizeText(String text) {
        Normalizer2 normalizer = Normalizer2.getNFKCCasefoldInstance();
        if (text.length() <= MAX_COMBINING_COUNT) {
            return normalizer.normalize(text);
        }
        StringBuilder normalized = new StringBuilder(text.length());
        int startOffset = 0;
        int combiningCount = 0;
        for (int offset = 0; offset < text.length(); offset = text.offsetByCodePoints(offset, 1)) {
            combiningCount = normalizer.hasBoundaryBefore(text.codePointAt(offset)) ? 0 : combiningCount + 1;
            if (combiningCount > MAX_COMBINING_COUNT) {
                normalized.append(normalizer.normalize(text.substring(startOffset, offset)));
                startOffset = offset;
                combiningCount = 1;
            }
        }
        return normalized
                .append(normalizer.normalize(text.substring(startOffset)))
                .toString();
    }

    private static void tokenize(Analyzer analyzer, String text, Consumer<Token> sink) {
        try (TokenStream stream = analyzer.tokenStream("", text)) {
            CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
            TypeAttribute type = stream.addAttribute(TypeAttribute.class);
            OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                sink.accept(new Token(term.toString(), type.type(), offsets.startOffset(), offsets.endOffset()));
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Analyzer createAnalyzer(Supplier<Tokenizer> tokenizerFactory) {
        return new Analyzer() {
            @Override
            protected TokenStreamComponents createComponents(String fieldName) {
                return new TokenStreamComponents(tokenizerFactory.get());
            }
        };
    }
}
