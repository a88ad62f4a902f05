package io.stratagraph.raft;

/**
 * An election that no active majority decided: at the first start, after a majority restarted, or after the operator
 * accepted data loss. Only such an election can lose committed entries.
 *
 * @param epoch 0 until the operator first accepts data loss for the group, and higher after each acceptance. It is not
 *     consecutive. With an unchanged epoch, entries are lost only if a majority had old disks, which Raft cannot detect.
 * @param id a random number that is equal on all replicas and differs between elections, even if old disks repeat a term
 */
public record UnanimousElection(long epoch, long id) {}
