package io.stratagraph.storage.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamLogTest {
    private static final Mutation FIRST_DROP = new Mutation.DropVertex(ElementId.of(1));
    private static final Mutation SECOND_DROP = new Mutation.DropVertex(ElementId.of(2));

    private final StreamLog log = new StreamLog(new ChangeEvents(_ -> new byte[] {1}));
    private final InterestSet interest = new InterestSet();

    @Test
    void selectsEventsAcrossSegments() {
        log.appendReleased(1, 10, List.of(FIRST_DROP));
        long secondStart = log.getEndPosition();
        log.appendReleased(2, 20, List.of(FIRST_DROP));
        log.rotateSegments();
        long thirdStart = log.getEndPosition();
        log.appendReleased(3, 30, List.of(FIRST_DROP));

        assertThat(listEvents(secondStart)).containsExactly("released 2", "released 3");
        assertThat(listEvents(thirdStart)).containsExactly("released 3");
    }

    @Test
    void selectsOnlyTheChangesOfInterestAndTheirReleases() {
        ByteWriter words = new ByteWriter();
        InterestSet.writeWord(words, 0, InterestSet.computeBits(ChangeEvents.computeKey(FIRST_DROP)));
        interest.applyUpdate(new StreamMethods.InterestUpdate(0, words.toByteArray(), List.of()), 8);

        log.appendLocked(1, 10, List.of(SECOND_DROP, FIRST_DROP), 0, _ -> false);
        log.appendLocked(2, 10, List.of(SECOND_DROP), 0, _ -> false);
        log.appendLocked(3, 10, List.of(SECOND_DROP), 0, _ -> true);
        log.appendReleased(2, 10, List.of(SECOND_DROP));
        log.appendReleased(1, 10, List.of(SECOND_DROP, FIRST_DROP));

        assertThat(listEvents(0)).containsExactly("locked 1", "vertex 1", "locked 3", "vertex 2", "released 1");
    }

    @Test
    void restartsAStalledReaderInsteadOfGrowing() {
        assertThat(log.holdsPosition(0)).isTrue();
        while (log.getEndPosition() <= 2L * StreamLog.SEGMENT_BYTES + 128) {
            log.appendReleased(1, 10, List.of(FIRST_DROP));
        }

        assertThat(log.holdsPosition(0)).isFalse();
        assertThat(log.holdsPosition(log.getEndPosition())).isTrue();
    }

    @Test
    void restartsEvenACurrentReaderAfterAnOmittedTransaction() {
        long end = log.getEndPosition();
        log.appendLocked(1, 10, Collections.nCopies(StreamLog.MAX_MUTATION_COUNT + 1, FIRST_DROP), 0, _ -> false);

        assertThat(log.holdsPosition(end)).isFalse();
    }

    private List<String> listEvents(long position) {
        ByteWriter output = new ByteWriter();
        log.selectEvents(position, interest, new ChangeEvents.Writer(output, position, 0));
        List<String> events = new ArrayList<>();
        for (ByteReader reader = new ByteReader(output.toByteArray()); reader.hasRemaining(); ) {
            boolean isLock = reader.readByte() == ChangeEvents.LOCKED;
            reader.readVarLong();
            events.add((isLock ? "locked " : "released ") + reader.readLong());
            reader.readSignedVarLong();
            while (isLock && reader.readByte() != 0) {
                events.add("vertex " + ElementId.readFrom(reader));
                reader.skip(reader.readVarInt());
            }
        }
        return events;
    }
}
