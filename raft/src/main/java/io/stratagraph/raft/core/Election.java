package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tally of one pre-vote or vote.
 *
 * <p>An active candidate wins with a majority of active voters. Any candidate wins a unanimous election: every voter
 * that is not waived grants its vote under the incarnation that it reported in the pre-vote. All those incarnations
 * were therefore alive when the vote began, and an old disk cannot outvote a current one.
 */
final class Election {
    private record Grant(long incarnation, boolean isActive) {}

    private final long term;
    private final boolean isPreVote;
    private final GroupConfiguration configuration;
    private final Map<String, Grant> grants = new HashMap<>();

    /** In a unanimous vote, the incarnation of each required voter; otherwise empty. */
    private final Map<String, Long> requiredIncarnations;

    private Election(
            long term, boolean isPreVote, GroupConfiguration configuration, Map<String, Long> requiredIncarnations) {
        this.term = term;
        this.isPreVote = isPreVote;
        this.configuration = configuration;
        this.requiredIncarnations = requiredIncarnations;
    }

    static Election createPreVote(long term, GroupConfiguration configuration) {
        return new Election(term, true, configuration, Map.of());
    }

    static Election createMajorityVote(long term, GroupConfiguration configuration) {
        return new Election(term, false, configuration, Map.of());
    }

    /** Returns the vote that follows this pre-vote if every voter outside {@code waivedVoters} granted it, or null. */
    @Nullable
    Election createUnanimousVote(List<String> waivedVoters) {
        Map<String, Long> incarnations = new HashMap<>();
        for (String voter : configuration.voters()) {
            Grant grant = grants.get(voter);
            if (grant != null) {
                incarnations.put(voter, grant.incarnation());
            } else if (!waivedVoters.contains(voter)) {
                return null;
            }
        }
        return incarnations.isEmpty() ? null : new Election(term, false, configuration, incarnations);
    }

    long getTerm() {
        return term;
    }

    boolean isPreVote() {
        return isPreVote;
    }

    /** Returns the incarnation under which {@code voter} must vote, or {@link Message#ANY_INCARNATION}. */
    long getRequiredIncarnation(String voter) {
        return requiredIncarnations.getOrDefault(voter, Message.ANY_INCARNATION);
    }

    void recordGrant(String voter, long incarnation, boolean isActive) {
        long required = getRequiredIncarnation(voter);
        if (configuration.isVoter(voter) && (required == Message.ANY_INCARNATION || required == incarnation)) {
            grants.put(voter, new Grant(incarnation, isActive));
        }
    }

    boolean hasActiveMajority() {
        return grants.values().stream().filter(Grant::isActive).count() >= configuration.getMajoritySize();
    }

    /** Returns true if this vote is won; a unanimous vote ignores majorities. */
    boolean isWon() {
        return isUnanimous() ? grants.keySet().containsAll(requiredIncarnations.keySet()) : hasActiveMajority();
    }

    boolean isUnanimous() {
        return !requiredIncarnations.isEmpty();
    }

    /** Returns the configuration without its waived voters if the others could never commit an entry, or null. */
    @Nullable
    GroupConfiguration getRepairedConfiguration() {
        if (!isUnanimous() || requiredIncarnations.size() >= configuration.getMajoritySize()) {
            return null;
        }
        List<String> voters = configuration.voters().stream()
                .filter(requiredIncarnations::containsKey)
                .toList();
        return new GroupConfiguration(voters, configuration.learners());
    }
}
