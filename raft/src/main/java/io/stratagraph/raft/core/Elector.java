package io.stratagraph.raft.core;

import io.stratagraph.raft.core.Message.VoteRequest;
import io.stratagraph.raft.core.Message.VoteResponse;
import java.util.ArrayList;
import java.util.HashMap;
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

    private final Replica replica;
    private final ReplicaLog log;
    private final ReplicaEffects effects;
    private final List<String> waivedVoters = new ArrayList<>();
    private final Map<String, Long> lastResponseTicks = new HashMap<>();

    private @Nullable Election election;

    /** The leader or candidate whose last message restarted the timer. */
    private @Nullable String lastContact;

    private long currentTick;
    private long lastContactTick;
    private long campaignTick;
    private boolean hasLeaderContact;
    private boolean mayCampaign = true;
    private int preVoteAttemptCount;
    private int voteAttemptCount;
    private int priorityDenialCount;

    /** The timer stands still while a vote is being synced, so a slow disk causes no second election. */
    private int unsyncedVoteCount;

    Elector(Replica replica, ReplicaLog log, ReplicaEffects effects) {
        this.replica = replica;
        this.log = log;
        this.effects = effects;
        this.campaignTick = 1L + getSuccessorDelayTicks();
    }

    void tick() {
        if (unsyncedVoteCount > 0) {
            return;
        }
        currentTick++;
        if (currentTick >= campaignTick + getOverloadTicks() && canLead()) {
            sendPreVote();
        }
    }

    void onLeaderContact(String leaderName) {
        election = null;
        voteAttemptCount = 0;
        restartTimer(leaderName);
        hasLeaderContact = true;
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

    void waiveVoter(String nodeName) {
        if (replica.getConfiguration().isVoter(nodeName)
                && !nodeName.equals(replica.getName())
                && !waivedVoters.contains(nodeName)) {
            waivedVoters.add(nodeName);
        }
    }

    void cancelWaiver(String nodeName) {
        waivedVoters.remove(nodeName);
    }

    List<String> getAwaitedVoters() {
        if (election == null) {
            return List.of();
        }
        long oldestTick = currentTick - 3L * Timing.MAX_PRE_VOTE_RETRY_TICKS;
        return replica.getConfiguration().voters().stream()
                .filter(voter -> !voter.equals(replica.getName()) && !waivedVoters.contains(voter))
                .filter(voter -> lastResponseTicks.getOrDefault(voter, Long.MIN_VALUE) < oldestTick)
                .toList();
    }

    void campaignWithoutPreVote() {
        if (replica.isActive() && canLead()) {
            startVote(Election.createMajorityVote(replica.getTerm() + 1, replica.getConfiguration()));
        }
    }

    void onVoteRequest(String candidate, Message message, VoteRequest request) {
        LogPosition ownPosition =
                LogPosition.max(log.getLastPosition(), log.getHardState().voteFloor());
        int logOrder = request.lastPosition().compareTo(ownPosition);
        if (request.isPreVote()) {
            answerPreVote(candidate, message, logOrder);
            return;
        }
        boolean isCurrentTerm = replica.observeTerm(message.term());
        HardState state = log.getHardState();
        boolean isVoteFree = state.votedFor() == null
                ? replica.getLeaderName() == null
                : candidate.equals(state.votedFor()) && state.votedForIncarnation() == message.fromIncarnation();
        if (!isCurrentTerm || !isVoteFree || logOrder < 0) {
            replica.sendResponse(candidate, message, new VoteResponse(false, false, replica.isActive()));
            return;
        }
        election = null;
        restartTimer(candidate);
        VoteResponse grant = new VoteResponse(false, true, replica.isActive());
        saveVote(
                candidate,
                message.fromIncarnation(),
                () -> replica.sendInTerm(candidate, message.term(), message.fromIncarnation(), grant));
    }

    void onVoteResponse(String voter, Message message, VoteResponse response) {
        lastResponseTicks.put(voter, currentTick);
        if (!response.isGranted()) {
            replica.observeTerm(message.term());
        } else if (election != null
                && election.isPreVote() == response.isPreVote()
                && election.getTerm() == message.term()) {
            election.recordGrant(voter, message.fromIncarnation(), response.isActive());
            countGrants(election);
        }
    }

    private void answerPreVote(String candidate, Message message, int logOrder) {
        boolean isNewTerm = message.term() > replica.getTerm();
        if (isNewTerm && candidate.equals(lastContact)) {
            suspectLeader();
        }
        boolean hasLeader = replica.getLeader() != null
                || unsyncedVoteCount > 0
                || (hasLeaderContact
                        && currentTick - lastContactTick < Timing.LEADER_CONTACT_TICKS + getOverloadTicks());
        boolean isBetterCandidate = !hasLeader && (logOrder < 0 || (logOrder == 0 && claimPriority()));
        if (isNewTerm && !hasLeader && !isBetterCandidate) {
            if (election == null && preVoteAttemptCount == 0) {
                preVoteAttemptCount++;
                campaignTick = Math.max(campaignTick, currentTick + Timing.SUCCESSOR_DELAY_TICKS + 1);
            }
            replica.sendInTerm(
                    candidate,
                    message.term(),
                    message.fromIncarnation(),
                    new VoteResponse(true, true, replica.isActive()));
            return;
        }
        if (isBetterCandidate && (election == null ? lastContact == null || hasLeaderContact : election.isPreVote())) {
            campaignTick = Math.min(campaignTick, currentTick + 1);
        }
        replica.sendResponse(candidate, message, new VoteResponse(true, false, replica.isActive()));
    }

    private boolean claimPriority() {
        return !replica.isActive()
                && canLead()
                && replica.getConfiguration().voters().indexOf(replica.getName()) == 0
                && priorityDenialCount++ < MAX_PRIORITY_DENIALS;
    }

    /** A leader must be able to apply its log, and to describe its state as a snapshot. */
    private boolean canLead() {
        return mayCampaign
                && !replica.getConfiguration().voters().isEmpty()
                && !replica.isStateMissing()
                && replica.getAppliedIndex() <= log.getLastIndex()
                && log.getLastPosition().compareTo(log.getHardState().voteFloor()) >= 0;
    }

    /** Starts a pre-vote or repeats its requests. Grants are kept across repeats, so slow voters still count. */
    private void sendPreVote() {
        hasLeaderContact = false;
        lastContact = null;
        waivedVoters.retainAll(replica.getConfiguration().voters());
        if (election == null || !election.isPreVote()) {
            election = Election.createPreVote(replica.getTerm() + 1, replica.getConfiguration());
        }
        preVoteAttemptCount = Math.min(preVoteAttemptCount + 1, Timing.MAX_PRE_VOTE_RETRY_TICKS);
        campaignTick = currentTick + preVoteAttemptCount + effects.getRandomInt(2);
        election.recordGrant(replica.getName(), replica.getIncarnation(), replica.isActive());
        requestVotes(election);
        countGrants(election);
    }

    private void startVote(Election vote) {
        replica.observeTerm(vote.getTerm());
        election = vote;
        lastContact = null;
        preVoteAttemptCount = 0;
        voteAttemptCount = Math.min(voteAttemptCount + 1, MAX_VOTE_BACKOFF);
        int timeoutTicks = Timing.VOTE_TICKS * voteAttemptCount;
        campaignTick = currentTick + timeoutTicks + effects.getRandomInt(timeoutTicks + 1);
        boolean wasActive = replica.isActive();
        saveVote(replica.getName(), replica.getIncarnation(), () -> {
            vote.recordGrant(replica.getName(), replica.getIncarnation(), wasActive);
            if (vote.equals(election)) {
                countGrants(vote);
            }
        });
        requestVotes(vote);
    }

    private void saveVote(String candidate, long candidateIncarnation, Runnable onDurable) {
        log.saveHardState(log.getHardState().withVote(candidate, candidateIncarnation));
        unsyncedVoteCount++;
        log.runAfterSync(() -> {
            unsyncedVoteCount--;
            onDurable.run();
        });
    }

    private void requestVotes(Election current) {
        VoteRequest request = new VoteRequest(current.isPreVote(), log.getLastPosition());
        for (String voter : replica.getConfiguration().voters()) {
            if (!voter.equals(replica.getName())) {
                replica.sendInTerm(voter, current.getTerm(), current.getRequiredIncarnation(voter), request);
            }
        }
    }

    private void countGrants(Election current) {
        if (!canLead()) {
            election = null;
        } else if (!current.isPreVote()) {
            if (unsyncedVoteCount == 0 && current.isWon()) {
                election = null;
                voteAttemptCount = 0;
                replica.becomeLeader(current);
            }
        } else if (replica.isActive() && current.hasActiveMajority()) {
            startVote(Election.createMajorityVote(current.getTerm(), replica.getConfiguration()));
        } else {
            Election vote = current.createUnanimousVote(waivedVoters);
            if (vote != null) {
                startVote(vote);
            }
        }
    }

    private int getOverloadTicks() {
        return lastContact == null ? 0 : effects.getOverloadTicks(lastContact);
    }

    private int getSuccessorDelayTicks() {
        List<String> voters = replica.getConfiguration().voters();
        int ownIndex = voters.indexOf(replica.getName());
        if (ownIndex < 0) {
            return Timing.NON_VOTER_DELAY_TICKS;
        }
        int previousIndex = lastContact == null ? -1 : voters.indexOf(lastContact);
        return Math.floorMod(ownIndex - previousIndex - 1, voters.size()) * Timing.SUCCESSOR_DELAY_TICKS;
    }
}
