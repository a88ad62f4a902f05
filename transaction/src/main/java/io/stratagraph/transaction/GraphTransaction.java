package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.IndexClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a transaction: a snapshot, buffered writes and read conditions. It holds nothing on any other node
 * until it commits, so a rollback is to stop using it.
 *
 * <p>Writes are synchronous and perform no I/O. The commit checks them against the snapshot: that vertices exist, that
 * ids and unique values are free, and that values fit their indexes. After a write has thrown, the transaction must not
 * be committed.
 */
public final class GraphTransaction {
    /** What a transaction may do. */
    public enum Mode {
        READ_ONLY,
        WRITE,
        /** A write transaction that spans requests, as with {@code g.tx()}. */
        INTERACTIVE
    }

    final Snapshot snapshot;
    final Mode mode;
    final VertexFinder finder;
    final WriteOptions options;
    private final @Nullable WriteState state;
    private final GraphReader reader;
    private final GraphReader prefetchReader;
    private final List<Runnable> abortListeners = new ArrayList<>(0);
    private boolean hasPlannedUpsert;
    /** Set if the snapshot is provisional. Completes with whether it includes every acknowledged write. */
    private @Nullable CompletableFuture<Boolean> snapshotConfirmation;

    GraphTransaction(IndexClient indexClient, Snapshot snapshot, Mode mode, WriteOptions options) {
        this.snapshot = snapshot;
        this.mode = mode;
        this.options = options;
        this.state = mode == Mode.READ_ONLY ? null : WriteState.create(snapshot, options);
        this.finder = new VertexFinder(indexClient, snapshot, state, mode == Mode.INTERACTIVE);
        this.reader = new GraphReader(snapshot, finder, state, true);
        this.prefetchReader = state == null ? reader : new GraphReader(snapshot, finder, state, false);
        startRequest();
    }

    /** Returns the reader that makes the transaction serializable over what each query tests and returns. */
    public GraphReader getReader() {
        return reader;
    }

    /** Returns a reader that registers nothing, for a caller that reads ahead and uses {@link #registerRead}. */
    public GraphReader getPrefetchReader() {
        return prefetchReader;
    }

    /** Makes the commit fail if {@code condition} has changed since the snapshot, as far as the {@link Isolation} requires. Ignored when read-only. */
    public void registerRead(ReadCondition condition) {
        if (state != null) {
            state.reads().addQueryRead(condition);
        }
    }

    /**
     * Like {@link #registerRead}, for the result of {@code query} at {@code vertex}.
     *
     * @param laterFilters the caller discards the edges that fail it
     * @param isEmpty false if the result is known to have an edge
     * @param edges those of the result that the caller has
     */
    public void registerListRead(
            ElementId vertex, AdjacencyQuery query, EdgeTest laterFilters, boolean isEmpty, List<EdgeRecord> edges) {
        if (state != null) {
            state.reads().addListRead(vertex, query, laterFilters, null, isEmpty, edges);
        }
    }

    /** Returns whether the client can see results before the commit, so that the properties of a returned vertex count as read. */
    public boolean validatesResults() {
        return mode == Mode.INTERACTIVE;
    }

    /**
     * Records that a result has the properties of a vertex. Returns whether they count as read: in {@code g.tx()}, and in a transaction that
     * several requests share.
     */
    public boolean registerReturnedProperties() {
        return validatesResults() || (state != null && state.reads().addReturnedProperties());
    }

    /**
     * Lets tests of the existence of {@code ids} succeed without a read, and leaves them to the commit. If a vertex turns out to be absent, the
     * transaction runs again. Returns false, and has no effect, if it cannot do that or {@code ids} are too many.
     */
    public boolean tryExpectVertices(Collection<ElementId> ids) {
        return state != null && state.assumptions().tryExpectVertices(ids);
    }

    /** Returns the vertices that the transaction has taken to exist before it read them, if it ever did. */
    public List<ElementId> getAssumedVertices() {
        return state == null ? List.of() : state.assumptions().getIds();
    }

    /** Returns whether the snapshot is from before the request began. The transaction is then discarded if it may lack an acknowledged write. */
    public boolean isProvisional() {
        return snapshotConfirmation != null;
    }

    void markProvisional(CompletableFuture<Boolean> confirmation) {
        snapshotConfirmation = confirmation;
    }

    /**
     * Ends the assumptions of {@link #tryExpectVertices}, and fails if one of them or a provisional snapshot is wrong. A query must wait for
     * this before costly work: a timeout or a lack of memory ends its request, which could then not run again.
     */
    public CompletableFuture<Void> verifySpeculation() {
        if (state == null) {
            return CompletableFuture.completedFuture(null);
        }
        state.assumptions().forbidAssumptions();
        CompletableFuture<Boolean> confirmation =
                Objects.requireNonNullElseGet(snapshotConfirmation, () -> CompletableFuture.completedFuture(true));
        return confirmation.thenCompose(isConfirmed -> isConfirmed
                ? state.assumptions().verifyByReading()
                : CompletableFuture.failedFuture(new WrongAssumptionException()));
    }

    /** Sets the isolation of the reads that follow. Ignored when read-only. */
    public void setIsolation(Isolation isolation) {
        if (state != null) {
            state.reads().setIsolation(isolation);
        }
    }

    /** Adds {@code vertex}, whose id comes from {@link ElementIds} if {@code isIdGenerated}. */
    public void addVertex(VertexRecord vertex, boolean isIdGenerated) {
        getWriteState().writes().addVertex(vertex, isIdGenerated);
        getWriteState().reads().guardCreation(vertex);
    }

    /**
     * Replaces all values of {@code key}; an empty list removes the property. The write is blind, so a caller that
     * derives {@code values} from the old ones must have registered that read.
     */
    public void setProperty(ElementId vertex, String key, List<PropertyValue> values) {
        getWriteState().writes().setProperty(vertex, key, values);
    }

    /** Removes the vertex with its properties, claims and edges. The edges count toward the write limit. */
    public void dropVertex(ElementId vertex) {
        getWriteState().writes().dropVertex(vertex);
    }

    /** Adds a {@link Mutation.MarkVertex} of {@code vertex}, which exists in the snapshot. */
    public void markVertex(ElementId vertex, boolean isRenewal) {
        getWriteState().reads().addCondition(new ReadCondition.VertexExistence(vertex));
        getWriteState().writes().addExplicitMutation(new Mutation.MarkVertex(vertex, isRenewal));
    }

    /** Adds {@code edge}, whose key has a supplied id or comes from {@link ElementIds}. */
    public void addEdge(EdgeRecord edge) {
        getWriteState().writes().addEdge(edge);
    }

    /** Replaces all properties of {@code edge}, which this transaction read or added. */
    public void updateEdge(EdgeRecord edge, Map<String, Object> properties) {
        getWriteState().writes().replaceEdge(edge, properties);
    }

    /** Removes {@code edge}, which this transaction read or added. A second removal has no effect. */
    public void removeEdge(EdgeRecord edge) {
        getWriteState().writes().replaceEdge(edge, null);
    }

    /** Runs {@code listener} if the writes so far are rolled back or aborted. */
    public void addAbortListener(Runnable listener) {
        abortListeners.add(listener);
    }

    void reportAbort() {
        List<Runnable> listeners = List.copyOf(abortListeners);
        abortListeners.clear();
        listeners.forEach(Runnable::run);
    }

    public boolean isReadOnly() {
        return state == null;
    }

    /** Returns about how much heap the buffered writes, the read conditions and the cached records take. */
    public long estimateRetainedBytes() {
        return state == null
                ? 0
                : state.estimateRetainedBytes() + finder.getValueOwners().getByteCount();
    }

    /**
     * Returns what the request that starts now is to be charged: {@link #estimateRetainedBytes}, or in a transaction that several requests
     * share, the growth of that for as long as the request runs.
     */
    public LongSupplier createMemoryMeter() {
        if (state == null || !state.reads().validatesAllReads()) {
            return this::estimateRetainedBytes;
        }
        long earlierBytes = estimateRetainedBytes();
        RequestContext owner = getContext();
        return () -> owner.equals(getContext()) ? estimateRetainedBytes() - earlierBytes : 0;
    }

    /** Returns the stored graph, whose reads are not validated. */
    public Snapshot getSnapshot() {
        return snapshot;
    }

    public long getTimestamp() {
        return snapshot.getTimestamp();
    }

    public Schema getSchema() {
        return snapshot.getSchema();
    }

    public ReadCounters getCounters() {
        return snapshot.getCounters();
    }

    /** Returns the request whose deadline, class and cancellation apply to reads and to the commit. */
    public RequestContext getContext() {
        return snapshot.getContext();
    }

    /** Continues the transaction for another request of {@code g.tx()}. */
    public void setContext(RequestContext context) {
        snapshot.setContext(context);
        startRequest();
    }

    private void startRequest() {
        if (mode == Mode.INTERACTIVE) {
            getWriteState().reads().startInteractiveRequest();
            // Each request compares its searches with the latest snapshot.
            finder.getValueOwners().clear();
        }
    }

    /** See {@link ReadSet#planUpsertConditions}. No read or write of a query may follow. A second call has no effect. */
    CompletableFuture<Void> planUpsertConditions() {
        if (state == null || state.writes().isEmpty() || hasPlannedUpsert) {
            return CompletableFuture.completedFuture(null);
        }
        hasPlannedUpsert = true;
        return state.reads().planUpsertConditions(state, snapshot.getPartitionCount());
    }

    WriteState getWriteState() {
        if (state == null) {
            throw new IllegalStateException("Cannot write in a transaction with mode=" + mode);
        }
        return state;
    }
}
