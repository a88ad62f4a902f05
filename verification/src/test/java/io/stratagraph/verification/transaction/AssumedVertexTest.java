package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write does not read the vertices of which it needs only the existence, and has the same outcome as if it did. */
class AssumedVertexTest {
    private final ScriptRunner runner = new ScriptRunner(10);
    private final List<GraphTransaction> attempts = new ArrayList<>();
    private final List<RequestContext> attemptContexts = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.V(1).property('a', 1).count()                                          | 0
            g.V(1).property('a', 1).addE('paid').to(__.V(2)).count()                 | 0
            g.V(1, 2, 3).property('a', 1).count()                                    | 0
            g.V(1).property('a', 1).mergeE([(T.label): 'l', (OUT): 1, (IN): 2]).count() | 1
            g.V(1).hasLabel('card').addE('paid').to(__.V(2).hasLabel('card')).count() | 2
            g.V(1).property('value', 100).count()                                    | 3
            """)
    void readsOnlyWhatTheWriteDependsOn(String script, long expectedKeyReadCount) {
        assertThat(runWrite(script)).isNotEqualTo(List.of(0L));

        assertThat(attempts)
                .singleElement()
                .satisfies(attempt ->
                        assertThat(attempt.getCounters().getKeyReadCount()).isEqualTo(expectedKeyReadCount));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            g.V(99).property('a', 1).count()                        | 0
            g.V(1, 99).property('b', 1).count()                     | 1
            g.V(99).addE('paid').to(__.V(1)).count()                | 0
            g.V(99).V(1).property('a', 1).count()                   | 0
            g.V(99).V(1).property('value', 2).count()               | 0
            g.V(99).V(1).property('value', 'text').count()          | 0
            g.V(99).addV('card').property('value', 1).count()       | 0
            g.V(99).drop().count()                                  | 0
            g.V(99).not(identity()).property('a', 1).count()        | 0
            g.V(99).optional(constant(1).is(2).addV('card')).count() | 0
            """)
    void absentVertexHasNoEffectOnResultsErrorsOrGraph(String script, long expectedCount) {
        assertThat(runWrite(script)).containsExactly(expectedCount);

        assertThat(runner.runScript("g.V().or(has('a'), bothE()).count()").results())
                .containsExactly(0L);
        assertThat(runner.runScript("g.V().count()").results()).containsExactly(10L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(99).V().V().V().V().V().path().count().is(gt(0)).addV('card').count()",
                "g.V(99).V().V().V().V().V().path().fold().unfold().addV('card').count()"
            })
    void absentVertexCausesLittleWork(String script) {
        assertThat(runWrite(script)).containsExactly(0L);

        assertThat(attempts).hasSize(2);
        assertThat(attemptContexts.getFirst().getWorkUnits()).isLessThan(2_000);
    }

    @Test
    void costlyWriteAtPresentVertexRunsOnce() {
        assertThat(runWrite("g.V(1).V().V().V().V().path().count().addV('card').count()"))
                .containsExactly(1L);

        assertThat(attempts).hasSize(1);
    }

    @Test
    void refusesEdgeToAbsentVertex() {
        assertThatThrownBy(() -> runWrite("g.V(1).property('a', 1).addE('paid').to(__.V(99)).count()"))
                .hasMessageContaining("must resolve to a Vertex");
        assertThatThrownBy(() ->
                        runner.commitWrites(transaction -> transaction.addEdge(ScriptRunner.createEdge(1, 99, 1))))
                .hasMessageContaining("No vertex has id=99");
        assertThat(runner.runScript("g.V().or(has('a'), bothE()).count()").results())
                .containsExactly(0L);
    }

    @Test
    void checksValueAgainstIndexOfTheUnreadLabel() {
        runner.front.applySchema(Front.createIndex("rank", IndexType.LONG, false));
        runWrite("g.addV('device').property(T.id, 20).count()");

        assertThat(runWrite("g.V(20).property('rank', 'text').count()")).containsExactly(1L);
        assertThatThrownBy(() -> runWrite("g.V(1).property('rank', 'text').count()"))
                .hasMessageContaining("does not fit index");
    }

    @Test
    void upsertByIdRunsOnce() {
        runWrite("g.V(99).fold().coalesce(unfold(), addV('card').property(T.id, 99)).property('a', 1).count()");

        assertThat(attempts).hasSize(1);
    }

    @Test
    void laneAssumesLessWhileMostVerticesAreAbsent() {
        int writeCount = 200;
        for (int index = 0; index < writeCount; index++) {
            runWrite("g.V(99).property('a', 1).count()");
        }
        assertThat(attempts).hasSizeBetween(writeCount + 1, writeCount * 5 / 4);

        for (int index = 0; index < 10; index++) {
            runWrite("g.V(1).property('a', 1).count()");
        }
        assertThat(attempts.getLast().getCounters().getKeyReadCount()).isZero();
    }

    @Test
    void assumesNothingBeforeTheUpgradeIsFinalized() {
        Front front = IndexCluster.startPreviousRelease().addFront(false);
        front.addVertices(1, id -> id);

        front.write(transaction -> {
            attempts.add(transaction);
            transaction.setProperty(ElementId.of(0), "a", Front.toProperties(1));
        });

        assertThat(attempts)
                .singleElement()
                .satisfies(attempt -> assertThat(attempt.getAssumedVertices()).isEmpty());
    }

    private List<Object> runWrite(String script) {
        return runner.simulation
                .await(runner.front.startTransaction(transaction -> {
                    attempts.add(transaction);
                    CompletableFuture<ScriptRunner.Outcome> outcome = runner.startScript(transaction, script);
                    attemptContexts.add(runner.request);
                    return outcome;
                }))
                .results();
    }
}
