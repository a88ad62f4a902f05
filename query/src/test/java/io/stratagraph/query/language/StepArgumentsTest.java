package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.query.plan.compiler.QueryCompiler;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StepArgumentsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "is(select('x'))",
                "has('score',select('x').values('score'))",
                "has(id,constant(1))",
                "has('account','score',select('x'))",
                "has('tags',[select('x')])",
                "hasId(select('x'))",
                "hasId(1,select('x'))",
                "properties().hasValue(select('x'))",
                "V(select('x'))",
                "E([select('x')])"
            })
    void refusesATraversalAsAComparedValue(String step) {
        assertThatThrownBy(() -> Query.fromScript("g.V().as('x').not(%s).drop()".formatted(step), Map.of()))
                .hasMessageStartingWith("INVALID_REQUEST")
                .hasMessageContaining("runs no traversal");
    }

    @Test
    void refusesATraversalInAPredicateOfBytecode() {
        Bytecode bytecode = new Bytecode();
        bytecode.addStep("V");
        bytecode.addStep("is", P.neq(__.select("x").asAdmin().getBytecode()));

        assertThatThrownBy(() -> Query.fromBytecode(bytecode))
                .hasMessageContaining("neq() takes values and runs no traversal");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hasLabel(name)",
                "hasLabel(within(name,'a'))",
                "values(name)",
                "out(name)",
                "mergeV([(T.label):name])"
            })
    void refusesAnUnpairedSurrogateInAName(String step) {
        assertThatThrownBy(() -> Query.fromScript("g.V()." + step, Map.of("name", "x\ud800")))
                .hasMessageContaining("unpaired UTF-16 surrogate");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.withSideEffect('Neptune#fts.endpoint','search').V()",
                "g.with('Neptune#fts.queryType','match').V()",
                "g.V().has('street','Neptune#fts main')"
            })
    void refusesAFullTextHint(String script) {
        assertThatThrownBy(() -> Query.fromScript(script, Map.of())).hasMessageContaining("g.call('search'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            hasId(neq(id))                  | the constant T.id
            has('score',not(within(1,min))) | the constant Operator.min
            has('account','code',value)     | the constant T.value
            V(id)                           | the constant T.id
            hasId(neq([1,3]))               | neq() takes one id or label
            has(label,eq(['a','b']))        | eq() takes one id or label
            """)
    void refusesAnOperandThatNoElementCanHave(String step, String expectedText) {
        assertThatThrownBy(() -> QueryCompiler.compileQuery(Query.fromScript("g.V()." + step, Map.of()), true))
                .hasMessageContaining(expectedText);
    }

    @Test
    void refusesATraversalInASideEffect() {
        assertThatThrownBy(() -> Query.fromScript(
                        "g.withSideEffect('kept',[__.V(1)]).V().where(without('kept')).drop()", Map.of()))
                .hasMessageContaining("runs no traversal");
    }
}
