package io.stratagraph.bench.check;

import static io.stratagraph.bench.check.TraversalChecker.MAX_ENUMERATED_DEGREE;

import io.stratagraph.bench.check.LinkModel.Neighbors;
import io.stratagraph.bench.traffic.Queries;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds paths start, identifier, middle account, identifier, end for the results of one four-hop traversal.
 *
 * <p>The four-hop neighborhood of a vertex next to a hub has millions of vertices, so it is never enumerated. A short
 * forward expansion explains most results. The others are searched backward, low degrees first, and each middle account
 * found that way explains its siblings too.
 */
final class FourHopPathSearch {
    private static final int FORWARD_DEGREE = 10;
    private static final int DEGREE_GROWTH = 8;

    private final LinkModel links;
    private final int start;
    private final Visibility visibility;
    /** All identifiers of the start, or null if it has too many to list. */
    private final @Nullable IntSet firstHop;
    /** Identifiers known to be three hops from the start. */
    private final IntSet thirdHop = new IntOpenHashSet(512);

    private long remainingLookupCount;

    FourHopPathSearch(LinkModel links, int start, Visibility visibility, long maxLookupCount) {
        this.links = links;
        this.start = start;
        this.visibility = visibility;
        this.remainingLookupCount = maxLookupCount;
        Neighbors identifiers = getNeighbors(start, MAX_ENUMERATED_DEGREE);
        this.firstHop =
                identifiers.isComplete() ? new IntOpenHashSet(identifiers.vertices(), 0, identifiers.count()) : null;
        for (int index = 0; index < Math.min(FORWARD_DEGREE, identifiers.count()); index++) {
            Neighbors accounts = getNeighbors(identifiers.vertices()[index], Queries.FOUR_HOP_NEIGHBOR_LIMIT);
            for (int position = 0; position < accounts.count(); position++) {
                addMiddleAccount(accounts.vertices()[position]);
            }
        }
    }

    /** Returns whether the lookup budget is spent, so that a failed search proves nothing. */
    boolean isExhausted() {
        return remainingLookupCount <= 0;
    }

    boolean findPath(int end) {
        if (containsAny(thirdHop, links.getGeneratedIdentifiers(end, visibility))) {
            return true;
        }
        Neighbors identifiers = getNeighbors(end, MAX_ENUMERATED_DEGREE);
        if (containsAny(thirdHop, identifiers)) {
            return true;
        }
        if (!identifiers.isComplete()
                && thirdHop.intStream().anyMatch(identifier -> links.isPossibleLink(end, identifier, visibility))) {
            return true;
        }
        return searchBackward(end);
    }

    private boolean searchBackward(int end) {
        boolean isComplete = false;
        for (int maxDegree = MAX_ENUMERATED_DEGREE; !isComplete && !isExhausted(); maxDegree *= DEGREE_GROWTH) {
            Neighbors identifiers = getNeighbors(end, maxDegree);
            isComplete = identifiers.isComplete();
            for (int index = 0; index < identifiers.count() && !isExhausted(); index++) {
                int identifier = identifiers.vertices()[index];
                Neighbors accounts = getNeighbors(identifier, maxDegree);
                isComplete &= accounts.isComplete();
                for (int position = 0; position < accounts.count() && !isExhausted(); position++) {
                    if (sharesIdentifierWithStart(accounts.vertices()[position])) {
                        thirdHop.add(identifier);
                        addMiddleAccount(accounts.vertices()[position]);
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Enumerates the identifiers of whichever of the two accounts has fewer. */
    private boolean sharesIdentifierWithStart(int account) {
        for (int maxDegree = MAX_ENUMERATED_DEGREE; !isExhausted(); maxDegree *= DEGREE_GROWTH) {
            Neighbors identifiers = getNeighbors(account, maxDegree);
            if (firstHop == null ? linksToAny(start, identifiers) : containsAny(firstHop, identifiers)) {
                return true;
            }
            if (identifiers.isComplete()) {
                return false;
            }
            Neighbors startIdentifiers = getNeighbors(start, maxDegree);
            if (startIdentifiers.isComplete()) {
                return linksToAny(account, startIdentifiers);
            }
        }
        return false;
    }

    private boolean linksToAny(int account, Neighbors identifiers) {
        for (int index = 0; index < identifiers.count(); index++) {
            remainingLookupCount--;
            if (links.isPossibleLink(account, identifiers.vertices()[index], visibility)) {
                return true;
            }
        }
        return false;
    }

    private static boolean containsAny(IntSet set, Neighbors neighbors) {
        for (int index = 0; index < neighbors.count(); index++) {
            if (set.contains(neighbors.vertices()[index])) {
                return true;
            }
        }
        return false;
    }

    private void addMiddleAccount(int account) {
        Neighbors identifiers = getNeighbors(account, 2 * FORWARD_DEGREE);
        for (int index = 0; index < identifiers.count(); index++) {
            thirdHop.add(identifiers.vertices()[index]);
        }
    }

    private Neighbors getNeighbors(int vertex, int maxCount) {
        Neighbors neighbors = links.getNeighbors(vertex, visibility, maxCount);
        remainingLookupCount -= 1 + neighbors.count() / FORWARD_DEGREE;
        return neighbors;
    }
}
