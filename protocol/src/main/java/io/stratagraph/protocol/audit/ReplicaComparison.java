package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.audit.GraphAuditMethods.Claim;
import io.stratagraph.protocol.audit.GraphAuditMethods.Read;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import io.stratagraph.protocol.audit.ReplicaReport.Digest;
import io.stratagraph.protocol.audit.ReplicaReport.Mismatch;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.runtime.Futures;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicas of each partition at one snapshot, by the sum of their records' hashes. That sum does not depend on a
 * replica's progress in moving edges to a new order or in deleting the claims of a dropped index.
 */
final class ReplicaComparison {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaComparison.class);
    private static final Read VERTEX_SCAN = new GraphAuditMethods.ScanVertices(VertexQuery.WHOLE);
    private static final List<Read> SCANS = List.of(
            VERTEX_SCAN,
            new GraphAuditMethods.ScanFingerprints(Direction.OUT),
            new GraphAuditMethods.ScanFingerprints(Direction.IN),
            new GraphAuditMethods.ScanClaims());

    private final AuditSnapshot snapshot;
    private final AuditedClaims auditedClaims;
    private final Map<Integer, List<Digest>> digestsByPartition = new TreeMap<>();
    private final Map<Integer, Mismatch> mismatchesByPartition = new TreeMap<>();
    private final SortedSet<String> skippedNodes = new TreeSet<>();

    private ReplicaComparison(AuditSnapshot snapshot) {
        this.snapshot = snapshot;
        this.auditedClaims = new AuditedClaims(snapshot.getMap().schema().indexes().stream()
                .filter(IndexDefinition::unique)
                .toList());
    }

    static CompletableFuture<ReplicaReport> compareReplicas(AuditSnapshot snapshot) {
        ReplicaComparison comparison = new ReplicaComparison(snapshot);
        return snapshot.visitPartitions(comparison::digestPartition).thenApply(_ -> comparison.createReport());
    }

    /**
     * Damage removes records, so the intact replicas are those with the most records, and among those the most numerous equal ones.
     * A larger replica outvotes more numerous ones only if it has their vertices, as they had before such damage.
     */
    private static Optional<Mismatch> findMismatch(
            int partition, List<Digest> digests, Map<String, HashSample> samplesByNode) {
        if (haveSameContent(digests)) {
            return Optional.empty();
        }
        Comparator<Digest> order = createOrder(digests);
        Digest best = digests.stream().max(order).orElseThrow();
        List<Digest> candidates = digests.stream()
                .filter(digest -> order.compare(digest, best) == 0)
                .toList();
        HashSample bestSample = Objects.requireNonNull(samplesByNode.get(best.node()));
        boolean hasUnrelatedReplicas = digests.stream()
                .filter(Digest::hasRecordCount)
                .anyMatch(digest -> {
                    HashSample sample = Objects.requireNonNull(samplesByNode.get(digest.node()));
                    long extraCopyCount = countCopies(digests, digest) - countCopies(digests, best);
                    return extraCopyCount > 0
                            ? bestSample.lacksAnyOf(sample)
                            : extraCopyCount == 0 && bestSample.lacksMostOf(sample);
                });
        List<Digest> intact = haveSameContent(candidates) && !hasUnrelatedReplicas ? candidates : List.of();
        return Optional.of(new Mismatch(
                partition,
                intact,
                digests.stream().filter(digest -> !intact.contains(digest)).toList(),
                hasUnrelatedReplicas));
    }

    private static Comparator<Digest> createOrder(List<Digest> digests) {
        return Comparator.comparingLong(Digest::recordCount).thenComparingLong(digest -> countCopies(digests, digest));
    }

    private static long countCopies(List<Digest> digests, Digest digest) {
        return digests.stream().filter(digest::hasSameContent).count();
    }

    /** Scans the largest replica again for the sampled vertices of those that it would outvote. A vertex that it fails to read counts as absent. */
    private CompletableFuture<Void> lookUpSampledVertices(
            int partition, List<Digest> digests, Map<String, HashSample> samplesByNode) {
        if (haveSameContent(digests)) {
            return CompletableFuture.completedFuture(null);
        }
        Digest best = digests.stream().max(createOrder(digests)).orElseThrow();
        HashSample bestSample = Objects.requireNonNull(samplesByNode.get(best.node()));
        boolean needsScan = false;
        for (Digest digest : digests) {
            if (digest.hasRecordCount() && countCopies(digests, digest) >= countCopies(digests, best)) {
                needsScan |= bestSample.prepareLookup(Objects.requireNonNull(samplesByNode.get(digest.node())));
            }
        }
        if (!needsScan) {
            return CompletableFuture.completedFuture(null);
        }
        return snapshot.scanReplica(partition, best.node(), List.of(VERTEX_SCAN), (_, page) -> {
                    page.vertices().forEach(vertex -> bestSample.markPresent(hashId(vertex)));
                    return CompletableFuture.completedFuture(null);
                })
                .exceptionally(error -> {
                    logFailure(partition, best.node(), error);
                    skippedNodes.add(best.node());
                    return null;
                });
    }

    private static void logFailure(int partition, String node, Throwable error) {
        LOG.warn(
                "Cannot compare the replica of partition={} on node={}: {}",
                partition,
                node,
                Futures.unwrap(error).getMessage());
    }

    private static long hashId(VertexRecord vertex) {
        return hashBytes(ElementId.CODEC.toBytes(vertex.id()));
    }

    private static boolean haveSameContent(List<Digest> digests) {
        return digests.stream().allMatch(digest -> digest.hasSameContent(digests.getFirst()));
    }

    private ReplicaReport createReport() {
        List<Mismatch> mismatches = List.copyOf(mismatchesByPartition.values());
        List<String> damagedNodes = mismatches.stream()
                .flatMap(mismatch -> mismatch.damaged().stream())
                .map(Digest::node)
                .distinct()
                .sorted()
                .toList();
        boolean canRefill = skippedNodes.isEmpty()
                && digestsByPartition.values().stream()
                        .allMatch(
                                digests -> digests.stream().anyMatch(digest -> !damagedNodes.contains(digest.node())));
        return new ReplicaReport(
                digestsByPartition.values().stream().mapToInt(List::size).sum(),
                mismatches,
                canRefill ? damagedNodes : List.of(),
                List.copyOf(skippedNodes));
    }

    private CompletableFuture<Void> digestPartition(PartitionPlacement partition) {
        Map<String, HashSample> samplesByNode = new TreeMap<>();
        return Futures.collectAll(partition.replicas().stream()
                        .map(node -> digestReplica(
                                partition.id(), node, samplesByNode.computeIfAbsent(node, _ -> new HashSample())))
                        .toList())
                .thenCompose(results -> {
                    List<Digest> digests =
                            results.stream().flatMap(Optional::stream).toList();
                    digestsByPartition.put(partition.id(), digests);
                    return lookUpSampledVertices(partition.id(), digests, samplesByNode)
                            .thenRun(() -> findMismatch(partition.id(), digests, samplesByNode)
                                    .ifPresent(mismatch -> mismatchesByPartition.put(partition.id(), mismatch)));
                });
    }

    private CompletableFuture<Optional<Digest>> digestReplica(int partition, String node, HashSample sample) {
        if (!snapshot.isPinned(partition, node)) {
            skippedNodes.add(node);
            return CompletableFuture.completedFuture(Optional.empty());
        }
        LongSummaryStatistics hashes = new LongSummaryStatistics();
        return snapshot.scanReplica(partition, node, SCANS, (_, page) -> {
                    addHashes(page, hashes);
                    // Damage can change the content of a vertex, but it adds no id.
                    page.vertices().forEach(vertex -> sample.addHash(hashId(vertex)));
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> Optional.of(new Digest(node, hashes.getCount(), hashes.getSum())))
                .exceptionally(error -> {
                    logFailure(partition, node, error);
                    if (AuditSnapshot.isRemoteFailure(error)) {
                        return Optional.of(Digest.ofUndecodable(node));
                    }
                    skippedNodes.add(node);
                    return Optional.empty();
                });
    }

    private void addHashes(Records page, LongSummaryStatistics hashes) {
        LongStream.of(page.fingerprints()).forEach(hashes);
        page.vertices().stream().mapToLong(ReplicaComparison::hashVertex).forEach(hashes);
        page.claims().stream()
                .filter(claim -> claim.key().isEdgeId()
                        || auditedClaims.findIndex(claim.key()).isPresent())
                .mapToLong(ReplicaComparison::hashClaim)
                .forEach(hashes);
    }

    private static long hashVertex(VertexRecord vertex) {
        return hashBytes(VertexRecord.CODEC.toBytes(
                new VertexRecord(vertex.id(), vertex.label(), new TreeMap<>(vertex.properties()))));
    }

    private static long hashClaim(Claim claim) {
        return Slots.hash(claim.key().getHash() + hashBytes(claim.value()));
    }

    private static long hashBytes(byte[] bytes) {
        return Slots.hash(bytes, 0, bytes.length);
    }
}
