package io.stratagraph.raft.host;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.core.Leader;
import io.stratagraph.raft.core.Replica;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The requests that a ready leader has accepted in one term: proposals, membership changes and a transfer. */
final class Leadership {
    private static final long MAX_UNAPPLIED_BYTES = 64L << 20;
    private static final long MAX_UNAPPLIED_ENTRIES = 100_000;

    private record Waiter(long index, CompletableFuture<Long> future) {}

    private final Replica replica;
    private final Leader leader;
    private final LongSupplier memoryBytes;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private @Nullable CompletableFuture<Void> transfer;
    private long unappliedBytes;
    private long lastProposedIndex;

    /** {@code memoryBytes} returns the group's current share of its loop's memory. */
    Leadership(Replica replica, Leader leader, LongSupplier memoryBytes) {
        this.memoryBytes = memoryBytes;
        this.replica = replica;
        this.leader = leader;
    }

    /** Returns false as soon as the replica has stepped down, which is before {@link #end} is called. */
    boolean isCurrent() {
        return leader.equals(replica.getLeader());
    }

    long propose(byte[] command) {
        if (leader.isTransferring()
                || unappliedBytes > Math.min(MAX_UNAPPLIED_BYTES, memoryBytes.getAsLong())
                || lastProposedIndex - replica.getAppliedIndex() > MAX_UNAPPLIED_ENTRIES) {
            return RaftGroup.NOT_APPENDED;
        }
        unappliedBytes += command.length;
        lastProposedIndex = leader.appendCommand(command);
        return lastProposedIndex;
    }

    CompletableFuture<Long> replicate(byte[] command) {
        long index = propose(command);
        return index != RaftGroup.NOT_APPENDED
                ? waitUntilApplied(index)
                : refuse(leader.isTransferring() ? "is transferring its leadership" : "has too many unapplied entries");
    }

    CompletableFuture<Void> promoteLearner(String nodeName) {
        GroupConfiguration configuration = replica.getConfiguration();
        return configuration.isVoter(nodeName) || leader.isCaughtUp(nodeName)
                ? changeConfiguration(configuration.withVoter(nodeName))
                : refuse("has no active, caught-up learner " + nodeName);
    }

    CompletableFuture<Void> removeMember(String nodeName) {
        return nodeName.equals(replica.getName())
                ? refuse("must transfer its leadership before it removes " + nodeName)
                : changeConfiguration(replica.getConfiguration().withoutMember(nodeName));
    }

    CompletableFuture<Void> changeConfiguration(GroupConfiguration configuration) {
        if (!leader.canChangeConfiguration() || leader.isTransferring()) {
            return refuse("has a membership change or a leadership transfer in progress");
        }
        if (configuration.equals(replica.getConfiguration())) {
            return CompletableFuture.completedFuture(null);
        }
        if (!leader.hasActiveMajority(configuration)) {
            return refuse("would have no active majority among voters=" + configuration.voters());
        }
        return waitUntilApplied(leader.appendConfiguration(configuration)).thenRun(() -> {});
    }

    CompletableFuture<Void> transferLeadership(@Nullable String nodeName) {
        if (transfer != null || leader.isTransferring()) {
            return refuse("is already transferring its leadership");
        }
        if (!leader.startTransfer(nodeName)) {
            return refuse("has no active, caught-up voter" + (nodeName == null ? "" : " " + nodeName));
        }
        transfer = new CompletableFuture<>();
        return transfer;
    }

    void onApplied(long index, int commandLength) {
        unappliedBytes -= commandLength;
        if (!waiters.isEmpty() && waiters.getFirst().index() == index) {
            waiters.removeFirst().future().complete(index);
        }
    }

    /** Fails a transfer that the leader has given up. */
    void checkTransfer() {
        CompletableFuture<Void> expired = transfer;
        if (expired != null && !leader.isTransferring()) {
            transfer = null;
            expired.completeExceptionally(createRefusal("timed out while transferring its leadership"));
        }
    }

    void end() {
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.removeFirst();
            waiter.future()
                    .completeExceptionally(StratagraphException.unknownOutcome(
                            "Node %s lost the leadership of group %d in term=%d before index=%d was applied"
                                    .formatted(
                                            replica.getName(),
                                            replica.getGroupId(),
                                            leader.getTerm(),
                                            waiter.index())));
        }
        if (transfer != null) {
            transfer.complete(null);
        }
    }

    private CompletableFuture<Long> waitUntilApplied(long index) {
        CompletableFuture<Long> future = new CompletableFuture<>();
        waiters.add(new Waiter(index, future));
        return future;
    }

    private <T> CompletableFuture<T> refuse(String reason) {
        return CompletableFuture.failedFuture(createRefusal(reason));
    }

    private StratagraphException createRefusal(String reason) {
        return StratagraphException.retryable(
                "The leader %s of group %d %s".formatted(replica.getName(), replica.getGroupId(), reason));
    }
}
