package io.stratagraph.runtime;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Changes that {@link KeyValueStore#write} applies atomically and in order. Keys and values are copied when added.
 *
 * <p>The changes are kept in RocksDB's batch format, so that a batch of any size crosses JNI once: a 12-byte header
 * that ends with the little-endian change count, then for each change a type byte and its length-prefixed operands.
 */
public final class WriteBatch {
    /** One change of a batch. */
    public sealed interface Operation {}

    /** Sets the value of a key. */
    public record Put(byte[] key, byte[] value) implements Operation {}

    /** Removes a key. */
    public record Delete(byte[] key) implements Operation {}

    /** Removes every key with {@code fromKey <= key < toKey}. */
    public record DeleteRange(byte[] fromKey, byte[] toKey) implements Operation {}

    private static final int COUNT_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final int TYPE_DELETE = 0x0;
    private static final int TYPE_PUT = 0x1;
    private static final int TYPE_DELETE_RANGE = 0xF;

    private final ByteWriter writer = new ByteWriter(256);
    private int operationCount;

    public WriteBatch() {
        writer.writeRaw(new byte[HEADER_BYTES]);
    }

    public WriteBatch put(byte[] key, byte[] value) {
        return put(key, 0, key.length, value, 0, value.length);
    }

    public WriteBatch put(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        beginOperation(TYPE_PUT, key, keyOffset, keyLength);
        writer.writeVarInt(valueLength);
        writer.writeRaw(value, valueOffset, valueLength);
        return this;
    }

    public WriteBatch delete(byte[] key) {
        return delete(key, 0, key.length);
    }

    public WriteBatch delete(byte[] key, int offset, int length) {
        beginOperation(TYPE_DELETE, key, offset, length);
        return this;
    }

    /** Range deletions slow down reads until they are compacted: use them for large, rare ranges. */
    public WriteBatch deleteRange(byte[] fromKey, byte[] toKey) {
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
            beginOperation(TYPE_DELETE_RANGE, fromKey, 0, fromKey.length);
            writer.writeBytes(toKey);
        }
        return this;
    }

    /** Decodes the changes. */
    public List<Operation> getOperations() {
        List<Operation> operations = new ArrayList<>(operationCount);
        ByteReader reader = new ByteReader(writer.getBuffer(), HEADER_BYTES, writer.getSize() - HEADER_BYTES);
        while (reader.hasRemaining()) {
            operations.add(
                    switch (reader.readByte()) {
                        case TYPE_PUT -> new Put(reader.readBytes(), reader.readBytes());
                        case TYPE_DELETE -> new Delete(reader.readBytes());
                        default -> new DeleteRange(reader.readBytes(), reader.readBytes());
                    });
        }
        return operations;
    }

    /** Returns the batch in RocksDB's format. */
    public byte[] toByteArray() {
        writer.setInt(COUNT_OFFSET, Integer.reverseBytes(operationCount));
        return writer.toByteArray();
    }

    /** Returns the encoded size of the changes. */
    public long getByteCount() {
        return writer.getSize() - (long) HEADER_BYTES;
    }

    public boolean isEmpty() {
        return operationCount == 0;
    }

    public void clear() {
        writer.truncate(HEADER_BYTES);
        operationCount = 0;
    }

    private void beginOperation(int type, byte[] key, int offset, int length) {
        operationCount++;
        writer.writeByte(type);
        writer.writeVarInt(length);
        writer.writeRaw(key, offset, length);
    }
}
