package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;

/**
 * What a log remembers of a discarded, committed prefix, and what describes a snapshot.
 *
 * @param position the last entry of the prefix
 * @param configuration the configuration as of that entry, set by the entry at {@code configurationIndex}
 * @param incarnations the incarnations that the prefix lists
 */
public record LogBase(
        LogPosition position,
        GroupConfiguration configuration,
        long configurationIndex,
        IncarnationTable incarnations) {
    public static final LogBase EMPTY =
            new LogBase(LogPosition.ZERO, GroupConfiguration.EMPTY, 0, IncarnationTable.EMPTY);

    public long getIndex() {
        return position.index();
    }
}
