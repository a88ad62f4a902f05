package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.Message.VoteRequest;
import io.stratagraph.raft.core.Message.VoteResponse;
import io.stratagraph.raft.core.ScriptedGroup.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One test for each trace with which a simpler restart rule loses an entry; journal/decisions/raft-core.md lists the rules. */
class RestartTracesTest {
    @Test
    void neverCommitsAloneAfterVotersFallSilent() {
        ScriptedGroup group = new ScriptedGroup("LBC");
        group.run("LB");
        LogPosition entry = group.propose("L");
        group.run("L");
        assertThat(group.isCommitted("L", entry)).isFalse();
        assertThat(group.getReplica("L").getConfiguration().voters()).hasSize(3);
        assertThat(group.findLeaders("L")).isEmpty();
    }

    @Test
    void oldLeaderDiskAndLaggingVoterElectNobody() {
        ScriptedGroup group = new ScriptedGroup("LBC");
        group.run("LB");
        MemoryLog oldDisk = group.copyDisk("L");
        LogPosition entry = group.propose("L");
        group.run("LC");
        assertThat(group.isCommitted("L", entry)).isTrue();
        group.dropMessages();
        group.restart("L", oldDisk);
        assertNoLeaderUntilAllReturn(group, "LB", "LBC", entry);
    }

    @Test
    void resumedVoterElectsWithoutDeadLeader() {
        ScriptedGroup group = new ScriptedGroup("LBC");
        LogPosition entry = group.propose("L");
        group.run("LB");
        group.dropMessages();
        group.run("BC");
        assertThat(group.findLeaders("BC")).containsExactly("B");
        assertThat(group.isCommitted("C", entry)).isTrue();
    }

    @Test
    void forgottenAcknowledgementElectsNobody() {
        ScriptedGroup group = new ScriptedGroup("LABCD");
        MemoryLog oldDisk = group.copyDisk("A");
        LogPosition entry = group.propose("L");
        group.deliverAmong("LA");
        group.restart("A", oldDisk);
        tickAndDeliver(group, "A", "ABCD");
        group.deliverAmong("LB");
        assertThat(group.isCommitted("L", entry)).isTrue();
        group.dropMessages();
        assertNoLeaderUntilAllReturn(group, "ACD", "LABCD", entry);
    }

    @Test
    void forgottenVoteGivesNoSecondLeaderInTerm() {
        ScriptedGroup group = new ScriptedGroup("LABCD");
        group.run("L");
        "ABCD"
                .chars()
                .forEach(name -> group.getReplica(Character.toString(name)).onConnectionClosed("L"));
        group.dropMessages();
        MemoryLog oldDisk = group.copyDisk("A");
        passPreVote(group, "L", "LAB");
        passPreVote(group, "C", "CAD");
        assertThat(group.getReplica("C").getTerm())
                .isEqualTo(group.getReplica("L").getTerm());
        group.deliverAmong("LA");
        group.restart("A", oldDisk);
        group.deliver(envelope -> isVote(envelope)
                && !envelope.receiver().equals("D")
                && (envelope.sender().equals("L") || envelope.receiver().equals("L")));
        group.deliverAmong("ACD");
        assertThat(group.findLeaders("LABCD")).containsExactly("L");
    }

    @Test
    void twoOldDisksAndTwoLaggingVotersElectNobody() {
        ScriptedGroup group = new ScriptedGroup("LABCD");
        MemoryLog firstOldDisk = group.copyDisk("A");
        MemoryLog secondOldDisk = group.copyDisk("B");
        LogPosition entry = group.propose("L");
        group.deliverAmong("LAB");
        assertThat(group.isCommitted("L", entry)).isTrue();
        group.dropMessages();
        group.restart("A", firstOldDisk);
        group.restart("B", secondOldDisk);
        assertNoLeaderUntilAllReturn(group, "ABCD", "LABCD", entry);
    }

    @Test
    void ignoresActivationOfEarlierIncarnation() {
        ScriptedGroup group = new ScriptedGroup("LAB");
        group.restart("A", group.copyDisk("A"));
        group.run("LAB");
        MemoryLog oldDisk = group.copyDisk("A");
        group.tick("L");
        List<Envelope> activations = group.take(envelope -> envelope.receiver().equals("A")
                && envelope.message().body() instanceof Append append
                && append.activationIndex() > 0);
        assertThat(activations).isNotEmpty();
        LogPosition entry = group.propose("L");
        group.deliverAmong("LA");
        assertThat(group.isCommitted("L", entry)).isTrue();
        group.restart("A", oldDisk);
        activations.forEach(group::deliverEnvelope);
        assertThat(group.getReplica("A").isActive()).isFalse();
        group.dropMessages();
        assertNoLeaderUntilAllReturn(group, "AB", "LAB", entry);
    }

    /** Only an active replica confirms a timestamp, so this one must stay inactive although its term matches. */
    @Test
    void deposedLeaderCannotActivateOldDisk() {
        ScriptedGroup group = new ScriptedGroup("LAB");
        MemoryLog oldDisk = group.copyDisk("A");
        group.run("AB");
        group.dropMessages();
        group.restart("A", oldDisk);
        LogPosition entry = group.propose("L");
        group.run("LA");
        assertThat(group.getReplica("A").getTerm())
                .isEqualTo(group.getReplica("L").getTerm());
        assertThat(group.getReplica("A").isActive()).isFalse();
        assertThat(group.isCommitted("L", entry)).isFalse();
    }

    @Test
    void unanimousElectionCountsOnlyIncarnationsOfItsPreVote() {
        ScriptedGroup group = new ScriptedGroup("LABCD");
        for (String name : List.of("L", "A", "B", "C", "D")) {
            group.restart(name, group.copyDisk(name));
        }
        group.dropMessages();
        MemoryLog oldDisk = group.copyDisk("A");
        passPreVote(group, "L", "LABCD");
        group.restart("A", oldDisk);
        group.deliverAmong("LABCD");
        assertThat(group.findLeaders("LABCD")).isEmpty();
        group.run("LABCD");
        assertThat(group.findLeaders("LABCD")).hasSize(1);
    }

    private static void assertNoLeaderUntilAllReturn(
            ScriptedGroup group, String subset, String all, LogPosition entry) {
        group.run(subset);
        assertThat(group.findLeaders(subset)).isEmpty();
        group.run(all);
        assertThat(group.findLeaders(all)).hasSize(1);
        assertThat(all.chars().mapToObj(Character::toString))
                .allMatch(name ->
                        group.isCommitted(name, entry) && group.getReplica(name).isActive());
    }

    /** Leaves {@code candidate} in a new term with its vote requests in flight. */
    private static void passPreVote(ScriptedGroup group, String candidate, String reachable) {
        long term = group.getReplica(candidate).getTerm();
        for (int tick = 0; tick < 100 && group.getReplica(candidate).getTerm() == term; tick++) {
            group.tick(candidate);
            group.deliver(envelope -> !isVote(envelope)
                    && reachable.contains(envelope.sender())
                    && reachable.contains(envelope.receiver()));
        }
        assertThat(group.getReplica(candidate).getTerm()).isGreaterThan(term);
    }

    private static void tickAndDeliver(ScriptedGroup group, String name, String reachable) {
        for (int tick = 0; tick < 50; tick++) {
            group.tick(name);
            group.deliverAmong(reachable);
        }
    }

    private static boolean isVote(Envelope envelope) {
        return switch (envelope.message().body()) {
            case VoteRequest request -> !request.isPreVote();
            case VoteResponse response -> !response.isPreVote();
            default -> false;
        };
    }
}
