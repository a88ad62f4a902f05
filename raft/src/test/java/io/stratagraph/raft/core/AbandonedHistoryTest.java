package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disks return to copies and the group continues. Later, a voter returns with its disk of the abandoned history. */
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

    /** Voter L cannot tell this from {@link #voterWhoseClockIsAheadAdoptsTheEpochOfAnAcceptedLoss} by the messages. */
    @Test
    void majorityWithAnAbandonedEpochDoesNotEraseTheCurrentHistory() {
        acceptLossOfTwoDisks();
        Map<String, MemoryLog> abandonedDisks = Map.of("A", group.copyDisk("A"), "B", group.copyDisk("B"));
        LogPosition entry = restoreCopiesAndCommit();

        rebootVoters("L");
        abandonedDisks.forEach(group::restart);
        group.run(VOTERS);

        assertThat(group.copyDisk("L").contains(entry.index(), entry.term())).isTrue();
    }

    @Test
    @ExpectedToFail(
            "The term of the removed voters' election is later than the accepted loss, so B ignores the current epoch")
    void oldDiskAdoptsTheCurrentEpochAfterAnElectionWithRemovedVoters() {
        acceptDataLoss("B");
        for (String name : List.of("C", "D")) {
            group.restart(name, new MemoryLog());
        }
        addVoter("B", "C");
        addVoter("BC", "D");
        LogPosition entry = group.propose("B");
        group.run("BCD");
        assertThat(group.isCommitted("D", entry)).isTrue();

        rebootVoters("L", "A", "C", "D");
        group.restart("B", copies.get("B"));
        group.run(VOTERS);
        group.dropMessages();
        group.run("BCD");

        assertThat(List.of("B", "C", "D")).allMatch(name -> group.isCommitted(name, entry));
    }

    @Test
    @ExpectedToFail("The term of a unanimous election comes from the candidate's clock alone")
    void abandonedLogLosesAfterOneClockWasAhead() {
        MemoryLog abandonedDisk = rebootWithClockAhead();
        group.setClockOffset("L", Duration.ZERO);
        LogPosition entry = restoreCopiesAndCommit();

        rebootVoters("A", "B");
        group.restart("L", abandonedDisk);
        group.run(VOTERS);

        assertThat(List.of("L", "A", "B")).allMatch(name -> group.isCommitted(name, entry));
    }

    @Test
    @ExpectedToFail(
            "L checks its last term against the same wrong clock, so the later epoch seems to have begun earlier")
    void voterWhoseClockIsAheadAdoptsTheEpochOfAnAcceptedLoss() {
        MemoryLog abandonedDisk = rebootWithClockAhead();
        acceptLossOfTwoDisks();
        LogPosition entry = commitEntry();

        rebootVoters("A", "B");
        group.restart("L", abandonedDisk);
        group.run(VOTERS);

        assertThat(List.of("L", "A", "B")).allMatch(name -> group.isCommitted(name, entry));
    }

    @Test
    @ExpectedToFail(
            "The term of a unanimous election has no random part, so log matching accepts the abandoned entries")
    void historiesHaveDifferentTermsIfTheClocksRepeatATime() {
        long bootSeconds = group.getEpochSeconds();
        LogPosition abandonedEntry = restoreCopiesAndCommit();

        group.setClockOffset(VOTERS, Duration.ofSeconds(bootSeconds - group.getEpochSeconds()));
        LogPosition entry = restoreCopiesAndCommit();

        assertThat(entry).isNotEqualTo(abandonedEntry);
    }

    @Test
    void clockOutsideItsRangeGivesNoNumber() {
        assertThat(Terms.getClockNumber(0)).isZero();
        assertThat(Terms.getClockNumber(Long.MAX_VALUE)).isZero();
    }

    /** Returns an entry of the current history. */
    private LogPosition restartWithAbandonedEpoch() {
        acceptDataLoss("B");
        MemoryLog abandonedDisk = group.copyDisk("B");
        LogPosition entry = restoreCopiesAndCommit();

        group.restart("B", abandonedDisk);
        group.run(VOTERS);
        return entry;
    }

    /** Makes {@code survivors} the voters of a new epoch, and the first of them its leader. */
    private void acceptDataLoss(String survivors) {
        group.run(survivors);
        group.dropMessages();
        Replica candidate = group.getReplica(survivors.substring(0, 1));
        candidate.acceptDataLoss(group.describeSurvivors(survivors), group.getEpochSeconds());
        group.run(survivors);
        assertThat(candidate.getCondition().epoch()).isPositive();
    }

    private void acceptLossOfTwoDisks() {
        group.restoreDisks(Map.of("L", new MemoryLog(), "A", copies.get("A"), "B", new MemoryLog()));
        acceptDataLoss("ALB");
    }

    private void addVoter(String voters, String name) {
        Replica leader = group.getReplica(group.findLeaders(voters).getFirst());
        leader.getLeader().appendConfiguration(leader.getConfiguration().withLearner(name));
        group.run(voters + name);
        leader.getLeader().appendConfiguration(leader.getConfiguration().withVoter(name));
        group.run(voters + name);
    }

    /** Returns the disk of L, which has won the election with a clock that is one hour ahead. */
    private MemoryLog rebootWithClockAhead() {
        group.setClockOffset("L", Duration.ofHours(1));
        restoreCopiesAndCommit();
        assertThat(group.findLeaders(VOTERS)).containsExactly("L");
        return group.copyDisk("L");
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
