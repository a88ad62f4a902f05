package io.stratagraph.raft.wal;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.raft.core.HardState;
import io.stratagraph.raft.core.LogBase;
import io.stratagraph.raft.core.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records in a frame's payload.
 *
 * <pre>
 * entry    = 1 checksum:i32 length:i32 groupId index LogEntry    the checksum covers what follows the length
 * state    = 2 GroupState
 * manifest = 3 Manifest                                          in the first frame of each segment
 * </pre>
 *
 * <p>An entry has a checksum of its own because it is read again later without its frame.
 */
final class Records {
    private static final int ENTRY = 1;
    private static final int STATE = 2;
    private static final int MANIFEST = 3;
    private static final int ENTRY_HEADER_BYTES = 9;
    private static final Codec<GroupState> STATE_CODEC = Codecs.forType(GroupState.class);
    private static final Codec<GroupStateFormat1> FORMAT_1_STATE_CODEC = Codecs.forType(GroupStateFormat1.class);
    private static final Codec<Manifest> MANIFEST_CODEC = Codecs.forType(Manifest.class);

    /** Replaces a group's hard state, and limits its entries to {@code base.index < index <= lastIndex}. */
    record GroupState(int groupId, HardState hardState, LogBase base, long lastIndex) {}

    /** The earlier segments that are still needed, oldest first. Any other segment file is garbage. */
    record Manifest(List<SealedSegment> segments) {}

    record SealedSegment(long sequence, int length) {}

    /** Receives decoded records. */
    interface Visitor {
        /** The record occupies {@code [offset, offset + length)} of the reader's buffer. */
        default void visitEntry(int groupId, long index, LogEntry entry, int offset, int length) {}

        default void visitState(GroupState state) {}

        default void visitManifest(Manifest manifest) {}
    }

    private Records() {}

    static void writeEntry(ByteWriter writer, int groupId, long index, LogEntry entry) {
        writer.writeByte(ENTRY);
        writer.writeLong(0);
        int start = writer.getSize();
        writer.writeSignedVarLong(groupId);
        writer.writeVarLong(index);
        LogEntry.CODEC.encode(writer, entry);
        int length = writer.getSize() - start;
        writer.setInt(start - 8, Frames.computeChecksum(writer.getBuffer(), start, length));
        writer.setInt(start - 4, length);
    }

    static void writeState(ByteWriter writer, GroupState state) {
        writer.writeByte(STATE);
        STATE_CODEC.encode(writer, state);
    }

    static void writeManifest(ByteWriter writer, Manifest manifest) {
        writer.writeByte(MANIFEST);
        MANIFEST_CODEC.encode(writer, manifest);
    }

    /** Decodes the payload of a verified frame of format {@code version}. */
    static void readAll(ByteReader reader, int version, Visitor visitor) {
        while (reader.hasRemaining()) {
            int offset = reader.getPosition();
            int type = reader.readByte();
            switch (type) {
                case ENTRY -> {
                    reader.skip(ENTRY_HEADER_BYTES - 1);
                    int groupId = (int) reader.readSignedVarLong();
                    long index = reader.readVarLong();
                    LogEntry entry = LogEntry.CODEC.decode(reader);
                    visitor.visitEntry(groupId, index, entry, offset, reader.getPosition() - offset);
                }
                case STATE ->
                    visitor.visitState(
                            version == Frames.FIRST_VERSION
                                    ? FORMAT_1_STATE_CODEC.decode(reader).toGroupState()
                                    : STATE_CODEC.decode(reader));
                case MANIFEST -> visitor.visitManifest(MANIFEST_CODEC.decode(reader));
                default ->
                    throw new MalformedDataException("Unknown record type=%d at offset=%d".formatted(type, offset));
            }
        }
    }

    /** Returns the entry in {@code bytes[offset, offset + length)}, or null if it is damaged or another entry. */
    static @Nullable LogEntry readEntry(byte[] bytes, int offset, int length, int groupId, long index) {
        ByteReader reader = new ByteReader(bytes, offset, length);
        int bodyLength = length - ENTRY_HEADER_BYTES;
        boolean isValid = reader.readByte() == ENTRY
                && reader.readInt() == Frames.computeChecksum(bytes, offset + ENTRY_HEADER_BYTES, bodyLength)
                && reader.readInt() == bodyLength
                && reader.readSignedVarLong() == groupId
                && reader.readVarLong() == index;
        return isValid ? LogEntry.CODEC.decode(reader) : null;
    }
}
