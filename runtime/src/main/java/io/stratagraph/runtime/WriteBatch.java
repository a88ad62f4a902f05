package io.stratagraph.runtime;

import java.util.ArrayList;
import java.util.List;

/** Changes that {@link KeyValueStore#write} applies atomically and in order. Arrays are kept and must not change. */
public final class WriteBatch {
    /** One change of a batch. */
    public sealed interface Operation {}

    /** Sets the value of a key. */
    public record Put(byte[] key, byte[] value) implements Operation {}

    /** Removes a key. */
    public record Delete(byte[] key) implements Operation {}

    /** Removes every key with {@code fromKey <= key < toKey}. */
    public record DeleteRange(byte[] fromKey, byte[] toKey) implements Operation {}

    private final List<Operation> operations = new ArrayList<>();
    private long byteCount;

    public WriteBatch put(byte[] key, byte[] value) {
        return add(new Put(key, value), key.length + value.length);
    }

    public WriteBatch delete(byte[] key) {
        return add(new Delete(key), key.length);
    }

    /** Range deletions slow down reads until they are compacted: use them for large, rare ranges. */
    public WriteBatch deleteRange(byte[] fromKey, byte[] toKey) {
        return add(new DeleteRange(fromKey, toKey), fromKey.length + toKey.length);
    }

    public List<Operation> getOperations() {
        return operations;
    }

    /** Returns the total length of the keys and values. */
    public long getByteCount() {
        return byteCount;
    }

    public boolean isEmpty() {
        return operations.isEmpty();
    }

    public void clear() {
        operations.clear();
        byteCount = 0;
    }

    private WriteBatch add(Operation operation, int length) {
        operations.add(operation);
        byteCount += length;
        return this;
    }
}
