package io.stratagraph.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group, for operators and for placement.
 *
 * @param configurationIndex log index of the entry that set {@code configuration}; committed if at most {@code
 *     commitIndex}
 * @param followers the other members, on the leader only
 */
public record GroupStatus(
        int groupId,
        long term,
        @Nullable String leaderName,
        boolean isLeader,
        boolean isActive,
        long lastIndex,
        long commitIndex,
        long appliedIndex,
        GroupConfiguration configuration,
        long configurationIndex,
        List<Follower> followers) {

    /**
     * The leader's view of another member.
     *
     * @param isCaughtUp whether it is responsive and active, and has applied what was committed about a second ago
     */
    public record Follower(
            String nodeName,
            long matchIndex,
            boolean isResponsive,
            boolean isActive,
            boolean isCaughtUp,
            boolean isReceivingSnapshot) {}
}
