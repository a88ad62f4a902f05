package io.stratagraph.model;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Guards the conversion of a client's string to and from UTF-8. */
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

    /** Decodes {@code length} bytes at {@code offset}, or throws {@code INVALID_REQUEST} if they are not UTF-8. */
    public static String decodeUtf8(byte[] bytes, int offset, int length) {
        return requireExactDecoding(new String(bytes, offset, length, StandardCharsets.UTF_8), bytes, offset, length);
    }

    /**
     * Returns {@code text}, which Java has decoded from {@code length} bytes at {@code offset}, or throws {@code INVALID_REQUEST} if those
     * are not UTF-8. Java replaces each malformed sequence with U+FFFD, which makes different values equal.
     */
    public static String requireExactDecoding(String text, byte[] bytes, int offset, int length) {
        if (text.indexOf('\uFFFD') >= 0) {
            ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
            try {
                StandardCharsets.UTF_8.newDecoder().decode(input);
            } catch (CharacterCodingException e) {
                throw StratagraphException.invalidRequest(
                        "A string is not valid UTF-8 at byteIndex=%d; convert its encoding, or send it as a binary value"
                                .formatted(input.position() - offset));
            }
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
