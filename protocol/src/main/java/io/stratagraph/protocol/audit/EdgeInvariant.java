package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.audit.GraphAuditMethods.Read;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import io.stratagraph.protocol.audit.GraphAuditMethods.ScanHalves;
import io.stratagraph.protocol.cluster.ClusterMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every edge has two halves with equal properties, and both of its vertices exist. */
final class EdgeInvariant implements Invariant<EdgeInvariant.UnmatchedHalf> {
    /** A stored half whose counterpart is absent, differs, or has no vertex. */
    record UnmatchedHalf(Direction half, EdgeRecord edge) {}

    /** What a snapshot has of one edge. */
    record StoredEdge(
            EdgeKey key,
            @Nullable EdgeRecord outgoing,
            @Nullable EdgeRecord incoming,
            boolean hasSource,
            boolean hasTarget) {
        boolean hasVertices() {
            return hasSource && hasTarget;
        }

        /** Returns the half under which a violation counts, so that it counts once, or null if there is none. */
        @Nullable
        Direction findUnmatchedHalf() {
            if (outgoing != null && !(hasTarget && areEqual(outgoing, incoming))) {
                return Direction.OUT;
            }
            return incoming != null && !(hasSource && areEqual(outgoing, incoming)) ? Direction.IN : null;
        }

        /**
         * Returns the mutations that make both sides equal.
         *
         * @param sourceOrder positive if the source's partition is the newer one and negative if the target's is. At 0
         *     the edge is kept, with the properties of its outgoing half if it has one
         */
        List<Mutation> planMutations(int sourceOrder) {
            boolean followsSource = sourceOrder > 0 || (sourceOrder == 0 && outgoing != null);
            EdgeRecord newer = followsSource ? outgoing : incoming;
            EdgeRecord expected = hasVertices() ? newer : null;
            List<Mutation> mutations = new ArrayList<>();
            replaceHalf(Direction.OUT, outgoing, expected, mutations);
            replaceHalf(Direction.IN, incoming, expected, mutations);
            return mutations;
        }
    }

    private final Comparator<Integer> partitionAgeOrder;
    private long halfCount;

    /** {@code partitionAgeOrder} sorts partition ids from the one with the oldest data to the one with the newest. */
    EdgeInvariant(Comparator<Integer> partitionAgeOrder) {
        this.partitionAgeOrder = partitionAgeOrder;
    }

    @Override
    public CompletableFuture<List<Read>> planScans(AuditSnapshot snapshot) {
        // Matching halves cancel, so only the halves in the remaining buckets need a look-up.
        long[] digests = new long[GraphAuditMethods.BUCKET_COUNT];
        List<Read> scans = List.of(
                new GraphAuditMethods.ScanFingerprints(Direction.OUT),
                new GraphAuditMethods.ScanFingerprints(Direction.IN));
        return snapshot.scanPartitions(scans, (_, page) -> {
                    halfCount += page.fingerprints().length;
                    for (long fingerprint : page.fingerprints()) {
                        digests[GraphAuditMethods.getBucket(fingerprint)] ^= fingerprint;
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> {
                    BitSet buckets = new BitSet();
                    IntStream.range(0, digests.length)
                            .filter(bucket -> digests[bucket] != 0)
                            .forEach(buckets::set);
                    return buckets.isEmpty()
                            ? List.of()
                            : List.of(
                                    new ScanHalves(Direction.OUT, buckets.toLongArray()),
                                    new ScanHalves(Direction.IN, buckets.toLongArray()));
                });
    }

    @Override
    public long getRecordCount() {
        return halfCount;
    }

    @Override
    public CompletableFuture<List<UnmatchedHalf>> findViolations(AuditSnapshot snapshot, Read scan, Records page) {
        Direction half = ((ScanHalves) scan).half();
        return snapshot.findUnmatchedEdges(half.getOpposite(), page.edges())
                .thenApply(edges -> edges.stream()
                        .map(edge -> new UnmatchedHalf(half, edge))
                        .toList());
    }

    @Override
    public int estimateByteCount(UnmatchedHalf violation) {
        return EdgeRecord.CODEC.toBytes(violation.edge()).length;
    }

    @Override
    public CompletableFuture<RepairPlan> planRepair(AuditSnapshot snapshot, List<UnmatchedHalf> violations) {
        return readEdges(
                        snapshot,
                        violations.stream()
                                .map(violation -> violation.edge().key())
                                .toList())
                .thenApply(edges -> {
                    RepairPlan plan = new RepairPlan();
                    for (int index = 0; index < edges.size(); index++) {
                        if (edges.get(index).findUnmatchedHalf()
                                == violations.get(index).half()) {
                            addRepair(plan, snapshot.getMap(), edges.get(index));
                        }
                    }
                    // Storage applies consecutive removals in linear time.
                    plan.mutations().sort(Comparator.comparing(mutation -> mutation instanceof Mutation.AddEdge));
                    return plan;
                });
    }

    private void addRepair(RepairPlan plan, ClusterMap map, StoredEdge edge) {
        EdgeKey key = edge.key();
        plan.differences()
                .add(new Difference(
                        edge.hasVertices() ? Difference.Kind.UNMATCHED_EDGE_HALF : Difference.Kind.EDGE_WITHOUT_VERTEX,
                        Difference.describeEdge(key)));
        plan.addEdgeConditions(key);
        plan.mutations()
                .addAll(edge.planMutations(partitionAgeOrder.compare(
                        map.getPartitionOfSlot(key.outVertex().getSlot()),
                        map.getPartitionOfSlot(key.inVertex().getSlot()))));
    }

    private static CompletableFuture<List<StoredEdge>> readEdges(AuditSnapshot snapshot, List<EdgeKey> keys) {
        CompletableFuture<Map<EdgeKey, EdgeRecord>> outgoing = readHalves(snapshot, Direction.OUT, keys);
        CompletableFuture<Map<EdgeKey, EdgeRecord>> incoming = readHalves(snapshot, Direction.IN, keys);
        CompletableFuture<Set<ElementId>> vertexIds = snapshot.getVertices(
                        keys.stream().flatMap(key -> Stream.of(key.outVertex(), key.inVertex())), List.of())
                .thenApply(vertices -> vertices.stream().map(VertexRecord::id).collect(Collectors.toSet()));
        return CompletableFuture.allOf(outgoing, incoming, vertexIds)
                .thenApply(_ -> keys.stream()
                        .map(key -> new StoredEdge(
                                key,
                                outgoing.join().get(key),
                                incoming.join().get(key),
                                vertexIds.join().contains(key.outVertex()),
                                vertexIds.join().contains(key.inVertex())))
                        .toList());
    }

    private static CompletableFuture<Map<EdgeKey, EdgeRecord>> readHalves(
            AuditSnapshot snapshot, Direction half, List<EdgeKey> keys) {
        return snapshot.getHalves(half, keys.stream(), true)
                .thenApply(edges ->
                        edges.stream().collect(Collectors.toMap(EdgeRecord::key, edge -> edge, (first, _) -> first)));
    }

    private static void replaceHalf(
            Direction half, @Nullable EdgeRecord stored, @Nullable EdgeRecord expected, List<Mutation> mutations) {
        if (areEqual(stored, expected)) {
            return;
        }
        if (stored != null) {
            mutations.add(new Mutation.RemoveEdge(half, stored));
        }
        if (expected != null) {
            mutations.add(new Mutation.AddEdge(half, expected));
        }
    }

    private static boolean areEqual(@Nullable EdgeRecord left, @Nullable EdgeRecord right) {
        return left != null && right != null && GraphAuditMethods.haveSameProperties(left, right);
    }
}
