package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncedStateTest {
    private static final HardState VOTED = HardState.INITIAL.withTerm(5).withVote("a", 1);
    private static final SyncedState SYNCED = new SyncedState(VOTED, new LogPosition(3, 2));

    @Test
    void acceptsTheSameOrALaterState() {
        assertThat(SYNCED.isContainedIn(createLog(VOTED, 1, 3))).isTrue();
        assertThat(SYNCED.isContainedIn(createLog(VOTED.withTerm(6), 1, 3, 6))).isTrue();
    }

    @Test
    void refusesLogWhoseEntryWasReplacedEvenIfItIsLongerOrHasAHigherTerm() {
        assertThat(SYNCED.isContainedIn(createLog(VOTED, 1))).isFalse();
        assertThat(SYNCED.isContainedIn(createLog(VOTED, 1, 2, 2))).isFalse();
        assertThat(SYNCED.isContainedIn(createLog(VOTED, 1, 4))).isFalse();
    }

    @Test
    void refusesLogThatLacksTheTermOrTheVote() {
        assertThat(SYNCED.isContainedIn(createLog(VOTED.withTerm(4), 1, 3))).isFalse();
        assertThat(SYNCED.isContainedIn(createLog(VOTED.withTerm(5), 1, 3))).isFalse();
        assertThat(SYNCED.isContainedIn(createLog(VOTED.withVote("a", 2), 1, 3)))
                .isFalse();
    }

    private static ReplicaLog createLog(HardState hardState, long... terms) {
        MemoryLog log = new MemoryLog();
        log.saveHardState(hardState);
        for (long term : terms) {
            log.append(log.getLastIndex() + 1, LogEntry.createCommand(term, new byte[0]));
        }
        return log;
    }
}
