package io.stratagraph.model.codec;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decodes short strings that recur, such as step names, labels and property keys, without allocating. A cached string is
 * interned, so its hash is known and it equals a literal by identity. Thread-safe, because entries are immutable.
 */
public final class StringCache {
    private static final int MAX_LENGTH = 2 * Long.BYTES;
    private static final int INDEX_BITS = 11;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** One miss in this many replaces an entry, so that strings that occur once rarely evict those that recur. */
    private static final int MISSES_PER_REPLACEMENT = 64;

    private static final @Nullable Entry[] ENTRIES = new Entry[1 << INDEX_BITS];

    /** {@code tail} is the last 8 bytes or fewer. {@code head} is the first 8 of a longer string, and otherwise 0. */
    private record Entry(long head, long tail, int length, String text) {}

    private StringCache() {}

    /** Returns the string whose UTF-8 form is the {@code length} bytes at {@code offset}. */
    public static String decode(byte[] bytes, int offset, int length) {
        int tailOffset = offset + length - Long.BYTES;
        if (length == 0 || length > MAX_LENGTH || tailOffset < 0) {
            return new String(bytes, offset, length, StandardCharsets.UTF_8);
        }
        long head = length > Long.BYTES ? (long) ByteWriter.LONG.get(bytes, offset) : 0;
        long tail = (long) ByteWriter.LONG.get(bytes, tailOffset) << (Byte.SIZE * Math.max(0, Long.BYTES - length));
        int index = (int)
                ((((head * HASH_MULTIPLIER) ^ Long.reverseBytes(tail)) * HASH_MULTIPLIER) >>> (Long.SIZE - INDEX_BITS));
        Entry entry = ENTRIES[index];
        if (entry != null && entry.tail == tail && entry.head == head && entry.length == length) {
            return entry.text;
        }
        String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
        if (ThreadLocalRandom.current().nextInt(MISSES_PER_REPLACEMENT) == 0) {
            ENTRIES[index] = new Entry(head, tail, length, text.intern());
        }
        return text;
    }
}
