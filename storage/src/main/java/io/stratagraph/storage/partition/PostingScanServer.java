package io.stratagraph.storage.partition;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.PostingDigest;
import io.stratagraph.protocol.index.PostingScanRequest;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the postings that a partition's vertices and edges imply: whole for an index build, and as digests for {@code index verify}. */
record PostingScanServer(PartitionHost host, SnapshotScans scans) {
    private static final int MAX_PAGE_VERTEX_COUNT = 20_000;

    void registerHandlers(Rpc rpc) {
        rpc.register(IndexMethods.SCAN_POSTINGS, (_, request) -> scanPostings(request, response -> response));
        rpc.register(
                AuditMethods.DIGEST_STORAGE,
                (_, request) ->
                        scanPostings(request.scan(), response -> digestPostings(response, request.selectedBuckets())));
    }

    /** {@code converter} gets a page on the thread that has read it. */
    private <R> CompletableFuture<R> scanPostings(
            PostingScanRequest request, Function<PostingScanResponse, R> converter) {
        SnapshotScans.Scan scan = scans.find(request.scanId(), request.partitionId());
        if (scan != null) {
            return scans.readPage(scan, () -> converter.apply(readPostings(scan, request)));
        }
        PartitionLeader leader = host.findLeader(request.partitionId());
        if (leader == null) {
            return CompletableFuture.completedFuture(
                    converter.apply(new PostingScanResponse.NotLeader(host.getLeaderHint(request.partitionId()))));
        }
        if (!leader.term.state.hasSettledSchema(request.schemaVersion())) {
            throw StratagraphException.retryable("Partition=%d has not finished the change to schemaVersion=%d"
                    .formatted(request.partitionId(), request.schemaVersion()));
        }
        if (leader.term.state.getSplit().isFrozen()) {
            // The logs of its targets lack an index that was added after their first writes.
            throw StratagraphException.retryable(
                    "Partition=%d is being replaced by a split".formatted(request.partitionId()));
        }
        if (leader.term.state.hasPartialCommit()) {
            return leader.term.state.waitForPartialCommit().thenCompose(_ -> scanPostings(request, converter));
        }
        scans.open(request.scanId(), leader.term.state, GraphStore::pinNewestPostings);
        return scanPostings(request, converter);
    }

    private static PostingScanResponse readPostings(SnapshotScans.Scan scan, PostingScanRequest request) {
        List<IndexDefinition> indexes = scan.schema.indexes().stream()
                .filter(index -> request.indexIds().contains(index.id()))
                .toList();
        List<IntentRecord> postings = new ArrayList<>();
        byte[] nextCursor = scan.snapshot.scanPostings(
                indexes,
                request.cursor().length == 0 ? null : request.cursor(),
                Math.min(request.maxVertexCount(), MAX_PAGE_VERTEX_COUNT),
                postings::add);
        return new PostingScanResponse.Page(scan.intentLogEnd, postings, nextCursor);
    }

    private static AuditMethods.StorageDigests digestPostings(
            PostingScanResponse response, Map<Integer, long[]> selectedBuckets) {
        if (!(response instanceof PostingScanResponse.Page page)) {
            return new AuditMethods.StorageDigests(response, Map.of());
        }
        Map<Integer, PostingDigest> digests = new TreeMap<>();
        selectedBuckets.forEach((indexId, buckets) -> digests.put(indexId, new PostingDigest(BitSet.valueOf(buckets))));
        for (IntentRecord posting : page.postings()) {
            PostingDigest digest = digests.get(posting.indexId());
            if (digest != null) {
                digest.add(Postings.encode(posting));
            }
        }
        Map<Integer, PostingDigest.Part> parts = new TreeMap<>();
        digests.forEach((indexId, digest) -> parts.put(indexId, digest.toPart()));
        parts.values().removeIf(part -> part.postingCount() == 0);
        return new AuditMethods.StorageDigests(
                new PostingScanResponse.Page(page.logEnd(), List.of(), page.nextCursor()), parts);
    }
}
