package io.stratagraph.protocol.index;

import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.query.EditDistance;
import io.stratagraph.model.schema.IndexKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/** Tests word keys against a {@link FuzzyWord}, and tells an ascending scan which keys it can skip. */
public final class FuzzyMatcher {
    private static final int NO_STATE = -1;

    /** Building an automaton takes quadratic time, so it covers only this many code points of its spelling. */
    private static final int AUTOMATON_LENGTH = 24;

    /** For this many code points of a word, no edit reaches the end of a shortened spelling. */
    private static final int SKIPPING_LENGTH = AUTOMATON_LENGTH - 2 * FuzzyWord.MAX_EDIT_COUNT;

    private final List<int[]> spellings;
    private final int maxEditCount;

    /** One per spelling, once a scan needs them; deterministic, over code points. */
    private final List<Automaton> automata = new ArrayList<>();

    public FuzzyMatcher(FuzzyWord fuzzyWord) {
        spellings = fuzzyWord.spellings().stream()
                .map(spelling -> spelling.codePoints().toArray())
                .toList();
        maxEditCount = fuzzyWord.maxEditCount();
    }

    public boolean matchesWord(String word) {
        int[] codePoints = word.codePoints().toArray();
        return spellings.stream().anyMatch(spelling -> EditDistance.isWithinEdits(spelling, codePoints, maxEditCount));
    }

    /** Returns whether the word key with which {@code bytes} begin matches. */
    public boolean matches(byte[] bytes) {
        return matchesWord(IndexKeys.decodeString(bytes));
    }

    /**
     * Returns null if the word key of {@code posting} matches, and otherwise a higher byte string such that no posting
     * between the two matches.
     */
    public byte @Nullable [] findSkipTarget(byte[] posting) {
        String word = IndexKeys.decodeString(posting);
        if (matchesWord(word)) {
            return null;
        }
        if (automata.isEmpty()) {
            for (int[] spelling : spellings) {
                String prefix = new String(spelling, 0, Math.min(spelling.length, AUTOMATON_LENGTH));
                automata.add(new LevenshteinAutomata(prefix, true).toAutomaton(maxEditCount));
            }
        }
        byte[] lowestTarget = null;
        for (Automaton automaton : automata) {
            byte[] target = findSkipTarget(automaton, word, posting);

            if (lowestTarget == null || Arrays.compareUnsigned(target, lowestTarget) < 0) {
                lowestTarget = target;
            }
        }
        return lowestTarget;
    }

    private static byte[] findSkipTarget(Automaton automaton, String word, byte[] posting) {
        int state = 0;
        for (int offset = 0, count = 0; offset < word.length() && count < SKIPPING_LENGTH; count++) {
            int codePoint = word.codePointAt(offset);
            int nextState = automaton.step(state, codePoint);
            if (nextState == NO_STATE) {
                return skipPastCharacter(automaton, word, offset, state);
            }
            state = nextState;
            offset += Character.charCount(codePoint);
        }
        return KeyPrefixes.getPrefixEnd(Postings.getKey(posting));
    }

    /** Returns the next prefix that can match, when the character at {@code offset} has no transition. */
    private static byte[] skipPastCharacter(Automaton automaton, String word, int offset, int state) {
        int codePoint = word.codePointAt(offset);
        String prefix = word.substring(0, offset);
        // Keys are in code unit order, which is code point order only below the surrogates.
        if (codePoint >= Character.MIN_SURROGATE) {
            return KeyPrefixes.getPrefixEnd(encodePrefix(prefix + Character.toString(codePoint)));
        }
        Transition transition = new Transition();
        for (int remaining = automaton.initTransition(state, transition); remaining > 0; remaining--) {
            automaton.getNextTransition(transition);
            if (transition.min > codePoint) {
                return encodePrefix(prefix + (char) Math.min(transition.min, Character.MIN_SURROGATE));
            }
        }
        return KeyPrefixes.getPrefixEnd(encodePrefix(prefix));
    }

    private static byte[] encodePrefix(String prefix) {
        return IndexKeys.encodeStringPrefix(IndexKeys.WORD, prefix);
    }
}
