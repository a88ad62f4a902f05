package io.stratagraph.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition.AdjacencyRange.Bound;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchWidenerTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"2, 2, 1", "2, 2, 10000", "2, 100, 1", "100, 100, 1"})
    void resultFitsAndMatchesWhateverTheSearchesMatch(int labelCount, int keyCount, int valueLength) {
        for (int round = 0; round < 20; round++) {
            List<VertexRecord> vertices = new ArrayList<>();
            List<SearchCondition> searches = new ArrayList<>();
            for (int count = random.nextInt(1, 300); count > 0; count--) {
                Map<String, List<PropertyValue>> properties = new TreeMap<>();
                List<PropertyFilter> filters = new ArrayList<>();
                for (int filterCount = random.nextInt(3); filterCount > 0; filterCount--) {
                    String key = "key" + random.nextInt(keyCount);
                    String value = random.nextInt(1000) + "x".repeat(valueLength);
                    properties.computeIfAbsent(key, _ -> new ArrayList<>()).add(PropertyValue.of(value));
                    filters.add(
                            random.nextBoolean()
                                    ? PropertyFilter.of(
                                            key, random.nextInt(20) == 0 ? Operator.GTE : Operator.EQ, value)
                                    : PropertyFilter.of(key, Operator.WITHIN, List.of(value, count)));
                }
                String label = "label" + random.nextInt(labelCount);
                vertices.add(new VertexRecord(ElementId.of(count), label, properties));
                searches.add(new SearchCondition(false, List.of(label), filters, null));
            }

            List<SearchCondition> widened = SearchWidener.widenToFit(searches, 256);

            assertThat(widened).hasSizeLessThanOrEqualTo(SearchWidener.MAX_CONDITION_COUNT);
            assertThat(PrepareRecord.SEARCHES_CODEC.toBytes(widened)).hasSizeLessThanOrEqualTo(16 << 10);
            assertThat(vertices).allMatch(vertex -> widened.stream().anyMatch(search -> search.matches(vertex)));
            for (VertexRecord vertex : vertices) {
                vertex.properties()
                        .forEach((key, values) -> assertThat(widened)
                                .anyMatch(search -> search.matches(vertex) && search.mayGainMatch(key, values)));
            }
        }
    }

    @Test
    void commitValidatesOneConditionForSearchesOfManyValues() {
        SearchSet searches = new SearchSet();
        for (int value = 0; value < 60; value++) {
            List<PropertyFilter> filters = List.of(
                    PropertyFilter.of("tenant", Operator.EQ, "a"), PropertyFilter.of("key", Operator.EQ, value));
            searches.trackPages(
                    Page.ofLast(List.of()),
                    new SearchCondition(false, List.of("label"), filters, null),
                    Isolation.SERIALIZABLE);
        }

        assertThat(searches.collectConditions(6)).hasSize(1);
    }

    @Test
    void exactMergeConflictsWithTheSameWrites() {
        List<Object> values = List.of(0, 0L, -0.0, 1, 1.0f, 2L, Double.NaN, "1", List.of(1), List.of(1L, 2L));
        Supplier<Object> valueSupplier = () -> values.get(random.nextInt(values.size()));
        int removedCount = 0;
        for (int round = 0; round < 500; round++) {
            List<SearchCondition> searches = new ArrayList<>();
            for (int count = random.nextInt(1, 12); count > 0; count--) {
                List<PropertyFilter> filters = new ArrayList<>();
                for (int filterCount = random.nextInt(1, 3); filterCount > 0; filterCount--) {
                    Operator operator = List.of(Operator.EQ, Operator.EQ, Operator.WITHIN, Operator.NEQ)
                            .get(random.nextInt(4));
                    filters.add(PropertyFilter.of(
                            "key" + random.nextInt(2),
                            operator,
                            operator == Operator.WITHIN
                                    ? List.of(valueSupplier.get(), valueSupplier.get())
                                    : valueSupplier.get()));
                }
                Bound bound = random.nextInt(4) == 0 ? new Bound("key0", true, 1) : null;
                searches.add(new SearchCondition(false, List.of("label"), filters, bound));
            }

            List<SearchCondition> merged = SearchWidener.mergeExactly(searches);

            removedCount += searches.size() - merged.size();
            for (int count = 0; count < 50; count++) {
                List<PropertyValue> written =
                        List.of(PropertyValue.of(valueSupplier.get()), PropertyValue.of(valueSupplier.get()));
                VertexRecord vertex = new VertexRecord(
                        ElementId.of(1),
                        "label",
                        Map.of("key0", written, "key1", List.of(PropertyValue.of(valueSupplier.get()))));
                assertThat(merged.stream().anyMatch(search -> search.matches(vertex)))
                        .as("searches=%s vertex=%s", searches, vertex)
                        .isEqualTo(searches.stream().anyMatch(search -> search.matches(vertex)));
                assertThat(merged.stream().anyMatch(search -> search.mayGainMatch("key0", written)))
                        .isEqualTo(searches.stream().anyMatch(search -> search.mayGainMatch("key0", written)));
            }
        }
        assertThat(removedCount).isGreaterThan(100);
    }

    @Test
    void keepsTermFiltersUntilTheyAreTooMany() {
        List<SearchCondition> searches = new ArrayList<>(List.of(createTermSearch("fox")));
        for (int value = 0; value < 100; value++) {
            searches.add(
                    new SearchCondition(false, List.of(), List.of(PropertyFilter.of("key", Operator.EQ, value)), null));
        }
        assertThat(SearchWidener.widenToFit(searches, 256)).hasSize(2).contains(createTermSearch("fox"));

        for (int value = 0; value < 100; value++) {
            searches.add(createTermSearch("word" + value));
        }
        VertexRecord vertex =
                new VertexRecord(ElementId.of(1), "label", Map.of("text", List.of(PropertyValue.of("word99"))));
        assertThat(SearchWidener.widenToFit(searches, 256)).hasSize(2).anyMatch(search -> search.matches(vertex));
    }

    private static SearchCondition createTermSearch(String word) {
        return new SearchCondition(
                false,
                List.of(),
                List.of(PropertyFilter.of("text", Operator.EXISTS, true)),
                null,
                new TermFilter("text", "words", word));
    }
}
