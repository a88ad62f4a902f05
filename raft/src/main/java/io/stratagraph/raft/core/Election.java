package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tally of one pre-vote or vote.
 *
 * <p>An active candidate wins with a majority of active voters. Any candidate wins a unanimous election: every voter
 * that is not omitted grants its vote under the incarnation that it reported in the pre-vote. All those incarnations
 * were therefore alive when the vote began, and an old disk cannot outvote a current one.
 */
final class Election {
    /** What the candidate needs in order to win. */
    enum Kind {
        /** A majority of active voters. */
        MAJORITY,
        /** The required incarnations, of which so many are intact that every majority includes one. */
        UNANIMOUS,
        /** The two required incarnations, of which one is active. The third voter has a {@link Deactivation}. */
        PAIR,
        /** The required incarnations, whose logs are all empty: the first election of a new group. */
        CREATION,
        /** The required incarnations, whatever their logs hold: the operator has accepted data loss. */
        DATA_LOSS
    }

    private record Grant(long incarnation, boolean isActive, boolean isIntact) {}

    private final Kind kind;
    private final long term;
    private final boolean isPreVote;
    private final GroupConfiguration configuration;
    private final Map<String, Grant> grants = new HashMap<>();

    /** The incarnation of each required voter; empty if {@code kind} is {@link Kind#MAJORITY}. */
    private final Map<String, Long> requiredIncarnations;

    private Election(
            Kind kind,
            long term,
            boolean isPreVote,
            GroupConfiguration configuration,
            Map<String, Long> requiredIncarnations) {
        this.kind = kind;
        this.term = term;
        this.isPreVote = isPreVote;
        this.configuration = configuration;
        this.requiredIncarnations = requiredIncarnations;
    }

    static Election createPreVote(long term, GroupConfiguration configuration) {
        return new Election(Kind.MAJORITY, term, true, configuration, Map.of());
    }

    static Election createMajorityVote(long term, GroupConfiguration configuration) {
        return new Election(Kind.MAJORITY, term, false, configuration, Map.of());
    }

    static Election createDataLossPreVote(long term, GroupConfiguration configuration, Map<String, Long> incarnations) {
        return new Election(Kind.DATA_LOSS, term, true, configuration, incarnations);
    }

    /** Returns the vote that follows this pre-vote, which requires every incarnation that has granted it. */
    Election createUnanimousVote(Kind voteKind, long voteTerm) {
        return new Election(voteKind, voteTerm, false, configuration, getGrantedIncarnations());
    }

    /** Returns the vote that follows this pre-vote if both of {@code pair} have granted it and one is active, or null. */
    @Nullable
    Election tryCreatePairVote(List<String> pair) {
        Map<String, Long> incarnations = getGrantedIncarnations();
        incarnations.keySet().retainAll(pair);
        return incarnations.size() == pair.size() && hasActiveVoter(pair)
                ? new Election(Kind.PAIR, term, false, configuration, incarnations)
                : null;
    }

    Kind getKind() {
        return kind;
    }

    long getTerm() {
        return term;
    }

    boolean isPreVote() {
        return isPreVote;
    }

    /** Returns the candidate's configuration or, after data loss, the one that replaces it. */
    GroupConfiguration getConfiguration() {
        return configuration;
    }

    /** Returns the incarnation under which {@code voter} must vote, or {@link Message#ANY_INCARNATION}. */
    long getRequiredIncarnation(String voter) {
        return requiredIncarnations.getOrDefault(voter, Message.ANY_INCARNATION);
    }

    Map<String, Long> getRequiredIncarnations() {
        return requiredIncarnations;
    }

    Map<String, Long> getGrantedIncarnations() {
        Map<String, Long> incarnations = new TreeMap<>();
        grants.forEach((voter, grant) -> incarnations.put(voter, grant.incarnation()));
        return incarnations;
    }

    void recordGrant(String voter, long incarnation, boolean isActive, boolean isIntact) {
        long required = getRequiredIncarnation(voter);
        if (configuration.isVoter(voter) && (required == Message.ANY_INCARNATION || required == incarnation)) {
            grants.put(voter, new Grant(incarnation, isActive, isIntact));
        }
    }

    void discardGrants(Predicate<String> voterFilter) {
        grants.keySet().removeIf(voterFilter);
    }

    boolean hasActiveMajority() {
        return grants.values().stream().filter(Grant::isActive).count() >= configuration.getMajoritySize();
    }

    /** Returns whether the winner may lack committed entries, because old disks may have decided the election. */
    boolean mayLoseEntries() {
        return kind != Kind.PAIR && !hasActiveMajority();
    }

    /** Returns true if the voters that are absent or not intact are a majority, which may have committed entries. */
    boolean isMajorityLost() {
        long intactCount = grants.values().stream().filter(Grant::isIntact).count();
        return configuration.voters().size() - intactCount >= configuration.getMajoritySize();
    }

    boolean isWon() {
        boolean isComplete = grants.keySet().containsAll(requiredIncarnations.keySet());
        return switch (kind) {
            case MAJORITY -> hasActiveMajority();
            case UNANIMOUS -> isComplete && !isMajorityLost();
            case PAIR -> isComplete && hasActiveVoter(requiredIncarnations.keySet());
            case CREATION, DATA_LOSS -> isComplete;
        };
    }

    private boolean hasActiveVoter(Collection<String> voters) {
        return voters.stream().map(grants::get).anyMatch(grant -> grant != null && grant.isActive());
    }
}
