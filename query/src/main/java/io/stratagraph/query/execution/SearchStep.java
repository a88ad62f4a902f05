package io.stratagraph.query.execution;

import io.stratagraph.model.graph.VertexRecord;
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
        this(scope, node, KeyDemand.NONE);
    }

    /** The records that this step reads have at least {@code requiredKeys}. */
    SearchStep(Scope scope, Search node, KeyDemand requiredKeys) {
        this.scope = scope;
        this.node = node;
        this.reader = scope.context.transaction.getReader();
        KeyDemand keys = ElementSteps.getKeysToRead(scope.context, node.filter(), node.keys())
                .addDemand(requiredKeys);
        this.keepsRecords = keys.needsRecord();
        this.query = new VertexQuery(node.filter().labels(), node.filter().filters(), true, keys.keys());
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return 1;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        return Operator.defer(demand -> new PageOperator(
                scope,
                window,
                findVertices(demand.getRowCount(window.getInvocation(0))).thenApply(List::of),
                _ -> {}));
    }

    VertexQuery getQuery() {
        return query;
    }

    VertexSearch planSearch() {
        return reader.planSearch(query, node.disjunctions());
    }

    /** Names the claim, index or scan that the search uses. */
    String describeAccessPath() {
        return (node.correlations().isEmpty()
                        ? planSearch()
                        : new CorrelatedSearchStep(scope, node).planTypicalSearch())
                .getDescription();
    }

    /** Returns the matches for a consumer that needs about {@code rowCount} rows. */
    CompletableFuture<Page<Object>> findVertices(long rowCount) {
        return scope.context.graph.searchOnce(node, () -> runSearch(planSearch(), rowCount));
    }

    /** Like {@link #findVertices} for {@code search}, which may be narrower than the node's. */
    CompletableFuture<Page<Object>> runSearch(VertexSearch search, long rowCount) {
        long pageSize = node.limit() != PlanNode.UNBOUNDED ? node.limit() : choosePageSize(rowCount);
        return findRecords(search, pageSize).thenApply(page -> convertPage(page, node.limit()));
    }

    /** Returns the size of the first page for a consumer that needs about {@code rowCount} rows. */
    static int choosePageSize(long rowCount) {
        return rowCount == PlanNode.UNBOUNDED
                ? DEFAULT_PAGE_SIZE
                : Math.clamp(rowCount, MIN_PAGE_SIZE, Integer.MAX_VALUE);
    }

    /** Returns the results of {@code search}, before the residual. */
    CompletableFuture<Page<VertexRecord>> findRecords(VertexSearch search, long pageSize) {
        int expectedCount = Math.clamp(pageSize, 1, Integer.MAX_VALUE);
        GraphTransaction transaction = scope.context.transaction;
        return transaction.isReadOnly() || scope.context.isMutating()
                ? reader.findVertices(search, expectedCount)
                : transaction
                        .getPrefetchReader()
                        .findVertices(search, expectedCount)
                        .thenApply(page -> registerHits(search, page, false));
    }

    /** Registers the reads of a request of {@code g.tx()} that does not write. Only some of its searches need a guard. */
    private Page<VertexRecord> registerHits(VertexSearch search, Page<VertexRecord> page, boolean hasEarlierHit) {
        // The transaction has cached the hits, so this only adds their read conditions.
        reader.readVertices(page.items().stream().map(VertexRecord::id).toList(), search.getQuery());
        boolean hasHit = hasEarlierHit || !page.items().isEmpty();
        if (!hasEarlierHit && VertexSearch.mayPrecedeCreation(search.getQuery(), () -> hasHit || page.hasNext())) {
            reader.registerVertexSearch(search);
        }
        return new Page<>(
                page.items(),
                page.hasNext() ? () -> page.readNext().thenApply(next -> registerHits(search, next, hasHit)) : null);
    }

    /** Applies the residual, and ends the search after the page that holds match number {@code limit}. */
    Page<Object> convertPage(Page<VertexRecord> page, long limit) {
        scope.context.graph.getRecordCache().startRead();
        List<Object> vertices = convertRecords(page.items());
        long remainingLimit = limit - vertices.size();
        return new Page<>(
                vertices,
                page.hasNext() && remainingLimit > 0
                        ? () -> page.readNext().thenApply(next -> convertPage(next, remainingLimit))
                        : null);
    }

    /** Returns the vertices of those {@code records} that pass the residual. They count toward the record cache's current read. */
    List<Object> convertRecords(List<VertexRecord> records) {
        List<Object> vertices = new ArrayList<>(records.size());
        for (VertexRecord record : records) {
            VertexValue vertex = new VertexValue(record.id());
            if (node.filter().testKeys(record) && node.filter().testId(vertex)) {
                if (keepsRecords) {
                    scope.context.graph.getRecordCache().addRecord(vertex, record, query.propertyKeys());
                }
                vertices.add(vertex);
            }
        }
        return vertices;
    }
}
