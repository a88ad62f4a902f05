package io.stratagraph.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DisjunctionTest {
    /** Without the key of a common filter, a hit seems to match no earlier alternative, and is returned twice. */
    @Test
    void readsTheKeysOfTheCommonFiltersToo() {
        VertexQuery query = new VertexQuery(
                List.of(), List.of(PropertyFilter.of("flagged", Operator.EQ, true)), true, List.of("name"));
        Disjunction disjunction = new Disjunction(List.of(
                new Disjunction.Alternative(List.of(), List.of(PropertyFilter.of("age", Operator.LT, 3)), List.of())));
        assertThat(disjunction.addTestedKeys(query).propertyKeys()).containsExactlyInAnyOrder("name", "flagged", "age");
    }
}
