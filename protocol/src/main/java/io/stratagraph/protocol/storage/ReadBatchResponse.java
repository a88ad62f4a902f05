package io.stratagraph.protocol.storage;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.ArrayList;
import java.util.List;

/** The encoded {@link ReadResult}s of a {@link ReadBatch}: one per read, in order, or a single {@code NotLeader}. */
public record ReadBatchResponse(byte[] results) {
    private static final Codec<ReadResult> RESULT_CODEC = Codecs.forType(ReadResult.class);

    /** {@link ReadResult.Answers} is the first subtype. */
    private static final int ANSWERS_TAG = 0;

    public static ReadBatchResponse encodeResults(List<ReadResult> results) {
        ByteWriter writer = new ByteWriter();
        results.forEach(result -> writeResult(writer, result));
        return new ReadBatchResponse(writer.toByteArray());
    }

    public static void writeResult(ByteWriter writer, ReadResult result) {
        RESULT_CODEC.encode(writer, result);
    }

    /** Starts a {@link ReadResult.Answers}, whose bytes the caller appends. Returns the argument of {@link #endAnswers}. */
    public static int beginAnswers(ByteWriter writer) {
        writer.writeByte(ANSWERS_TAG);
        writer.writeInt(0);
        return writer.getSize();
    }

    public static void endAnswers(ByteWriter writer, int answersOffset) {
        writer.setInt(answersOffset - Integer.BYTES, writer.getSize() - answersOffset);
    }

    /** Returns the results, whose answers share this response's array. */
    public List<ReadResult> decodeResults() {
        List<ReadResult> decoded = new ArrayList<>();
        for (ByteReader reader = new ByteReader(results); reader.hasRemaining(); ) {
            if (results[reader.getPosition()] == ANSWERS_TAG) {
                reader.skip(1);
                int length = reader.readInt();
                decoded.add(new ReadResult.Answers(results, reader.skip(length), length));
            } else {
                decoded.add(RESULT_CODEC.decode(reader));
            }
        }
        return decoded;
    }
}
