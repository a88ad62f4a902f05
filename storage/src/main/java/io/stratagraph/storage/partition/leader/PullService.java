package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.runtime.Futures;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.EpochState;
import io.stratagraph.storage.partition.state.IntentLog;
import io.stratagraph.storage.partition.state.SplitState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Serves a leader's intent log to index replicas, and trims it behind the slowest of them. */
public final class PullService {
    /** Bounds the time for which one pull of a lagging replica occupies the loop. */
    private static final int MAX_BYTE_COUNT = 512 << 10;

    /** Pending postings cannot be paged and a search waits while they do not fit, so their limit is a multiple. */
    private static final int PENDING_LIMIT_MULTIPLE = 8;

    /** A search waits for a pending write with more text than this, which would occupy the loop for over 25 ms. */
    private static final int MAX_PENDING_TEXT_COST = 256 << 10;

    /** Kept for a lagging replica however little disk space is free. */
    private static final int MIN_RETAINED_BYTES = 1 << 20;

    private final LeaderTerm term;
    private final HistoryService history;

    /** The last durable position that each index replica reported in this term. */
    private final Map<String, Long> durablePositions = new HashMap<>();

    private long proposedTrimPosition;

    PullService(LeaderTerm term, HistoryService history) {
        this.term = term;
        this.history = history;
        this.proposedTrimPosition = term.state.getIntentLog().getTrimmedPosition();
    }

    /** Waits only for the disk, if the index replica lags behind the records in memory. */
    public CompletableFuture<PullResponse.Partition> pull(PullRequest request, PullRequest.Partition partition) {
        IntentLog log = term.state.getIntentLog();
        long position = partition.appliedPosition();
        if (log.isInMemory(position) || position < log.getTrimmedPosition()) {
            return CompletableFuture.completedFuture(createResponse(request, partition, null));
        }
        return log.loadAfter(position, Math.min(request.maxByteCount(), MAX_BYTE_COUNT), term.context.engine())
                .handle((records, failure) -> {
                    if (term.isEnded()) {
                        return new PullResponse.Unavailable(term.getLeaderHint());
                    }
                    if (failure != null) {
                        throw new CompletionException(Futures.unwrap(failure));
                    }
                    return createResponse(request, partition, records);
                });
    }

    /** Returns the pending writes that a read would wait for together with the log end, in one step. */
    private PullResponse.Partition createResponse(
            PullRequest request, PullRequest.Partition partition, @Nullable List<IntentRecord> loadedRecords) {
        EpochState epochState = term.state.getEpochState();
        if (!epochState.servesEpoch(request.epoch())) {
            return new PullResponse.Unavailable(null);
        }
        if (!epochState.containsPosition(
                partition.positionEpoch(), partition.appliedPosition(), request.nextIndexId())) {
            return new PullResponse.Trimmed(term.state.getIntentLog().getEnd());
        }
        boolean isIndexReplica = !request.replicaName().equals(PullRequest.NO_REPLICA);
        if (isIndexReplica) {
            PullResponse.Partition verdict = history.findVerdict(request.replicaName(), partition.appliedPosition());
            if (verdict != null) {
                return verdict;
            }
            if (partition.appliedPosition() > term.state.getIntentLog().getEnd()) {
                return history.refusePosition(request.replicaName(), partition.appliedPosition());
            }
            durablePositions.put(request.replicaName(), partition.durablePosition());
        }
        long readTimestamp = request.readTimestamp();
        SplitState split = term.state.getSplit();
        if (readTimestamp != PullRequest.NO_TIMESTAMP && !split.isRetired() && !term.clock.admitRead(readTimestamp)) {
            return new PullResponse.Unavailable(term.getLeaderHint());
        }
        IntentLog log = term.state.getIntentLog();
        if (partition.appliedPosition() < log.getTrimmedPosition()) {
            return new PullResponse.Trimmed(log.getEnd());
        }
        int maxByteCount = Math.min(request.maxByteCount(), MAX_BYTE_COUNT);
        if (split.isRetired() && partition.appliedPosition() == log.getEnd()) {
            return new PullResponse.Replaced(split.getTargets());
        }
        // Under another schema, a known write may have further postings.
        long knownTimestamp =
                partition.knownSchemaVersion() == term.state.getSchema().version()
                        ? partition.knownTimestamp()
                        : PullRequest.NO_TIMESTAMP;
        PullResponse.Intents intents = new PullResponse.Intents(
                term.state.getSchema().version(),
                log.getEnd(),
                loadedRecords != null ? loadedRecords : log.readAfter(partition.appliedPosition(), maxByteCount),
                // Only the pulls from its targets can make a replica fresh after a retired partition.
                split.isRetired()
                        ? null
                        : collectPendingPostings(knownTimestamp, readTimestamp, PENDING_LIMIT_MULTIPLE * maxByteCount),
                knownTimestamp == PullRequest.NO_TIMESTAMP ? Long.MAX_VALUE : term.locks.getOldestWriteTimestamp());
        long raftTerm = term.state.getHistory().getTerm();
        return isIndexReplica && raftTerm > 0 ? new PullResponse.InTerm(raftTerm, intents) : intents;
    }

    /** Returns null if the postings exceed {@code maxByteCount}, or are slow to derive. */
    private @Nullable List<IntentRecord> collectPendingPostings(
            long knownTimestamp, long readTimestamp, int maxByteCount) {
        List<IntentRecord> postings = new ArrayList<>();
        long byteCount = 0;
        for (PendingTransaction pending : term.locks.listNewlyVisible(knownTimestamp, readTimestamp)) {
            if (term.state.getGraph().exceedsPendingTextCost(pending.prepared.getMutations(), MAX_PENDING_TEXT_COST)) {
                return null;
            }
            for (IntentRecord posting : pending.getPostings(
                    term.state.getGraph(), term.state.getSchema().version(), PENDING_LIMIT_MULTIPLE * MAX_BYTE_COUNT)) {
                byteCount += posting.estimateByteCount();
                if (byteCount > maxByteCount) {
                    return null;
                }
                postings.add(posting);
            }
        }
        return postings;
    }

    /** Proposes to trim the records that every replica of the partition's index shard has made durable. If those that are kept for a lagging replica could fill the disk, that replica rebuilds instead. */
    void trimConsumedRecords() {
        ClusterMap map = term.context.view().getMap();
        long[] positions = map.listAllShards().stream()
                .filter(shard -> shard.partitions().contains(term.state.getPartition()))
                .flatMap(
                        shard -> shard.replicas().stream().map(name -> ShardPlacement.getReplicaName(shard.id(), name)))
                .mapToLong(replica -> durablePositions.getOrDefault(replica, 0L))
                .sorted()
                .toArray();
        IntentLog log = term.state.getIntentLog();
        long position = positions.length == 0 ? 0 : positions[0];
        if (log.getBytesSinceTrim() > MIN_RETAINED_BYTES
                && log.getBytesSinceTrim()
                                * map.findPlacements(
                                                term.context.view().getConfig().name())
                                        .size()
                        > term.context.runtime().getDisk().getFreeBytes()) {
            position = LongStream.of(positions)
                    .filter(durable -> durable > proposedTrimPosition)
                    .findFirst()
                    .orElse(log.getEnd());
        }
        if (position > proposedTrimPosition) {
            proposedTrimPosition = position;
            term.batcher.appendLazily(new Command.TrimIntents(position));
        }
    }
}
