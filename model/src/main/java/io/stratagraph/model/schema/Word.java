package io.stratagraph.model.schema;

import java.util.ArrayList;
import java.util.List;

/**
 * One folded word of a text.
 *
 * @param isRun whether it is a run of Chinese characters or hiragana, which marks no word boundaries and so matches
 *     wherever another run contains it
 */
public record Word(String text, boolean isRun) {

    /** Returns the terms that a value with this word has, of which the first are the most selective. */
    public List<String> listTerms() {
        if (!isRun) {
            return List.of(text);
        }
        int[] codePoints = text.codePoints().toArray();
        List<String> terms = new ArrayList<>();
        for (int length = 2; length > 0; length--) {
            for (int offset = 0; offset + length <= codePoints.length; offset++) {
                terms.add(new String(codePoints, offset, length));
            }
        }
        return terms;
    }

    public int countCodePoints() {
        return text.codePointCount(0, text.length());
    }
}
