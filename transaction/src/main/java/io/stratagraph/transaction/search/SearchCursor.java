package io.stratagraph.transaction.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.search.CandidateSource.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The verified results of one search at one snapshot, each exactly once. It holds nothing on other nodes, so it needs
 * no closing.
 *
 * <p>With several usable indexes, it first reads a page of each and continues with the one that has the fewest
 * postings, or with the planner's default if none ends within that page. While a scan in the plan's order has its candidates
 * rejected, the cursor reads the other indexes at the same pace, and changes to one that ends. So the cost is within a
 * constant factor of the cheaper way.
 *
 * <p>A search without an order reconsiders at <b>checkpoints</b>, which are fixed numbers of candidates, so that its sequence does
 * not depend on page sizes. It reads postings in proportion to the rejected candidates, and continues with the intersection of the
 * scans that end.
 */
public final class SearchCursor {
    private static final int PROBE_POSTING_COUNT = 512;
    private static final int MAX_CANDIDATE_COUNT = 4096;
    /** Bounds the postings of another index that are buffered, verified and sorted at once. */
    private static final int MAX_PROBED_COUNT = 65_536;

    /** A posting holds its whole value, and is not charged to the request, so both counts have a limit in bytes too. */
    private static final int MAX_CANDIDATE_BYTES = 512 << 10;

    private static final int MAX_PROBED_BYTES = 4 << 20;

    private static final int FIRST_CHECKPOINT = 64;
    private static final int LAST_CHECKPOINT = 4096;
    private static final int CHECKPOINT_GROWTH = 4;

    /** Verifying a candidate costs about as much as reading this many postings. */
    private static final int POSTINGS_PER_KEY_READ = 32;

    private final SearchPlan plan;
    private final @Nullable List<String> propertyKeys;
    private final VertexReader reader;
    private final List<CandidateSource> sources = new ArrayList<>();
    private final ArrayDeque<VertexRecord> results = new ArrayDeque<>();
    private @Nullable Selection selection;
    private long candidateCount;
    private long acceptedCount;
    private int probedCount;

    /** The {@code candidateCount} of the next checkpoint, or {@link Long#MAX_VALUE}. */
    private long checkpoint = Long.MAX_VALUE;

    /** The results before the last checkpoint, which another scan must not repeat. */
    private final Set<ElementId> acceptedIds = new HashSet<>();
    /** The last accepted vertex of a search with an order. */
    private @Nullable VertexRecord lastResult;

    /** The scan in use. With {@code needsSort} its order is not the plan's, and its postings are all buffered. */
    private record Selection(
            CandidateSource source, PostingSource postings, CandidateVerifier verifier, boolean needsSort) {}

    SearchCursor(
            SearchPlan plan,
            @Nullable List<String> propertyKeys,
            VertexReader reader,
            BiFunction<IndexScan, Order, CandidateSource> sourceFactory) {
        this.plan = plan;
        this.propertyKeys = propertyKeys;
        this.reader = reader;
        for (IndexScan scan : plan.getScans()) {
            sources.add(sourceFactory.apply(scan, sources.isEmpty() ? getPlanOrder() : Order.NONE));
        }
        if (sources.size() == 1 || plan.getScans().getFirst().shape() == IndexScan.Shape.UNIQUE_VALUES) {
            selectSource(0);
        }
    }

    /**
     * Returns between 1 and {@code maxCount} results, or none at the end. Pass the number that the query still needs:
     * about that many candidates are verified. One call may be in progress at a time, and none may follow a failure.
     */
    public CompletableFuture<List<VertexRecord>> next(int maxCount) {
        Selection current = selection;
        if (current == null) {
            return probeAndSelect().thenCompose(ignored -> next(maxCount));
        }
        if (!results.isEmpty() || isExhausted()) {
            List<VertexRecord> page = new ArrayList<>(Math.min(maxCount, results.size()));
            while (page.size() < maxCount && !results.isEmpty()) {
                page.add(results.remove());
            }
            return CompletableFuture.completedFuture(page);
        }
        if (current.verifier().hasRemainder()) {
            return addAndContinue(current.verifier().verifyRemainder(), false, maxCount);
        }
        if (plan.isOrdered()
                && !current.needsSort()
                && probedCount > 0
                && probedCount < Math.min(MAX_PROBED_COUNT, 2 * (candidateCount - acceptedCount))
                && sources.stream().skip(1).allMatch(source -> source.getBufferedBytes() < MAX_PROBED_BYTES)) {
            return probeAndSelect().thenCompose(ignored -> next(maxCount));
        }
        if (candidateCount >= checkpoint) {
            return passCheckpoint(current.source()).thenCompose(_ -> next(maxCount));
        }
        return current.postings()
                .take(
                        current.needsSort() ? Integer.MAX_VALUE : estimateCandidateCount(maxCount),
                        current.needsSort() ? Long.MAX_VALUE : MAX_CANDIDATE_BYTES)
                .thenCompose(postings -> {
                    candidateCount += postings.size();
                    CompletableFuture<List<VertexRecord>> verified = current.verifier()
                            .verify(postings, false)
                            .thenCompose(vertices ->
                                    current.needsSort() && current.verifier().hasRemainder()
                                            ? sortCandidates(current, postings).thenApply(_ -> new ArrayList<>())
                                            : CompletableFuture.completedFuture(vertices));
                    return addAndContinue(verified, current.needsSort(), maxCount);
                });
    }

    /** For vertices that exceed one read: sorts {@code postings} by a read of only the indexed keys, and makes them the remainder. */
    private CompletableFuture<Void> sortCandidates(Selection current, List<byte[]> postings) {
        return createVerifier(current.source(), List.of(), false)
                .verify(postings, true)
                .thenAccept(vertices -> {
                    sortUnreturnedVertices(vertices, Objects.requireNonNull(plan.getOrder()));
                    Map<ElementId, List<byte[]>> postingsById =
                            postings.stream().collect(Collectors.groupingBy(Postings::getVertexId));
                    current.verifier()
                            .setRemainder(vertices.stream()
                                    .flatMap(vertex -> Objects.requireNonNull(postingsById.get(vertex.id())).stream())
                                    .toList());
                });
    }

    private CompletableFuture<List<VertexRecord>> addAndContinue(
            CompletableFuture<List<VertexRecord>> verified, boolean needsSort, int maxCount) {
        return verified.thenCompose(vertices -> {
            addResults(vertices, needsSort);
            return next(maxCount);
        });
    }

    /** Returns true if {@link #next} is known to return nothing. */
    public boolean isExhausted() {
        return results.isEmpty()
                && selection != null
                && !selection.verifier().hasRemainder()
                && selection.postings().isExhausted();
    }

    /** Scales {@code resultCount} by the share of candidates that was rejected so far. */
    private int estimateCandidateCount(int resultCount) {
        double estimate = Math.ceil((double) resultCount * (candidateCount + 1) / (acceptedCount + 1));
        return (int) Math.min((long) estimate, Math.min(MAX_CANDIDATE_COUNT, checkpoint - candidateCount));
    }

    private CompletableFuture<Void> probeAndSelect() {
        int postingCount = Math.clamp(probedCount, PROBE_POSTING_COUNT, MAX_CANDIDATE_COUNT);
        probedCount += postingCount;
        return CompletableFuture.allOf(sources.stream()
                        .skip(selection == null ? 0 : 1)
                        .map(source -> source.probe(postingCount))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    int smallest = 0;
                    for (int i = 1; i < sources.size(); i++) {
                        if (sources.get(i).getRemainingCount()
                                < sources.get(smallest).getRemainingCount()) {
                            smallest = i;
                        }
                    }
                    if (plan.isOrdered()) {
                        // A new selection of the ordered scan would lose the postings that it has taken and not yet
                        // returned.
                        if (selection == null || smallest > 0) {
                            selectSource(smallest);
                        }
                    } else {
                        checkpoint = FIRST_CHECKPOINT;
                        intersectSources(sources.get(smallest), Integer.MAX_VALUE - 1);
                    }
                });
    }

    private CompletableFuture<Void> passCheckpoint(CandidateSource current) {
        checkpoint = checkpoint < LAST_CHECKPOINT ? checkpoint * CHECKPOINT_GROWTH : Long.MAX_VALUE;
        int postingCount = (int) Math.min(MAX_PROBED_COUNT, POSTINGS_PER_KEY_READ * (candidateCount - acceptedCount));
        if (postingCount <= PROBE_POSTING_COUNT) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.collectAll(sources.stream()
                        .map(source -> source.bufferPostings(postingCount, MAX_PROBED_BYTES))
                        .toList())
                .thenRun(() -> intersectSources(current, postingCount));
    }

    /**
     * Continues with the smallest scan of which at most {@code maxCount} postings remain, restricted to the vertices of the other such
     * scans, or else with {@code current}. The remainder of every scan has all matches that were not yet accepted.
     */
    private void intersectSources(CandidateSource current, int maxCount) {
        List<CandidateSource> complete = sources.stream()
                .filter(source -> source.getRemainingCount() <= maxCount)
                .sorted(Comparator.comparingInt(CandidateSource::getRemainingCount))
                .toList();
        CandidateSource smallest = complete.isEmpty() ? current : complete.getFirst();
        for (CandidateSource source : complete) {
            if (source.equals(smallest)) {
                smallest.retainBufferedIds(id -> !acceptedIds.contains(id));
            } else {
                smallest.retainBufferedIds(source.collectBufferedIds()::contains);
                sources.remove(source);
            }
        }
        checkpoint = sources.size() == 1 ? Long.MAX_VALUE : checkpoint;
        selectSource(sources.indexOf(smallest));
    }

    private void selectSource(int sourceIndex) {
        CandidateSource source = sources.get(sourceIndex);
        CandidateVerifier verifier =
                createVerifier(source, propertyKeys, sourceIndex == 0 && getPlanOrder() == Order.DESCENDING);
        SearchOrder order = plan.getOrder();
        boolean ordersIds = order != null && sourceIndex == 0 && order.ties() != SearchOrder.Ties.STORED;
        selection = new Selection(
                source,
                ordersIds ? new IdOrderedPostings(source, Objects.requireNonNull(order)) : source,
                verifier,
                sourceIndex > 0 && plan.isOrdered());
    }

    private CandidateVerifier createVerifier(
            CandidateSource source, @Nullable List<String> returnedKeys, boolean descending) {
        return new CandidateVerifier(
                reader,
                plan.createVerificationQuery(source.getScan(), returnedKeys),
                source.getScan(),
                plan.getTermCondition(),
                descending);
    }

    private void sortUnreturnedVertices(List<VertexRecord> vertices, SearchOrder order) {
        Comparator<VertexRecord> comparator = order.createVertexComparator();
        vertices.removeIf(vertex -> vertex.getValues(order.property().key()).isEmpty()
                || (lastResult != null && comparator.compare(vertex, lastResult) <= 0));
        vertices.sort(comparator);
    }

    private void addResults(List<VertexRecord> vertices, boolean needsSort) {
        acceptedCount += vertices.size();
        if (checkpoint != Long.MAX_VALUE) {
            vertices.forEach(vertex -> acceptedIds.add(vertex.id()));
        }
        SearchOrder order = plan.getOrder();
        if (order != null) {
            if (needsSort) {
                sortUnreturnedVertices(vertices, order);
            } else {
                vertices.removeIf(
                        vertex -> vertex.getValues(order.property().key()).isEmpty());
            }
            lastResult = vertices.isEmpty() ? lastResult : vertices.getLast();
        }
        results.addAll(vertices);
    }

    private Order getPlanOrder() {
        SearchOrder order = plan.getOrder();
        if (order == null) {
            return Order.NONE;
        }
        return order.property().descending() ? Order.DESCENDING : Order.ASCENDING;
    }
}
