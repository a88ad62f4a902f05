package io.stratagraph.query.execution;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code V()} with a filter: runs one search per row through a claim, an index or a scan. */
final class SearchStep implements WindowOperator.Step {
    private static final int DEFAULT_PAGE_SIZE = 256;
    /** The least page size before a limit whose distance is unknown, because the steps in between may filter. */
    private static final int MIN_PAGE_SIZE = 16;

    private final Scope scope;
    private final Search node;
    private final GraphReader reader;
    private final VertexQuery query;
    private final boolean keepsRecords;

    SearchStep(Scope scope, Search node) {
        this.scope = scope;
        this.node = node;
        this.reader = scope.context.transaction.getReader();
        KeyDemand keys = ElementSteps.getKeysToRead(scope.context, node.filter(), node.keys());
        if (node.order() != null) {
            keys = keys.addDemand(new KeyDemand(true, List.of(node.order().key())));
        }
        this.keepsRecords = keys.needsRecord();
        this.query = new VertexQuery(node.filter().labels(), node.filter().filters(), true, keys.keys());
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return 1;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        return Operator.defer(demand -> {
            CompletableFuture<Page<Object>> firstPage = scope.context.graph.searchOnce(
                    node, () -> findVertices(demand.getRowCount(window.getInvocation(0))));
            return new PageOperator(scope, window, firstPage.thenApply(List::of), _ -> {});
        });
    }

    /** Names the claim, index or scan that the search uses. */
    String describeAccessPath() {
        VertexSearch ordered = planOrderedSearch();
        return (ordered == null ? reader.planSearch(query, node.disjunctions()) : ordered).getDescription();
    }

    private @Nullable VertexSearch planOrderedSearch() {
        return node.order() == null ? null : reader.planOrderedSearch(query, node.order(), true);
    }

    private CompletableFuture<Page<Object>> findVertices(long rowCount) {
        VertexSearch ordered = planOrderedSearch();
        if (node.order() != null && ordered == null) {
            return startSearch(reader.planSearch(query, node.disjunctions()), DEFAULT_PAGE_SIZE, PlanNode.UNBOUNDED);
        }
        long pageSize = node.limit() != PlanNode.UNBOUNDED
                ? node.limit()
                : rowCount == PlanNode.UNBOUNDED ? DEFAULT_PAGE_SIZE : Math.max(rowCount, MIN_PAGE_SIZE);
        return startSearch(
                ordered == null ? reader.planSearch(query, node.disjunctions()) : ordered, pageSize, node.limit());
    }

    private CompletableFuture<Page<Object>> startSearch(VertexSearch search, long pageSize, long limit) {
        int expectedCount = Math.clamp(pageSize, 1, Integer.MAX_VALUE);
        GraphTransaction transaction = scope.context.transaction;
        CompletableFuture<Page<VertexRecord>> firstPage = transaction.isReadOnly() || scope.context.isMutating()
                ? reader.findVertices(search, expectedCount)
                : transaction
                        .getPrefetchReader()
                        .findVertices(search, expectedCount)
                        .thenApply(page -> registerHits(search, page, false));
        return firstPage.thenApply(page -> convertPage(page, limit));
    }

    /** Registers the reads of a request of {@code g.tx()} that does not write. Only some of its searches need a guard. */
    private Page<VertexRecord> registerHits(VertexSearch search, Page<VertexRecord> page, boolean hasEarlierHit) {
        // The transaction has cached the hits, so this only adds their read conditions.
        reader.readVertices(page.items().stream().map(VertexRecord::id).toList(), query);
        boolean hasHit = hasEarlierHit || !page.items().isEmpty();
        if (!hasEarlierHit && VertexSearch.mayPrecedeCreation(query, () -> hasHit || page.hasNext())) {
            reader.registerVertexSearch(search);
        }
        return new Page<>(
                page.items(),
                page.hasNext() ? () -> page.readNext().thenApply(next -> registerHits(search, next, hasHit)) : null);
    }

    /** Applies the residual, and ends the search after the page that holds match number {@code limit}. */
    private Page<Object> convertPage(Page<VertexRecord> page, long limit) {
        List<Object> vertices = new ArrayList<>(page.items().size());
        PropertyOrder order = node.order();
        int matchCount = 0;
        scope.context.graph.getRecordCache().startRead();
        for (VertexRecord record : page.items()) {
            VertexValue vertex = new VertexValue(record.id());
            if (node.filter().testKeys(record) && node.filter().testId(vertex)) {
                if (keepsRecords) {
                    scope.context.graph.getRecordCache().addRecord(vertex, record, query.propertyKeys());
                }
                vertices.add(vertex);
                // An index may list a vertex with several values before its position in the sort.
                matchCount += order == null || record.getValues(order.key()).size() <= 1 ? 1 : 0;
            }
        }
        long remainingLimit = limit - matchCount;
        return new Page<>(
                vertices,
                page.hasNext() && remainingLimit > 0
                        ? () -> page.readNext().thenApply(next -> convertPage(next, remainingLimit))
                        : null);
    }
}
