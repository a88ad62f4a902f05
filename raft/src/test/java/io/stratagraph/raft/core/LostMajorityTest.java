package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.Survivors;
import io.stratagraph.raft.core.Message.Append;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group resumes without the operator only while every majority includes an intact replica. */
class LostMajorityTest {
    private final ScriptedGroup group = new ScriptedGroup("LAB");

    @Test
    void emptyMajorityResumesOnlyAfterDataLossIsAccepted() {
        LogPosition entry = group.propose("L");
        group.run("LAB");
        restartEmpty("L", "A");
        group.run("LAB");
        assertThat(group.findLeaders("LAB")).isEmpty();

        group.getReplica("B").acceptDataLoss(group.describeSurvivors("BLA"), 7);
        group.run("LAB");
        assertThat(group.findLeaders("LAB")).containsExactly("B");
        assertThat(group.isCommitted("A", entry)).isTrue();
        assertThat(group.getReplica("A").getCondition().epoch()).isEqualTo(7);
    }

    @Test
    void diskThatHasNotCaughtUpCountsAsEmpty() {
        restartEmpty("A");
        group.run("LA");
        assertThat(group.getReplica("A").getStatus().lastIndex()).isPositive();
        restartEmpty("L");
        group.run("LAB");
        assertThat(group.findLeaders("LAB")).isEmpty();
    }

    @Test
    void creationSurvivesCrashBeforeFollowersStoreFirstEntry() {
        ScriptedGroup created = ScriptedGroup.createWithoutLeader("LAB");
        created.tick("L");
        created.deliver(envelope -> !(envelope.message().body() instanceof Append));
        assertThat(created.findLeaders("LAB")).containsExactly("L");
        created.dropMessages();
        List.of("L", "A", "B").forEach(name -> created.restart(name, created.copyDisk(name)));
        created.run("LAB");
        assertThat(created.getReplica("B").isActive()).isTrue();
    }

    @Test
    void survivorOfOlderHistoryDiscardsItsCommittedEntries() {
        LogPosition lostEntry = group.propose("L");
        group.run("LA");
        assertThat(group.isCommitted("A", lostEntry)).isTrue();
        group.run("B");
        group.dropMessages();
        group.getReplica("B").acceptDataLoss(group.describeSurvivors("B"), 1);
        group.run("B");
        LogPosition entry = group.propose("B");
        Replica leader = group.getReplica("B");
        leader.getLeader().appendConfiguration(leader.getConfiguration().withLearner("A"));

        group.run("AB");
        assertThat(group.isCommitted("A", entry)).isTrue();
        assertThat(group.isCommitted("A", lostEntry)).isFalse();
    }

    @Test
    void consentNeverLeavesMinorityOrEmptyDisk() {
        restartEmpty("A");
        for (String running : List.of("B", "BA")) {
            group.run(running);
            group.getReplica("B").consentToOmitVoter("L", group.describeSurvivors(running));
            group.getReplica("B").declareVoterLost("A");
            group.run(running);
            assertThat(group.findLeaders("AB")).isEmpty();
        }
    }

    @Test
    void consentIsVoidAfterRemainingVoterRestarts() {
        group.restart("A", group.copyDisk("A"));
        group.run("AB");
        Survivors outdated = group.describeSurvivors("BA");
        group.restart("A", group.copyDisk("A"));
        group.getReplica("B").consentToOmitVoter("L", outdated);
        group.getReplica("B").acceptDataLoss(outdated, 1);
        group.run("AB");
        assertThat(group.findLeaders("AB")).isEmpty();

        List.of("AB", "BA")
                .forEach(names -> group.getReplica(names.substring(0, 1))
                        .consentToOmitVoter("L", group.describeSurvivors(names)));
        group.run("AB");
        assertThat(group.findLeaders("AB")).hasSize(1);
        assertThat(group.getReplica("B").getConfiguration().voters()).hasSize(3);
    }

    @Test
    void consentAppliesToVoterThatGrantedPreVoteBeforeItFailed() {
        ScriptedGroup restarted = new ScriptedGroup("LABCD");
        restarted.dropMessages();
        List.of("A", "B", "C", "D").forEach(name -> restarted.restart(name, restarted.copyDisk(name)));
        restarted.run("ABCD");
        restarted.run("ABC");
        assertThat(restarted.findLeaders("ABCD")).isEmpty();

        List.of("L", "D")
                .forEach(
                        name -> restarted.getReplica("A").consentToOmitVoter(name, restarted.describeSurvivors("ABC")));
        restarted.run("ABC");
        assertThat(restarted.findLeaders("ABC")).containsExactly("A");
    }

    @Test
    void consentAndAcceptanceExpire() {
        group.restart("A", group.copyDisk("A"));
        group.run("B");
        group.getReplica("B").consentToOmitVoter("L", group.describeSurvivors("BA"));
        group.getReplica("B").acceptDataLoss(group.describeSurvivors("BA"), 1);
        group.run("B");
        group.run("AB");
        assertThat(group.findLeaders("AB")).isEmpty();
    }

    @Test
    void consentLetsNoEmptyReplicasCreateGroup() {
        restartEmpty("A", "B");
        group.run("AB");
        List.of("A", "B")
                .forEach(name -> group.getReplica(name).consentToOmitVoter("L", group.describeSurvivors("AB")));
        group.run("AB");
        assertThat(group.findLeaders("AB")).isEmpty();
    }

    @Test
    void acceptanceDoesNotDisturbGroupWithLeader() {
        long term = group.getReplica("L").getTerm();
        group.run("B");
        group.getReplica("B").acceptDataLoss(group.describeSurvivors("BA"), 1);
        group.run("LAB");
        assertThat(group.getReplica("B").getTerm()).isEqualTo(term);
    }

    private void restartEmpty(String... names) {
        group.dropMessages();
        List.of(names).forEach(name -> group.restart(name, new MemoryLog()));
    }
}
