package io.stratagraph.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.IndexKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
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

    private static String drawWord(Random random) {
        return random.ints(random.nextInt(1, 6), 0, LETTERS.size())
                .mapToObj(LETTERS::get)
                .collect(Collectors.joining());
    }
}
