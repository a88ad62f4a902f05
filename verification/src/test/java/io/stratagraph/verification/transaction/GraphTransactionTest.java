package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.transaction.TransactionLimits;
import io.stratagraph.transaction.read.StorageRefusedException;
import io.stratagraph.transaction.search.SnapshotExpiredException;
import io.stratagraph.verification.index.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks conflicts, claims, drops and read-your-writes of the transaction layer on a simulated cluster. */
@Tag("slow")
class GraphTransactionTest {
    private final ScriptRunner runner = new ScriptRunner(10);

    /** The second script commits between the first one's reads and its commit. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    g.V(1).property('a', 1)                                 | g.V(1).property('a', 2)                      | 1
                    g.V(1).hasNot('a').property('b', 1)                     | g.V(1).property('a', 2)                      | 2
                    g.V(1).hasNot('a').property('b', 1)                     | g.V(1).property('c', 2)                      | 1
                    g.V(1).property('a', 1).valueMap()                      | g.V(1).property('a', 2)                      | 1
                    g.V(1).property('a', 1).valueMap()                      | g.V(1).property('b', 2)                      | 2
                    g.V(1).property('value', 101)                           | g.V(1).property('value', 102)                | 2
                    g.V(1).addE('paid').to(__.V(2))                         | g.V(1).addE('paid').to(__.V(2))              | 1
                    g.V(1).not(out('paid')).property('a', 1)                | g.V(1).addE('paid').to(__.V(2))              | 2
                    g.V(1).not(out('paid')).property('a', 1)                | g.V(1).addE('uses').to(__.V(2))              | 1
                    g.mergeE([(T.label): 'paid', (OUT): 1, (IN): 2])        | g.V(1).addE('paid').to(__.V(2))              | 2
                    g.mergeE([(T.label): 'paid', (OUT): 1, (IN): 2])        | g.V(1).addE('paid').to(__.V(3))              | 1
                    g.mergeV([(T.label): 'card', value: 50])                | g.addV('card').property('value', 50)         | 2
                    g.mergeV([(T.label): 'card', value: 50])                | g.addV('card').property('value', 51)         | 1
                    g.V(99).fold().coalesce(unfold(), V(1).property('a', 1))| g.addV('card').property(T.id, 99)            | 2
                    """)
    void retriesOnlyIfWhatItReadHasChanged(String script, String interleavedScript, int expectedAttemptCount) {
        AtomicInteger attemptCount = new AtomicInteger();

        runner.simulation.await(runner.front.startTransaction(transaction -> runner.startScript(transaction, script)
                .thenCompose(outcome -> attemptCount.incrementAndGet() > 1
                        ? CompletableFuture.completedFuture(outcome)
                        : runner.front.startTransaction(other -> runner.startScript(other, interleavedScript)))));

        assertThat(attemptCount).hasValue(expectedAttemptCount);
    }

    /** Each letter fails one attempt: E with an expired search, R with a refused read. */
    @ParameterizedTest
    @CsvSource({"ER, true", "REEEE, true", "EEEER, true", "RR, false", "EEEEE, false"})
    void limitsRetriesOfExpiredSearchesAndRefusedReadsSeparately(String failures, boolean expectsSuccess) {
        AtomicInteger attemptCount = new AtomicInteger();
        CompletableFuture<Boolean> succeeded = runner.front
                .startTransaction(_ -> {
                    int attempt = attemptCount.getAndIncrement();
                    if (attempt < failures.length()) {
                        throw failures.charAt(attempt) == 'E'
                                ? new SnapshotExpiredException("expired")
                                : new StorageRefusedException("refused");
                    }
                    return CompletableFuture.completedFuture(true);
                })
                .exceptionally(_ -> false);

        assertThat(runner.simulation.await(succeeded)).isEqualTo(expectsSuccess);
    }

    @Test
    void exchangesUniqueValuesInOneTransaction() {
        runner.runScript("g.V(1).property('value', 2).V(2).property('value', 1)");

        assertThat(getResults("g.V().has('card', 'value', 1).id()")).containsExactly(2L);
        assertThatThrownBy(() -> runner.runScript("g.V(3).property('a', 1).property('value', 2)"))
                .hasMessageContaining("CONSTRAINT_VIOLATION");
        assertThat(getResults("g.V(3).values('a')")).isEmpty();
    }

    @Test
    void dropReleasesClaimsAndBothHalvesOfEdges() {
        runner.runScript("g.V(1).addE('paid').to(__.V(2)).property(T.id, 'e').V(3).addE('paid').to(__.V(1))");

        runner.commitWrites(transaction -> transaction.dropVertex(ElementId.of(1)));

        assertThat(getResults("g.V().bothE().count()")).containsExactly(0L);
        assertThat(getResults("g.V(4).property('value', 1).addE('paid').to(__.V(5)).property(T.id, 'e').id()"))
                .containsExactly("e");
    }

    @Test
    void refusesToDropAVertexWithTooManyEdges() {
        int batchSize = TransactionLimits.MAX_WRITE_COUNT / 4;
        for (long batch = 0; batch < 4; batch++) {
            long firstTime = batch * batchSize;
            runner.commitWrites(transaction -> LongStream.range(firstTime, firstTime + batchSize)
                    .forEach(time -> transaction.addEdge(ScriptRunner.createEdge(1, 2, time))));
        }

        assertThatThrownBy(() -> runner.commitWrites(transaction -> transaction.dropVertex(ElementId.of(1))))
                .hasMessageContaining("INVALID_REQUEST")
                .hasMessageContaining("maxWriteCount");
        assertThat(getResults("g.V(2).inE().count()")).containsExactly((long) TransactionLimits.MAX_WRITE_COUNT);
    }

    @Test
    void limitsAndOrdersIncludeOwnWrites() {
        runner.commitWrites(transaction ->
                LongStream.range(2, 8).forEach(time -> transaction.addEdge(ScriptRunner.createEdge(1, time, time))));

        List<Object> results = runner.simulation.await(runner.front.startTransaction(transaction -> {
            transaction.removeEdge(ScriptRunner.createEdge(1, 7, 7));
            transaction.dropVertex(ElementId.of(6));
            transaction.addEdge(ScriptRunner.createEdge(1, 9, 9));
            transaction.setProperty(ElementId.of(0), Front.KEY, Front.toProperties(100L));
            return runner.startScript(
                            transaction,
                            "g.V(1).union(outE().order().by('time', desc).limit(3).values('time'), outE().count(),"
                                    + " V().hasLabel('card').order().by('value', desc).limit(5).id())")
                    .thenApply(ScriptRunner.Outcome::results);
        }));

        assertThat(results).containsExactly(9L, 5L, 4L, 5L, 0L, 9L, 8L, 7L, 5L);
    }

    private List<Object> getResults(String script) {
        return runner.runScript(script).results();
    }
}
