package io.stratagraph.front.admin.index;

import io.stratagraph.protocol.admin.RepairReport;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.admin.VerificationReport.Replica;
import io.stratagraph.protocol.admin.VerificationReport.State;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Makes every reachable replica match storage. It first replays the intent records that replicas lack, which also
 * reaches a replica that is cut off from storage. Replicas that still differ are rebuilt, one at a time, so that the
 * others keep serving.
 */
public final class IndexRepairer {
    private static final int REPLAY_BATCH_BYTES = 128 << 10;
    private static final long PULL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final EventLoop loop;
    private final ClusterView view;
    private final ReplicaClient client;
    private final IndexVerifier verifier;
    private final ReplicaRebuilder rebuilder;

    public IndexRepairer(NodeRuntime runtime, ClusterView view) {
        this.loop = runtime.getLoop();
        this.view = view;
        this.client = new ReplicaClient(runtime, view);
        this.verifier = new IndexVerifier(runtime, view);
        this.rebuilder = new ReplicaRebuilder(runtime, view);
    }

    /** Runs {@code cancellationCheck}, which may throw, before each rebuild. */
    public CompletableFuture<RepairReport> repair(Runnable cancellationCheck) {
        return view.getTimestamp()
                .thenCompose(timestamp -> replayAll())
                .thenCompose(replayedCount -> verifier.verify()
                        .thenCompose(before -> rebuildDifferent(before, replayedCount, cancellationCheck)));
    }

    private CompletableFuture<Long> replayAll() {
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (ShardPlacement shard : view.getMap().shards()) {
            for (String nodeName : shard.replicas()) {
                for (int partitionId : shard.partitions()) {
                    // The verification that follows reports a replica that this cannot reach.
                    counts.add(replayIntents(nodeName, shard.id(), partitionId).exceptionally(error -> 0L));
                }
            }
        }
        return Futures.collectAll(counts)
                .thenApply(all -> all.stream().mapToLong(Long::longValue).sum());
    }

    /** Forwards records through the log end, unless the log no longer has them, and returns their count. */
    private CompletableFuture<Long> replayIntents(String nodeName, int shardId, int partitionId) {
        return client.getStatus(nodeName, shardId).thenCompose(status -> {
            Long position = status.appliedPositions().get(partitionId);
            if (position == null) {
                // The replica follows the source or the targets of a split, never both.
                return CompletableFuture.completedFuture(0L);
            }
            long epoch = view.getMap().recovery().epoch();
            return pullIntents(partitionId, epoch, position).thenCompose(response -> {
                if (!(response.partitions().getFirst() instanceof PullResponse.Intents intents)) {
                    return CompletableFuture.completedFuture(0L);
                }
                long count = intents.records().size();
                return client.call(
                                nodeName,
                                IndexMethods.PUSH,
                                new IntentBatch(partitionId, epoch, position + 1, intents.records()))
                        .thenCompose(ignored -> position + count >= intents.logEnd() || count == 0
                                ? CompletableFuture.completedFuture(count)
                                : replayIntents(nodeName, shardId, partitionId).thenApply(rest -> count + rest));
            });
        });
    }

    private CompletableFuture<PullResponse> pullIntents(int partitionId, long epoch, long position) {
        PullRequest request = new PullRequest(
                PullRequest.NO_REPLICA,
                epoch,
                PullRequest.NO_TIMESTAMP,
                REPLAY_BATCH_BYTES,
                0,
                List.of(new PullRequest.Partition(partitionId, epoch, position, 0)));
        return view.getRouter()
                .callLeader(
                        partitionId,
                        IndexMethods.PULL_BACKLOG,
                        request,
                        loop.getNanos() + PULL_TIMEOUT_NANOS,
                        response -> response.partitions().getFirst() instanceof PullResponse.Unavailable unavailable
                                ? new PartitionRouter.Redirect(unavailable.leaderName())
                                : null);
    }

    /** Rebuilds the different replicas of {@code before} in turn. One that fails gets the cause as its error in the report. */
    private CompletableFuture<RepairReport> rebuildDifferent(
            VerificationReport before, long replayedCount, Runnable cancellationCheck) {
        List<Replica> rebuilt = new ArrayList<>();
        List<Replica> failed = new ArrayList<>();
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (Replica replica : before.replicas()) {
            if (replica.state() == State.DIFFERENT) {
                result = result.thenRun(cancellationCheck)
                        .thenCompose(_ -> rebuilder
                                .rebuildReplica(replica.shard(), replica.node(), cancellationCheck)
                                .handle((_, error) -> error == null
                                        ? rebuilt.add(replica)
                                        : failed.add(replica.withError(
                                                Futures.unwrap(error).getMessage()))))
                        .thenAccept(_ -> {});
            }
        }
        return result.thenCompose(_ -> rebuilt.isEmpty() && failed.isEmpty()
                        ? CompletableFuture.completedFuture(before)
                        : verifier.verify())
                .thenApply(after -> new RepairReport(replayedCount, rebuilt, addFailures(after, failed)));
    }

    /** A replica whose rebuild failed stays different in the report, unless it has become exact. */
    private static VerificationReport addFailures(VerificationReport report, List<Replica> failed) {
        return VerificationReport.of(
                report.postingCount(),
                Stream.concat(report.replicas().stream(), report.rebuilding().stream())
                        .map(replica -> failed.stream()
                                .filter(failure -> replica.state() != State.EXACT
                                        && failure.shard() == replica.shard()
                                        && failure.node().equals(replica.node()))
                                .findAny()
                                .orElse(replica))
                        .toList());
    }
}
