package io.stratagraph.model.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EdgeRunsTest {
    @Test
    void decodesEachPartOfAnEncodedEdge() {
        Map<String, Object> properties = new LinkedHashMap<>();
        for (Object value : List.of(
                -1,
                1L << 50,
                0.5,
                "größe",
                true,
                Date.from(Instant.EPOCH),
                ByteBuffer.allocate(200),
                List.of(1, "a"),
                7f)) {
            properties.put("key" + properties.size(), value);
        }
        EdgeKey key = new EdgeKey(ElementId.of(-5), "paid", ElementId.of("b"), ElementId.of("e1"), true);
        ByteWriter writer = new ByteWriter();
        EdgeRuns.writeEdge(writer, new EdgeRecord(key, properties));
        EdgeRuns.endEdges(writer);

        EncodedEdges edges = (EncodedEdges) EdgeRuns.readEdges(new ByteReader(writer.toByteArray()));
        EdgeRun run = edges.getRun(0);
        byte[] edge = edges.getEncodedEdge(0);
        assertThat(edges).containsExactly(new EdgeRecord(key, properties));
        properties.forEach(
                (name, value) -> assertThat(run.findProperty(edge, name)).isEqualTo(value));
        assertThat(run.findProperty(edge, "absent")).isNull();
        assertThat(run.decodeVertex(edge, Direction.OUT)).isEqualTo(key.outVertex());
        assertThat(run.decodeVertex(edge, Direction.IN)).isEqualTo(key.inVertex());
        assertThat(run.hashLocalId(edge)).isEqualTo(key.localId().hashCode());
    }
}
