package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.Isolation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A snapshot write checks edges with filters that storage does not evaluate, and adds an edge after a concurrent write has added one. */
class SnapshotEdgeCheckTest {
    private final ScriptRunner runner = new ScriptRunner(3);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            has('time', outside(1, 1000)) | true
            has('time', outside(1, 4)) | false
            or(has('disputed'), has('time', gt(9))) | true
            or(has('disputed'), has('time', gt(4))) | false
            or(has('time', gt(9)), hasNot('disputed')) | false
            not(has('time', outside(1, 1000))) | false
            not(or(has('disputed'), has('time', gt(9)))) | false
            where(outV().has('value', outside(3, 1000))) | false
            has('status', containing('fraud')) | true
            has('status', containing('ok')) | false
            has('status', endingWith('aud')) | true
            hasNot('status') | true
            not(has('status', 'ok')) | true
            not(has('status', 'fraud')) | false
            not(or(has('status', 'ok'), outV().has('value', -1))) | true
            not(and(has('status', 'ok'), outV().has('value', -1))) | false
            not(has('status', 'ok').hasId('other')) | false
            """)
    void commitsOnlyIfTheAddedEdgeFailsTheCheck(String check, boolean commits) {
        GraphTransaction transaction = runner.front.beginTransaction();
        transaction.setIsolation(Isolation.SNAPSHOT);
        String script =
                "g.with('isolation', 'snapshot').V(0).not(inE('paid').%s).addE('paid').from(V(1)).property('time', 5).property('status', 'ok')"
                        .formatted(check);
        assertThat(runner.front
                        .run(() -> runner.startScript(transaction, script))
                        .results())
                .hasSize(1);

        runner.commitWrites(other -> other.addEdge(ScriptRunner.createEdge(2, 0, 5)));

        assertThat(runner.front.tryCommit(transaction)).isEqualTo(commits);
    }

    @Test
    void appliesTheFiltersOfAnEarlierRequestThatOnlyReads() {
        GraphTransaction transaction = runner.front.beginTransaction();
        transaction.setIsolation(Isolation.SNAPSHOT);
        for (String steps : List.of(
                "inE('paid').has('status', containing('fraud')).count()",
                "addE('paid').from(V(1)).property('status', 'ok')")) {
            runner.front.run(() -> runner.startScript(transaction, "g.with('isolation', 'snapshot').V(0)." + steps));
        }

        runner.commitWrites(other -> other.addEdge(ScriptRunner.createEdge(2, 0, 5)));

        assertThat(runner.front.tryCommit(transaction)).isTrue();
    }

    @Test
    void refusesTheSecondUpsertWhoseWindowWasReadByAnEarlierRequest() {
        assertThat(commitTwoUpserts("has('reference', 'r')", 1)).containsExactly(true, false);
    }

    @Test
    void refusesTheSecondUpsertWhoseWindowHasNoValueOfTheKey() {
        runner.commitWrites(transaction -> transaction.addEdge(ScriptRunner.createEdge(2, 0, 4)));

        assertThat(commitTwoUpserts("values('reference')", 2)).containsExactly(true, false);
    }

    /** The test is in the client, and the payers differ. The server gets the same requests as from two checks of recent payments. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesTheSecondUpsertWhoseClientTestsTheWindow() {
        runner.commitWrites(transaction -> transaction.addEdge(ScriptRunner.createEdge(2, 0, 4)));

        assertThat(commitTwoUpserts("valueMap()", 2)).containsExactly(true, false);
    }

    private List<Boolean> commitTwoUpserts(String test, long secondPayerId) {
        List<GraphTransaction> upserts = List.of(startUpsert(test, 1), startUpsert(test, secondPayerId));
        return upserts.stream().map(runner.front::tryCommit).toList();
    }

    private GraphTransaction startUpsert(String test, long payerId) {
        GraphTransaction upsert = runner.front.beginTransaction();
        upsert.setIsolation(Isolation.SNAPSHOT);
        for (String steps : List.of(
                "inE('paid').order().by('time', desc).limit(10)." + test,
                "addE('paid').from(V(%d)).property('time', 5).property('reference', 'r')".formatted(payerId))) {
            runner.front.run(() -> runner.startScript(upsert, "g.with('isolation', 'snapshot').V(0)." + steps));
        }
        return upsert;
    }
}
