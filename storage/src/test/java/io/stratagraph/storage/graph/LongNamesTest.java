package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.transaction.PrepareRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Elements whose property keys are stored as tokens of one byte, and sent with 750 bytes each. */
class LongNamesTest {
    private static final ElementId HUB = ElementId.of("hub");
    private static final int ELEMENT_COUNT = 500;
    private static final int KEY_COUNT = 50;
    private static final int KEY_BYTES = 750;
    private static final int MAX_PAGE_BYTES = 3 << 20;

    private final StoreFixture fixture = new StoreFixture(1, 64 << 20);

    /** Neighboring edges have different keys, so an adjacency page cannot share them. */
    LongNamesTest() {
        for (long number = 0; number < ELEMENT_COUNT; number++) {
            Map<String, Object> edgeProperties = new LinkedHashMap<>();
            Map<String, List<PropertyValue>> vertexProperties = new LinkedHashMap<>();
            for (int index = 0; index < KEY_COUNT; index++) {
                String key = "\u4e2d".repeat(KEY_BYTES / 3) + (index + number % 2);
                edgeProperties.put(key, 1);
                vertexProperties.put(key, List.of(PropertyValue.of(1)));
            }
            ElementId id = ElementId.of(number);
            fixture.commit(
                    1,
                    new Mutation.CreateVertex(new VertexRecord(id, "account", vertexProperties)),
                    new Mutation.AddEdge(
                            Direction.OUT, new EdgeRecord(new EdgeKey(HUB, "paid", id, id, false), edgeProperties)));
        }
        fixture.writeBack();
    }

    @Test
    void pagesOfACopyCountTheNames() {
        int mutationCount = 0;
        try (GraphSnapshot snapshot = fixture.graph.pin(1)) {
            for (CopyReader reader = snapshot.getCopyReader(); !reader.isFinished(); ) {
                CopyReader.Page[] page = new CopyReader.Page[1];
                fixture.runOffLoop(() -> page[0] = reader.readPage(2048));
                mutationCount += page[0].mutations().size();
                assertThat((long) PrepareRecord.MUTATIONS_CODEC.toBytes(page[0].mutations()).length)
                        .isLessThan(MAX_PAGE_BYTES)
                        .isLessThanOrEqualTo(2 * page[0].byteCount() + 1);
            }
        }
        assertThat(mutationCount).isEqualTo(2 * ELEMENT_COUNT);
    }

    @Test
    void pageOfABackupCountsTheNames() {
        try (GraphSnapshot snapshot = fixture.graph.pin(1)) {
            fixture.runOffLoop(() -> assertThat(snapshot.readPage(new BackupMethods.Edges(List.of()), null)
                            .cursor())
                    .isNotNull());
        }
    }

    @Test
    void adjacencyPageCountsTheNames() {
        AdjacencyQuery query =
                AdjacencyQuery.of(Direction.OUT, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.EDGES);

        assertThat(fixture.readPage(query, HUB, null, 1).edges().size() * KEY_COUNT * KEY_BYTES)
                .isBetween(1, MAX_PAGE_BYTES);
        assertThat(fixture.readAllPages(query, HUB, 1, () -> {}).edges()).hasSize(ELEMENT_COUNT);
    }
}
