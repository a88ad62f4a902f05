package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.ScriptedGroup.ReplicaProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L leads, and C is absent. Each test of a rule is the trace that loses a committed entry without it. */
class DeactivationTest {
    private static final int DEACTIVATION_TICKS = 100;

    private final ScriptedGroup group = new ScriptedGroup("LAC");

    DeactivationTest() {
        group.setDeactivationTicks(DEACTIVATION_TICKS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"L", "A"})
    void pairSurvivesRebootsWithCurrentOldAndEmptyDisks(String name) {
        MemoryLog oldDisk = group.copyDisk(name);
        runIsolated("LA");

        for (MemoryLog disk : List.of(group.copyDisk(name), oldDisk, new MemoryLog())) {
            LogPosition entry = commitEntry("LA");
            group.restart(name, disk);
            runIsolated("LA");

            assertThat(group.isCommitted(name, entry)).isTrue();
            assertThat(group.getReplica(name).isActive()).isTrue();
        }
        commitEntry("LA");
    }

    @Test
    void rebootedLeaderWithTheLongerLogWinsAndReportsNoPossibleLoss() {
        runIsolated("LA");
        LogPosition entry = group.propose("L");
        group.dropMessages();

        group.restart("L", group.copyDisk("L"));
        runIsolated("LA");

        assertThat(group.isCommitted("A", entry)).isTrue();
        LogEntry firstEntry = group.getProcess("A")
                .log()
                .getEntries(entry.index() + 1, entry.index() + 1, 1)
                .getFirst();
        assertThat(firstEntry.activation().incarnations()).containsOnlyKeys("L", "A");
        assertThat(firstEntry.activation().lacksActiveMajority()).isFalse();
    }

    @Test
    void shorterSilenceDeactivatesNobody() {
        group.setDeactivationTicks(250);
        runIsolated("LA");

        runIsolated("AC");

        commitEntry("AC");
    }

    @Test
    void thirdCountsAgainOnceItHasCaughtUp() {
        runIsolated("LA");
        LogPosition entry = commitEntry("LA");

        group.run("LAC");
        runIsolated("AC");

        assertThat(group.isCommitted("C", entry)).isTrue();
        commitEntry("AC");
    }

    @Test
    void twoRebootedVotersWaitForTheThird() {
        runIsolated("LA");
        group.restart("L", group.copyDisk("L"));
        group.restart("A", group.copyDisk("A"));

        runIsolated("LA");
        assertThat(group.findLeaders("LA")).isEmpty();

        group.run("LAC");
        commitEntry("LAC");
    }

    @Test
    void uncommittedDeactivationAllowsNoPairElection() {
        for (int tick = 0; tick < 2 * DEACTIVATION_TICKS; tick++) {
            group.tick("L");
            group.deliver(envelope -> !envelope.receiver().equals("C")
                    && !(envelope.message().body() instanceof Append append
                            && !append.entries().isEmpty()));
            group.dropMessages();
        }
        assertThat(group.getReplica("L").getIncarnations().getListing("C").incarnation())
                .isNegative();
        group.setDeactivationTicks(Integer.MAX_VALUE);
        runIsolated("AC");
        commitEntry("AC");

        group.restart("A", new MemoryLog());
        runIsolated("LA");

        assertThat(group.findLeaders("LA")).isEmpty();
    }

    @Test
    void returnOfTheThirdEndsPairElections() {
        runIsolated("LA");
        group.run("LAC");
        group.propose("L");
        group.deliverAmong("LC");
        group.dropMessages();

        group.restart("L", new MemoryLog());
        runIsolated("LA");

        assertThat(group.findLeaders("LA")).isEmpty();
    }

    /** If A and C could commit, L would take its own log for complete. */
    @Test
    void deactivatedVoterHelpsNobodyToLead() {
        runIsolated("LA");
        group.setDeactivationTicks(Integer.MAX_VALUE);

        runIsolated("AC");

        assertThat(group.findLeaders("AC")).isEmpty();
    }

    @Test
    void acknowledgementOfTheDeactivatedVoterCommitsNothing() {
        runIsolated("LA");
        LogPosition entry = group.propose("L");

        runIsolated("LC");

        assertThat(group.isCommitted("L", entry)).isFalse();
    }

    @Test
    void replacedProcessIsNotTheActiveOneOfAPair() {
        runIsolated("LA");
        ReplicaProcess firstProcess = group.getProcess("A");
        group.restart("A", new MemoryLog());
        runIsolated("LA");
        LogPosition entry = commitEntry("LA");

        group.restart("L", group.copyDisk("L"));
        group.resumeProcess(firstProcess);
        runIsolated("LA");
        assertThat(group.findLeaders("LA")).isEmpty();

        group.run("LAC");
        assertThat(group.isCommitted("A", entry)).isTrue();
    }

    /** Runs {@code names} alone, and loses the messages from and to the others. */
    private void runIsolated(String names) {
        group.dropMessages();
        group.run(names);
        group.dropMessages();
    }

    private LogPosition commitEntry(String names) {
        String leader = group.findLeaders(names).getFirst();
        LogPosition entry = group.propose(leader);
        group.deliverAmong(names);
        assertThat(group.isCommitted(leader, entry)).isTrue();
        return entry;
    }
}
