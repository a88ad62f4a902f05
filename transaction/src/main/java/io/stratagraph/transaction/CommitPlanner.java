package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns a write set into mutations, and adds the read conditions that they require. An instance plans once.
 *
 * <p>It reads what the transaction has not read yet, in at most three parallel rounds: the edges of dropped vertices;
 * the written vertices and the endpoints of added edges; the claims. Mutations are ordered so that each applies to the
 * result of the earlier ones: edge removals, vertex drops, creations and properties, edge additions, claims.
 */
final class CommitPlanner {
    private static final List<Direction> HALVES = List.of(Direction.OUT, Direction.IN);

    private final Snapshot snapshot;
    private final WriteState state;
    private final VertexFinder finder;
    private final WriteOptions options;
    private final SnapshotCache cache;
    private final WriteSet writes;
    private final ReadSet reads;
    private final Map<ElementId, VertexRecord> storedVertices = new HashMap<>();
    private final ClaimSet claims = new ClaimSet();
    private final List<RoundedUniqueCheck> roundedChecks = new ArrayList<>(0);
    private final List<Mutation> mutations = new ArrayList<>();

    /** Null unless the transaction writes to a unique index that awaits its rebuild. */
    private @Nullable LiteralUniqueCheck literalCheck;

    CommitPlanner(GraphTransaction transaction) {
        this.snapshot = transaction.snapshot;
        this.state = transaction.getWriteState();
        this.finder = transaction.finder;
        this.options = transaction.options;
        this.cache = state.cache();
        this.writes = state.writes();
        this.reads = state.reads();
    }

    CompletableFuture<List<Mutation>> planMutations() {
        return removeEdgesOfDroppedVertices()
                .thenCompose(removed -> checkCancelledVertexIds())
                .thenCompose(removed -> {
                    List<ElementId> wholeIds = new ArrayList<>();
                    Set<ElementId> labelIds = collectStoredEndpoints();
                    for (VertexChange change : writes.getVertexChanges()) {
                        if (needsOldValues(change)) {
                            wholeIds.add(change.id);
                        } else if (change.createdLabel == null) {
                            labelIds.add(change.id);
                        }
                    }
                    return readStoredVertices(wholeIds, true)
                            .thenCombine(
                                    readStoredVertices(assumeUnreadVertices(labelIds), false), (whole, labels) -> null);
                })
                .thenCompose(read -> {
                    reads.planUpsertClaims(mutations);
                    planEdgeRemovals();
                    writes.getVertexChanges().forEach(change -> planVertex(change, storedVertices.get(change.id)));
                    planEdgeAdditions();
                    return literalCheck == null
                            ? planClaims()
                            : planGuards(literalCheck).thenCompose(_ -> planClaims());
                });
    }

    /** Returns whether the commit has to release claims of the stored vertex, whatever its label turns out to be. */
    private boolean needsOldValues(VertexChange change) {
        if (change.hidesStored()) {
            return change.dropsStored;
        }
        for (IndexDefinition index : snapshot.getSchema().indexes()) {
            if (index.unique() && change.writesPropertyOf(index)) {
                return true;
            }
        }
        return false;
    }

    /** Assumes those of {@code ids} that are unread, unless one of them needs its label. Returns the others. */
    private List<ElementId> assumeUnreadVertices(Set<ElementId> ids) {
        List<ElementId> unreadIds = new ArrayList<>(ids.size());
        List<ElementId> otherIds = new ArrayList<>(0);
        boolean needsRead = false;
        for (ElementId id : ids) {
            if (cache.isKnownPresent(id)) {
                otherIds.add(id);
            } else {
                unreadIds.add(id);
                needsRead |= cache.isKnownAbsent(id) || needsLabel(writes.findVertexChange(id));
            }
        }
        if (needsRead || !state.assumptions().tryAssumeVertices(unreadIds)) {
            return new ArrayList<>(ids);
        }
        return otherIds;
    }

    /** Returns whether the mutations, the errors or the feed record of {@code change} depend on the label of its vertex. */
    private boolean needsLabel(@Nullable VertexChange change) {
        if (change == null) {
            return false;
        }
        if (change.dropsStored || snapshot.getSchema().feed() != null) {
            return true;
        }
        for (IndexDefinition index : snapshot.getSchema().indexes()) {
            if (change.writesPropertyOf(index) && (index.isComposite() || !fitsValues(index, change))) {
                return true;
            }
        }
        return needsOldValues(change);
    }

    private static boolean fitsValues(IndexDefinition index, VertexChange change) {
        for (PropertyValue value : index.getValues(change.properties)) {
            if (!index.fitsValue(value.value())) {
                return false;
            }
        }
        return true;
    }

    /** Requires the vertices to exist, in the snapshot and until the commit, unless the transaction drops them. */
    private CompletableFuture<Void> readStoredVertices(List<ElementId> ids, boolean needsProperties) {
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return cache.readVertices(ids, needsProperties).thenAccept(records -> {
            for (int index = 0; index < ids.size(); index++) {
                ElementId id = ids.get(index);
                VertexRecord record = records.get(index);
                VertexChange change = writes.findVertexChange(id);
                if (record == null && (change == null || !change.dropsStored)) {
                    throw StratagraphException.invalidRequest("No vertex has id=" + id);
                }
                reads.addCondition(new ReadCondition.VertexExistence(id));
                if (record != null && change != null && (needsProperties || !needsOldValues(change))) {
                    storedVertices.put(id, record);
                }
            }
        });
    }

    /** A vertex that is created and dropped again causes no mutation, so storage does not check that its id was free. */
    private CompletableFuture<Void> checkCancelledVertexIds() {
        List<ElementId> ids = writes.getCancelledVertexIds();
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        ids.forEach(id -> reads.addCondition(new ReadCondition.VertexExistence(id)));
        return cache.readVertices(ids, false)
                .thenAccept(records -> records.stream().filter(Objects::nonNull).forEach(taken -> {
                    throw StratagraphException.constraintViolation(
                            "A vertex with id=%s already exists".formatted(taken.id()));
                }));
    }

    private CompletableFuture<Void> removeEdgesOfDroppedVertices() {
        List<ElementId> droppedIds = new ArrayList<>(0);
        for (VertexChange change : writes.getVertexChanges()) {
            if (change.dropsStored) {
                droppedIds.add(change.id);
            }
        }
        if (droppedIds.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<Void>> directions = new ArrayList<>();
        for (Direction half : HALVES) {
            AdjacencyQuery query =
                    AdjacencyQuery.of(half, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.EDGES);
            droppedIds.forEach(id -> reads.addAdjacencyRead(id, query));
            directions.add(snapshot.readEdges(droppedIds, query).thenCompose(this::removeStoredEdges));
        }
        return Futures.collectAll(directions).thenApply(removed -> null);
    }

    /** The write limit ends the paging, so a supernode is refused after a bounded number of reads. */
    private CompletableFuture<Void> removeStoredEdges(List<Page<EdgeRecord>> pages) {
        List<CompletableFuture<Void>> visits = new ArrayList<>(pages.size());
        for (Page<EdgeRecord> page : pages) {
            visits.add(page.visitPages(edges -> {
                edges.forEach(writes::removeStoredEdge);
                return true;
            }));
        }
        return Futures.collectAll(visits).thenApply(visited -> null);
    }

    private Set<ElementId> collectStoredEndpoints() {
        Set<ElementId> endpoints = new LinkedHashSet<>();
        for (EdgeChange change : writes.getEdgeChanges()) {
            if (change.current != null) {
                for (Direction half : HALVES) {
                    VertexChange vertex = writes.findVertexChange(change.key.getVertex(half));
                    if (vertex == null || vertex.createdLabel == null) {
                        endpoints.add(change.key.getVertex(half));
                    }
                }
            }
        }
        return endpoints;
    }

    private void planEdgeRemovals() {
        for (EdgeChange change : writes.getEdgeChanges()) {
            EdgeRecord stored = change.stored;
            if (stored != null) {
                for (Direction half : HALVES) {
                    mutations.add(new Mutation.RemoveEdge(half, stored));
                    reads.addCondition(new ReadCondition.EdgeHalf(half, change.key));
                }
                if (change.key.supplied() && change.current == null) {
                    claims.releaseEdgeId(change.key);
                }
            }
        }
    }

    private void planEdgeAdditions() {
        for (EdgeChange change : writes.getEdgeChanges()) {
            EdgeRecord current = change.current;
            if (current != null) {
                checkEdgeIndexes(current);
                mutations.add(new Mutation.AddEdge(Direction.OUT, current));
                mutations.add(new Mutation.AddEdge(Direction.IN, current));
                if (change.key.supplied() && change.stored == null) {
                    claims.acquireEdgeId(change.key);
                }
            } else if (change.key.supplied() && change.stored == null) {
                claims.requireFreeEdgeId(change.key);
            }
        }
    }

    private void checkEdgeIndexes(EdgeRecord edge) {
        for (IndexDefinition index : snapshot.getSchema().indexes()) {
            if (index.coversEdge(edge)) {
                index.getValues(IndexedEdges.wrapProperties(edge)).forEach(value -> index.checkValue(value.value()));
            }
        }
    }

    private void planVertex(VertexChange change, @Nullable VertexRecord stored) {
        reads.addCondition(new ReadCondition.VertexExistence(change.id));
        change.storedLabel = stored == null ? null : stored.label();
        if (change.dropsStored && stored != null) {
            mutations.add(new Mutation.DropVertex(change.id));
            reads.addCondition(new ReadCondition.AllProperties(change.id, List.of()));
            for (IndexDefinition index : snapshot.getSchema().indexes()) {
                if (index.unique() && index.acceptsLabel(stored.label())) {
                    moveClaims(index, change.id, index.getValues(stored.properties()), List.of());
                }
            }
        }
        String createdLabel = change.createdLabel;
        if (createdLabel != null) {
            VertexRecord created = new VertexRecord(change.id, createdLabel, change.properties);
            writes.getSize().checkCreatedVertex(created);
            mutations.add(new Mutation.CreateVertex(created));
            planIndexes(change, createdLabel, null);
        } else if (!change.dropsStored) {
            // The writes of an assumed vertex pass the checks of every index, and are of no composite one.
            if (stored != null) {
                planIndexes(change, stored.label(), stored);
            }
            change.properties.forEach((key, values) -> {
                mutations.add(new Mutation.SetProperty(change.id, key, values));
                if (values.isEmpty()) {
                    reads.addCondition(new ReadCondition.Property(change.id, key));
                }
            });
        }
    }

    /**
     * Checks the written values against their indexes, and moves the claims. A write of one component of a composite index conflicts with writes of
     * the others: if those could apply out of order, some snapshot would have a combination without a posting.
     *
     * @param stored null for a created vertex
     */
    private void planIndexes(VertexChange change, String label, @Nullable VertexRecord stored) {
        for (IndexDefinition index : snapshot.getSchema().indexes()) {
            if (!change.writesPropertyOf(index) || !index.acceptsLabel(label)) {
                continue;
            }
            List<PropertyValue> writtenValues = index.getValues(change.properties);
            writtenValues.forEach(value -> index.checkValue(value.value()));
            if (index.unique()) {
                moveClaims(
                        index,
                        change.id,
                        stored == null ? List.of() : index.getValues(stored.properties()),
                        index.isComposite()
                                ? index.getValues(Objects.requireNonNull(change.applyTo(stored))
                                        .properties())
                                : writtenValues);
            }
            if (stored != null && (index.unique() || index.isComposite())) {
                index.properties().forEach(key -> reads.addCondition(new ReadCondition.Property(change.id, key)));
            }
        }
    }

    private void moveClaims(
            IndexDefinition index, ElementId vertex, List<PropertyValue> oldValues, List<PropertyValue> newValues) {
        claims.replaceValues(index, vertex, oldValues, newValues);
        // The build skips a value whose claim this write takes for another spelling.
        boolean checksOldValues = index.isBuilding() && !snapshot.getSchema().isRebuild(index);
        for (PropertyValue property : newValues) {
            List<ClaimKey> roundedClaims = UniqueLookups.listRoundedClaims(index, property.value());
            if (!roundedClaims.isEmpty()
                    && !options.keepsDuplicates()
                    && (checksOldValues
                            || oldValues.stream().noneMatch(old -> old.value().equals(property.value())))) {
                roundedChecks.add(new RoundedUniqueCheck(index, vertex, property.value(), roundedClaims));
            }
        }
        if (index.isBuilding()) {
            claims.claimRespelledValues(
                    index, vertex, oldValues, newValues, snapshot.getSchema().isRebuild(index));
        }
        if (index.needsRebuild() && index.isReadyAt(snapshot.getTimestamp()) && !options.keepsDuplicates()) {
            literalCheck = Objects.requireNonNullElseGet(literalCheck, LiteralUniqueCheck::new);
            literalCheck.replaceValues(index, vertex, oldValues, newValues);
        }
    }

    private CompletableFuture<Void> planGuards(LiteralUniqueCheck check) {
        return check.checkOwners(finder)
                .thenAccept(guards -> guards.forEach(guard -> {
                    reads.addCondition(new ReadCondition.Claim(guard));
                    mutations.add(new Mutation.RemoveClaim(guard));
                }));
    }

    private CompletableFuture<List<Mutation>> planClaims() {
        if (claims.isEmpty() && roundedChecks.isEmpty()) {
            mutations.addAll(writes.getExplicitMutations());
            return CompletableFuture.completedFuture(mutations);
        }
        CompletableFuture<?> checks = Futures.collectAll(
                roundedChecks.stream().map(check -> check.checkOwners(state)).toList());
        return state.planClaims(claims, options.duplicates() == WriteOptions.Duplicates.KEEP)
                .thenCombine(checks, (claimMutations, _) -> {
                    mutations.addAll(claimMutations);
                    mutations.addAll(writes.getExplicitMutations());
                    return mutations;
                });
    }
}
