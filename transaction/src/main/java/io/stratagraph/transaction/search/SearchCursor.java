package io.stratagraph.transaction.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.transaction.search.CandidateSource.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 */
public final class SearchCursor {
    private static final int PROBE_POSTING_COUNT = 512;
    private static final int MAX_CANDIDATE_COUNT = 4096;
    /** Bounds the postings of another index that are buffered, verified and sorted at once. */
    private static final int MAX_PROBED_COUNT = 65_536;

    /** A posting holds its whole value, and is not charged to the request, so both counts have a limit in bytes too. */
    private static final int MAX_CANDIDATE_BYTES = 512 << 10;

    private static final int MAX_PROBED_BYTES = 4 << 20;

    private final SearchPlan plan;
    private final @Nullable List<String> propertyKeys;
    private final VertexReader reader;
    private final List<CandidateSource> sources = new ArrayList<>();
    private final ArrayDeque<VertexRecord> results = new ArrayDeque<>();
    private @Nullable Selection selection;
    private long candidateCount;
    private long acceptedCount;
    private int probedCount;
    /** The last accepted vertex of a search with an order. */
    private @Nullable VertexRecord lastResult;

    /** The scan in use. With {@code needsSort} its order is not the plan's, and its postings are all buffered. */
    private record Selection(CandidateSource source, CandidateVerifier verifier, boolean needsSort) {}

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
        return current.source()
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
                && selection.source().getRemainingCount() == 0;
    }

    /** Scales {@code resultCount} by the share of candidates that was rejected so far. */
    private int estimateCandidateCount(int resultCount) {
        double estimate = Math.ceil((double) resultCount * (candidateCount + 1) / (acceptedCount + 1));
        return (int) Math.min(estimate, MAX_CANDIDATE_COUNT);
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
                    selectSource(smallest);
                });
    }

    private void selectSource(int sourceIndex) {
        CandidateSource source = sources.get(sourceIndex);
        CandidateVerifier verifier =
                createVerifier(source, propertyKeys, sourceIndex == 0 && getPlanOrder() == Order.DESCENDING);
        selection = new Selection(source, verifier, sourceIndex > 0 && plan.isOrdered());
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

    private void sortUnreturnedVertices(List<VertexRecord> vertices, PropertyOrder order) {
        Comparator<VertexRecord> comparator = order.createVertexComparator();
        vertices.removeIf(vertex -> vertex.getValues(order.key()).isEmpty()
                || (lastResult != null && comparator.compare(vertex, lastResult) <= 0));
        vertices.sort(comparator);
    }

    private void addResults(List<VertexRecord> vertices, boolean needsSort) {
        acceptedCount += vertices.size();
        PropertyOrder order = plan.getOrder();
        if (order != null) {
            if (needsSort) {
                sortUnreturnedVertices(vertices, order);
            } else {
                vertices.removeIf(vertex -> vertex.getValues(order.key()).isEmpty());
            }
            lastResult = vertices.isEmpty() ? lastResult : vertices.getLast();
        }
        results.addAll(vertices);
    }

    private Order getPlanOrder() {
        PropertyOrder order = plan.getOrder();
        if (order == null) {
            return Order.NONE;
        }
        return order.descending() ? Order.DESCENDING : Order.ASCENDING;
    }
}
