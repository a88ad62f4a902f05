package io.stratagraph.storage.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamReadersTest {
    private static final long READER_ID = 1;
    private static final long KEY = InterestSet.computeRowKey(7);

    private final StreamReaders readers = new StreamReaders(new Random(1));
    private final StreamReaders.Reader reader = sync(READER_ID, 1, StreamMethods.NO_STREAM, null);

    @Test
    void sendsEachEventOnceToAPipelinedReaderAndAgainAfterALoss() {
        assertThat(reader.advancePosition(createCursor(reader.streamId, true, null), 10))
                .isZero();

        assertThat(reader.advancePosition(createCursor(reader.streamId, true, null), 20))
                .isEqualTo(10);
        assertThat(reader.advancePosition(createCursor(reader.streamId, false, null), 20))
                .isZero();
    }

    @Test
    void ignoresAnUpdateThatALaterOneHasOvertaken() {
        sync(READER_ID, 3, reader.streamId, createUpdate(0, InterestSet.computeBits(KEY)));
        sync(READER_ID, 2, reader.streamId, createUpdate(0, 0));
        assertThat(reader.interest.mayContain(KEY)).isTrue();

        sync(READER_ID, 4, reader.streamId, createUpdate(0, 0));
        assertThat(reader.interest.mayContain(KEY)).isFalse();
    }

    @Test
    void resetsTheInterestOfAResumingReaderUnlessALaterRequestHasUpdatedIt() {
        sync(READER_ID, 3, reader.streamId, createUpdate(0, 0));

        assertThat(readers.tryResetInterest(
                        reader, new StreamMethods.SyncRequest(READER_ID, 2, 0, 0, List.of()), List.of()))
                .isFalse();
        assertThat(readers.tryResetInterest(
                        reader, new StreamMethods.SyncRequest(READER_ID, 5, 0, 0, List.of()), List.of()))
                .isTrue();
        sync(READER_ID, 4, reader.streamId, createUpdate(0, 0));

        assertThat(reader.interest.mayContain(KEY)).isTrue();
    }

    @Test
    void givesAForgottenReaderANewStreamWithoutItsOldUpdates() {
        readers.removeReadersSilentSince(1);
        assertThat(readers.isEmpty()).isTrue();

        StreamReaders.Reader returned = sync(READER_ID, 2, reader.streamId, createUpdate(0, 0));

        assertThat(returned.streamId).isNotEqualTo(reader.streamId);
        assertThat(returned.interest.mayContain(KEY)).isTrue();
    }

    @Test
    void boundsTheMemoryOfAllSetsAndKeepsTheirKeys() {
        StreamMethods.InterestUpdate update = createUpdate(InterestSet.MAX_INDEX_BITS, InterestSet.computeBits(KEY));
        List<InterestSet> sets = LongStream.range(2, 10)
                .mapToObj(id -> sync(id, 2, sync(id, 1, StreamMethods.NO_STREAM, null).streamId, update).interest)
                .toList();

        assertThat(sets).allMatch(set -> set.mayContain(KEY));
        assertThat(sets.stream().mapToLong(InterestSet::getByteCount).sum())
                .isLessThanOrEqualTo(StreamReaders.MAX_INTEREST_BYTES + (long) sets.size() * Long.BYTES);
    }

    @Test
    void recognizesTheValuesThatPassTheTestOfACurrentReader() {
        List<PropertyFilter> tests = List.of(PropertyFilter.of("risk", Operator.GTE, 5L));
        sync(READER_ID, 2, reader.streamId, new StreamMethods.InterestUpdate(0, new byte[0], tests));

        assertThat(readers.passesTest(setValue("risk", 5L))).isTrue();
        assertThat(readers.passesTest(setValue("risk", 4L))).isFalse();
        assertThat(readers.passesTest(setValue("other", 5L))).isFalse();
        readers.removeReadersSilentSince(1);
        assertThat(readers.passesTest(setValue("risk", 5L))).isFalse();
    }

    private StreamReaders.Reader sync(
            long readerId, long sequenceNumber, long streamId, StreamMethods.InterestUpdate update) {
        StreamMethods.Cursor cursor = createCursor(streamId, false, update);
        return readers.acceptCursor(
                new StreamMethods.SyncRequest(readerId, sequenceNumber, 0, 0, List.of(cursor)), cursor, 0);
    }

    private static StreamMethods.Cursor createCursor(
            long streamId, boolean isPipelined, StreamMethods.InterestUpdate update) {
        return new StreamMethods.Cursor(0, SlotRange.ALL, streamId, 0, isPipelined, 0, update, null);
    }

    private static StreamMethods.InterestUpdate createUpdate(int indexBits, long firstWord) {
        ByteWriter words = new ByteWriter();
        InterestSet.writeWord(words, 0, firstWord);
        return new StreamMethods.InterestUpdate(indexBits, words.toByteArray(), List.of());
    }

    private static Mutation setValue(String key, Object value) {
        return new Mutation.SetProperty(ElementId.of(1), key, List.of(PropertyValue.of(value)));
    }
}
