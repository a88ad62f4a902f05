package io.stratagraph.protocol.stream;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a change stream, and its writers. A reader finds the target of each change without decoding the change, and
 * copies ids and values without decoding them.
 *
 * <pre>
 * event    = locked | released
 * locked   = LOCKED | position | transaction id | minCommitTimestamp | (target | vertex | length | change)* | 0
 * released = RELEASED | position | transaction id | commit timestamp, or 0 after an abort
 * target   = ROW, OUT_EDGES or IN_EDGES
 * change   = CREATE_VERTEX | label | (key | length | values)*, or DROP_VERTEX, or SET_PROPERTY | key | values, or
 *            ADD_EDGE or REMOVE_EDGE | label | neighbor | local id | is supplied | (key | value)*
 * </pre>
 *
 * A position or timestamp is the difference to that of the previous event, at first to {@code startPosition} and {@code closedTimestamp}.
 * A label or key is 1 + its index in {@link StreamMethods.Events#names}, or 0 and a string. A change of length 0 was omitted because
 * of its size, and invalidates its target.
 */
public final class ChangeEvents {
    /** The commit timestamp of an aborted transaction. */
    public static final long ABORTED = 0;

    public static final int LOCKED = 1;
    public static final int RELEASED = 2;

    public static final int ROW = 1;
    public static final int OUT_EDGES = 2;
    public static final int IN_EDGES = 3;

    public static final int CREATE_VERTEX = 1;
    public static final int DROP_VERTEX = 2;
    public static final int SET_PROPERTY = 3;
    public static final int ADD_EDGE = 4;
    public static final int REMOVE_EDGE = 5;

    private static final int MAX_CHANGE_BYTES = 2 << 10;

    /** Writes the events of one response. */
    public static final class Writer {
        private final ByteWriter output;
        private long lastPosition;
        private long lastTimestamp;

        public Writer(ByteWriter output, long startPosition, long closedTimestamp) {
            this.output = output;
            this.lastPosition = startPosition;
            this.lastTimestamp = closedTimestamp;
        }

        /** {@code type} is {@link #LOCKED} or {@link #RELEASED}. */
        public void beginEvent(int type, long position, long transactionId, long timestamp) {
            output.writeByte(type);
            output.writeVarLong(position - lastPosition);
            output.writeLong(transactionId);
            output.writeSignedVarLong(timestamp - lastTimestamp);
            lastPosition = position;
            lastTimestamp = timestamp;
        }

        /** Appends what {@link #writeChange} has written to {@code array}. */
        public void addChange(byte[] array, int offset, int length) {
            output.writeRaw(array, offset, length);
        }

        public void endEvent(int type) {
            if (type == LOCKED) {
                output.writeByte(0);
            }
        }
    }

    private final Function<String, byte[]> nameEncoder;
    private final ByteWriter change = new ByteWriter();
    private final ByteWriter values = new ByteWriter();

    public ChangeEvents(Function<String, byte[]> nameEncoder) {
        this.nameEncoder = nameEncoder;
    }

    public static int getTarget(Direction half) {
        return half == Direction.OUT ? OUT_EDGES : IN_EDGES;
    }

    /** Returns a positive number that orders the lists of a vertex as storage does: by the varint of the label's {@code token}. */
    public static int computeRank(int token) {
        return token < 0x80 ? token << Byte.SIZE : (((token & 0x7F) | 0x80) << Byte.SIZE) | (token >>> 7);
    }

    /** Returns the {@link InterestSet} key of the row or list that {@code mutation} changes, or {@link InterestSet#NO_KEY}. */
    public static long computeKey(Mutation mutation) {
        ElementId vertex = findVertex(mutation);
        if (vertex == null) {
            return InterestSet.NO_KEY;
        }
        int tag = InterestSet.computeTag(getTarget(mutation), vertex.getHash());
        return switch (mutation) {
            case Mutation.AddEdge add ->
                InterestSet.computeListKey(tag, add.edge().key().label());
            case Mutation.RemoveEdge removal ->
                InterestSet.computeListKey(tag, removal.edge().key().label());
            default -> InterestSet.computeRowKey(tag);
        };
    }

    /** Appends the target of {@code mutation}, which must have a key, and its change if {@code includesChange}. */
    public void writeChange(ByteWriter writer, Mutation mutation, boolean includesChange) {
        writer.writeByte(getTarget(mutation));
        Objects.requireNonNull(findVertex(mutation)).writeTo(writer);
        change.truncate(0);
        if (includesChange) {
            encodeChange(mutation);
        }
        writeField(writer, change, change.getSize() <= MAX_CHANGE_BYTES ? change.getSize() : 0);
    }

    private static int getTarget(Mutation mutation) {
        return switch (mutation) {
            case Mutation.AddEdge add -> getTarget(add.half());
            case Mutation.RemoveEdge removal -> getTarget(removal.half());
            default -> ROW;
        };
    }

    /** Returns null if {@code mutation} changes no row and no list. */
    public static @Nullable ElementId findVertex(Mutation mutation) {
        return switch (mutation) {
            case Mutation.AddEdge add -> add.edge().key().getVertex(add.half());
            case Mutation.SetProperty write -> write.vertex();
            case Mutation.CreateVertex create -> create.vertex().id();
            case Mutation.DropVertex drop -> drop.vertex();
            case Mutation.RemoveEdge removal -> removal.edge().key().getVertex(removal.half());
            case Mutation.PutClaim _, Mutation.RemoveClaim _, Mutation.MarkVertex _ -> null;
        };
    }

    private void encodeChange(Mutation mutation) {
        switch (mutation) {
            case Mutation.AddEdge add -> encodeEdge(ADD_EDGE, add.half(), add.edge());
            case Mutation.SetProperty write -> {
                change.writeByte(SET_PROPERTY);
                change.writeRaw(nameEncoder.apply(write.key()));
                change.writeList(write.values(), PropertyValue.CODEC);
            }
            case Mutation.CreateVertex create -> {
                change.writeByte(CREATE_VERTEX);
                change.writeRaw(nameEncoder.apply(create.vertex().label()));
                create.vertex().properties().forEach((key, keyValues) -> {
                    change.writeRaw(nameEncoder.apply(key));
                    values.truncate(0);
                    values.writeList(keyValues, PropertyValue.CODEC);
                    writeField(change, values, values.getSize());
                });
            }
            case Mutation.DropVertex _ -> change.writeByte(DROP_VERTEX);
            case Mutation.RemoveEdge removal -> encodeEdge(REMOVE_EDGE, removal.half(), removal.edge());
            case Mutation.PutClaim _, Mutation.RemoveClaim _, Mutation.MarkVertex _ -> {}
        }
    }

    private void encodeEdge(int operation, Direction half, EdgeRecord edge) {
        change.writeByte(operation);
        change.writeRaw(nameEncoder.apply(edge.key().label()));
        edge.key().getVertex(half.getOpposite()).writeTo(change);
        edge.key().localId().writeTo(change);
        change.writeBoolean(edge.key().supplied());
        edge.properties().forEach((key, value) -> {
            change.writeRaw(nameEncoder.apply(key));
            ValueCodec.INSTANCE.encode(change, value);
        });
    }

    private static void writeField(ByteWriter writer, ByteWriter field, int length) {
        writer.writeVarInt(length);
        writer.writeRaw(field.getBuffer(), 0, length);
    }
}
