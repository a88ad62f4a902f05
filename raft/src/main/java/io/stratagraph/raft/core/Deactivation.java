package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.ListedIncarnation;
import io.stratagraph.raft.core.LogEntry.Activation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entries by which two of three voters stop counting the third, which has long been silent. Every later commit needs
 * both, so whichever of them stays active has a complete log, and the two can hold a {@link Election.Kind#PAIR} election.
 *
 * <p>Each entry lists an incarnation that no process has, so the third must rejoin like a replaced process. The second
 * entry follows the commit of the first, and proves it to a replica that has lost its commit index in a reboot. See
 * journal/decisions/deactivating-an-absent-replica.md.
 */
final class Deactivation {
    private static final int VOTER_COUNT = 3;

    /** The incarnations of processes are positive. */
    private static final long PROPOSED_INCARNATION = -1;

    private static final long COMMITTED_INCARNATION = -2;

    private Deactivation() {}

    static boolean appliesTo(GroupConfiguration configuration) {
        return configuration.voters().size() == VOTER_COUNT;
    }

    /** Returns the next entry that deactivates {@code voter}, or null if none is due. */
    static @Nullable Activation findNextEntry(IncarnationTable incarnations, String voter, long commitIndex) {
        ListedIncarnation listing = incarnations.getListing(voter);
        boolean isProposed = listing.incarnation() == PROPOSED_INCARNATION;
        if (listing.incarnation() == COMMITTED_INCARNATION || (isProposed && listing.index() > commitIndex)) {
            return null;
        }
        return new Activation(Map.of(voter, isProposed ? COMMITTED_INCARNATION : PROPOSED_INCARNATION), false);
    }

    /** Returns the two voters that may elect a leader without the third, or an empty list. */
    static List<String> findPair(GroupConfiguration configuration, IncarnationTable incarnations) {
        List<String> voters = configuration.voters().stream()
                .filter(voter -> incarnations.getListing(voter).incarnation() != COMMITTED_INCARNATION)
                .toList();
        return appliesTo(configuration) && voters.size() == VOTER_COUNT - 1 ? voters : List.of();
    }
}
