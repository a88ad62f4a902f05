package io.stratagraph.front.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.load.LoadRow.Property;
import io.stratagraph.protocol.load.LoadRow.VertexRow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RowMergerTest {
    private static final ElementId ID = ElementId.of("v");
    private static final RowMerger STRICT = new RowMerger(false);
    private static final RowMerger REPLACING = new RowMerger(true);

    @Test
    void addsOnlyNewValuesToASet() {
        VertexRecord first = STRICT.mergeVertex(null, createRow(false, 1, 2, 1));
        VertexRecord second = STRICT.mergeVertex(first, createRow(false, 2L, 3));
        assertThat(second.label()).isEqualTo("vertex");
        assertThat(second.getValues("x")).extracting(PropertyValue::value).containsExactly(1, 2, 3);
    }

    @Test
    void appliesAResentRowWithoutChange() {
        VertexRow row = createRow(true, Double.NaN);
        VertexRecord vertex = STRICT.mergeVertex(null, row);
        assertThat(STRICT.mergeVertex(vertex, row)).isEqualTo(vertex);
    }

    @Test
    void replacesASingleValueOnlyOnRequest() {
        VertexRecord vertex = STRICT.mergeVertex(null, createRow(true, 1));
        assertThatThrownBy(() -> STRICT.mergeVertex(vertex, createRow(true, 2)))
                .hasMessageContaining("--update-single");
        assertThat(REPLACING.mergeVertex(vertex, createRow(true, 2)).getValues("x"))
                .containsExactly(PropertyValue.of(2));
    }

    @Test
    void refusesAnotherLabel() {
        VertexRecord vertex = new VertexRecord(ID, "card", Map.of());
        assertThat(STRICT.mergeVertex(vertex, createRow(true, 1)).label()).isEqualTo("card");
        assertThatThrownBy(() -> REPLACING.mergeVertex(vertex, new VertexRow(ID, "device", List.of())))
                .hasMessageContaining("already has label=card");
    }

    @Test
    void mergesEdgeRowsWithTheSameEndpoints() {
        EdgeRecord edge = createEdge("w", Map.of("a", 1));
        assertThat(STRICT.mergeEdge(edge, createEdge("w", Map.of("a", 1, "b", 2)))
                        .properties())
                .isEqualTo(Map.of("a", 1, "b", 2));
        assertThatThrownBy(() -> STRICT.mergeEdge(edge, createEdge("w", Map.of("a", 2))))
                .hasMessageContaining("--update-single");
        assertThatThrownBy(() -> REPLACING.mergeEdge(edge, createEdge("z", Map.of())))
                .hasMessageContaining("already exists");
    }

    private static VertexRow createRow(boolean isSingle, Object... values) {
        return new VertexRow(ID, null, List.of(new Property("x", List.of(values), isSingle)));
    }

    private static EdgeRecord createEdge(String target, Map<String, Object> properties) {
        return new EdgeRecord(new EdgeKey(ID, "knows", ElementId.of(target), ElementId.of("e"), true), properties);
    }
}
