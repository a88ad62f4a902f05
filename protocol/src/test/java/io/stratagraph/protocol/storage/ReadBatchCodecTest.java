package io.stratagraph.protocol.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadBatchCodecTest {
    private final Random random = new Random(1);
    private final ReadBatchEncoder encoder = new ReadBatchEncoder();
    private final ReadBatchDecoder<ReadOperation> decoder = new ReadBatchDecoder<>(template -> template);

    @Test
    void decodesRandomBatches() {
        for (int batch = 0; batch < 200; batch++) {
            int distinctCount = random.nextInt(1, 40);
            List<ReadOperation> reads = new ArrayList<>();
            List<Long> timestamps = new ArrayList<>();
            for (int count = random.nextInt(200); count >= 0; count--) {
                List<ElementId> ids = random.longs(random.nextInt(1, 4))
                        .mapToObj(id -> id % 2 == 0 ? ElementId.of(id) : ElementId.of("id" + id))
                        .toList();
                reads.add(createRead(random.nextInt(distinctCount)).withKeys(ids));
                timestamps.add(Long.MAX_VALUE - random.nextInt(distinctCount));
                writeRead(reads.getLast(), timestamps.getLast());
            }

            decoder.decodeReads(encoder.takeReads());

            assertThat(IntStream.range(0, decoder.getReadCount()).mapToObj(decoder::createOperation))
                    .isEqualTo(reads);
            assertThat(IntStream.range(0, decoder.getReadCount()).mapToObj(decoder::getTimestamp))
                    .isEqualTo(timestamps);
        }
    }

    @Test
    void writesRecurringTimestampAndTemplateOnce() {
        ReadOperation read = createRead(1);
        for (int count = 0; count < 101; count++) {
            writeRead(read, 7);
        }

        assertThat(encoder.takeReads()).hasSize(ReadBatch.encodeRead(read, 7).length + 3 * 100);
    }

    @Test
    void rarelyCompilesRecurringTemplatesAmongUniqueOnes() {
        List<ReadOperation> compiled = new ArrayList<>();
        ReadBatchDecoder<Boolean> countingDecoder = new ReadBatchDecoder<>(compiled::add);
        int uniqueCount = 10 * TemplateCache.MAX_ENTRY_COUNT;

        for (int index = 0; index < uniqueCount; index++) {
            writeRead(createRead(index % 40), 1);
            writeRead(createRead(40 + index), 1);
            countingDecoder.decodeReads(encoder.takeReads());
        }

        assertThat(compiled.size() - uniqueCount).isBetween(40, uniqueCount / 20);
    }

    @Test
    void refusesReferenceBeforeTheFirstRead() {
        assertThatThrownBy(() -> decoder.decodeReads(new byte[] {1, 1, 0})).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void packsFilterResultsIntoBits() {
        for (int count = 0; count < 70; count++) {
            List<Boolean> expected =
                    Stream.generate(random::nextBoolean).limit(count).toList();
            ByteWriter writer = new ByteWriter();
            int offset = ReadBatchResponse.beginKeyResults(writer, 3);
            expected.forEach(writer::writeBoolean);
            ReadBatchResponse.endKeyResults(writer, offset, true);
            assertThat(writer.getSize() - offset).isEqualTo(Math.ceilDiv(count, Byte.SIZE));
            ReadBatchResponse.writeResult(writer, 1, new ReadResult.NotLeader("storage1"));

            Map<Integer, ReadResult> results = new HashMap<>();
            new ReadBatchResponse(null, 0, writer.toByteArray())
                    .forEachResult((result, index) -> results.put(index, result));

            ReadResult.Matches matches = (ReadResult.Matches) results.get(3);
            assertThat(IntStream.range(0, matches.count()).mapToObj(matches::isMatch))
                    .isEqualTo(expected);
            assertThat(results).hasSize(2).containsEntry(1, new ReadResult.NotLeader("storage1"));
        }
    }

    private static ReadOperation createRead(int limit) {
        return new ReadOperation.Adjacency(
                AdjacencyQuery.of(Direction.OUT, List.of("paid"), limit, AdjacencyQuery.Output.NEIGHBORS),
                List.of(),
                null);
    }

    private void writeRead(ReadOperation read, long timestamp) {
        encoder.writeRead(
                timestamp,
                ReadBatch.encodeTemplate(read.withKeys(List.of())),
                read.getKeys().size());
        read.getKeys().forEach(encoder::writeKey);
    }
}
