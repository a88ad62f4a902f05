package io.stratagraph.raft.core;

/** What a {@link Replica} asks of its host. No method calls back into the replica before it returns. */
public interface ReplicaEffects {
    void send(String nodeName, Message message);

    /** Asks for a call of {@link Replica#flush} soon, and for committed entries to be applied. */
    void requestFlush();

    /** Reports that the replica has become active by the entry at {@code activationIndex}, or recovering if that is 0. */
    void onActivationChanged(long activationIndex);

    /** Streams the applied state to {@code nodeName}, and then calls {@link Leader#onSnapshotEnded} on {@code leader}. */
    void sendSnapshot(Leader leader, String nodeName);

    /** Durably empties the state machine, abandons the install of a snapshot, and then runs {@code onDiscarded}. */
    void discardState(Runnable onDiscarded);

    /** Returns the ticks to add to a timeout because this node or {@code nodeName} is overloaded. */
    int getOverloadTicks(String nodeName);

    /** Returns the ticks of silence after which a voter gets a {@link Deactivation}, or {@link Integer#MAX_VALUE} for never. */
    int getDeactivationTicks();

    /** Returns a uniformly distributed value in {@code [0, bound)}. */
    int getRandomInt(int bound);

    /** Returns the wall time, which only orders the histories of {@link Terms}. */
    long getEpochMillis();

    /** See {@link io.stratagraph.raft.StateMachine#mayReuseGroupId}. */
    boolean mayReuseGroupId();
}
