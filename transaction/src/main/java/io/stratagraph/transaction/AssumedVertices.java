package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ReadCondition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The vertices that one attempt takes to exist without reading them, which saves a round trip. Their participants check that in the
 * prepare. A vertex that exists then, and was neither created nor dropped since the snapshot, exists in the snapshot.
 *
 * <p>Until then the attempt may have computed anything, so only its commit or {@link #verifyByReading} lets a result reach the client.
 */
final class AssumedVertices {
    /** Beyond this, the round trip is a small part of the transaction, and a wrong assumption wastes much work. */
    static final int MAX_COUNT = 16;

    private final SnapshotCache cache;
    private final WriteSet writes;
    private final List<ElementId> assumedIds = new ArrayList<>(2);
    /** The vertices that an existence test may assume. Empty from the first read of any vertex on, which reads them too. */
    private Collection<ElementId> expectedIds = List.of();

    private boolean isAllowed;

    AssumedVertices(SnapshotCache cache, WriteSet writes) {
        this.cache = cache;
        this.writes = writes;
    }

    /** The caller must be able to run the transaction again. */
    void allowAssumptions() {
        isAllowed = true;
    }

    void forbidAssumptions() {
        isAllowed = false;
    }

    /** See {@link GraphTransaction#tryExpectVertices}. */
    boolean tryExpectVertices(Collection<ElementId> ids) {
        boolean isAccepted = isAllowed && assumedIds.size() + ids.size() <= MAX_COUNT;
        expectedIds = isAccepted ? ids : List.of();
        return isAccepted;
    }

    /** Assumes all of {@code ids} and returns true if they are expected, and the transaction has neither created nor dropped one. */
    boolean tryAssumeExpected(List<ElementId> ids) {
        for (ElementId id : ids) {
            VertexChange change = writes.findVertexChange(id);
            if (!expectedIds.contains(id) || (change != null && change.hidesStored())) {
                return false;
            }
        }
        return tryAssumeVertices(ids);
    }

    /** Assumes all of {@code ids} and returns true, or assumes none. */
    boolean tryAssumeVertices(Collection<ElementId> ids) {
        if (!isAllowed || ids.size() > MAX_COUNT) {
            return false;
        }
        int previousCount = assumedIds.size();
        for (ElementId id : ids) {
            if (!assumedIds.contains(id)) {
                assumedIds.add(id);
            }
        }
        if (assumedIds.size() > MAX_COUNT) {
            assumedIds.subList(previousCount, assumedIds.size()).clear();
            return false;
        }
        return true;
    }

    /** Returns {@code read} of {@code readIds}, delayed until the labels of the other expected vertices are cached too. */
    <T> CompletableFuture<T> joinExpectedReads(CompletableFuture<T> read, List<ElementId> readIds) {
        if (expectedIds.isEmpty() || readIds.isEmpty()) {
            return read;
        }
        List<ElementId> otherIds = new ArrayList<>(expectedIds);
        otherIds.removeIf(id -> readIds.size() <= MAX_COUNT && readIds.contains(id));
        expectedIds = List.of();
        return read.thenCombine(cache.readVertices(otherIds, false), (result, _) -> result);
    }

    List<ElementId> getIds() {
        return assumedIds;
    }

    /** Returns whether an assumed vertex is not known to exist in the snapshot. */
    boolean hasUnverifiedVertex() {
        return !assumedIds.stream().allMatch(cache::isKnownPresent);
    }

    /** Fails with {@link WrongAssumptionException} if the snapshot lacks an assumed vertex. */
    CompletableFuture<Void> verifyByReading() {
        return cache.readVertices(assumedIds, false).thenAccept(records -> {
            if (records.contains(null)) {
                throw new WrongAssumptionException();
            }
        });
    }

    /** Returns {@code conditions} with one for each assumed vertex. Throws {@link WrongAssumptionException} if a read has found one absent. */
    List<ReadCondition> addConditions(List<ReadCondition> conditions) {
        if (assumedIds.isEmpty()) {
            return conditions;
        }
        List<ReadCondition> result = new ArrayList<>(conditions.size() + assumedIds.size());
        for (ElementId id : assumedIds) {
            if (cache.isKnownAbsent(id)) {
                throw new WrongAssumptionException();
            }
            result.add(new ReadCondition.AssumedVertex(id));
        }
        for (ReadCondition condition : conditions) {
            if (!(condition instanceof ReadCondition.VertexExistence(ElementId id) && assumedIds.contains(id))) {
                result.add(condition);
            }
        }
        return result;
    }
}
