package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next step from its Raft configuration towards its placement. It keeps no state, so a new leader
 * continues a move where the last one stopped.
 *
 * <p>A voter is replaced by adding a learner, promoting it, and only then removing the voter: the group never has fewer
 * voters than the placement has targets.
 */
final class GroupReconciler {
    /** One request to the group's leader. {@code nextLeader} is null unless it is a transfer. */
    record Step(String description, @Nullable String nextLeader, Function<RaftGroup, CompletableFuture<Void>> action) {
        Step(String description, Function<RaftGroup, CompletableFuture<Void>> action) {
            this(description, null, action);
        }
    }

    private final GroupStatus status;
    private final GroupConfiguration configuration;
    private final List<String> targets;
    private final List<String> slowNodes;

    GroupReconciler(GroupStatus status, PartitionPlacement placement, List<String> slowNodes) {
        this.slowNodes = slowNodes;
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

    /** Returns the transfer to the first target that is not slow, if it could take over now. A slow leader takes any such target. */
    Optional<Step> findPreferredLeaderStep() {
        return targets.stream()
                .filter(name -> !slowNodes.contains(name))
                .limit(hasSlowLeader() ? targets.size() : 1)
                .filter(this::canTakeOver)
                .findFirst()
                .map(GroupReconciler::createTransfer);
    }

    boolean hasSlowLeader() {
        return status.leaderName() != null && slowNodes.contains(status.leaderName());
    }

    /**
     * Removes an unresponsive voter at once, and a working one when the responsive voters that stay are caught up and suffice for a majority.
     * It does not wait for an absent one: four voters tolerate no further failure, and only three can deactivate it.
     */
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
        List<String> remaining = configuration.voters().stream()
                .filter(name -> !name.equals(
                        leaving.isEmpty()
                                ? status.leaderName()
                                : leaving.getFirst().nodeName()))
                .toList();
        if (remaining.stream().anyMatch(name -> targets.contains(name) && isResponsive(name) && !isCaughtUp(name))
                || remaining.stream().filter(this::isCaughtUp).count() <= remaining.size() / 2) {
            return Optional.empty();
        }
        return leaving.isEmpty()
                ? targets.stream().filter(this::canTakeOver).findFirst().map(GroupReconciler::createTransfer)
                : Optional.of(createRemoval(leaving.getFirst().nodeName()));
    }

    boolean canTakeOver(String nodeName) {
        return !nodeName.equals(status.leaderName()) && configuration.isVoter(nodeName) && isCaughtUp(nodeName);
    }

    private boolean isResponsive(String nodeName) {
        return status.followers().stream()
                .noneMatch(follower -> follower.nodeName().equals(nodeName) && !follower.isResponsive());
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
        return new Step("transfer leadership to " + nodeName, nodeName, group -> group.transferLeadership(nodeName));
    }
}
