package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IgnoredOptionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.V(1).with('idempotencyKey', 'a').addE('paid')                                       | directly after g
            g.with('idempotencyKey', 'a').addV().iterate(); g.with('idempotencyKey', 'b').addV()  | one write with one key
            g.withStrategies(SubgraphStrategy(vertex: has('a'), edges: has('a'))).V().drop()      | no option 'vertex'
            g.withStrategies(PartitionStrategy(partitionKey: 'p', writePartitions: 'a')).addV()   | no option 'writePartitions'
            """)
    void refusesAnOptionThatWouldHaveNoEffect(String script, String expectedText) {
        assertThatThrownBy(() -> Query.fromScript(script, Map.of()))
                .hasMessageStartingWith("INVALID_REQUEST")
                .hasMessageContaining(expectedText);
    }

    @Test
    void acceptsOneKeyOnSeveralStatements() {
        String script = "g.with('idempotencyKey', 'a').addV().iterate(); g.with('idempotencyKey', 'a').addV()";

        assertThat(Query.fromScript(script, Map.of()).getOptions()).containsEntry("idempotencyKey", "a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.with('isolation', 'serializable').addV().iterate(); g.with('isolation', 'snapshot').addV() | serializable
            g.with('isolation', 'snapshot').addV().iterate(); g.with('isolation', 'serializable').addV() | serializable
            g.addV().iterate(); g.with('isolation', 'snapshot').addV()                                   |
            g.with('isolation', 'snapshot').addV().iterate(); g.addV()                                   |
            g.V(1).addE('e').to(g.with('isolation', 'snapshot').V(2).next())                             |
            g.with('isolation', 'snapshot').addV().iterate(); g.with('isolation', 'snapshot').addV()     | snapshot
            g.with('isolation', 'snapshot').V(1).addE('e').to(g.V(2).next())                             | snapshot
            g.with('isolation', 'invalid').addV().iterate(); g.with('isolation', 'serializable').addV()  | invalid
            """)
    void selectsTheStrongestIsolationOfAllStatements(String script, String expectedLevel) {
        assertThat(Query.fromScript(script, Map.of()).getOptions().get("isolation"))
                .isEqualTo(expectedLevel);
    }
}
