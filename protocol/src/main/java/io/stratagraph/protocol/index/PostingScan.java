package io.stratagraph.protocol.index;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The caller's side of {@link IndexMethods#SCAN_POSTINGS} for one partition. One page is in progress at a time. */
public final class PostingScan implements AutoCloseable {
    /** A few milliseconds of work for the storage node. */
    public static final int PAGE_VERTEX_COUNT = 1024;

    private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_TIMEOUT_MULTIPLE = 16;
    private static final byte[] FIRST_CURSOR = new byte[0];

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final int partitionId;
    private final long schemaVersion;
    private final List<Integer> indexIds;
    private long scanId;
    private byte[] cursor = FIRST_CURSOR;
    private boolean finished;

    /** Doubles after each page that used its whole timeout: splitting the texts of one vertex can take longer than that. */
    private int timeoutMultiple = 1;

    public PostingScan(
            NodeRuntime runtime, ClusterView view, int partitionId, long schemaVersion, List<Integer> indexIds) {
        this.runtime = runtime;
        this.view = view;
        this.partitionId = partitionId;
        this.schemaVersion = schemaVersion;
        this.indexIds = indexIds;
        this.scanId = runtime.getLoop().getRandom().nextLong();
    }

    public int getPartitionId() {
        return partitionId;
    }

    /** Reads the page at the cursor without moving it. After a change of leader it comes from a new snapshot. */
    public CompletableFuture<PostingScanResponse.Page> readPage(int maxVertexCount) {
        return callLeader(IndexMethods.SCAN_POSTINGS, createRequest(maxVertexCount), response -> response)
                .thenApply(PostingScanResponse.Page.class::cast);
    }

    /** Like {@link #readPage}, for {@link AuditMethods#DIGEST_STORAGE}. The result's response is a page. */
    public CompletableFuture<AuditMethods.StorageDigests> digestPage(
            int maxVertexCount, Map<Integer, long[]> selectedBuckets) {
        return callLeader(
                AuditMethods.DIGEST_STORAGE,
                new AuditMethods.StorageDigestRequest(createRequest(maxVertexCount), selectedBuckets),
                AuditMethods.StorageDigests::response);
    }

    private PostingScanRequest createRequest(int maxVertexCount) {
        return new PostingScanRequest(partitionId, scanId, schemaVersion, indexIds, cursor, maxVertexCount);
    }

    private <Q, R> CompletableFuture<R> callLeader(
            RpcMethod<Q, R> method, Q request, Function<R, PostingScanResponse> getResponse) {
        long deadlineNanos = runtime.getLoop().getNanos() + timeoutMultiple * PAGE_TIMEOUT_NANOS;
        return view.getRouter()
                .callLeader(
                        partitionId,
                        method,
                        request,
                        deadlineNanos,
                        timeoutMultiple * PartitionRouter.FIRST_ATTEMPT_TIMEOUT_NANOS,
                        result -> getResponse.apply(result) instanceof PostingScanResponse.NotLeader notLeader
                                ? new PartitionRouter.Redirect(notLeader.leaderHint())
                                : null)
                .whenComplete((_, error) -> {
                    if (error == null) {
                        timeoutMultiple = 1;
                    } else if (runtime.getLoop().getNanos() - deadlineNanos >= 0) {
                        timeoutMultiple = Math.min(2 * timeoutMultiple, MAX_TIMEOUT_MULTIPLE);
                    }
                });
    }

    /** Moves the cursor past {@code page}. */
    public void advance(PostingScanResponse.Page page) {
        byte[] nextCursor = page.nextCursor();
        finished = nextCursor == null;
        cursor = nextCursor == null ? FIRST_CURSOR : nextCursor;
    }

    public boolean isFinished() {
        return finished;
    }

    /** Moves the cursor to the start of the same snapshot. */
    public void rewind() {
        cursor = FIRST_CURSOR;
        finished = false;
    }

    /** Releases the snapshot. A later page continues at the cursor in a new one. */
    @Override
    public void close() {
        for (String nodeName : view.getMap().listReplicas(partitionId)) {
            runtime.getRpc().send(view.getRouter().getAddress(nodeName), IndexMethods.CLOSE_SCAN, scanId);
        }
        scanId = runtime.getLoop().getRandom().nextLong();
    }
}
