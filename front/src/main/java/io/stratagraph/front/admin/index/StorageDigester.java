package io.stratagraph.front.admin.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.protocol.index.PostingDigest;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Collects the digests of one shard's partitions, any number of times from the same snapshots. */
final class StorageDigester implements AutoCloseable {
    private static final int CONCURRENT_PAGE_COUNT = 16;
    private static final int PAGE_VERTEX_COUNT = 8192;

    private final List<PostingScan> scans;
    private final Map<Integer, Long> logEnds = new TreeMap<>();

    StorageDigester(
            NodeRuntime runtime,
            ClusterView view,
            List<Integer> partitionIds,
            long schemaVersion,
            List<Integer> indexIds) {
        this.scans = partitionIds.stream()
                .map(partitionId -> new PostingScan(runtime, view, partitionId, schemaVersion, indexIds))
                .toList();
    }

    /** Takes the snapshots, and returns their log ends by partition id. */
    CompletableFuture<Map<Integer, Long>> takeSnapshots() {
        return Futures.collectAll(scans.stream()
                        .map(scan ->
                                scan.readPage(1).thenAccept(page -> logEnds.put(scan.getPartitionId(), page.logEnd())))
                        .toList())
                .thenApply(ignored -> logEnds);
    }

    /** Restarts the idle timeouts of the snapshots. A failure shows in the next page. */
    void renewSnapshots() {
        scans.forEach(scan -> scan.readPage(1));
    }

    /** Adds every posting to the digest of its index, if {@code digests} has one. */
    CompletableFuture<Void> readInto(Map<Integer, PostingDigest> digests) {
        scans.forEach(PostingScan::rewind);
        Pass pass = new Pass(digests);
        for (int i = 0; i < CONCURRENT_PAGE_COUNT; i++) {
            pass.readNextPage();
        }
        return pass.result;
    }

    @Override
    public void close() {
        scans.forEach(PostingScan::close);
    }

    /** One scan of all partitions, which take turns. */
    private final class Pass {
        private final Map<Integer, PostingDigest> digests;
        private final Map<Integer, long[]> selectedBuckets = new TreeMap<>();
        private final ArrayDeque<PostingScan> idleScans = new ArrayDeque<>(scans);
        private final CompletableFuture<Void> result = new CompletableFuture<>();

        Pass(Map<Integer, PostingDigest> digests) {
            this.digests = digests;
            digests.forEach((indexId, digest) ->
                    selectedBuckets.put(indexId, digest.getSelectedBuckets().toLongArray()));
        }

        void readNextPage() {
            if (scans.stream().allMatch(PostingScan::isFinished)) {
                result.complete(null);
            }
            PostingScan scan = idleScans.poll();
            if (scan != null && !result.isDone()) {
                scan.digestPage(PAGE_VERTEX_COUNT, selectedBuckets)
                        .thenAccept(page -> {
                            addPage(scan, page);
                            readNextPage();
                        })
                        .exceptionally(error -> {
                            result.completeExceptionally(error);
                            return null;
                        });
            }
        }

        private void addPage(PostingScan scan, AuditMethods.StorageDigests pageDigests) {
            PostingScanResponse.Page page = (PostingScanResponse.Page) pageDigests.response();
            if (!Objects.equals(logEnds.get(scan.getPartitionId()), page.logEnd())) {
                throw StratagraphException.retryable(
                        "The snapshot of partition=%d was lost with its leader".formatted(scan.getPartitionId()));
            }
            pageDigests
                    .digests()
                    .forEach((indexId, part) ->
                            Objects.requireNonNull(digests.get(indexId)).add(part));
            scan.advance(page);
            if (!scan.isFinished()) {
                idleScans.add(scan);
            }
        }
    }
}
