package io.stratagraph.model;

/** Guards the conversion of a client's string to UTF-8. */
public final class UnicodeText {
    private UnicodeText() {}

    /**
     * Returns {@code text}, or throws {@code INVALID_REQUEST} if it has an unpaired surrogate. Java would encode that as
     * a question mark, which makes different values equal after their uniqueness was checked.
     */
    public static String requireWellFormed(String text) {
        int index = findUnpairedSurrogate(text);
        if (index >= 0) {
            throw StratagraphException.invalidRequest(
                    "A string has an unpaired UTF-16 surrogate at index=%d; was it cut inside a character?"
                            .formatted(index));
        }
        return text;
    }

    /** Returns the index of the first unpaired surrogate in {@code text}, or -1. */
    public static int findUnpairedSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
                    return index;
                }
                index++;
            }
        }
        return -1;
    }
}
