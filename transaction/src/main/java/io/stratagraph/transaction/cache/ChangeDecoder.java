package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.stream.ChangeEvents;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** Converts the changes of one stream to the packed forms of the cache. It replaces the partition's tokens, and copies the rest. */
final class ChangeDecoder {
    private final NameTable names;
    private final Int2IntMap orderKeys = new Int2IntOpenHashMap();
    private final ByteWriter content = new ByteWriter();
    private List<String> partitionNames = List.of();

    /** The token in {@code names} of each of {@code partitionNames} that has been used. */
    private int[] tokens = new int[0];

    ChangeDecoder(NameTable names, List<EdgeOrder> orders) {
        this.names = names;
        orders.forEach(order -> orderKeys.put(names.intern(order.label()), names.intern(order.property())));
    }

    List<String> getPartitionNames() {
        return partitionNames;
    }

    /** {@code newNames} must extend the previous ones. */
    void setPartitionNames(List<String> newNames) {
        partitionNames = newNames;
        tokens = Arrays.copyOf(tokens, newNames.size());
    }

    /** Returns the token of the property by which {@code label} is sorted, or {@link NameTable#NO_TOKEN}. */
    int getOrderKey(int label) {
        return orderKeys.get(label);
    }

    /** Returns the pending change that {@code reader} holds. */
    Change decodeChange(long transactionId, long minCommitTimestamp, ByteReader reader) {
        int operation = reader.readByte();
        int scope = Change.WHOLE_ENTRY;
        int orderKey = NameTable.NO_TOKEN;
        content.truncate(0);
        switch (operation) {
            case ChangeEvents.ADD_EDGE, ChangeEvents.REMOVE_EDGE -> {
                scope = readToken(reader);
                orderKey = getOrderKey(scope);
                copyEdge(reader, orderKey);
            }
            case ChangeEvents.SET_PROPERTY -> {
                scope = readToken(reader);
                boolean hasValues = reader.getBuffer()[reader.getPosition()] != 0;
                if (hasValues) {
                    copyField(reader, scope, reader.getRemaining());
                }
            }
            case ChangeEvents.CREATE_VERTEX -> {
                Fields.writeShort(content, readToken(reader));
                while (reader.hasRemaining()) {
                    copyField(reader, readToken(reader), reader.readVarInt());
                }
            }
            case ChangeEvents.DROP_VERTEX -> {}
            default -> throw new MalformedDataException("Unknown operation=%d of a change".formatted(operation));
        }
        return new Change(transactionId, minCommitTimestamp, false, operation, scope, orderKey, content.toByteArray());
    }

    /** Returns the token of the label in the change of an edge that {@code reader} holds. */
    int readLabel(ByteReader reader) {
        reader.skip(1);
        return readToken(reader);
    }

    private void copyEdge(ByteReader reader, int orderKey) {
        int idsOffset = reader.getPosition();
        ElementId.skip(reader);
        ElementId.skip(reader);
        int idsLength = reader.skip(1) + 1 - idsOffset;
        int edge = Fields.beginField(content, idsLength);
        content.writeRaw(reader.getBuffer(), idsOffset, idsLength);
        while (reader.hasRemaining()) {
            int key = readToken(reader);
            int valueOffset = reader.getPosition();
            ValueCodec.skipValue(reader);
            Fields.writeField(content, key, reader.getBuffer(), valueOffset, reader.getPosition() - valueOffset);
        }
        CachedEdge.endEdge(content, edge, orderKey);
    }

    private void copyField(ByteReader reader, int token, int length) {
        Fields.writeField(content, token, reader.getBuffer(), reader.skip(length), length);
    }

    /** Reads a name of the partition, and returns its token in the cache. */
    int readToken(ByteReader reader) {
        int index = reader.readVarInt() - 1;
        if (index < 0) {
            return names.intern(reader.readName());
        }
        if (tokens[index] == NameTable.NO_TOKEN) {
            tokens[index] = names.intern(partitionNames.get(index));
        }
        return tokens[index];
    }
}
