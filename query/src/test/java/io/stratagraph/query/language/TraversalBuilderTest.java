package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.PartitionStrategy;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraversalBuilderTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
            g.inject(1).repeat(math('_ * 2')).times(2L) => [4.0]
            g.inject(1, 2, 3).sample(2L).count() => [2]
            g.inject(1, 2, 3).limit(2n) => [1, 2]
            g.inject(1, 2, 3).tail(1.0) => [3]
            g.inject(1, 2).tail(9000000000000000000) => [1, 2]
            g.inject(1, 1, 1, 2, 2, 3).barrier().tail(global, 4) => [1, 2, 2, 3]
            g.inject(1, 2, 2, 2).barrier().tail(2) => [2, 2]
            g.inject(1, 2).tail(global) => [2]
            g.inject(1, 2).tail(0) => []
            g.inject(1, 2).tail(-1) => []
            g.inject([1, 2]).tail(local, 2000000000) => [[1, 2]]
            g.inject([1], {2}, 3).is(typeOf(list)) => [[1]]
            """)
    void runsWithAnyArgumentTypeThatHoldsTheValue(String script, String expectedResults) {
        assertThat(buildTraversal(script).toList()).hasToString(expectedResults);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
            g.V().repeat(out()).times(4294967298) => times() takes a 32-bit integer, not 4294967298
            g.V().limit(1.5) => limit() takes a 64-bit integer, not 1.5
            g.V().limit(NaN) => limit() takes a 64-bit integer, not NaN
            g.V().out('a', 1) => out() has no overload for the argument types (String, Integer)
            g.out() => a traversal cannot start with out()
            g.V().by('a') => invalid use of by()
            """)
    void refusesWithReason(String script, String expectedReason) {
        assertThatThrownBy(() -> buildTraversal(script))
                .hasMessageStartingWith("INVALID_REQUEST: ")
                .hasMessageContaining(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "neq('a')",
                "not(eq('a'))",
                "neq('a').and(eq('b'))",
                "eq('a').or(eq('b'))",
                "without('seen')",
                "notContaining('a')"
            })
    void buildsTheSameTraversalForEachAttempt(String predicate) {
        Statement statement = StatementRecorder.recordResultStatement(
                "g.inject('b').as('a').aggregate('seen').constant('c').as('b').where(%s)".formatted(predicate),
                Map.of());

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(TraversalBuilder.buildTraversal(EmptyGraph.instance().traversal(), statement)
                            .toList())
                    .hasToString("[c]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.withSack(3n).inject(1).repeat(sack(mult).by(sack())).times(16)",
                "g.withSack(0.1m).inject(1).repeat(sack(mult).by(sack())).times(16)",
                "g.inject(1..20000).unfold().fold(1n,mult)"
            })
    void limitsTheDigitsOfAComputedNumber(String script) {
        assertThatThrownBy(() -> buildTraversal(script).iterate()).hasMessageContaining("10000 digits in a number");
    }

    @Test
    void takesStrategyOptionsLiterally() {
        String option = "${sys:java.version}";
        Traversal<?, ?> traversal =
                buildTraversal("g.withStrategies(PartitionStrategy(partitionKey: '%s')).V()".formatted(option));

        assertThat(traversal.asAdmin().getStrategies().getStrategy(PartitionStrategy.class))
                .map(PartitionStrategy::getPartitionKey)
                .hasValue(option);
        assertThat(AllowedClasses.createStrategy("PartitionStrategy", Map.of("partitionKey", option))
                        .getConfiguration()
                        .getString("partitionKey"))
                .isEqualTo(option);
    }

    private static Traversal<?, ?> buildTraversal(String script) {
        return TraversalBuilder.buildTraversal(
                EmptyGraph.instance().traversal(), StatementRecorder.recordResultStatement(script, Map.of()));
    }
}
