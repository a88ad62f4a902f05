package io.stratagraph.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WordsTest {
    @Test
    void splitsPlainTextAsTheSegmentationRulesDo() {
        for (String text : List.of(
                "", "  ", "7 High  STREET ", "I a1 1a 007 a a", "3.5 o'clock a_b", "x".repeat(255), "x".repeat(256))) {
            List<Word> words = new ArrayList<>();
            Words.forEachWord(text, words::add);
            assertThat(words)
                    .isEqualTo(Words.listSegmentations(text).stream()
                            .flatMap(List::stream)
                            .toList());
        }
    }
}
