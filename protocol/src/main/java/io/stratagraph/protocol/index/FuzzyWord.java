package io.stratagraph.protocol.index;

/** The words within {@code maxEditCount} insertions, deletions, substitutions or transpositions of {@code word}. */
public record FuzzyWord(String word, int maxEditCount) {
    public static final int MAX_EDIT_COUNT = 2;
}
