package io.stratagraph.bench.check;

import static io.stratagraph.bench.check.PropertyModel.INITIAL_VALUE;
import static io.stratagraph.bench.traffic.Queries.FOUR_HOP_NEIGHBOR_LIMIT;
import static io.stratagraph.bench.traffic.Queries.FOUR_HOP_RESULT_LIMIT;
import static io.stratagraph.bench.traffic.Queries.NEIGHBOR_LIMIT;

import io.stratagraph.bench.check.LinkModel.Neighbors;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.PropertyKeys;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.WriteLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Checks the traversals over links. A {@code limit} without an order may pass any subset of the right size. */
final class TraversalChecker {
    /** Neighbors are enumerated up to this degree; beyond it, membership is tested or the bounds are widened. */
    static final int MAX_ENUMERATED_DEGREE = 48;

    /** The inclusive bounds of a count. */
    record Bounds(int min, int max) {}

    /** Four-hop results whose paths were all found. The set never changes. */
    private record ConfirmedResults(int account, Visibility visibility, IntSet vertices) {
        /** Links are never removed, so a path stays possible under a later horizon and in a wider window. */
        boolean appliesTo(int otherAccount, Visibility other) {
            return account == otherAccount
                    && visibility.writeHorizon() <= other.writeHorizon()
                    && visibility.linkedSinceMillis() >= other.linkedSinceMillis();
        }
    }

    /** By the low bits of the account. The frequent accounts have the most links, and so the most expensive searches. */
    private final AtomicReferenceArray<@Nullable ConfirmedResults> confirmedResults =
            new AtomicReferenceArray<>(1 << 14);

    private final Dataset dataset;
    private final WriteLog writes;
    private final LinkModel links;
    private final PropertyModel properties;

    TraversalChecker(WriteLog writes, LinkModel links, PropertyModel properties) {
        this.dataset = writes.getDataset();
        this.writes = writes;
        this.links = links;
        this.properties = properties;
    }

    void checkLinkCount(int account, List<?> results, Visibility visibility) {
        Neighbors neighbors = links.getNeighbors(account, visibility, Integer.MAX_VALUE);
        Answers.requireWithin("count", Answers.getSingleLong(results), neighbors.requiredCount(), neighbors.count());
    }

    void checkOneHop(int account, List<?> results, Visibility visibility) {
        Neighbors neighbors = links.getNeighbors(account, visibility, MAX_ENUMERATED_DEGREE);
        Answers.requireWithin("result count", results.size(), 0, NEIGHBOR_LIMIT);
        IntArrayList unmatched = new IntArrayList(results.size());
        for (Object result : results) {
            Map<?, ?> element = Answers.toMap(result);
            int vertex = Answers.toVertex(dataset, element.get(T.id));
            if (!links.isPossibleLink(account, vertex, visibility)) {
                throw Answers.createVertexError(dataset, vertex, "is not linked to the account");
            }
            if (dataset.getKind(vertex) != VertexKind.CARD && unmatched.contains(vertex)) {
                throw Answers.createVertexError(dataset, vertex, "is linked twice");
            }
            if (!hasValidProperties(vertex, element, visibility)) {
                throw Answers.createVertexError(dataset, vertex, "has stale or wrong properties: " + element);
            }
            unmatched.add(vertex);
        }
        for (int index = 0; index < neighbors.count(); index++) {
            int vertex = neighbors.vertices()[index];
            if (!unmatched.rem(vertex) && index < neighbors.requiredCount() && results.size() < NEIGHBOR_LIMIT) {
                throw Answers.createVertexError(dataset, vertex, "is missing");
            }
        }
        if (neighbors.isComplete() && !unmatched.isEmpty()) {
            throw Answers.createVertexError(dataset, unmatched.getInt(0), "is returned more often than it is linked");
        }
    }

    private boolean hasValidProperties(int vertex, Map<?, ?> element, Visibility visibility) {
        VertexKind kind = dataset.getKind(vertex);
        int propertyCount = element.size() - 2;
        if (!kind.getLabel().equals(element.get(T.label)) || propertyCount != (kind == VertexKind.CARD ? 3 : 1)) {
            return false;
        }
        return switch (kind) {
            case ACCOUNT -> false;
            case ADDRESS -> dataset.getPostalCode(vertex).equals(element.get(PropertyKeys.POSTAL_CODE));
            case DEVICE -> {
                long ipNumber = Answers.toLong(element.get(PropertyKeys.IP_NUMBER));
                yield properties.anyVisibleWriteMatches(
                        vertex,
                        visibility,
                        write -> ipNumber
                                == (write == INITIAL_VALUE
                                        ? dataset.getInitialIpNumber(vertex)
                                        : writes.getIpNumber(write)));
            }
            case CARD -> {
                long flaggedAt = Answers.toLong(element.get(PropertyKeys.FLAGGED_AT));
                Object status = element.get(PropertyKeys.STATUS);
                yield dataset.getFingerprint(vertex).equals(element.get(PropertyKeys.FINGERPRINT))
                        && properties.anyVisibleWriteMatches(
                                vertex,
                                visibility,
                                write -> write == INITIAL_VALUE
                                        ? flaggedAt == Dataset.INITIAL_FLAGGED_AT
                                                && Dataset.INITIAL_STATUS.equals(status)
                                        : flaggedAt == writes.getTimeMillis(write)
                                                && writes.getStatus(write).equals(status));
            }
        };
    }

    /** Returns the bounds of the number of matching accounts within two hops. They are equal if no limit applies. */
    Bounds getTwoHopCountBounds(Request request, Visibility visibility) {
        int account = request.key();
        int maxResultCount = NEIGHBOR_LIMIT * NEIGHBOR_LIMIT;
        if (links.exceedsDegree(account, visibility, MAX_ENUMERATED_DEGREE)) {
            return new Bounds(0, maxResultCount);
        }
        Neighbors identifiers = links.getNeighbors(account, visibility, Integer.MAX_VALUE);
        IntSet required = new IntOpenHashSet(4);
        IntSet possible = new IntOpenHashSet(4);
        int unenumeratedCount = 0;
        for (int index = 0; index < identifiers.count(); index++) {
            int identifier = identifiers.vertices()[index];
            if (links.exceedsDegree(identifier, visibility, MAX_ENUMERATED_DEGREE)) {
                unenumeratedCount += NEIGHBOR_LIMIT;
                continue;
            }
            Neighbors accounts = links.getNeighbors(identifier, visibility, Integer.MAX_VALUE);
            boolean isFullyVisited = index < identifiers.requiredCount()
                    && identifiers.isWithin(NEIGHBOR_LIMIT)
                    && accounts.isWithin(NEIGHBOR_LIMIT);
            for (int position = 0; position < accounts.count(); position++) {
                int neighbor = accounts.vertices()[position];
                if (request.minRiskScore() > 0
                        ? dataset.getRiskScore(neighbor) >= request.minRiskScore()
                        : dataset.isFlagged(neighbor)) {
                    possible.add(neighbor);
                    if (isFullyVisited && position < accounts.requiredCount()) {
                        required.add(neighbor);
                    }
                }
            }
        }
        return new Bounds(required.size(), Math.min(maxResultCount, possible.size() + unenumeratedCount));
    }

    /** Returns false if the path search spent {@code maxLookupCount} before it had confirmed every result. */
    boolean checkFourHop(int account, List<?> results, Visibility visibility, long maxLookupCount) {
        IntSet returned = Answers.toDistinctVertices(dataset, results);
        // Every link can be followed back, so a traversal that leaves the account has a result.
        int minCount = Math.min(
                1,
                links.getNeighbors(account, visibility, MAX_ENUMERATED_DEGREE).requiredCount());
        Answers.requireWithin("result count", returned.size(), minCount, FOUR_HOP_RESULT_LIMIT);
        if (returned.size() < FOUR_HOP_RESULT_LIMIT) {
            getRequiredFourHopResults(account, visibility).forEach(vertex -> {
                if (!returned.contains(vertex)) {
                    throw Answers.createVertexError(dataset, vertex, "is missing");
                }
            });
        }
        int slot = Math.floorMod(account, confirmedResults.length());
        ConfirmedResults earlier = confirmedResults.get(slot);
        IntSet confirmed = earlier != null && earlier.appliesTo(account, visibility) ? earlier.vertices : IntSet.of();
        if (confirmed.containsAll(returned)) {
            return true;
        }
        FourHopPathSearch search = new FourHopPathSearch(links, account, visibility, maxLookupCount);
        returned.forEach(vertex -> {
            if (!confirmed.contains(vertex)
                    && (!links.isPossibleAccount(vertex, visibility)
                            || (!search.findPath(vertex) && !search.isExhausted()))) {
                throw Answers.createVertexError(dataset, vertex, "is not an account within four hops");
            }
        });
        if (!search.isExhausted()) {
            confirmedResults.set(slot, new ConfirmedResults(account, visibility, returned));
        }
        return !search.isExhausted();
    }

    /** Returns the accounts at the end of a path along which no limit can apply. */
    private IntSet getRequiredFourHopResults(int account, Visibility visibility) {
        IntSet frontier = IntSet.of(account);
        for (int hop = 0; hop < 4; hop++) {
            IntSet next = new IntOpenHashSet();
            frontier.forEach(vertex -> {
                Neighbors neighbors = links.getNeighbors(vertex, visibility, 2 * FOUR_HOP_NEIGHBOR_LIMIT);
                if (neighbors.isWithin(FOUR_HOP_NEIGHBOR_LIMIT)) {
                    next.addAll(IntArrayList.wrap(neighbors.vertices(), neighbors.requiredCount()));
                }
            });
            frontier = next;
        }
        return frontier;
    }
}
