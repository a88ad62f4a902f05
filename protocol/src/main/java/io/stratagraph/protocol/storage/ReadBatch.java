package io.stratagraph.protocol.storage;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.List;

/**
 * Reads of one partition, by unrelated transactions, that share a request. Its cost is then paid once for all of them.
 *
 * <pre>
 * reads     = {timestamp template keyCount {key}}
 * timestamp = 0 long | distance
 * template  = 0 length bytes | distance
 * </pre>
 *
 * A <b>template</b> is an encoded {@link ReadOperation} without keys. A distance stands for the value of the read that many
 * positions earlier, so each timestamp and template appears once.
 *
 * @param epoch the recovery epoch of all the reads' snapshots
 */
public record ReadBatch(int partition, long epoch, byte[] reads) {
    static final Codec<ReadOperation> OPERATION_CODEC = Codecs.forType(ReadOperation.class);

    /** The distance that precedes a value. */
    static final int LITERAL = 0;

    /** Returns a batch that holds only {@code operation}, which is not a scan. */
    public static byte[] encodeRead(ReadOperation operation, long readTimestamp) {
        ReadBatchEncoder encoder = new ReadBatchEncoder();
        List<?> keys = operation.getKeys();
        encoder.writeRead(readTimestamp, encodeTemplate(operation.withKeys(List.of())), keys.size());
        keys.forEach(encoder::writeKey);
        return encoder.takeReads();
    }

    /** Returns the template of {@code operation}, which has no keys. */
    public static byte[] encodeTemplate(ReadOperation operation) {
        return OPERATION_CODEC.toBytes(operation);
    }
}
