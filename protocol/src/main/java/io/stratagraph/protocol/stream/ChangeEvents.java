package io.stratagraph.protocol.stream;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import java.util.List;

/**
 * The encoding of a change stream. A reader finds the cache key of each mutation without decoding the mutation.
 *
 * <pre>
 * event    = locked | released
 * locked   = LOCKED | transaction id | minCommitTimestamp | (key length | key | mutation length | mutation)* | 0
 * released = RELEASED | transaction id | commit timestamp, or 0 after an abort
 * key      = ROW | vertex, or OUT_LIST or IN_LIST | vertex | label
 * </pre>
 *
 * A mutation of length 0 was omitted because of its size, and invalidates its key.
 */
public final class ChangeEvents {
    public static final Codec<Mutation> MUTATION_CODEC = Codecs.forType(Mutation.class);

    /** The commit timestamp of an aborted transaction. */
    public static final long ABORTED = 0;

    private static final int MAX_MUTATION_BYTES = 2 << 10;
    private static final int LOCKED = 1;
    private static final int RELEASED = 2;
    private static final int ROW = 0;
    private static final int OUT_LIST = 1;
    private static final int IN_LIST = 2;

    /** Receives events. Offsets refer to {@code events}. */
    public interface Listener {
        /** Called for each mutation of a transaction that has taken its locks, in their order. */
        void onLocked(
                long transactionId,
                long minCommitTimestamp,
                byte[] events,
                int keyOffset,
                int keyLength,
                int mutationOffset,
                int mutationLength);

        default void onReleased(long transactionId, long commitTimestamp) {}
    }

    private ChangeEvents() {}

    public static void writeRowKey(ByteWriter writer, ElementId vertex) {
        writer.writeByte(ROW);
        vertex.writeTo(writer);
    }

    /** Writes the key of a list up to its label, which the caller appends as a string. */
    public static void writeListKeyPrefix(ByteWriter writer, ElementId vertex, Direction direction) {
        writer.writeByte(direction == Direction.OUT ? OUT_LIST : IN_LIST);
        vertex.writeTo(writer);
    }

    public static boolean isRowKey(byte[] key) {
        return key[0] == ROW;
    }

    /** Appends a locked event, with only the keys unless {@code includesMutations}. Overwrites {@code scratch}. */
    public static void writeLocked(
            ByteWriter writer,
            long transactionId,
            long minCommitTimestamp,
            List<Mutation> mutations,
            boolean includesMutations,
            ByteWriter scratch) {
        writer.writeByte(LOCKED);
        writer.writeLong(transactionId);
        writer.writeLong(minCommitTimestamp);
        for (Mutation mutation : mutations) {
            scratch.truncate(0);
            writeKey(scratch, mutation);
            if (scratch.getSize() > 0) {
                writeField(writer, scratch, scratch.getSize());
                scratch.truncate(0);
                if (includesMutations) {
                    MUTATION_CODEC.encode(scratch, mutation);
                }
                writeField(writer, scratch, scratch.getSize() <= MAX_MUTATION_BYTES ? scratch.getSize() : 0);
            }
        }
        writer.writeVarInt(0);
    }

    public static void writeReleased(ByteWriter writer, long transactionId, long commitTimestamp) {
        writer.writeByte(RELEASED);
        writer.writeLong(transactionId);
        writer.writeLong(commitTimestamp);
    }

    /** Passes the events from {@code offset} on to {@code listener}. */
    public static void readEvents(byte[] events, int offset, Listener listener) {
        ByteReader reader = new ByteReader(events, offset, events.length - offset);
        while (reader.hasRemaining()) {
            int tag = reader.readByte();
            long transactionId = reader.readLong();
            long timestamp = reader.readLong();
            if (tag == RELEASED) {
                listener.onReleased(transactionId, timestamp);
                continue;
            }
            if (tag != LOCKED) {
                throw new MalformedDataException("Unknown tag=%d of a change event".formatted(tag));
            }
            for (int keyLength = reader.readVarInt(); keyLength > 0; keyLength = reader.readVarInt()) {
                int keyOffset = reader.skip(keyLength);
                int mutationLength = reader.readVarInt();
                int mutationOffset = reader.skip(mutationLength);
                listener.onLocked(
                        transactionId, timestamp, events, keyOffset, keyLength, mutationOffset, mutationLength);
            }
        }
    }

    /** Writes nothing if {@code mutation} changes no row and no list. */
    private static void writeKey(ByteWriter writer, Mutation mutation) {
        switch (mutation) {
            case Mutation.CreateVertex create ->
                writeRowKey(writer, create.vertex().id());
            case Mutation.DropVertex drop -> writeRowKey(writer, drop.vertex());
            case Mutation.SetProperty write -> writeRowKey(writer, write.vertex());
            case Mutation.AddEdge add ->
                writeListKey(writer, add.half(), add.edge().key());
            case Mutation.RemoveEdge removal ->
                writeListKey(writer, removal.half(), removal.edge().key());
            case Mutation.PutClaim _, Mutation.RemoveClaim _, Mutation.MarkVertex _ -> {}
        }
    }

    private static void writeListKey(ByteWriter writer, Direction half, EdgeKey edge) {
        writeListKeyPrefix(writer, edge.getVertex(half), half);
        writer.writeString(edge.label());
    }

    private static void writeField(ByteWriter writer, ByteWriter field, int length) {
        writer.writeVarInt(length);
        writer.writeRaw(field.getBuffer(), 0, length);
    }
}
