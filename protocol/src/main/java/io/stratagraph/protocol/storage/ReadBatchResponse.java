package io.stratagraph.protocol.storage;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Results of reads. Those of a {@link ReadBatch} that had to wait follow in further responses to the same call.
 *
 * @param redirect null if the replica leads the partition
 * @param queueDelayMicros how long the replica's oldest queued short read has waited
 * @param results pairs of a read's index in the batch and its {@link ReadResult}
 */
public record ReadBatchResponse(@Nullable Redirect redirect, int queueDelayMicros, byte[] results) {
    /** The index of a result that applies to every read of the batch. */
    public static final int ALL_READS = -1;

    private static final Codec<ReadResult> RESULT_CODEC = Codecs.forType(ReadResult.class);

    /** The positions of the subtypes in the {@code permits} clause of {@link ReadResult}. */
    private static final byte KEY_RESULTS_TAG = 0;

    private static final byte MATCHES_TAG = 5;

    /** Returns the only response of a replica that serves none of the reads; {@code refusal} has the index {@link #ALL_READS}. */
    public static ReadBatchResponse refuseAll(ReadResult refusal, @Nullable String leaderHint) {
        ByteWriter writer = new ByteWriter();
        writeResult(writer, ALL_READS, refusal);
        return new ReadBatchResponse(new Redirect(leaderHint), 0, writer.toByteArray());
    }

    public static int toDelayMicros(long delayNanos) {
        return Math.clamp(TimeUnit.NANOSECONDS.toMicros(delayNanos), 0, Integer.MAX_VALUE);
    }

    public static void writeResult(ByteWriter writer, int readIndex, ReadResult result) {
        writer.writeVarInt(readIndex);
        RESULT_CODEC.encode(writer, result);
    }

    /** Starts a {@link ReadResult.KeyResults}, whose bytes the caller appends. Returns the offset for {@link #endKeyResults}. */
    public static int beginKeyResults(ByteWriter writer, int readIndex) {
        writer.writeVarInt(readIndex);
        writer.writeByte(KEY_RESULTS_TAG);
        writer.writeInt(0);
        return writer.getSize();
    }

    /** Ends the result at {@code contentOffset}. That of a filter is converted in place to {@link ReadResult.Matches}. */
    public static void endKeyResults(ByteWriter writer, int contentOffset, boolean isFilter) {
        int length = writer.getSize() - contentOffset;
        writer.setInt(contentOffset - Integer.BYTES, length);
        if (!isFilter) {
            return;
        }
        byte[] buffer = writer.getBuffer();
        buffer[contentOffset - Integer.BYTES - 1] = MATCHES_TAG;
        for (int index = 0; index < length; index++) {
            int bitIndex = index % Byte.SIZE;
            int target = contentOffset + index / Byte.SIZE;
            buffer[target] = (byte) ((bitIndex == 0 ? 0 : buffer[target]) | buffer[contentOffset + index] << bitIndex);
        }
        writer.truncate(contentOffset + Math.ceilDiv(length, Byte.SIZE));
    }

    /** Passes each result, which shares this response's array, and the index of its read to {@code action}. */
    public void forEachResult(ObjIntConsumer<ReadResult> action) {
        for (ByteReader reader = new ByteReader(results); reader.hasRemaining(); ) {
            int readIndex = reader.readVarInt();
            action.accept(readResult(reader), readIndex);
        }
    }

    private ReadResult readResult(ByteReader reader) {
        byte tag = results[reader.getPosition()];
        if (tag != KEY_RESULTS_TAG && tag != MATCHES_TAG) {
            return RESULT_CODEC.decode(reader);
        }
        reader.skip(1);
        int size = reader.readInt();
        return tag == KEY_RESULTS_TAG
                ? new ReadResult.KeyResults(results, reader.skip(size), size)
                : new ReadResult.Matches(results, reader.skip(Math.ceilDiv(size, Byte.SIZE)), size);
    }
}
