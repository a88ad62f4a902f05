package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.typed.ValueCodec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The header of one of {@link EdgeRuns}. It decodes the parts of an <b>encoded edge</b>: its bytes from its tag on. */
public final class EdgeRun {
    private final Direction end;
    private final ElementId vertex;
    private final String label;
    private final String[] keys;

    /** Reads the header after its tag. */
    EdgeRun(ByteReader reader, Direction end) {
        this.end = end;
        this.vertex = ElementId.readFrom(reader);
        this.label = reader.readName();
        this.keys = new String[reader.readCount()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = reader.readName();
        }
    }

    /** Advances {@code reader} from after the tag of an edge to its end. */
    void skipEdge(ByteReader reader) {
        skipToValue(reader, keys.length);
    }

    public EdgeRecord decodeRecord(byte[] edge) {
        ByteReader reader = openEdge(edge);
        ElementId neighbor = ElementId.readFrom(reader);
        boolean isOutgoing = end == Direction.OUT;
        EdgeKey key = new EdgeKey(
                isOutgoing ? vertex : neighbor,
                label,
                isOutgoing ? neighbor : vertex,
                ElementId.readFrom(reader),
                edge[0] == EdgeRuns.SUPPLIED_EDGE);
        if (keys.length == 0) {
            return new EdgeRecord(key, Map.of());
        }
        Object[] keysAndValues = new Object[2 * keys.length];
        for (int index = 0; index < keys.length; index++) {
            keysAndValues[2 * index] = keys[index];
            keysAndValues[2 * index + 1] = ValueCodec.INSTANCE.decode(reader);
        }
        return new EdgeRecord(key, PropertyMaps.createMap(keysAndValues));
    }

    public ElementId decodeVertex(byte[] edge, Direction direction) {
        return direction == end ? vertex : ElementId.readFrom(openEdge(edge));
    }

    /** Returns the {@link ElementId#hashCode} of the local id. */
    public int hashLocalId(byte[] edge) {
        ByteReader reader = openEdge(edge);
        ElementId.skip(reader);
        return (int) ElementId.readHash(reader);
    }

    public @Nullable Object findProperty(byte[] edge, String key) {
        for (int index = 0; index < keys.length; index++) {
            if (keys[index].equals(key)) {
                ByteReader reader = openEdge(edge);
                skipToValue(reader, index);
                return ValueCodec.INSTANCE.decode(reader);
            }
        }
        return null;
    }

    private static ByteReader openEdge(byte[] edge) {
        return new ByteReader(edge, 1, edge.length - 1);
    }

    private static void skipToValue(ByteReader reader, int valueIndex) {
        ElementId.skip(reader);
        ElementId.skip(reader);
        for (int index = 0; index < valueIndex; index++) {
            ValueCodec.skipValue(reader);
        }
    }
}
