package io.stratagraph.protocol.index;

import io.stratagraph.model.query.EditDistance;
import java.util.List;

/** The words within {@code maxEditCount} insertions, deletions, substitutions or transpositions of one of {@code spellings}. */
public record FuzzyWord(List<String> spellings, int maxEditCount) {
    public static final int MAX_EDIT_COUNT = EditDistance.MAX_EDIT_COUNT;

    public FuzzyWord(String word, int maxEditCount) {
        this(List.of(word), maxEditCount);
    }
}
