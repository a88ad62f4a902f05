package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.Message.VoteRequest;
import io.stratagraph.raft.core.ScriptedGroup.Envelope;
import io.stratagraph.raft.core.ScriptedGroup.ReplicaProcess;
import org.junit.jupiter.api.Test;

/** Node A has two processes: the first is paused, and the second has replaced it and rejoined. */
class ReplacedProcessTest {
    private final ScriptedGroup group = new ScriptedGroup("LAC");
    private final ReplicaProcess firstProcess = group.getProcess("A");

    ReplacedProcessTest() {
        group.restart("A", new MemoryLog());
        group.run("LAC");
    }

    @Test
    void replacedProcessElectsNobody() {
        LogPosition entry = group.propose("L");
        group.deliverAmong("LA");
        assertThat(group.isCommitted("L", entry)).isTrue();
        group.dropMessages();

        group.resumeProcess(firstProcess);
        group.run("AC");
        assertThat(group.findLeaders("AC")).isEmpty();

        group.run("LAC");
        assertThat(group.isCommitted("A", entry)).isTrue();
        assertThat(group.getReplica("A").getActivationIndex()).isGreaterThan(entry.index());
    }

    @Test
    void replacedProcessCommitsNothing() {
        group.resumeProcess(firstProcess);
        LogPosition entry = group.propose("L");
        group.run("LA");
        assertThat(group.isCommitted("L", entry)).isFalse();
        assertThat(group.getReplica("A").isActive()).isFalse();
    }

    /** C and the second process could elect a leader, because neither knows of the election. */
    @Test
    void unanimousElectionActivatesNobodyUntilEveryVoterHasItsEntry() {
        group.resumeProcess(firstProcess);
        group.restart("L", group.copyDisk("L"));
        group.dropMessages();
        for (int tick = 0; tick < 10 && group.findLeaders("L").isEmpty(); tick++) {
            group.tick("L");
            group.deliver(envelope -> !(envelope.message().body() instanceof Append));
        }
        LogPosition entry = group.propose("L");
        group.run("LA");
        assertThat(group.isCommitted("L", entry)).isFalse();
        assertThat(group.getReplica("L").isActive()).isFalse();
        assertThat(group.findLeaders("L")).isEmpty();
    }

    @Test
    void candidateRequestsVotesOnlyAfterItsSync() {
        long term = group.getReplica("A").getTerm();
        group.getReplica("C").onConnectionClosed("L");
        group.getProcess("A").log().setSyncStalled(true);
        for (int tick = 0; tick < 50; tick++) {
            group.tick("A");
            group.deliver(envelope -> !envelope.receiver().equals("L") && !isVoteRequest(envelope));
        }
        assertThat(group.getReplica("A").getTerm()).isEqualTo(term + 1);
        assertThat(group.take(ReplacedProcessTest::isVoteRequest)).isEmpty();

        group.getProcess("A").log().setSyncStalled(false);
        assertThat(group.take(ReplacedProcessTest::isVoteRequest)).hasSize(2);
    }

    private static boolean isVoteRequest(Envelope envelope) {
        return envelope.message().body() instanceof VoteRequest request && !request.isPreVote();
    }
}
