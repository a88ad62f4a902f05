package io.stratagraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.VertexAnswers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Decodes the answers of keyed reads for tests. */
public final class AnswerDecoder {
    private AnswerDecoder() {}

    /** Returns the matching vertices of a read of {@code ids} whose query returns records. */
    public static List<VertexRecord> decodeVertices(ReadResult result, List<ElementId> ids) {
        ByteReader reader = openAnswers(result);
        List<VertexRecord> records = ids.stream()
                .map(id -> VertexAnswers.readRecord(reader, id))
                .filter(Objects::nonNull)
                .toList();
        assertThat(reader.hasRemaining()).isFalse();
        return records;
    }

    /** Returns all answers of {@code result}, each of which has the format of {@code codec}. */
    public static <T> List<T> decodeAnswers(ReadResult result, Codec<T> codec) {
        List<T> answers = new ArrayList<>();
        for (ByteReader reader = openAnswers(result); reader.hasRemaining(); ) {
            answers.add(codec.decode(reader));
        }
        return answers;
    }

    private static ByteReader openAnswers(ReadResult result) {
        assertThat(result).isInstanceOf(ReadResult.Answers.class);
        return ((ReadResult.Answers) result).newReader();
    }
}
