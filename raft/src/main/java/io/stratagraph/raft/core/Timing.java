package io.stratagraph.raft.core;

import java.util.concurrent.TimeUnit;

/**
 * Timeouts, counted in ticks of the host's timer. Ticks that a paused or starved process misses are skipped, so it
 * suspects nobody for the time in which it could not listen. No timeout affects safety.
 */
public final class Timing {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** All groups of a node send their heartbeats in the same tick, so that each peer gets one message. */
    public static final int HEARTBEAT_TICKS = 3;

    /** A follower responds to a heartbeat only when the leader has heard nothing from it for this long. */
    static final int RESPONSE_REQUEST_TICKS = 4;

    /** A follower denies pre-votes for this long after a message from its leader. */
    static final int LEADER_CONTACT_TICKS = 9;

    /** The first successor of a silent leader campaigns after this long; each later one waits two more ticks. */
    static final int ELECTION_TICKS = 11;

    static final int SUCCESSOR_DELAY_TICKS = 2;

    /** A non-voter, or a replica without a state, campaigns only when the others have had time to fail. */
    static final int NON_VOTER_DELAY_TICKS = 40;

    static final int MAX_PRE_VOTE_RETRY_TICKS = 10;

    /** An active replica needs only one more voter, which may return at any moment. */
    static final int MAX_ACTIVE_PRE_VOTE_RETRY_TICKS = 3;

    /** A resumed replica waits this much longer for its first campaign, so that a voter with compiled code and a filled cache wins. */
    static final int RESUME_DELAY_TICKS = MAX_ACTIVE_PRE_VOTE_RETRY_TICKS + 2;

    /** A voter that has sent nothing for this long can be omitted. */
    static final int SILENT_VOTER_TICKS = 3 * MAX_PRE_VOTE_RETRY_TICKS;

    /** A consent expires after this long, unless the operator's command renews it. */
    static final int CONSENT_TICKS = 60;

    /** Base of the time for which a candidate waits for votes after its own vote is durable. */
    static final int VOTE_TICKS = 3;

    /** A leader that hears no majority for this long says so in its appends, and the followers campaign at once. */
    static final int SILENT_MAJORITY_TICKS = ELECTION_TICKS - 1;

    /** A leader regards a follower as unresponsive after this long. */
    static final int RESPONSE_TICKS = 16;

    /** A follower is caught up when it has applied what was committed this long, or up to twice this long, ago. */
    static final int CAUGHT_UP_TICKS = 12;

    /** A replica is not ready while it stores committed entries later than this, since commits may soon depend on it. */
    static final int MAX_STORE_LAG_TICKS = 40;

    /** The followers replace a leader that stores a committed entry later than this, as soon as they would a silent one. */
    static final int STALLED_DISK_TICKS = SILENT_MAJORITY_TICKS - 1;

    /** Followers that take longer than this to commit an entry have slow disks or links too, so an election would gain nothing. */
    static final int FAST_COMMIT_TICKS = 3;

    /** A replica is not ready while it applies committed entries later than this. The largest entries take seconds. */
    static final int MAX_APPLY_LAG_TICKS = 200;

    static final int TRANSFER_TICKS = 12;
    static final int SNAPSHOT_RETRY_TICKS = 6;

    /** A rebuild continues where it stopped if the follower responds again within this long. */
    static final int REBUILD_SILENCE_TICKS = 1200;

    /** A leader without a state steps down after this long, if no follower could take over. */
    static final int STATELESS_LEADER_TICKS = 40;

    private Timing() {}
}
