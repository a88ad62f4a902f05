package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.Survivors;
import io.stratagraph.raft.core.Election.Kind;
import io.stratagraph.raft.core.Message.VoteRequest;
import io.stratagraph.raft.core.Message.VoteResponse;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica campaigns and for whom it votes. {@link Election} decides who has won.
 *
 * <p>A campaign starts with a pre-vote, which changes no state and which a replica denies while it hears from a leader.
 * Voters campaign one after another, in configuration order from the last leader, so votes rarely split.
 */
final class Elector {
    /** How often the first voter may deny an equal log in order to win itself, which spreads leaders at start. */
    private static final int MAX_PRIORITY_DENIALS = 20;

    private static final int MAX_VOTE_BACKOFF = 10;

    /** If the wall clock is behind the log, an election without an active majority skips a random number of terms. Old disks have forgotten the last ones, and a repeated term would make different entries look equal. */
    private static final int MIN_SKIPPED_TERMS = 1 << 10;

    private static final int SKIPPED_TERM_RANGE = 1 << 14;

    private final Replica replica;
    private final ReplicaLog log;
    private final ReplicaEffects effects;
    private final ElectionConsents consents;

    private @Nullable Election election;

    /** The leader or candidate whose last message restarted the timer. */
    private @Nullable String lastContact;

    private long currentTick;
    private long lastContactTick;
    private long campaignTick;
    private boolean hasLeaderContact;
    private boolean mayCampaign = true;
    private boolean isCampaignDelayed;
    private int preVoteAttemptCount;
    private int voteAttemptCount;
    private int priorityDenialCount;

    /** The timer stands still while a vote is being synced, so a slow disk causes no second election. */
    private int unsyncedVoteCount;

    /** How long the last vote took to sync. A candidate expects the voters' disks to be as slow as its own. */
    private int voteSyncTicks;

    Elector(Replica replica, ReplicaLog log, ReplicaEffects effects, ElectionConsents consents) {
        this.consents = consents;
        this.replica = replica;
        this.log = log;
        this.effects = effects;
        // An old disk from before the rebuild that follows data loss may name no other voter that could deny its
        // election.
        boolean isSoleSurvivor = Terms.getEpoch(replica.getTerm()) > 0
                && replica.getConfiguration().voters().size() == 1;
        this.campaignTick = isSoleSurvivor ? Timing.SILENT_VOTER_TICKS : 1L + getSuccessorDelayTicks();
    }

    void tick() {
        if (unsyncedVoteCount > 0) {
            voteSyncTicks++;
            return;
        }
        currentTick++;
        if (currentTick >= campaignTick && currentTick >= campaignTick + getOverloadTicks()) {
            if (election != null && election.getKind() == Kind.DATA_LOSS) {
                election = null;
            }
            if (canLead()) {
                sendPreVote();
            }
        }
    }

    void onLeaderContact(String leaderName) {
        election = null;
        voteAttemptCount = 0;
        restartTimer(leaderName);
        hasLeaderContact = true;
    }

    /** Restarts the timer and returns true, unless the leader is already suspected. */
    boolean extendLeaderContact(String leaderName) {
        if (hasLeaderContact) {
            onLeaderContact(leaderName);
        }
        return hasLeaderContact;
    }

    void restartTimer(String contact) {
        lastContact = contact;
        lastContactTick = currentTick;
        hasLeaderContact = false;
        preVoteAttemptCount = 0;
        campaignTick = currentTick + Timing.ELECTION_TICKS + getSuccessorDelayTicks();
    }

    /** Skips the election timeout. If the leader is alive, the other voters still deny the pre-vote. */
    void suspectLeader() {
        if (hasLeaderContact) {
            hasLeaderContact = false;
            campaignTick = currentTick + 1 + getSuccessorDelayTicks();
            lastContact = null;
        }
    }

    void delayFirstCampaign() {
        if (replica.getConfiguration().voters().size() > 1) {
            campaignTick += Timing.RESUME_DELAY_TICKS;
        }
    }

    void repeatPreVote() {
        if (election != null && election.isPreVote()) {
            campaignTick = currentTick + 1;
        }
    }

    void abandonElection() {
        election = null;
        hasLeaderContact = false;
    }

    boolean isCampaigning() {
        return election != null;
    }

    void stopCampaigning() {
        mayCampaign = false;
    }

    void setCampaignDelayed(boolean isDelayed) {
        isCampaignDelayed = isDelayed;
    }

    /** Starts one election that makes {@code survivors} the voters of {@code epoch}. It is not repeated if it fails. */
    void campaignAfterDataLoss(Survivors survivors, long epoch) {
        Map<String, Long> incarnations = survivors.incarnations();
        boolean isCurrent = survivors.term() == replica.getTerm()
                && incarnations.getOrDefault(replica.getName(), Message.ANY_INCARNATION) == replica.getIncarnation()
                && replica.getConfiguration().voters().stream()
                        .allMatch(voter -> incarnations.containsKey(voter) || consents.isSilent(voter));
        if (isCurrent && !hasLeader() && epoch > Terms.getEpoch(replica.getTerm()) && epoch <= Terms.MAX_EPOCH) {
            GroupConfiguration configuration = new GroupConfiguration(List.copyOf(incarnations.keySet()), List.of());
            campaignTick = currentTick + Timing.MAX_PRE_VOTE_RETRY_TICKS;
            long term = Terms.createTerm(epoch, Math.max(Terms.getNumber(replica.getTerm()), getClockNumber()));
            startPreVote(Election.createDataLossPreVote(term, configuration, incarnations));
        }
    }

    void campaignWithoutPreVote() {
        if (replica.isActive() && canLead()) {
            startVote(Election.createMajorityVote(replica.getTerm() + 1, replica.getConfiguration()));
        }
    }

    void onVoteRequest(String candidate, Message message, VoteRequest request) {
        LogPosition ownPosition =
                LogPosition.max(log.getLastPosition(), log.getHardState().voteFloor());
        int logOrder = request.isDataLossAccepted() ? 1 : request.lastPosition().compareTo(ownPosition);
        if (request.isPreVote()) {
            respondToPreVote(candidate, message, logOrder);
            return;
        }
        boolean isCurrentTerm = replica.observeTerm(message.term());
        HardState state = log.getHardState();
        boolean isVoteFree = state.votedFor() == null
                ? replica.getLeaderName() == null
                : candidate.equals(state.votedFor()) && state.votedForIncarnation() == message.fromIncarnation();
        if (!isCurrentTerm || !isVoteFree || logOrder < 0) {
            replica.sendResponse(candidate, message, createResponse(false, false));
            return;
        }
        election = null;
        restartTimer(candidate);
        replica.completeResume("a candidate has won its pre-vote");
        VoteResponse grant = createResponse(false, true);
        saveVote(
                candidate,
                message.fromIncarnation(),
                request.lastPosition().index() == 0 && Terms.getEpoch(message.term()) == 0,
                () -> replica.sendInTerm(candidate, message.term(), message.fromIncarnation(), grant));
    }

    void onVoteResponse(String voter, Message message, VoteResponse response) {

        if (!response.isGranted()) {
            replica.observeTerm(message.term());
        } else if (election != null
                && election.isPreVote() == response.isPreVote()
                && election.getTerm() == message.term()) {
            boolean isActive = replica.countsAsActive(voter, message.fromIncarnation(), response.activationIndex());
            election.recordGrant(voter, message.fromIncarnation(), isActive, response.isIntact());
            countGrants(election);
        }
    }

    private void respondToPreVote(String candidate, Message message, int logOrder) {
        boolean isNewTerm = message.term() > replica.getTerm();
        if (isNewTerm && candidate.equals(lastContact)) {
            suspectLeader();
        }
        boolean hasLeader = hasLeader();
        boolean isBetterCandidate = !hasLeader && (logOrder < 0 || (logOrder == 0 && claimPriority()));
        if (isNewTerm && !hasLeader && !isBetterCandidate) {
            if (election == null && preVoteAttemptCount == 0) {
                preVoteAttemptCount++;
                campaignTick = Math.max(campaignTick, currentTick + Timing.SUCCESSOR_DELAY_TICKS + 1);
            }
            replica.sendInTerm(candidate, message.term(), message.fromIncarnation(), createResponse(true, true));
            return;
        }
        if (isBetterCandidate && (election == null ? lastContact == null || hasLeaderContact : election.isPreVote())) {
            campaignTick = Math.min(campaignTick, currentTick + 1);
        }
        replica.sendResponse(candidate, message, createResponse(true, false));
    }

    private VoteResponse createResponse(boolean isPreVote, boolean isGranted) {
        return new VoteResponse(isPreVote, isGranted, replica.getActivationIndex(), replica.countsAsIntact());
    }

    private boolean hasLeader() {
        return replica.getLeader() != null
                || unsyncedVoteCount > 0
                || (hasLeaderContact
                        && currentTick - lastContactTick < Timing.LEADER_CONTACT_TICKS + getOverloadTicks());
    }

    private boolean claimPriority() {
        return !replica.isActive()
                && replica.hasState()
                && canLead()
                && replica.getConfiguration().voters().indexOf(replica.getName()) == 0
                && priorityDenialCount++ < MAX_PRIORITY_DENIALS;
    }

    private boolean canLead() {
        return mayCampaign
                && !replica.getConfiguration().voters().isEmpty()
                && replica.canReplicateLog()
                && log.getLastPosition().compareTo(log.getHardState().voteFloor()) >= 0;
    }

    /**
     * Starts a pre-vote or repeats its requests. Grants are kept across repeats, so slow voters still count. Those of silent
     * voters are discarded, because a consent is valid only if the grants are exactly those of its survivors.
     */
    private void sendPreVote() {
        hasLeaderContact = false;
        lastContact = null;
        preVoteAttemptCount = Math.min(
                preVoteAttemptCount + 1,
                replica.isActive() ? Timing.MAX_ACTIVE_PRE_VOTE_RETRY_TICKS : Timing.MAX_PRE_VOTE_RETRY_TICKS);
        campaignTick = currentTick + preVoteAttemptCount + effects.getRandomInt(2);
        Election preVote = election != null && election.isPreVote()
                ? election
                : Election.createPreVote(replica.getTerm() + 1, replica.getConfiguration());
        preVote.discardGrants(consents::isSilent);
        startPreVote(preVote);
    }

    private void startPreVote(Election preVote) {
        election = preVote;
        requestVotes(preVote);
    }

    private void startVote(Election vote) {
        replica.observeTerm(vote.getTerm());
        replica.completeResume("it has won its pre-vote");
        election = vote;
        lastContact = null;
        preVoteAttemptCount = 0;
        voteAttemptCount = Math.min(voteAttemptCount + 1, MAX_VOTE_BACKOFF);
        int timeoutTicks = Timing.VOTE_TICKS * voteAttemptCount;
        campaignTick = currentTick + timeoutTicks + effects.getRandomInt(timeoutTicks + 1);
        // The requests wait for the sync, because they must not describe entries that a crash can still take back.
        saveVote(replica.getName(), replica.getIncarnation(), vote.getKind() == Kind.CREATION, () -> {
            if (vote.equals(election)) {
                campaignTick += 2L * voteSyncTicks;
                requestVotes(vote);
            }
        });
    }

    /** A vote that creates the group makes an empty disk intact, so that a crash before the first entry loses nothing. */
    private void saveVote(String candidate, long candidateIncarnation, boolean isCreation, Runnable onDurable) {
        HardState state = log.getHardState().withVote(candidate, candidateIncarnation);
        log.saveHardState(state.withIntact(state.isIntact() || isCreation));
        unsyncedVoteCount++;
        voteSyncTicks = 0;
        log.runAfterSync(() -> {
            unsyncedVoteCount--;
            onDurable.run();
        });
    }

    private void requestVotes(Election current) {
        VoteRequest request =
                new VoteRequest(current.isPreVote(), log.getLastPosition(), current.getKind() == Kind.DATA_LOSS);
        for (String voter : current.getConfiguration().voters()) {
            if (!voter.equals(replica.getName())) {
                replica.sendInTerm(voter, current.getTerm(), current.getRequiredIncarnation(voter), request);
            }
        }
        current.recordGrant(replica.getName(), replica.getIncarnation(), replica.isActive(), replica.countsAsIntact());
        countGrants(current);
    }

    private void countGrants(Election current) {
        boolean isDataLoss = current.getKind() == Kind.DATA_LOSS;
        if (isDataLoss ? !replica.hasState() : !canLead()) {
            election = null;
        } else if (!current.isPreVote()) {
            if (unsyncedVoteCount == 0 && current.isWon()) {
                election = null;
                voteAttemptCount = 0;
                replica.becomeLeader(current);
            }
        } else if (isDataLoss) {
            if (current.isWon()) {
                startVote(current.createUnanimousVote(Kind.DATA_LOSS, current.getTerm()));
            }
        } else if (replica.isActive() && current.hasActiveMajority()) {
            startVote(Election.createMajorityVote(current.getTerm(), replica.getConfiguration()));
        } else if (!tryStartPairVote(current)) {
            startUnanimousVoteIfComplete(current);
        }
    }

    private boolean tryStartPairVote(Election preVote) {
        List<String> pair = Deactivation.findPair(replica.getConfiguration(), replica.getIncarnations());
        Election vote = pair.contains(replica.getName()) ? preVote.tryCreatePairVote(pair) : null;
        if (vote != null) {
            startVote(vote);
        }
        return vote != null;
    }

    /** A consent never helps to create a group, since the omitted voter may be the only one that knows it exists. */
    private void startUnanimousVoteIfComplete(Election preVote) {
        Map<String, Long> incarnations = preVote.getGrantedIncarnations();
        boolean isCreation = log.getLastIndex() == 0 && Terms.getEpoch(preVote.getTerm()) == 0;
        boolean isComplete = incarnations.size() >= preVote.getConfiguration().getMajoritySize()
                && preVote.getConfiguration().voters().stream()
                        .filter(voter -> !incarnations.containsKey(voter))
                        .allMatch(voter -> isCreation
                                ? consents.isLost(voter)
                                : consents.mayOmit(voter, replica.getTerm(), incarnations));
        if (isComplete && (isCreation || !preVote.isMajorityLost())) {
            boolean mayAbandonHistory = isCreation ? effects.mayReuseGroupId() : !preVote.hasActiveMajority();
            long term = mayAbandonHistory ? chooseTermOfNewHistory(preVote.getTerm()) : preVote.getTerm();
            startVote(preVote.createUnanimousVote(isCreation ? Kind.CREATION : Kind.UNANIMOUS, term));
        }
    }

    /** Returns at least {@code minTerm}, and a term above those that the voters may have forgotten; see {@link Terms}. */
    private long chooseTermOfNewHistory(long minTerm) {
        long clockTerm = Terms.createTerm(Terms.getEpoch(minTerm), getClockNumber());
        // Concurrent candidates with equal terms would split the vote.
        int voterIndex = Math.max(0, replica.getConfiguration().voters().indexOf(replica.getName()));
        return clockTerm > log.getLastPosition().term()
                ? Math.max(minTerm, clockTerm) + voterIndex
                : minTerm + MIN_SKIPPED_TERMS + effects.getRandomInt(SKIPPED_TERM_RANGE);
    }

    private long getClockNumber() {
        return Terms.getClockNumber(effects.getEpochMillis());
    }

    private int getOverloadTicks() {
        return lastContact == null ? 0 : effects.getOverloadTicks(lastContact);
    }

    private int getSuccessorDelayTicks() {
        List<String> voters = replica.getConfiguration().voters();
        int ownIndex = voters.indexOf(replica.getName());
        if (ownIndex < 0 || !replica.hasState()) {
            return Timing.NON_VOTER_DELAY_TICKS;
        }
        int previousIndex = lastContact == null ? -1 : voters.indexOf(lastContact);
        int rank = Math.floorMod(ownIndex - previousIndex - 1, voters.size());
        int skippedRankCount = isCampaignDelayed && lastContact != null ? voters.size() - 1 : 0;
        return (rank + skippedRankCount) * Timing.SUCCESSOR_DELAY_TICKS;
    }
}
