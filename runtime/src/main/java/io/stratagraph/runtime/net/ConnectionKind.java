package io.stratagraph.runtime.net;

import io.stratagraph.runtime.work.WorkClass;

/**
 * The connections that a node opens to one peer. TCP gives each its own flow control, so neither a large message nor a
 * backlog on one delays the others.
 */
enum ConnectionKind {
    /** Raft's one-way messages, which Raft itself paces. */
    CONSENSUS,
    /** Timestamps, commits and short reads, which share frames. */
    DATA,
    /** Background work and large requests. Its frames are not paced. */
    BULK;

    static ConnectionKind selectFor(WorkClass workClass, boolean isOneWay, int messageBytes) {
        if (workClass == WorkClass.CONSENSUS && isOneWay) {
            return CONSENSUS;
        }
        return workClass == WorkClass.BACKGROUND || messageBytes > Connection.FULL_FRAME_BYTES ? BULK : DATA;
    }
}
