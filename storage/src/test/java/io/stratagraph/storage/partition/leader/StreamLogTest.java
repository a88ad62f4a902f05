package io.stratagraph.storage.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class StreamLogTest {
    private static final long STREAM_ID = 7;
    private static final long READER_ID = 1;

    private final StreamLog log = new StreamLog(STREAM_ID, new ChangeEvents(_ -> new byte[] {1}));

    @Test
    void sendsEachEventOnceToAPipelinedReaderAndAgainAfterALoss() {
        log.appendReleased(1, 10);
        long firstEnd = log.getEndPosition();
        assertThat(findStart(0, true)).isZero();
        log.appendReleased(2, 20);

        assertThat(findStart(0, true)).isEqualTo(firstEnd);
        assertThat(findStart(0, false)).isZero();
    }

    @Test
    void copiesEventsAcrossSegments() {
        log.appendReleased(1, 10);
        long secondStart = log.getEndPosition();
        log.appendReleased(2, 20);
        byte[] older = log.copyEvents(secondStart);
        log.rotateSegments();
        long thirdStart = log.getEndPosition();
        log.appendReleased(3, 30);

        byte[] events = log.copyEvents(secondStart);
        assertThat(Arrays.copyOf(events, older.length)).isEqualTo(older);
        assertThat(Arrays.copyOfRange(events, older.length, events.length)).isEqualTo(log.copyEvents(thirdStart));
    }

    @Test
    void restartsAStalledReaderInsteadOfGrowing() {
        assertThat(findStart(0, false)).isZero();
        while (log.getEndPosition() <= 2L * StreamLog.SEGMENT_BYTES + 64) {
            log.appendReleased(1, 10);
        }

        assertThat(findStart(0, false)).isEqualTo(StreamLog.NO_POSITION);
        assertThat(findStart(log.getEndPosition(), false)).isEqualTo(log.getEndPosition());
    }

    @Test
    void restartsEvenACurrentReaderAfterAnOmittedTransaction() {
        long end = log.getEndPosition();
        Mutation drop = new Mutation.DropVertex(ElementId.of(1));
        log.appendLocked(1, 10, Collections.nCopies(StreamLog.MAX_MUTATION_COUNT + 1, drop), 0);

        assertThat(findStart(end, false)).isEqualTo(StreamLog.NO_POSITION);
    }

    private long findStart(long position, boolean isPipelined) {
        return log.findStartPosition(
                READER_ID, new StreamMethods.Cursor(0, SlotRange.ALL, STREAM_ID, position, isPipelined, 0));
    }
}
