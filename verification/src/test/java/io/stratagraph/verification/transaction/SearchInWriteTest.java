package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.IndexType;
import io.stratagraph.verification.index.Front;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that change what their own search of several indexes tests, while it still has pages to read. */
class SearchInWriteTest {
    private static final long VERTEX_COUNT = 1000;
    private static final String SEARCH = "g.V().hasLabel('card').or(has('status', 'new'), has('score', gt(90)))";

    private final ScriptRunner runner = new ScriptRunner((int) VERTEX_COUNT);

    SearchInWriteTest() {
        runner.front.applySchema(
                Front.createIndex("status", IndexType.STRING, false),
                Front.createIndex("score", IndexType.LONG, false));
        runner.setProperty(0, VERTEX_COUNT, "score", id -> 2000 - id);
    }

    @Test
    void visitsAVertexOnceThatStopsMatchingAnAlternative() {
        runner.setProperty(0, VERTEX_COUNT, "status", _ -> "new");

        assertVisitsEachVertexOnce(".property('status', 'review')");
    }

    @ParameterizedTest
    @ValueSource(strings = {"property('status', 'new')", "property('status', 'new').property('score', 0)"})
    void visitsAVertexThatStartsMatchingAnAlternative(String write) {
        assertVisitsEachVertexOnce(".sideEffect(V(0, 1, 2).%s)".formatted(write));
    }

    private void assertVisitsEachVertexOnce(String steps) {
        assertThat(runner.runScript(SEARCH + steps + ".id()").results())
                .doesNotHaveDuplicates()
                .hasSize((int) VERTEX_COUNT);
    }
}
