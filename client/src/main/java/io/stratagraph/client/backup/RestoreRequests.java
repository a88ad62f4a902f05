package io.stratagraph.client.backup;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.load.BatchSender;
import io.stratagraph.client.load.ServerDiscovery;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.backup.RestoreBatch;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.protocol.load.LoadRow;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Turns the batches of one restore into requests, and collects the vertices that violate a constraint and the edges that lack a vertex or whose id is taken. Thread-safe. */
public final class RestoreRequests {
    record Violation(LoadRow.WholeVertexRow row, String cause) {}

    record EdgeConflict(EdgeKey key, String cause) {}

    /** How every release begins its refusal of an edge whose vertex does not exist. */
    private static final String MISSING_VERTEX_PREFIX = "No vertex has id=";

    private static final int MAX_LISTED_EDGE_COUNT = 10;

    private final String digest;
    private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
    private final Queue<EdgeConflict> edgeConflicts = new ConcurrentLinkedQueue<>();
    private final AtomicLong omittedEdgeCount = new AtomicLong();
    private final Queue<String> omittedEdgeDescriptions = new ConcurrentLinkedQueue<>();

    /** Also set by an unknown outcome, since a client may change the batch's edges before it is sent again. */
    private volatile boolean isResumed;

    private volatile boolean checksUniqueValues = true;

    public RestoreRequests(String digest, boolean isResumed) {
        this.digest = digest;
        this.isResumed = isResumed;
    }

    public BatchSender createSender(ServerDiscovery servers) {
        return new BatchSender(servers, this::createCaller);
    }

    /** Returns how many edges were not added, because the backup lacks one of their vertices or has their id twice. */
    public long getOmittedEdgeCount() {
        return omittedEdgeCount.get();
    }

    /** Describes the first few omitted edges. */
    public List<String> describeOmittedEdges() {
        return List.copyOf(omittedEdgeDescriptions);
    }

    /** Returns the vertices that were not added. Later batches may give a unique value further owners. */
    List<Violation> endUniqueChecks() {
        checksUniqueValues = false;
        return List.copyOf(violations);
    }

    /** Returns the edges that were not added, because the cluster has a different edge with their supplied id. */
    List<EdgeConflict> listEdgeConflicts() {
        return List.copyOf(edgeConflicts);
    }

    void omitEdge(EdgeKey key, String cause) {
        if (omittedEdgeCount.incrementAndGet() <= MAX_LISTED_EDGE_COUNT) {
            omittedEdgeDescriptions.add("edge=%s: %s".formatted(key, cause));
        }
    }

    private Function<LoadBatch, LoadResult> createCaller(AdminClient server) {
        Function<LoadBatch, LoadResult> checked =
                BatchSender.createCaller(server, RestoreBatch.LOAD_UNIQUE_OPERATION, this::encodeBatch);
        Function<LoadBatch, LoadResult> unchecked =
                BatchSender.createCaller(server, RestoreBatch.LOAD_OPERATION, this::encodeBatch);
        return batch -> {
            try {
                return (checksUniqueValues ? checked : unchecked).apply(batch);
            } catch (StratagraphException exception) {
                if (exception.getCode() == ErrorCode.UNKNOWN_OUTCOME) {
                    isResumed = true;
                } else if (exception.getCode() == ErrorCode.CONSTRAINT_VIOLATION
                        && checksUniqueValues
                        && batch.rows().size() == 1
                        && batch.rows().getFirst() instanceof LoadRow.WholeVertexRow row) {
                    violations.add(new Violation(row, exception.getDetail()));
                    return LoadResult.EMPTY;
                } else if (exception.getDetail().startsWith(MISSING_VERTEX_PREFIX)
                        && batch.rows().size() == 1
                        && batch.rows().getFirst() instanceof LoadRow.EdgeRow(EdgeRecord edge)) {
                    omitEdge(edge.key(), exception.getDetail());
                    return LoadResult.EMPTY;
                } else if (exception.getCode() == ErrorCode.CONSTRAINT_VIOLATION
                        && batch.rows().size() == 1
                        && batch.rows().getFirst() instanceof LoadRow.EdgeRow(EdgeRecord edge)
                        && edge.key().supplied()) {
                    edgeConflicts.add(new EdgeConflict(edge.key(), exception.getDetail()));
                    return LoadResult.EMPTY;
                }
                throw exception;
            }
        };
    }

    private byte[] encodeBatch(LoadBatch batch) {
        return RestoreBatch.CODEC.toBytes(new RestoreBatch(digest, isResumed, batch.rows()));
    }
}
