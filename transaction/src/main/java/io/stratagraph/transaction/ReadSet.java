package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The distinct read conditions of a write transaction, in the order of their first registration. */
final class ReadSet {
    /** Storage tests each recent change of a list against each of its ranges, so further ranges become the whole list. */
    private static final int MAX_RANGE_COUNT_PER_LIST = 8;

    private final WriteSet writes;
    private final Set<ReadCondition> distinctConditions = new HashSet<>();
    private final List<ReadCondition> conditions = new ArrayList<>();

    /** Null until the first search by index or scan, so that other transactions pay nothing. */
    private @Nullable UpsertGuard upsertGuard;

    private final SearchSet searches = new SearchSet();
    private final Map<ReadCondition.Adjacency, Integer> rangeCounts = new HashMap<>();

    /** What queries read under {@link Isolation#SNAPSHOT}, and a later write may still require to be validated. */
    private final Set<ReadCondition> snapshotReads = new LinkedHashSet<>();

    /** Null until the first read of edges under {@link Isolation#SNAPSHOT}, and after {@link #planUpsertConditions}. */
    private @Nullable EdgeReadSet edgeReads;

    /** The vertices of which a query has read all properties, with the strictest isolation of those reads. */
    private final Map<ElementId, Isolation> wholeReads = new HashMap<>();

    /** That of the current request; null outside {@code g.tx()}. */
    private @Nullable StaleReadGuard staleReadGuard;

    private Isolation isolation = Isolation.SERIALIZABLE;
    private int claimCount;

    /** Whether the reads are validated as under {@link Isolation#SERIALIZABLE}, with the properties of returned vertices, whatever a query asks for. */
    private boolean validatesAllReads;

    private boolean hasWeakReads;

    ReadSet(WriteSet writes) {
        this.writes = writes;
    }

    void setIsolation(Isolation newIsolation) {
        hasWeakReads |= newIsolation == Isolation.SNAPSHOT;
        isolation = validatesAllReads ? Isolation.SERIALIZABLE : newIsolation;
    }

    /** Must precede the first read. */
    void validateAllReads() {
        validatesAllReads = true;
    }

    boolean validatesAllReads() {
        return validatesAllReads;
    }

    /** Records that a result has the properties of a vertex, and returns whether {@link #validateAllReads} was called. */
    boolean addReturnedProperties() {
        hasWeakReads = true;
        return validatesAllReads;
    }

    /** Returns whether a query has made reads that need not hold at the commit of a transaction of its own. */
    boolean hasWeakReads() {
        return hasWeakReads;
    }

    /** Returns whether the transaction has searched by index or scan, under any isolation. */
    boolean hasSearches() {
        return searches.getCount() > 0;
    }

    Isolation getIsolation() {
        return isolation;
    }

    /** Returns the searches, for the caller to add at most one. */
    SearchSet getSearches() {
        checkConditionCount();
        return searches;
    }

    List<SearchCondition> collectSearches(int partitionCount) {
        return searches.collectConditions(partitionCount);
    }

    /** Adds a condition that is validated under any isolation. */
    void addCondition(ReadCondition condition) {
        if (condition instanceof ReadCondition.AdjacencyRange range
                && !distinctConditions.contains(range)
                && rangeCounts.merge(range.list(), 1, Integer::sum) > MAX_RANGE_COUNT_PER_LIST) {
            addCondition(range.list());
        } else if (distinctConditions.add(condition)) {
            conditions.add(condition);
            claimCount += condition instanceof ReadCondition.Claim ? 1 : 0;
            checkConditionCount();
        }
    }

    /** Adds something that a query read, as far as the isolation requires. */
    void addQueryRead(ReadCondition condition) {
        if (staleReadGuard != null) {
            staleReadGuard.addRead(condition);
        }
        if (condition instanceof ReadCondition.AllProperties read) {
            if (isWhollyRead(read.vertex())) {
                return;
            }
            wholeReads.put(read.vertex(), isolation);
        }
        if (isolation == Isolation.SERIALIZABLE || condition instanceof ReadCondition.Claim) {
            addCondition(condition);
        } else if (condition instanceof ReadCondition.Property
                || condition instanceof ReadCondition.AllProperties
                || (condition instanceof ReadCondition.Adjacency pair && pair.neighbor() != null)) {
            snapshotReads.add(condition);
            checkConditionCount();
        }
    }

    /** Records that the snapshot has no {@code vertex}, which an upsert relies on like on an empty search. */
    void addAbsentVertex(ElementId vertex) {
        if (isolation == Isolation.SNAPSHOT) {
            snapshotReads.add(new ReadCondition.VertexExistence(vertex));
        }
    }

    void startInteractiveRequest() {
        staleReadGuard = new StaleReadGuard();
    }

    StaleReadGuard getStaleReadGuard() {
        return Objects.requireNonNull(staleReadGuard);
    }

    /** The first read of all properties covers every later one, since the transaction only adds to the keys that it has overwritten. */
    private boolean isWhollyRead(ElementId vertex) {
        Isolation earlier = wholeReads.isEmpty() ? null : wholeReads.get(vertex);
        return earlier == isolation || earlier == Isolation.SERIALIZABLE;
    }

    int getConditionCount() {
        return conditions.size()
                + snapshotReads.size()
                + searches.getCount()
                + (edgeReads == null ? 0 : edgeReads.getCount());
    }

    /** Adds what {@code query} tests and returns at {@code vertex}, except what the transaction wrote itself. */
    void addVertexRead(ElementId vertex, VertexQuery query) {
        VertexChange change = writes.findVertexChange(vertex);
        if (change != null && change.hidesStored()) {
            return;
        }
        addQueryRead(new ReadCondition.VertexExistence(vertex));
        Set<String> writtenKeys = change == null ? Set.of() : change.properties.keySet();
        List<String> keys = query.returnsRecord() ? query.propertyKeys() : List.of();
        if (keys == null) {
            addQueryRead(new ReadCondition.AllProperties(vertex, List.copyOf(writtenKeys)));
            return;
        }
        for (PropertyFilter filter : query.filters()) {
            addPropertyRead(vertex, filter.key(), writtenKeys);
        }
        for (String key : keys) {
            addPropertyRead(vertex, key, writtenKeys);
        }
    }

    void addAdjacencyRead(ElementId vertex, AdjacencyQuery query) {
        query.forEachReadCondition(vertex, this::addCondition);
    }

    /**
     * Adds what the result of {@code query} at {@code vertex} depends on.
     *
     * @param laterFilters the caller discards the edges that fail it
     * @param lastEdge the edge with which the result reached the limit, or null
     * @param isEmpty false if the result is known to have an edge
     * @param edges those of the result that the caller has
     */
    void addListRead(
            ElementId vertex,
            AdjacencyQuery query,
            EdgeTest laterFilters,
            @Nullable EdgeRecord lastEdge,
            boolean isEmpty,
            List<EdgeRecord> edges) {
        query.forEachReadCondition(vertex, lastEdge, this::addQueryRead);
        if (isolation == Isolation.SNAPSHOT) {
            edgeReads = Objects.requireNonNullElseGet(edgeReads, () -> new EdgeReadSet(writes));
            edgeReads.addRead(vertex, query, laterFilters, lastEdge, isEmpty, edges);
            checkConditionCount();
        }
    }

    /**
     * Adds the conditions that depend on whether the transaction is an upsert: whether it creates an element that one of its look-ups,
     * by id, unique value, search or edges, may have found. All its look-ups are then validated, because a concurrent upsert may create
     * an element that only another of them finds. The writes of {@code state} must be complete.
     */
    CompletableFuture<Void> planUpsertConditions(WriteState state, int partitionCount) {
        EdgeReadSet edges = edgeReads;
        edgeReads = null;
        if (edges == null && snapshotReads.isEmpty() && !searches.hasLookups()) {
            return CompletableFuture.completedFuture(null);
        }
        return (edges == null
                        ? CompletableFuture.completedFuture(false)
                        : edges.testAddedEdges(state, this::addCondition))
                .thenAccept(addsMatchingEdge -> {
                    if (addsMatchingEdge || createsReadKey() || searches.createsMatch(writes, partitionCount)) {
                        validateLookups(edges);
                    }
                });
    }

    private void validateLookups(@Nullable EdgeReadSet edges) {
        searches.validateLookups();
        List<ReadCondition> absentVertices = snapshotReads.stream()
                .filter(ReadCondition.VertexExistence.class::isInstance)
                .toList();
        absentVertices.forEach(snapshotReads::remove);
        absentVertices.forEach(this::addCondition);
        if (edges != null) {
            edges.collectUpsertConditions(this::addCondition);
        }
    }

    /** Returns whether the transaction takes an id or a unique value that it has looked up. */
    private boolean createsReadKey() {
        return writes.getVertexChanges().stream()
                        .anyMatch(change -> change.createdLabel != null
                                && snapshotReads.contains(new ReadCondition.VertexExistence(change.id)))
                || writes.getEdgeChanges().stream()
                        .anyMatch(change -> change.stored == null
                                && change.key.supplied()
                                && distinctConditions.contains(
                                        new ReadCondition.Claim(ClaimKey.forEdgeId(change.key.localId()))))
                || conditions.stream()
                        .anyMatch(condition -> condition instanceof ReadCondition.Claim(ClaimKey key)
                                && !writes.getClaimCandidates(key).isEmpty());
    }

    /** Adds what the query's {@code result} at {@code vertex} depends on. No edge after a reached limit can change it. */
    void addEdgesRead(ElementId vertex, AdjacencyQuery query, EdgeTest laterFilters, Page<EdgeRecord> result) {
        List<EdgeRecord> edges = result.items();
        // The transaction may have changed the order value of an edge after storage selected it.
        boolean endsAtLimit = !edges.isEmpty() && edges.size() >= query.limit() && !isReplaced(edges.getLast());
        addListRead(vertex, query, laterFilters, endsAtLimit ? edges.getLast() : null, edges.isEmpty(), edges);
    }

    /** Returns the condition that covers the half of {@code edge} in {@code direction}, and its parallel edges. */
    static ReadCondition.Adjacency createEdgeCondition(EdgeKey edge, Direction direction) {
        return new ReadCondition.Adjacency(
                edge.getVertex(direction), direction, edge.label(), edge.getVertex(direction.getOpposite()));
    }

    UpsertGuard getUpsertGuard() {
        if (upsertGuard == null) {
            upsertGuard = new UpsertGuard(this::addCondition);
        }
        return upsertGuard;
    }

    /** Adds the conditions that the {@link UpsertGuard} requires for {@code vertex}, which the transaction creates. */
    void guardCreation(VertexRecord vertex) {
        if (upsertGuard != null) {
            upsertGuard.claimVertex(vertex.label(), vertex.properties());
        }
    }

    /** Adds the conditions of the {@link UpsertGuard}, and appends its mutations. */
    void planUpsertClaims(List<Mutation> mutations) {
        if (upsertGuard != null) {
            upsertGuard.planClaims(writes, mutations);
        }
    }

    /** Returns what the commit must validate, given the writes so far. */
    List<ReadCondition> collectConditions() {
        if (!snapshotReads.isEmpty()) {
            snapshotReads.forEach(this::addWrittenProperties);
            addWrittenPairs();
        }
        return conditions;
    }

    private void addWrittenProperties(ReadCondition read) {
        if (read instanceof ReadCondition.Property property
                && getWrittenKeys(property.vertex()).contains(property.key())) {
            addCondition(property);
        } else if (read instanceof ReadCondition.AllProperties(ElementId vertex, List<String> excludedKeys)) {
            Set<String> keys = new LinkedHashSet<>(getWrittenKeys(vertex));
            excludedKeys.forEach(keys::remove);
            keys.forEach(key -> addCondition(new ReadCondition.Property(vertex, key)));
        }
    }

    /** Looks the conditions up by edge, because a vertex may have many of both. */
    private void addWrittenPairs() {
        for (EdgeChange change : writes.getEdgeChanges()) {
            for (Direction half : Direction.values()) {
                ReadCondition.Adjacency pair = createEdgeCondition(change.key, half);
                Stream.of(pair, new ReadCondition.Adjacency(pair.vertex(), half, null, pair.neighbor()))
                        .filter(snapshotReads::contains)
                        .forEach(this::addCondition);
            }
        }
    }

    private Set<String> getWrittenKeys(ElementId vertex) {
        VertexChange change = writes.findVertexChange(vertex);
        return change == null ? Set.of() : change.properties.keySet();
    }

    private boolean isReplaced(EdgeRecord edge) {
        EdgeChange change = writes.findEdgeChange(edge.key());
        return change != null && change.stored != null;
    }

    private void checkConditionCount() {
        if (getConditionCount() - (writes.needsAllClaims() ? claimCount : 0)
                > TransactionLimits.MAX_READ_CONDITION_COUNT) {
            throw StratagraphException.invalidRequest(
                    "The write transaction reads more than maxReadConditionCount=%d keys; split it"
                            .formatted(TransactionLimits.MAX_READ_CONDITION_COUNT));
        }
    }

    private void addPropertyRead(ElementId vertex, String key, Set<String> writtenKeys) {
        if (!writtenKeys.contains(key)) {
            addQueryRead(new ReadCondition.Property(vertex, key));
        }
    }
}
