package io.stratagraph.raft.wal;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.core.HardState;
import io.stratagraph.raft.core.IncarnationTable;
import io.stratagraph.raft.core.LogBase;
import io.stratagraph.raft.core.LogPosition;
import io.stratagraph.raft.wal.Records.GroupState;
import org.jspecify.annotations.Nullable;

/** A {@link GroupState} in a frame of version 1, which lists no incarnations and does not say whether it is intact. */
record GroupStateFormat1(
        int groupId,
        long term,
        @Nullable String votedFor,
        long votedForIncarnation,
        LogPosition voteFloor,
        LogPosition basePosition,
        GroupConfiguration configuration,
        long configurationIndex,
        long lastIndex) {

    GroupState toGroupState() {
        return new GroupState(
                groupId,
                new HardState(term, votedFor, votedForIncarnation, voteFloor, false),
                new LogBase(basePosition, configuration, configurationIndex, IncarnationTable.EMPTY),
                lastIndex);
    }
}
