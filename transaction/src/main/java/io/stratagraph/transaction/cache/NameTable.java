package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.typed.Codecs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Shortens the labels and property keys of cached values to tokens. Only the cache's loop adds names; all lanes read them. A token is
 * never reassigned, so a full table is replaced together with all entries.
 */
final class NameTable {
    /** The token of no name. */
    static final int NO_TOKEN = 0;

    private static final int MAX_TOKEN = 0xFFFF;
    private static final int MAX_BYTES = 4 << 20;

    /** {@code encoding} is that of a string in a read's result. */
    private record Name(String text, byte[] encoding) {}

    private final Map<String, Integer> tokens = new ConcurrentHashMap<>();
    private volatile Name[] names = new Name[16];
    private int byteCount;

    /** Returns the token of {@code name}, or {@link #NO_TOKEN}. Thread-safe. */
    int findToken(String name) {
        return tokens.getOrDefault(name, NO_TOKEN);
    }

    int[] findTokens(List<String> nameList) {
        int[] result = new int[nameList.size()];
        for (int index = 0; index < result.length; index++) {
            result[index] = findToken(nameList.get(index));
        }
        return result;
    }

    /** Thread-safe. */
    String getName(int token) {
        return names[token].text;
    }

    /** Thread-safe. */
    byte[] getEncoding(int token) {
        return names[token].encoding;
    }

    /** Returns the token of {@code name}. The caller must discard what it has encoded if the table {@link #isFull} afterwards. */
    int intern(String name) {
        int token = findToken(name);
        if (token != NO_TOKEN || isFull()) {
            return token;
        }
        token = tokens.size() + 1;
        Name[] extended = token < names.length ? names : Arrays.copyOf(names, 2 * token);
        extended[token] = new Name(name.intern(), Codecs.STRING.toBytes(name));
        byteCount += extended[token].encoding.length;
        names = extended;
        tokens.put(name, token);
        return token;
    }

    boolean isFull() {
        return tokens.size() >= MAX_TOKEN || byteCount >= MAX_BYTES;
    }

    static boolean containsToken(int[] tokens, int token) {
        for (int candidate : tokens) {
            if (candidate == token) {
                return true;
            }
        }
        return false;
    }
}
