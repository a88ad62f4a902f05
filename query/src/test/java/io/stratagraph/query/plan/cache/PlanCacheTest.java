package io.stratagraph.query.plan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCacheTest {
    private PlanCache cache = new PlanCache();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(x, y).out().values('name')",
                "g.V([x, y]).out().has('a', within(x, 2, y)).has('b', without([y]))",
                "g.V(x).outE('paid').has('time', inside(x, y)).order().by('time', desc).by(id).limit(5)",
                "g.V().has('user', 'email', x).has('age', gte(y)).has('name', endingWith('a'))",
                "g.V().hasId(x).has('age', y).or(has('a', 1), has('b', 2))",
                "g.V(x).outE().where(inV().hasId(y))",
                "g.V(x).union(out(), in()).hasId(y)",
                "g.V(x).repeat(outE().has('time', gt(y)).inV().dedup()).until(hasId(y)).limit(1).path()",
                "g.V(x).repeat(bothE().has('time', lt(y)).otherV()).times(3).project('a').by(V(y).count()).math('a / 2')",
                "g.V(x).outE().as('e').inV().repeat(outE().has('t', neq(y)).where(gt('e')).by('t').as('e').inV()).emit().dedup()",
                "g.V().has('user', 'time', gte(x)).where(out().has('a', y)).order().by('time').by(id).limit(5)",
                "g.V(x).as('a').V().has('user', 'age', gt(y)).where(eq('a')).by('phone')",
                "g.V().union(has('a', x), has('b', y))",
                "g.V(x).inE().where(outV().has('user', 'email', y))",
                "g.V(x).bothE().bothV().hasId(y)",
                "g.V(x).inE('paid').has('time', lt(y)).values('time').max()",
                "g.V(x).repeat(both()).emit(has('a', y)).times(3).has('a', y).limit(1)",
                "g.V(x).iterate(); g.V(y).next()"
            })
    void bindsThePlanThatTheCompilerBuilds(String script) {
        for (List<?> values : List.of(List.of("a", "b", "c"), List.of(1, 2, -3), List.of(1L, 2L, 1L << 40))) {
            cache = new PlanCache();
            prepareScript(script, Map.of("x", values.get(0), "y", values.get(0)));
            for (Object value : values) {
                Map<String, Object> bindings = Map.of("x", values.get(2), "y", value);
                PreparedScript prepared = Objects.requireNonNull(cache.findScript(script, bindings));
                assertThat(describeCompilation(new Compilation.Planned(prepared.bindPlan(bindings))))
                        .isEqualTo(describeCompilation(
                                QueryCompiler.compileQuery(Query.fromScript(script, bindings), true)));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(x).out().limit(x)",
                "g.V(x).out().next(x)",
                "g.V(x).out().id().is(neq(x))",
                "g.V(x).constant(x)",
                "g.V(1234567000).constant(x)",
                "g.V(1).out().hasId(x).hasId(2)",
                "g.V(1).out().has('a', not(gt(x)))",
                "g.V(1).out().or(has('a', x), has('a', gt(5)))",
                "g.V(1).out().where(has('a', x).or().has('a', 2))",
                "g.with('evaluationTimeout', x).V(x)"
            })
    void requiresTheSameValueOfABindingThatMayShapeThePlan(String script) {
        assertThat(prepareScript(script, Map.of("x", 1))).isNotNull();
        assertThat(cache.findScript(script, Map.of("x", 2))).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(x).has('time', lt(datetime()))",
                "g.V(x).constant(UUID())",
                "g.V(x).property('a', 1)",
                "g.V(x).tree()",
                "g.V(x).has('time', datetime(x))",
                "g.V(x"
            })
    void leavesOtherScriptsToTheCompiler(String script) {
        assertThat(prepareScript(script, Map.of("x", "2020-01-01"))).isNull();
    }

    @Test
    void requiresTheSameNamesAndTypes() {
        String script = "g.V(x).order().by(id)";
        prepareScript(script, Map.of("x", 1));
        assertThat(cache.findScript(script, Map.of("x", 2))).isNotNull();
        assertThat(cache.findScript(script, Map.of("x", List.of(1, 2)))).isNull();
        assertThat(cache.findScript(script, Map.of("x", 1, "id", 1))).isNull();
        assertThat(cache.findScript(script, Map.of("y", 1))).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Neptune#fts a", "\ud800"})
    void leavesAStringThatTheCompilerRefusesToIt(String refused) {
        String script = "g.V().has('name', x)";
        assertThat(prepareScript(script, Map.of("x", "a"))).isNotNull();
        assertThat(cache.findScript(script, Map.of("x", refused))).isNull();
        // A refused string that recurs must not become the sample of a plan either.
        for (int count = 0; count < 4 * PlanCache.FIRST_MISS_LIMIT; count++) {
            assertThat(cache.findScript(script, Map.of("x", refused))).isNull();
        }
    }

    @Test
    void evictsTheLeastRecentScript() {
        assertThat(prepareScript("g.V()", Map.of())).isNotNull();
        for (int id = 0; id < PlanCache.MAX_SCRIPT_COUNT; id++) {
            assertThat(cache.findScript("g.V(%d)".formatted(id), Map.of())).isNull();
        }
        assertThat(cache.findScript("g.V()", Map.of())).isNull();
    }

    private @Nullable PreparedScript prepareScript(String script, Map<String, ?> bindings) {
        for (int count = 1; count < PlanCache.FIRST_MISS_LIMIT; count++) {
            assertThat(cache.findScript(script, bindings)).isNull();
        }
        return cache.findScript(script, bindings);
    }

    /** Leaves out the identities of lambdas. */
    private static String describeCompilation(Compilation compilation) {
        return compilation.toString().replaceAll("@\\p{XDigit}+", "");
    }
}
