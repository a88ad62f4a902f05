package io.stratagraph.model.codec;

import java.util.Arrays;

/** Prefixes of keys in unsigned byte order. */
public final class KeyPrefixes {
    private KeyPrefixes() {}

    /** Returns the lowest key above all that begin with {@code prefix}, which must have a byte other than 0xFF. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }
}
