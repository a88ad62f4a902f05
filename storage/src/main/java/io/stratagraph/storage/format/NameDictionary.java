package io.stratagraph.storage.format;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the labels and property keys of one replica to tokens. A name is encoded as its token, from 1, or as 0 and
 * the string. Tokens never leave the replica except with its whole state.
 *
 * <p>Invariant: the encoding of a name never changes once it is stored, because tokens are never reassigned and a full
 * dictionary stays full.
 */
public final class NameDictionary {
    private static final int MAX_TOKEN_COUNT = 4096;
    private static final int MAX_NAME_LENGTH = 256;

    /** Shorter names expand a page by a small factor only. */
    private static final int MIN_LONG_NAME_BYTES = 32;

    private final List<String> names;

    /** Each name as {@link ByteWriter#writeString} writes it. */
    private final List<byte[]> wireNames = new ArrayList<>();

    private final Map<String, byte[]> encodings = new HashMap<>();
    private final ObjIntConsumer<String> onNewToken;
    private @Nullable NameDictionary readOnlyCopy;
    private boolean hasLongName;

    /** {@code names} are the stored names in token order; {@code onNewToken} stores another. */
    public NameDictionary(List<String> names, ObjIntConsumer<String> onNewToken) {
        this.names = new ArrayList<>();
        this.onNewToken = onNewToken;
        names.forEach(this::addName);
    }

    /** Returns the encoding of {@code name} for a write, and assigns a token if there is room. */
    public byte[] intern(String name) {
        byte[] encoding = encodings.get(name);
        if (encoding == null && !mayBeStored(name)) {
            addName(name);
            onNewToken.accept(name, names.size());
        }
        return encoding != null ? encoding : encode(name);
    }

    /** Returns false if no stored key or value can contain {@code name}. */
    public boolean mayBeStored(String name) {
        return encodings.containsKey(name) || names.size() == MAX_TOKEN_COUNT || name.length() > MAX_NAME_LENGTH;
    }

    /** Returns the names that have a token, in the order of their tokens. */
    public List<String> listNames() {
        return List.copyOf(names);
    }

    public byte[][] encodeAll(List<String> nameList) {
        byte[][] result = new byte[nameList.size()][];
        for (int index = 0; index < result.length; index++) {
            result[index] = encode(nameList.get(index));
        }
        return result;
    }

    /** Returns the encoding of {@code name} for comparison with stored bytes. The caller must not modify it. */
    public byte[] encode(String name) {
        byte[] encoding = encodings.get(name);
        if (encoding != null) {
            return encoding;
        }
        ByteWriter writer = new ByteWriter();
        writer.writeVarInt(0);
        writer.writeString(name);
        return writer.toByteArray();
    }

    public String read(ByteReader reader) {
        int token = reader.readVarInt();
        return token == 0 ? reader.readString() : names.get(token - 1);
    }

    /** Copies the name at the position of {@code reader} to {@code output} as a string. */
    void copyName(ByteReader reader, ByteWriter output) {
        int token = reader.readVarInt();
        if (token == 0) {
            output.writeBytes(reader.readBytes());
        } else {
            output.writeRaw(wireNames.get(token - 1));
        }
    }

    /** Returns whether some token stands for so many bytes that the size of a page must count the names. */
    boolean hasLongName() {
        return hasLongName;
    }

    /** Advances {@code reader} past a name, and returns how many bytes decoding it adds. */
    int measureExpansion(ByteReader reader) {
        int token = reader.readVarInt();
        if (token == 0) {
            reader.skip(reader.readVarInt());
        }
        return token == 0 ? 0 : wireNames.get(token - 1).length;
    }

    /** Returns the number of tokens, which changes whenever an encoding does. */
    public int getSize() {
        return names.size();
    }

    /** Returns a copy with the current tokens, which other threads may share. */
    public NameDictionary getReadOnlyCopy() {
        if (readOnlyCopy == null || readOnlyCopy.getSize() != getSize()) {
            readOnlyCopy = new NameDictionary(names, (name, token) -> {
                throw new IllegalStateException("Cannot assign token=" + token + " in a read-only dictionary");
            });
        }
        return readOnlyCopy;
    }

    public static void skip(ByteReader reader) {
        if (reader.readVarInt() == 0) {
            reader.skip(reader.readVarInt());
        }
    }

    /** Returns true if the name at {@code offset} is {@code encoding}. Encodings are prefix-free. */
    public static boolean isNameAt(byte[] array, int offset, byte[] encoding) {
        // Most tokens are one byte, and setting up a loop costs several times that comparison.
        return array[offset] == encoding[0]
                && (encoding.length == 1
                        || Arrays.equals(
                                array,
                                offset,
                                Math.min(array.length, offset + encoding.length),
                                encoding,
                                0,
                                encoding.length));
    }

    /** Returns true if {@code encodings} is empty, which stands for any name, or holds the name at {@code offset}. */
    public static boolean isAcceptedAt(byte[] array, int offset, byte[][] encodings) {
        for (byte[] encoding : encodings) {
            if (isNameAt(array, offset, encoding)) {
                return true;
            }
        }
        return encodings.length == 0;
    }

    private void addName(String name) {
        names.add(name);
        wireNames.add(Codecs.STRING.toBytes(name));
        hasLongName |= wireNames.getLast().length >= MIN_LONG_NAME_BYTES;
        ByteWriter writer = new ByteWriter(16);
        writer.writeVarInt(names.size());
        encodings.put(name, writer.toByteArray());
    }
}
