package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.codec.typed.ValueCodec;
import java.util.Arrays;
import java.util.List;

/**
 * The wire form of the edges of a page. A <b>run</b> is a sequence of edges with one vertex, label and list of property
 * keys, which are sent and decoded once.
 *
 * <pre>
 * edges = (run header | edge+)* | END
 * run header = OUT_RUN or IN_RUN | vertex | label | keys
 * edge = GENERATED_EDGE or SUPPLIED_EDGE | neighbor | local id | one value per key
 * </pre>
 */
public final class EdgeRuns {
    private static final int END = 0;
    private static final int OUT_RUN = 1;
    private static final int IN_RUN = 2;
    private static final int GENERATED_EDGE = 3;
    static final int SUPPLIED_EDGE = 4;

    private EdgeRuns() {}

    /** Starts a run of the edges that have {@code vertex} at their {@code end}. */
    public static void beginRun(ByteWriter writer, Direction end, ElementId vertex, String label, List<String> keys) {
        writer.writeByte(end == Direction.OUT ? OUT_RUN : IN_RUN);
        vertex.writeTo(writer);
        writer.writeString(label);
        writer.writeList(keys, Codecs.STRING);
    }

    /** Starts an edge, whose neighbor, local id and values the caller appends. */
    public static void beginEdge(ByteWriter writer, boolean isIdSupplied) {
        writer.writeByte(isIdSupplied ? SUPPLIED_EDGE : GENERATED_EDGE);
    }

    public static void endEdges(ByteWriter writer) {
        writer.writeByte(END);
    }

    /** Writes {@code edge} as a run of its own. */
    public static void writeEdge(ByteWriter writer, EdgeRecord edge) {
        EdgeKey key = edge.key();
        beginRun(
                writer,
                Direction.OUT,
                key.outVertex(),
                key.label(),
                List.copyOf(edge.properties().keySet()));
        beginEdge(writer, key.supplied());
        key.inVertex().writeTo(writer);
        key.localId().writeTo(writer);
        edge.properties().values().forEach(value -> ValueCodec.INSTANCE.encode(writer, value));
    }

    public static List<EdgeRecord> readEdges(ByteReader reader) {
        int tag = reader.readByte();
        if (tag == END) {
            return List.of();
        }
        EncodedEdges edges = new EncodedEdges();
        while (tag == OUT_RUN || tag == IN_RUN) {
            tag = readRun(reader, tag == OUT_RUN, edges);
        }
        if (tag != END) {
            throw new MalformedDataException("Unexpected tag=%d after edgeCount=%d".formatted(tag, edges.size()));
        }
        return edges;
    }

    /** Appends the edges of one run to {@code edges}, and returns the tag that follows them. */
    private static int readRun(ByteReader reader, boolean isOutgoing, EncodedEdges edges) {
        EdgeRun run = new EdgeRun(reader, isOutgoing ? Direction.OUT : Direction.IN);
        int tag = reader.readByte();
        for (; tag == GENERATED_EDGE || tag == SUPPLIED_EDGE; tag = reader.readByte()) {
            int tagOffset = reader.getPosition() - 1;
            run.skipEdge(reader);
            edges.addEdge(run, Arrays.copyOfRange(reader.getBuffer(), tagOffset, reader.getPosition()));
        }
        return tag;
    }
}
