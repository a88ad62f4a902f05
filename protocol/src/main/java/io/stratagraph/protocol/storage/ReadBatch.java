package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import java.util.List;

/**
 * Reads of one partition, by unrelated transactions, that share a request. Its cost is then paid once for all of them.
 *
 * <p>Each read is its timestamp, its <b>template</b> and its keys. The template is the encoded {@link ReadOperation}
 * without keys: a front server encodes it once for all partitions, and a {@link ReadBatchDecoder} recognizes one that
 * recurs.
 *
 * @param epoch the recovery epoch of all the reads' snapshots
 */
public record ReadBatch(int partition, long epoch, byte[] reads) {
    static final Codec<ReadOperation> OPERATION_CODEC = Codecs.forType(ReadOperation.class);

    /** Returns a batch that holds only {@code operation}, which is not a scan. */
    public static byte[] encodeRead(ReadOperation operation, long readTimestamp) {
        ByteWriter writer = new ByteWriter();
        List<?> keys = operation.getKeys();
        writeRead(writer, readTimestamp, encodeTemplate(operation.withKeys(List.of())), keys.size());
        keys.forEach(key -> writeKey(writer, key));
        return writer.toByteArray();
    }

    /** Returns the template of {@code operation}, which has no keys. */
    public static byte[] encodeTemplate(ReadOperation operation) {
        return OPERATION_CODEC.toBytes(operation);
    }

    /** Starts a read in {@code writer}. {@code keyCount} calls of {@link #writeKey} must follow. */
    public static void writeRead(ByteWriter writer, long readTimestamp, byte[] template, int keyCount) {
        writer.writeLong(readTimestamp);
        writer.writeBytes(template);
        writer.writeVarInt(keyCount);
    }

    /** Writes an {@link ElementId} or a {@link ClaimKey}. */
    public static void writeKey(ByteWriter writer, Object key) {
        if (key instanceof ElementId id) {
            id.writeTo(writer);
        } else {
            ClaimKey.CODEC.encode(writer, (ClaimKey) key);
        }
    }
}
