package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.ClaimKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads of one partition, by unrelated transactions, that share a request. Its cost is then paid once for all of them.
 *
 * <p>Each read is its timestamp, its <b>template</b> and its keys. The template is the encoded {@link ReadOperation}
 * without keys: a front server encodes it once for all partitions, and a {@link Decoder} recognizes one that recurs.
 */
public record ReadBatch(int partition, byte[] reads) {
    /** One result per read, in order, or a single {@link ReadResult.NotLeader}. */
    public record Response(List<ReadResult> results) {}

    private static final Codec<ReadOperation> OPERATION_CODEC = Codecs.forType(ReadOperation.class);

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

    /** Decodes batches, and keeps the short templates that it saw last. Not thread-safe. */
    public static final class Decoder {
        private static final int TEMPLATE_COUNT = 256;
        private static final int MAX_TEMPLATE_BYTES = 256;

        private record Template(byte[] bytes, ReadOperation operation) {}

        private final CRC32C checksum = new CRC32C();
        private final @Nullable Template[] templates = new Template[TEMPLATE_COUNT];

        public List<ReadRequest> decodeReads(ReadBatch batch) {
            List<ReadRequest> reads = new ArrayList<>();
            for (ByteReader reader = new ByteReader(batch.reads); reader.hasRemaining(); ) {
                long readTimestamp = reader.readLong();
                ReadOperation operation = switch (readTemplate(reader)) {
                    case ReadOperation.Vertices read ->
                        new ReadOperation.Vertices(read.query(), ElementId.readList(reader));
                    case ReadOperation.Adjacency read ->
                        new ReadOperation.Adjacency(read.query(), ElementId.readList(reader), read.cursor());
                    case ReadOperation.Claims _ -> new ReadOperation.Claims(reader.readList(ClaimKey.CODEC));
                    case ReadOperation.VertexScan _, ReadOperation.EdgeScan _ ->
                        throw new MalformedDataException("A batch for partition=" + batch.partition + " has a scan");
                };
                reads.add(new ReadRequest(batch.partition, readTimestamp, operation));
            }
            return reads;
        }

        private ReadOperation readTemplate(ByteReader reader) {
            byte[] buffer = reader.getBuffer();
            int length = reader.readVarInt();
            int start = reader.skip(length);
            checksum.reset();
            checksum.update(buffer, start, length);
            int index = (int) checksum.getValue() & (TEMPLATE_COUNT - 1);
            Template known = templates[index];
            if (known != null && Arrays.equals(known.bytes, 0, known.bytes.length, buffer, start, start + length)) {
                return known.operation;
            }
            byte[] bytes = Arrays.copyOfRange(buffer, start, start + length);
            ReadOperation operation = OPERATION_CODEC.fromBytes(bytes);
            if (length <= MAX_TEMPLATE_BYTES) {
                templates[index] = new Template(bytes, operation);
            }
            return operation;
        }
    }
}
