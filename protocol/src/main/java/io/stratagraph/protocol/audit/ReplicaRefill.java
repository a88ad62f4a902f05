package io.stratagraph.protocol.audit;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.audit.GraphAuditMethods.DiscardRequest;
import io.stratagraph.protocol.audit.ReplicaReport.Digest;
import io.stratagraph.protocol.audit.ReplicaReport.Mismatch;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Replica;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged replicas of one partition with copies of an intact one. It discards one at a time, and only while all
 * others have their state, so the partition keeps its majority. The preferred leader comes first, since it would otherwise regain
 * the leadership and pass on its damage.
 */
final class ReplicaRefill {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRefill.class);
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_REFUSAL_COUNT = 100;

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final Runnable cancellationCheck;
    private final int partition;
    private final List<String> sourceNodes;
    private final List<String> damagedNodes;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private int refusalCount;

    private ReplicaRefill(NodeRuntime runtime, ClusterView view, Mismatch mismatch, Runnable cancellationCheck) {
        this.runtime = runtime;
        this.view = view;
        this.cancellationCheck = cancellationCheck;
        this.partition = mismatch.partition();
        this.sourceNodes = chooseSources(mismatch).stream().map(Digest::node).toList();
        this.damagedNodes = new ArrayList<>(mismatch.damaged().stream()
                .map(Digest::node)
                .filter(node -> !sourceNodes.contains(node))
                .toList());
    }

    /** Refills one partition after another. {@code cancellationCheck}, which may throw, runs before each discard. */
    static CompletableFuture<Void> refillReplicas(
            NodeRuntime runtime, ClusterView view, ReplicaReport report, Runnable cancellationCheck) {
        if (!report.skippedNodes().isEmpty()) {
            throw StratagraphException.retryable(
                    "No replica was replaced, because those on nodes=%s cannot be compared; start or decommission those nodes"
                            .formatted(report.skippedNodes()));
        }
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        if (report.hasUnrelatedReplicas()) {
            // The closing comparison names them. In the other partitions, the largest replica may be foreign too.
            return result;
        }
        for (Mismatch mismatch : report.mismatches()) {
            if (!chooseSources(mismatch).isEmpty()) {
                result = result.thenCompose(_ -> {
                    ReplicaRefill refill = new ReplicaRefill(runtime, view, mismatch, cancellationCheck);
                    refill.pollReplicas();
                    return refill.completion;
                });
            }
        }
        return result;
    }

    /** If no replica is better than all others, one of those with the most records is kept. */
    private static List<Digest> chooseSources(Mismatch mismatch) {
        return mismatch.intact().isEmpty()
                ? mismatch.damaged().stream()
                        .filter(Digest::hasRecordCount)
                        .max(Comparator.comparingLong(Digest::recordCount))
                        .stream()
                        .toList()
                : mismatch.intact();
    }

    private void pollReplicas() {
        List<String> placedNodes = view.getMap().listReplicas(partition);
        Futures.collectAll(placedNodes.stream().map(this::fetchCompleteReplica).toList())
                .thenCompose(replicas -> replicas.stream().allMatch(Optional::isPresent)
                        ? discardNextReplica(
                                replicas.stream().flatMap(Optional::stream).toList())
                        : CompletableFuture.completedFuture(false))
                .whenComplete((isDone, error) -> {
                    if (error != null) {
                        completion.completeExceptionally(error);
                    } else if (isDone) {
                        completion.complete(null);
                    } else {
                        runtime.getLoop().schedule(POLL_DELAY_NANOS, this::pollReplicas);
                    }
                });
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<Optional<Replica>> fetchCompleteReplica(String node) {
        return convertLinkFailure(node, createChannel(node).call(ElectionConsentProtocol.GET_INVENTORY, null))
                .thenApply(inventory -> inventory.replicas().stream()
                        .filter(replica -> replica.partition() == partition
                                && replica.nodeName().equals(node)
                                && replica.isIntact()
                                && replica.isComplete())
                        .findFirst());
    }

    /** Returns whether none of the {@code replicas}, which are in the order of the placement, is damaged. */
    private CompletableFuture<Boolean> discardNextReplica(List<Replica> replicas) {
        Optional<String> next = replicas.stream()
                .filter(replica -> damagedNodes.contains(replica.nodeName()))
                .max(Comparator.comparing(Replica::isLeader))
                .map(Replica::nodeName);
        if (next.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        String node = next.get();
        CompletableFuture<Boolean> discard = view.getLeases()
                .callWithLease(
                        createChannel(node),
                        GraphAuditMethods.DISCARD_REPLICA,
                        new DiscardRequest(partition, sourceNodes),
                        cancellationCheck);
        return convertLinkFailure(node, discard).thenApply(isDiscarded -> {
            if (isDiscarded) {
                LOG.warn("Replacing the damaged replica of partition={} on node={}", partition, node);
                damagedNodes.remove(node);
            } else if (++refusalCount == MAX_REFUSAL_COUNT) {
                throw StratagraphException.retryable(
                        "None of the intact nodes=%s took over partition=%d".formatted(sourceNodes, partition));
            }
            return false;
        });
    }

    private RequestLeases.Channel createChannel(String node) {
        return RequestLeases.Channel.createDirect(
                runtime.getRpc(), view.getRouter().getAddress(node), CALL_TIMEOUT_NANOS);
    }

    private <R> CompletableFuture<R> convertLinkFailure(String node, CompletableFuture<R> call) {
        return call.exceptionallyCompose(error -> CompletableFuture.failedFuture(
                Futures.unwrap(error) instanceof RpcException failure
                        ? StratagraphException.retryable(
                                "The replicas of partition=%d are not all replaced, because node=%s did not respond: %s"
                                        .formatted(partition, node, failure.getMessage()))
                        : error));
    }
}
