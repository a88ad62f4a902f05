package io.stratagraph.protocol.index;

import io.stratagraph.model.codec.KeyPrefixes;
import java.util.Arrays;

/** The byte strings with {@code from <= bytes < to} in unsigned order. */
public record KeyRange(byte[] from, byte[] to) {

    /** Returns the range of all that begin with {@code prefix}: for a whole key, the postings of that key. */
    public static KeyRange ofPrefix(byte[] prefix) {
        return new KeyRange(prefix, KeyPrefixes.getPrefixEnd(prefix));
    }

    public boolean isEmpty() {
        return Arrays.compareUnsigned(from, to) >= 0;
    }

    public boolean contains(byte[] bytes) {
        return Arrays.compareUnsigned(from, bytes) <= 0 && Arrays.compareUnsigned(bytes, to) < 0;
    }

    /** Returns the common part, which may be empty. */
    public KeyRange intersect(KeyRange other) {
        return new KeyRange(
                Arrays.compareUnsigned(from, other.from) >= 0 ? from : other.from,
                Arrays.compareUnsigned(to, other.to) <= 0 ? to : other.to);
    }
}
