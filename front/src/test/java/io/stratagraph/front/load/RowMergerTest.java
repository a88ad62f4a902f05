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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
    void distinguishesNumbersThatAreEqualOnlyAfterRounding() {
        VertexRecord vertex = STRICT.mergeVertex(null, createRow(true, 1.2345679E8f));

        assertThat(REPLACING.mergeVertex(vertex, createRow(true, 123456789)).getValues("x"))
                .containsExactly(PropertyValue.of(123456789));
        assertThat(STRICT.mergeVertex(vertex, createRow(false, 123456789)).getValues("x"))
                .hasSize(2);
        assertThatThrownBy(() -> STRICT.mergeVertex(vertex, createRow(true, 123456789)))
                .hasMessageContaining("--update-single");
    }

    @Test
    void changesTheTypeOfAnEqualNumberOnlyOnRequest() {
        VertexRecord vertex = STRICT.mergeVertex(null, createRow(true, 5.0));

        assertThat(STRICT.mergeVertex(vertex, createRow(true, 5))).isEqualTo(vertex);
        assertThat(REPLACING.mergeVertex(vertex, createRow(true, 5)).getValues("x"))
                .containsExactly(PropertyValue.of(5));
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void mergesALargeArrayInLinearTime() {
        VertexRow row = createRow(
                false, IntStream.range(0, 300_000).mapToObj(Integer::toString).toArray());

        assertThat(STRICT.mergeVertex(STRICT.mergeVertex(null, row), row).getValues("x"))
                .hasSize(300_000);
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void mergesManyRowsOfOneVertexInLinearTime() {
        VertexRow[] rows = IntStream.range(0, 300_000)
                .mapToObj(number -> createRow(false, number / 2))
                .toArray(VertexRow[]::new);

        assertThat(STRICT.mergeVertex(null, rows).getValues("x")).hasSize(150_000);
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

    @Test
    void keepsSeveralStoredValuesThatIncludeTheSingleOne() {
        VertexRecord vertex = STRICT.mergeVertex(null, createRow(false, 1, 2));

        assertThat(STRICT.mergeVertex(vertex, createRow(true, 2))).isEqualTo(vertex);
        assertThatThrownBy(() -> STRICT.mergeVertex(vertex, createRow(true, 3)))
                .hasMessageContainingAll("--update-single", "(set)");
        assertThat(REPLACING.mergeVertex(vertex, createRow(true, 2)).getValues("x"))
                .containsExactly(PropertyValue.of(2));
    }
}
