package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All disks return to copies and the group continues. Later, voter B returns with its disk of the abandoned history. */
class AbandonedHistoryTest {
    private static final String VOTERS = "LAB";

    private final ScriptedGroup group = new ScriptedGroup(VOTERS);
    private Map<String, MemoryLog> copies;

    @BeforeEach
    void copyDisks() {
        copies = Map.of("L", group.copyDisk("L"), "A", group.copyDisk("A"), "B", group.copyDisk("B"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void abandonedLogLosesTheElectionAfterAPowerCut(int rebootCount) {
        for (int count = 0; count < rebootCount; count++) {
            rebootVoters("L", "A", "B");
            group.run(VOTERS);
        }
        LogPosition abandonedEntry = commitEntry();
        MemoryLog abandonedDisk = group.copyDisk("B");
        LogPosition entry = restoreCopiesAndCommit();

        rebootVoters("L", "A");
        group.restart("B", abandonedDisk);
        group.run(VOTERS);

        assertThat(List.of("L", "A", "B")).allMatch(name -> group.isCommitted(name, entry));
        assertThat(group.isCommitted("B", abandonedEntry)).isFalse();
    }

    @Test
    void abandonedEpochDoesNotEndTheCurrentHistory() {
        LogPosition entry = restartWithAbandonedEpoch();

        assertThat(group.findLeaders("LA")).hasSize(1);
        LogPosition laterEntry = group.propose(group.findLeaders("LA").getFirst());
        group.run(VOTERS);
        assertThat(List.of("L", "A"))
                .allMatch(name -> group.isCommitted(name, entry) && group.isCommitted(name, laterEntry));
    }

    @Test
    @ExpectedToFail(
            "A wrong clock must not erase the survivor of an accepted loss, so the operator empties the directory")
    void voterOfAnAbandonedEpochCatchesUp() {
        LogPosition entry = restartWithAbandonedEpoch();

        assertThat(group.isCommitted("B", entry)).isTrue();
    }

    @Test
    void clockOutsideItsRangeGivesNoNumber() {
        assertThat(Terms.getClockNumber(0)).isZero();
        assertThat(Terms.getClockNumber(Long.MAX_VALUE)).isZero();
    }

    /** Returns an entry of the current history. */
    private LogPosition restartWithAbandonedEpoch() {
        group.run("B");
        group.dropMessages();
        group.getReplica("B").acceptDataLoss(group.describeSurvivors("B"), group.getEpochSeconds());
        group.run("B");
        assertThat(group.getReplica("B").getCondition().epoch()).isPositive();
        MemoryLog abandonedDisk = group.copyDisk("B");
        LogPosition entry = restoreCopiesAndCommit();

        group.restart("B", abandonedDisk);
        group.run(VOTERS);
        return entry;
    }

    private LogPosition restoreCopiesAndCommit() {
        group.restoreDisks(copies);
        group.run(VOTERS);
        return commitEntry();
    }

    private LogPosition commitEntry() {
        LogPosition entry = group.propose(group.findLeaders(VOTERS).getFirst());
        group.run(VOTERS);
        assertThat(group.isCommitted("B", entry)).isTrue();
        return entry;
    }

    private void rebootVoters(String... names) {
        group.dropMessages();
        List.of(names).forEach(name -> group.restart(name, group.copyDisk(name)));
    }
}
