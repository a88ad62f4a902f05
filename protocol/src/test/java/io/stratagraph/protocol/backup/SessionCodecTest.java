package io.stratagraph.protocol.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionCodecTest {
    private static final SchemaSpec SCHEMA = new SchemaSpec(List.of(), List.of(), List.of());
    private static final List<List<String>> HOLDERS = List.of(List.of("a", "b"), List.of("c"));

    record ReleasedSnapshot(long id, long timestamp, List<List<String>> holders) {}

    /** The layout of release 0.3.0. */
    record ReleasedSession(ReleasedSnapshot snapshot, SchemaSpec schema) {}

    @Test
    void keepsTheReleasedLayoutForDenseIds() {
        Session session = new Session(PinnedSnapshot.fromLists(7, 8, List.of(0, 1), HOLDERS), SCHEMA, null, 0);
        byte[] released = Codecs.forType(ReleasedSession.class)
                .toBytes(new ReleasedSession(new ReleasedSnapshot(7, 8, HOLDERS), SCHEMA));

        assertThat(Session.CODEC.toBytes(session)).isEqualTo(released);
        assertThat(Session.CODEC.fromBytes(released)).isEqualTo(session);
    }

    record JobState(String description, Session session) {}

    record ReleasedJobState(String description, ReleasedSession session) {}

    @Test
    void keepsTheReleasedLayoutInsideAnotherRecord() {
        JobState state = new JobState(
                "export", new Session(PinnedSnapshot.fromLists(7, 8, List.of(0, 1), HOLDERS), SCHEMA, null, 0));
        byte[] released = Codecs.forType(ReleasedJobState.class)
                .toBytes(new ReleasedJobState(
                        "export", new ReleasedSession(new ReleasedSnapshot(7, 8, HOLDERS), SCHEMA)));

        assertThat(Codecs.forType(JobState.class).toBytes(state)).isEqualTo(released);
        assertThat(Codecs.forType(JobState.class).fromBytes(released)).isEqualTo(state);
    }

    @Test
    void keepsSparseIdsInTheirOrder() {
        Session session = new Session(PinnedSnapshot.fromLists(7, 8, List.of(900, 4), HOLDERS), SCHEMA, null, 0);

        PinnedSnapshot decoded =
                Session.CODEC.fromBytes(Session.CODEC.toBytes(session)).snapshot();

        assertThat(decoded.listPartitions()).containsExactly(900, 4);
        assertThat(decoded.getHolders(4)).containsExactly("c");
    }

    @Test
    void refusesARepeatedId() {
        byte[] encoded = HexFormat.of().parseHex("0708" + "ffffffff07" + "020505" + "0000");

        assertThatThrownBy(() -> Session.CODEC.fromBytes(encoded)).hasMessageContaining("partition=5 twice");
    }

    @Test
    void releasedDecoderRefusesSparseIds() {
        byte[] encoded = Session.CODEC.toBytes(
                new Session(PinnedSnapshot.fromLists(7, 8, List.of(5, 4), HOLDERS), SCHEMA, null, 0));

        assertThatThrownBy(() -> Codecs.forType(ReleasedSession.class).fromBytes(encoded))
                .isInstanceOf(MalformedDataException.class);
    }
}
