package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The unit of all cached values: {@code field = token | length | content}. Token and length have two bytes each, so a reader skips a
 * field with one load and needs no cursor. A field is named by its array and offset.
 */
final class Fields {
    static final int HEADER_BYTES = 4;
    static final int NOT_FOUND = -1;

    /** A value that exceeds this size may have a wrong length, and must be discarded. */
    static final int MAX_BYTES = 0xFFFF;

    static final byte[] EMPTY = new byte[0];

    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    private Fields() {}

    static int readShort(byte[] array, int offset) {
        return (char) CHAR.get(array, offset);
    }

    static void setShort(byte[] array, int offset, int value) {
        CHAR.set(array, offset, (char) value);
    }

    static void writeShort(ByteWriter writer, int value) {
        writer.writeByte(value >>> Byte.SIZE);
        writer.writeByte(value);
    }

    static int getToken(byte[] array, int field) {
        return readShort(array, field);
    }

    static int getLength(byte[] array, int field) {
        return readShort(array, field + Short.BYTES);
    }

    /** Returns the offset after {@code field}, which is that of the next one. */
    static int getEnd(byte[] array, int field) {
        return field + HEADER_BYTES + getLength(array, field);
    }

    static ByteReader openContent(byte[] array, int field) {
        return new ByteReader(array, field + HEADER_BYTES, getLength(array, field));
    }

    /** Returns the field with {@code token} among those from {@code start} to {@code end}, or {@link #NOT_FOUND}. */
    static int findField(byte[] array, int start, int end, int token) {
        for (int field = start; field < end; field = getEnd(array, field)) {
            if (getToken(array, field) == token) {
                return field;
            }
        }
        return NOT_FOUND;
    }

    /** Starts a field, whose content the caller appends. Returns its offset for {@link #endField}. */
    static int beginField(ByteWriter writer, int token) {
        int field = writer.getSize();
        writer.writeInt(token << Short.SIZE);
        return field;
    }

    static void endField(ByteWriter writer, int field) {
        setShort(writer.getBuffer(), field + Short.BYTES, writer.getSize() - field - HEADER_BYTES);
    }

    static void writeField(ByteWriter writer, int token, byte[] content, int offset, int length) {
        int field = beginField(writer, token);
        writer.writeRaw(content, offset, length);
        endField(writer, field);
    }

    /** Returns a copy of {@code array} that has {@code replacement} in place of the bytes from {@code start} to {@code end}. */
    static byte[] replaceRange(byte[] array, int start, int end, byte[] replacement) {
        byte[] result = new byte[array.length - (end - start) + replacement.length];
        System.arraycopy(array, 0, result, 0, start);
        System.arraycopy(replacement, 0, result, start, replacement.length);
        System.arraycopy(array, end, result, start + replacement.length, array.length - end);
        return result;
    }
}
