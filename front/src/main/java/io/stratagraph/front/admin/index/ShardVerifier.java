package io.stratagraph.front.admin.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.admin.VerificationReport.Difference;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.AuditMethods.AuditKey;
import io.stratagraph.protocol.index.PostingDigest;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One comparison of a shard's replicas with storage, in memory that does not depend on the number of postings. The
 * first pass compares digests. Only if they differ does a second pass over the same snapshots list the postings of
 * differing buckets, to name the vertices.
 */
final class ShardVerifier {
    /** Bounds the postings that the second pass lists per index and node, except that it lists at least one bucket. */
    private static final long MAX_LISTED_POSTING_COUNT = 100_000;

    private static final int MAX_NAMED_VERTEX_COUNT = 20;

    /** The outcome for a shard. */
    record Result(long postingCount, List<VerificationReport.Replica> replicas) {}

    /** The digests of one pass by index id: of storage, and of each replica in the order of {@code audits}. */
    private record Pass(Map<Integer, PostingDigest> storage, List<Map<Integer, PostingDigest>> replicas) {
        PostingDigest getStorage(int indexId) {
            return Objects.requireNonNull(storage.get(indexId));
        }

        PostingDigest getReplica(int auditIndex, int indexId) {
            return Objects.requireNonNull(replicas.get(auditIndex).get(indexId));
        }

        BitSet findDifferentBuckets(int auditIndex, int indexId) {
            return getStorage(indexId).findDifferentBuckets(getReplica(auditIndex, indexId));
        }
    }

    private final List<IndexDefinition> indexes;
    private final List<Integer> indexIds;
    private final EventLoop loop;
    private final ClusterView view;
    private final StorageDigester storage;
    private final List<ReplicaAudit> audits;

    ShardVerifier(NodeRuntime runtime, ClusterView view, ShardPlacement shard) {
        loop = runtime.getLoop();
        this.view = view;
        Schema schema = view.getMap().schema();
        indexes = schema.indexes().stream().filter(index -> !index.isBuilding()).toList();
        indexIds = indexes.stream().map(IndexDefinition::id).toList();
        storage = new StorageDigester(
                runtime, view, shard.listServingPartitions(view.getMap().slots()), schema.version(), indexIds);
        ReplicaClient client = new ReplicaClient(runtime, view);
        AuditKey key = new AuditKey(shard.id(), runtime.getLoop().getRandom().nextLong());
        audits = shard.replicas().stream()
                .map(nodeName -> new ReplicaAudit(client, nodeName, key))
                .toList();
    }

    /**
     * Runs the comparison; fails as retryable if storage cannot provide its snapshots.
     *
     * @param acceptsOlderStorage whether a partition that is behind a replica has lost data, and is not just a deposed
     *     leader
     */
    CompletableFuture<Result> verify(boolean acceptsOlderStorage) {

        return forEachAudit(audit -> audit.open(indexIds))
                .thenCompose(ignored -> storage.takeSnapshots())
                .thenCompose(logEnds -> {
                    if (!acceptsOlderStorage && audits.stream().anyMatch(audit -> audit.isAheadOf(logEnds))) {
                        throw StratagraphException.retryable(
                                "A storage snapshot came from a deposed leader, or a partition was split");
                    }
                    return forEachAudit(audit -> audit.align(logEnds)).thenCompose(_ -> compareSnapshots(logEnds));
                })
                .thenCompose(result -> view.getTimestamp().thenApply(_ -> requireIndexes(result)))
                .whenComplete((result, error) -> {
                    storage.close();
                    audits.forEach(ReplicaAudit::close);
                });
    }

    /** A snapshot from after the drop of an index lacks its postings, which is no difference. */
    private Result requireIndexes(Result result) {
        if (!view.getMap().schema().indexes().stream()
                .map(IndexDefinition::id)
                .toList()
                .containsAll(indexIds)) {
            throw StratagraphException.retryable("An index was dropped during the verification");
        }
        return result;
    }

    /** The side that finishes a pass first may wait for hours, so both are renewed. Aligning an audit again changes nothing. */
    private CompletableFuture<Result> compareSnapshots(Map<Integer, Long> logEnds) {
        Cancellable renewal = loop.scheduleRepeating(PinnedSnapshot.RENEWAL_PERIOD.toNanos(), () -> {
            storage.renewSnapshots();
            audits.forEach(audit -> audit.renewSnapshot(logEnds));
        });
        Map<Integer, BitSet> noBuckets = new TreeMap<>();
        indexIds.forEach(indexId -> noBuckets.put(indexId, new BitSet()));
        return Futures.callSafely(() -> runPass(noBuckets))
                .thenCompose(
                        digests -> runPass(selectBuckets(digests)).thenApply(lists -> comparePasses(digests, lists)))
                .whenComplete((_, _) -> renewal.cancel());
    }

    private CompletableFuture<List<Void>> forEachAudit(Function<ReplicaAudit, CompletableFuture<Void>> step) {
        return Futures.collectAll(audits.stream().map(step).toList());
    }

    /** Reads the indexes that {@code selectedBuckets} has an entry for. */
    private CompletableFuture<Pass> runPass(Map<Integer, BitSet> selectedBuckets) {
        Pass pass = new Pass(createDigests(selectedBuckets), new ArrayList<>());
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (ReplicaAudit audit : audits) {
            pass.replicas().add(createDigests(selectedBuckets));
            reads.add(audit.readInto(pass.replicas().getLast()));
        }
        if (!selectedBuckets.isEmpty()) {
            reads.add(storage.readInto(pass.storage()));
        }
        return Futures.collectAll(reads).thenApply(ignored -> pass);
    }

    private static Map<Integer, PostingDigest> createDigests(Map<Integer, BitSet> selectedBuckets) {
        Map<Integer, PostingDigest> digests = new TreeMap<>();
        selectedBuckets.forEach((indexId, buckets) -> digests.put(indexId, new PostingDigest(buckets)));
        return digests;
    }

    private Map<Integer, BitSet> selectBuckets(Pass digests) {
        Map<Integer, BitSet> selected = new TreeMap<>();
        for (int indexId : indexIds) {
            for (int i = 0; i < audits.size(); i++) {
                if (!audits.get(i).isCompared()) {
                    continue;
                }
                long postingCount = Math.max(
                        digests.getStorage(indexId).getPostingCount(),
                        digests.getReplica(i, indexId).getPostingCount());
                digests.findDifferentBuckets(i, indexId).stream()
                        .limit(1 + MAX_LISTED_POSTING_COUNT * PostingDigest.BUCKET_COUNT / (postingCount + 1))
                        .forEach(bucket -> selected.computeIfAbsent(indexId, id -> new BitSet())
                                .set(bucket));
            }
        }
        return selected;
    }

    private Result comparePasses(Pass digests, Pass lists) {
        for (int i = 0; i < audits.size(); i++) {
            for (IndexDefinition index : indexes) {
                if (audits.get(i).isCompared()
                        && !digests.findDifferentBuckets(i, index.id()).isEmpty()) {
                    audits.get(i).addDifference(describeDifference(index, lists, i));
                }
            }
        }
        return new Result(
                digests.storage().values().stream()
                        .mapToLong(PostingDigest::getPostingCount)
                        .sum(),
                audits.stream().map(ReplicaAudit::createReport).toList());
    }

    private static Difference describeDifference(IndexDefinition index, Pass lists, int auditIndex) {
        PostingDigest expected = lists.getStorage(index.id());
        PostingDigest actual = lists.getReplica(auditIndex, index.id());
        Set<byte[]> missing = subtractDigest(expected, actual);
        Set<byte[]> extra = subtractDigest(actual, expected);
        BitSet unlistedBuckets = expected.findDifferentBuckets(actual);
        unlistedBuckets.andNot(expected.getSelectedBuckets());
        return new Difference(
                index.getName(),
                expected.getPostingCount(),
                actual.getPostingCount(),
                missing.size(),
                extra.size(),
                unlistedBuckets.isEmpty(),
                nameElements(index, missing),
                nameElements(index, extra));
    }

    private static Set<byte[]> subtractDigest(PostingDigest digest, PostingDigest excluded) {
        Set<byte[]> postings = new TreeSet<>(Postings.ASCENDING);
        postings.addAll(digest.getSelectedPostings());
        excluded.getSelectedPostings().forEach(postings::remove);
        return postings;
    }

    private static List<String> nameElements(IndexDefinition index, Set<byte[]> postings) {
        return postings.stream()
                .map(posting -> Postings.formatElementId(index, posting))
                .distinct()
                .limit(MAX_NAMED_VERTEX_COUNT)
                .toList();
    }
}
