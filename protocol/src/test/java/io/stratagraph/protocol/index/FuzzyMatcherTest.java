package io.stratagraph.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.stratagraph.model.schema.IndexKeys;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FuzzyMatcherTest {
    /** The last two are ordered differently by code unit and by code point. */
    private static final List<String> LETTERS = List.of("a", "b", "é", "\uD840\uDC00", "\uFB01");

    @ParameterizedTest
    @CsvSource({
        "main, 0, true",
        "mian, 1, true",
        "man, 1, true",
        "mains, 1, true",
        "moon, 1, false",
        "moon, 2, true",
        "m, 2, false"
    })
    void countsATranspositionAsOneEdit(String word, int maxEditCount, boolean expected) {
        assertThat(new FuzzyMatcher(new FuzzyWord("main", maxEditCount)).matchesWord(word))
                .isEqualTo(expected);
    }

    @Property(tries = 200, seed = "1")
    void scanThatSkipsFindsEveryMatch(@ForAll long seed) {
        Random random = new Random(seed);
        FuzzyMatcher matcher =
                new FuzzyMatcher(new FuzzyWord(List.of(drawWord(random), drawWord(random)), random.nextInt(1, 3)));
        List<byte[]> keys = Stream.generate(() -> IndexKeys.encodeString(IndexKeys.WORD, drawWord(random)))
                .limit(200)
                .sorted(Postings.ASCENDING)
                .toList();

        List<byte[]> found = new ArrayList<>();
        byte[] position = {};
        for (byte[] key : keys) {
            if (Postings.ASCENDING.compare(key, position) >= 0) {
                byte[] target = matcher.findSkipTarget(key);
                if (target == null) {
                    found.add(key);
                } else {
                    assertThat(Postings.ASCENDING.compare(target, key)).isPositive();
                    position = target;
                }
            }
        }

        assertThat(found)
                .containsExactlyElementsOf(
                        keys.stream().filter(matcher::matches).toList());
    }

    @Property(tries = 100, seed = "1")
    void agreesWithTheAutomatonOfTheWholeWord(@ForAll long seed) {
        Random random = new Random(seed);
        String spelling = Stream.generate(() -> drawWord(random))
                .limit(random.nextInt(1, 14))
                .collect(Collectors.joining());
        int maxEditCount = random.nextInt(1, 3);
        Automaton reference = new LevenshteinAutomata(spelling, true).toAutomaton(maxEditCount);
        FuzzyMatcher matcher = new FuzzyMatcher(new FuzzyWord(spelling, maxEditCount));
        byte[] position = {};

        for (String word : Stream.generate(() -> editWord(spelling, random))
                .limit(300)
                .sorted()
                .toList()) {
            byte[] key = IndexKeys.encodeString(IndexKeys.WORD, word);
            byte[] target = Postings.ASCENDING.compare(key, position) < 0 ? position : matcher.findSkipTarget(key);
            position = target == null ? position : target;
            assertThat(matcher.matchesWord(word))
                    .as("%s and %s", spelling, word)
                    .isEqualTo(Operations.run(reference, word))
                    .isEqualTo(target == null);
        }
    }

    @Test
    void longWordTakesLittleMemory() {
        String word = new String(IntStream.range(0x400, 0x4FF).toArray(), 0, 255);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(new FuzzyMatcher(new FuzzyWord(word, 2)).findSkipTarget(IndexKeys.encodeString(IndexKeys.WORD, "a")))
                .isNotNull();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
    }

    private static String editWord(String word, Random random) {
        List<String> letters =
                new ArrayList<>(word.codePoints().mapToObj(Character::toString).toList());
        for (int count = random.nextInt(5); count > 0 && !letters.isEmpty(); count--) {
            int index = random.nextInt(letters.size());
            String letter = LETTERS.get(random.nextInt(LETTERS.size()));
            switch (random.nextInt(4)) {
                case 0 -> letters.remove(index);
                case 1 -> letters.add(random.nextInt(letters.size() + 1), letter);
                case 2 -> letters.set(index, letter);
                default -> Collections.swap(letters, index, Math.max(0, index - 1));
            }
        }
        return String.join("", letters);
    }

    private static String drawWord(Random random) {
        return random.ints(random.nextInt(1, 6), 0, LETTERS.size())
                .mapToObj(LETTERS::get)
                .collect(Collectors.joining());
    }
}
