package io.stratagraph.front.plan;

import io.stratagraph.front.transaction.Page;
import io.stratagraph.front.transaction.VertexSearch;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The steps that start at vertices and filter them. */
final class VertexSteps {
    private static final int DEFAULT_SEARCH_PAGE_SIZE = 256;

    private VertexSteps() {}

    /** {@code V(ids)} without the test for existence. */
    static Transform createLookup(List<ElementId> ids) {
        return (context, rows) -> {
            context.checkRows((long) rows.size() * ids.size());
            List<Row> output = new ArrayList<>(rows.size() * ids.size());
            for (Row row : rows) {
                for (ElementId id : ids) {
                    output.add(row.moveTo(new VertexValue(id)));
                }
            }
            return CompletableFuture.completedFuture(output);
        };
    }

    /**
     * Passes the elements that satisfy {@code filter}. Storage evaluates it for vertices, and returns {@code laterKeys}
     * of those that match.
     *
     * @param testsExistence whether a vertex may be absent
     */
    static Transform createFilter(ElementFilter filter, KeyDemand laterKeys, boolean testsExistence) {
        KeyDemand demand = filter.addResidualKeys(laterKeys);
        return (context, rows) -> {
            if (rows.getFirst().value() instanceof EdgeValue) {
                return CompletableFuture.completedFuture(Transform.retainRows(
                        rows,
                        row -> filter.testEdge(DeclinedException.castOrDecline(row.value(), EdgeValue.class).record)));
            }
            List<Row> candidates = filter.idTests.isEmpty()
                    ? rows
                    : Transform.retainRows(
                            rows,
                            row -> filter.testId(DeclinedException.castOrDecline(row.value(), VertexValue.class)
                                    .id
                                    .toValue()));
            if (!testsExistence && !filter.needsRecord()) {
                return CompletableFuture.completedFuture(candidates);
            }
            KeyDemand keys = context.transaction.isReadOnly() ? demand : filter.addResidualKeys(KeyDemand.NONE);
            return filterVertices(context, candidates, filter, keys);
        };
    }

    /**
     * {@code V()} with {@code filter}, for a single input row.
     *
     * @param topRows the sort and limit that follow, which an index may serve
     */
    static Stage createSearch(ElementFilter filter, KeyDemand laterKeys, StepCursor.@Nullable TopRows topRows) {
        return (context, groupCount, next) -> new SingleRowOperator(next) {
            @Override
            CompletableFuture<Void> pushRow(Row row) {
                long demand = next.getDemand(row.group());
                if (demand == 0) {
                    return DONE;
                }
                KeyDemand keys = filter.addResidualKeys(context.transaction.isReadOnly() ? laterKeys : KeyDemand.NONE);
                VertexQuery query = new VertexQuery(filter.labels, filter.filters, true, keys.keys());
                VertexSearch ordered =
                        topRows == null ? null : context.reader.planOrderedSearch(query, topRows.order(), true);
                long limit = ordered == null || topRows == null ? UNBOUNDED : topRows.limit();
                long pageSize = Math.min(limit, demand);
                return context.reader
                        .findVertices(
                                ordered == null ? context.reader.planSearch(query) : ordered,
                                pageSize == UNBOUNDED
                                        ? DEFAULT_SEARCH_PAGE_SIZE
                                        : Math.clamp(pageSize, 1, Integer.MAX_VALUE))
                        .thenCompose(page -> pushPages(page, row, keys, limit));
            }

            private CompletableFuture<Void> pushPages(Page<VertexRecord> page, Row input, KeyDemand keys, long limit) {
                context.chargeRows(page.items().size());
                List<Row> rows = new ArrayList<>(page.items().size());
                for (VertexRecord record : page.items()) {
                    if (filter.testKeys(record)
                            && (filter.idTests.isEmpty()
                                    || filter.testId(record.id().toValue()))) {
                        VertexValue vertex = new VertexValue(record.id());
                        vertex.setRecord(record, keys.keys());
                        rows.add(input.moveTo(vertex));
                    }
                }
                long remainingLimit = limit - rows.size();
                return next.push(rows)
                        .thenCompose(pushed -> page.hasNext() && remainingLimit > 0 && next.getDemand(input.group()) > 0
                                ? page.readNext()
                                        .thenCompose(nextPage -> pushPages(nextPage, input, keys, remainingLimit))
                                : DONE);
            }
        };
    }

    private static CompletableFuture<List<Row>> filterVertices(
            QueryContext context, List<Row> rows, ElementFilter filter, KeyDemand demand) {
        VertexQuery query = new VertexQuery(filter.labels, filter.filters, demand.needsRecord(), demand.keys());
        List<ElementId> ids = VertexLoader.getIds(rows);
        List<Row> output = new ArrayList<>();
        if (!demand.needsRecord()) {
            return context.reader.testVertices(ids, query).thenApply(matches -> {
                for (int index = 0; index < rows.size(); index++) {
                    if (matches.get(index)) {
                        output.add(rows.get(index));
                    }
                }
                return output;
            });
        }
        return context.reader.readVertices(ids, query).thenApply(records -> {
            for (int index = 0; index < rows.size(); index++) {
                VertexRecord record = records.get(index);
                if (record != null && filter.testKeys(record)) {
                    ((VertexValue) rows.get(index).value()).setRecord(record, demand.keys());
                    output.add(rows.get(index));
                }
            }
            return output;
        });
    }
}
