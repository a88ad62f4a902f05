package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Chooses a leader's next step from its Raft configuration towards its placement. It keeps no state, so a new leader
 * continues a move where the last one stopped.
 *
 * <p>A voter is replaced by adding a learner, promoting it, and only then removing the voter: the group never has fewer
 * voters than the placement has targets.
 */
final class GroupReconciler {
    /** One request to the group's leader. */
    record Step(String description, Function<RaftGroup, CompletableFuture<Void>> action) {}

    private final GroupStatus status;
    private final GroupConfiguration configuration;
    private final List<String> targets;

    GroupReconciler(GroupStatus status, PartitionPlacement placement) {
        this.status = status;
        this.configuration = status.configuration();
        this.targets = placement.listTargets();
    }

    /** Returns true if the committed configuration has exactly the targets, all as voters. */
    boolean isSettled() {
        return status.configurationIndex() <= status.commitIndex()
                && configuration.learners().isEmpty()
                && configuration.voters().size() == targets.size()
                && configuration.voters().containsAll(targets);
    }

    Optional<Step> findMembershipStep() {
        return configuration.learners().stream()
                .filter(name -> !targets.contains(name))
                .findFirst()
                .map(GroupReconciler::createRemoval)
                .or(this::findVoterRemoval)
                .or(() -> targets.stream()
                        .filter(name -> !configuration.isMember(name))
                        .findFirst()
                        .map(name -> new Step("add learner " + name, group -> group.addLearner(name))))
                .or(() -> configuration.learners().stream()
                        .filter(this::isCaughtUp)
                        .findFirst()
                        .map(name -> new Step("promote " + name, group -> group.promoteLearner(name))));
    }

    /** Returns the transfer to the preferred leader, if that is another voter and could take over now. */
    Optional<Step> findPreferredLeaderStep() {
        return Optional.of(targets.getFirst()).filter(this::canTakeOver).map(GroupReconciler::createTransfer);
    }

    /** Removes an unresponsive voter at once, and a working one only when the voters that stay are all caught up. */
    private Optional<Step> findVoterRemoval() {
        if (configuration.voters().size() <= targets.size()) {
            return Optional.empty();
        }
        List<GroupStatus.Follower> leaving = status.followers().stream()
                .filter(follower ->
                        configuration.isVoter(follower.nodeName()) && !targets.contains(follower.nodeName()))
                .toList();
        Optional<GroupStatus.Follower> unresponsive =
                leaving.stream().filter(follower -> !follower.isResponsive()).findFirst();
        if (unresponsive.isPresent()) {
            return Optional.of(createRemoval(unresponsive.get().nodeName()));
        }
        if (!targets.stream().filter(configuration::isVoter).allMatch(this::isCaughtUp)) {
            return Optional.empty();
        }
        return leaving.isEmpty()
                ? targets.stream().filter(this::canTakeOver).findFirst().map(GroupReconciler::createTransfer)
                : Optional.of(createRemoval(leaving.getFirst().nodeName()));
    }

    private boolean canTakeOver(String nodeName) {
        return !nodeName.equals(status.leaderName()) && configuration.isVoter(nodeName) && isCaughtUp(nodeName);
    }

    private boolean isCaughtUp(String nodeName) {
        return nodeName.equals(status.leaderName())
                || status.followers().stream()
                        .anyMatch(follower -> follower.nodeName().equals(nodeName) && follower.isCaughtUp());
    }

    private static Step createRemoval(String nodeName) {
        return new Step("remove " + nodeName, group -> group.removeMember(nodeName));
    }

    private static Step createTransfer(String nodeName) {
        return new Step("transfer leadership to " + nodeName, group -> group.transferLeadership(nodeName));
    }
}
