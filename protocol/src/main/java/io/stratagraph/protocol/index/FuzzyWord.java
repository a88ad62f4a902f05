package io.stratagraph.protocol.index;

import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;

/** The words within {@code maxEditCount} insertions, deletions, substitutions or transpositions of {@code word}. */
public record FuzzyWord(String word, int maxEditCount) {
    public static final int MAX_EDIT_COUNT = LevenshteinAutomata.MAXIMUM_SUPPORTED_DISTANCE;

    /** Returns a deterministic automaton over code points that accepts exactly these words. */
    public Automaton createAutomaton() {
        return new LevenshteinAutomata(word, true).toAutomaton(maxEditCount);
    }
}
