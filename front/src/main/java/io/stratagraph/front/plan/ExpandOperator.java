package io.stratagraph.front.plan;

import io.stratagraph.front.transaction.Page;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Moves from vertices to their edges or neighbors, a window of the frontier per round trip.
 *
 * <p>The adjacency lists of a window are paged in parallel. Rows are emitted in input order within each group, and a
 * list is abandoned as soon as its group has no more demand.
 */
final class ExpandOperator implements Operator {
    private static final int MIN_WINDOW_SIZE = 16;
    private static final int MAX_WINDOW_SIZE = 512;

    /** One list that is being read: the rows that are not emitted yet, and the last page. */
    private static final class PendingList {
        final Row input;
        final Direction otherEnd;
        final List<Row> rows = new ArrayList<>();
        Page<?> page;

        PendingList(Row input, Direction otherEnd, Page<?> page) {
            this.input = input;
            this.otherEnd = otherEnd;
            this.page = page;
        }
    }

    private final QueryContext context;

    /** One query per direction. */
    private final List<AdjacencyQuery> queries;

    private final boolean hasOneGroup;
    private final Operator next;

    ExpandOperator(QueryContext context, List<AdjacencyQuery> queries, int groupCount, Operator next) {
        this.context = context;
        this.queries = queries;
        this.hasOneGroup = groupCount == 1;
        this.next = next;
    }

    /** Returns the step that maps each vertex to the number of edges that {@code queries} select. */
    static Transform createCount(List<AdjacencyQuery> queries) {
        return (context, rows) -> {
            List<ElementId> ids = VertexLoader.getIds(rows);
            return Futures.collectAll(queries.stream()
                            .map(query -> context.reader.countEdges(ids, query))
                            .toList())
                    .thenApply(countsByQuery -> {
                        List<Row> output = new ArrayList<>(rows.size());
                        for (long[] counts : countsByQuery) {
                            for (int index = 0; index < counts.length; index++) {
                                output.add(rows.get(index).moveTo(counts[index]));
                            }
                        }
                        return output;
                    });
        };
    }

    @Override
    public CompletableFuture<Void> push(List<Row> rows) {
        long demand = hasOneGroup ? next.getDemand(0) : UNBOUNDED;
        return expandWindows(rows, 0, Math.clamp(demand, MIN_WINDOW_SIZE, MAX_WINDOW_SIZE));
    }

    @Override
    public CompletableFuture<Void> finish() {
        return next.finish();
    }

    @Override
    public long getDemand(int group) {
        long demand = next.getDemand(group);
        return demand == 0 ? 0 : Math.max(demand, MIN_WINDOW_SIZE);
    }

    private CompletableFuture<Void> expandWindows(List<Row> rows, int start, int windowSize) {
        List<Row> window = new ArrayList<>(Math.min(windowSize, rows.size() - start));
        int end = start;
        for (; end < rows.size() && window.size() < windowSize; end++) {
            if (next.getDemand(rows.get(end).group()) > 0) {
                window.add(rows.get(end));
            }
        }
        if (window.isEmpty()) {
            return DONE;
        }
        CompletableFuture<Void> expanded = expandWindow(window);
        int nextStart = end;
        return end == rows.size()
                ? expanded
                : expanded.thenCompose(
                        done -> expandWindows(rows, nextStart, Math.min(4 * windowSize, MAX_WINDOW_SIZE)));
    }

    private CompletableFuture<Void> expandWindow(List<Row> window) {
        List<ElementId> ids = VertexLoader.getIds(window);
        CompletableFuture<? extends List<? extends Page<?>>> first = readPages(ids, queries.getFirst());
        if (queries.size() == 1) {
            return first.thenCompose(pages -> emitFirstPages(window, pages));
        }
        return first.thenCombine(
                        readPages(ids, queries.getLast()),
                        (pages, others) -> createLists(window, List.of(pages, others)))
                .thenCompose(this::emitRows);
    }

    private CompletableFuture<? extends List<? extends Page<?>>> readPages(List<ElementId> ids, AdjacencyQuery query) {
        return query.output() == AdjacencyQuery.Output.NEIGHBORS
                ? context.reader.readNeighbors(ids, query)
                : context.reader.readEdgeCandidates(ids, query);
    }

    private CompletableFuture<Void> emitFirstPages(List<Row> window, List<? extends Page<?>> pages) {
        int rowCount = 0;
        for (Page<?> page : pages) {
            if (page.hasNext()) {
                return emitRows(createLists(window, List.of(pages)));
            }
            rowCount += page.items().size();
        }
        List<Row> output = new ArrayList<>(rowCount);
        Direction otherEnd = queries.getFirst().direction().getOpposite();
        for (int index = 0; index < window.size(); index++) {
            addRows(window.get(index), otherEnd, pages.get(index), output);
        }
        return next.push(output);
    }

    private List<PendingList> createLists(List<Row> window, List<List<? extends Page<?>>> pagesByQuery) {
        List<PendingList> lists = new ArrayList<>(window.size() * queries.size());
        for (int index = 0; index < window.size(); index++) {
            for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
                Page<?> page = pagesByQuery.get(queryIndex).get(index);
                Direction otherEnd = queries.get(queryIndex).direction().getOpposite();
                PendingList list = new PendingList(window.get(index), otherEnd, page);
                addPage(list, page);
                lists.add(list);
            }
        }
        return lists;
    }

    private void addPage(PendingList list, Page<?> page) {
        list.page = page;
        addRows(list.input, list.otherEnd, page, list.rows);
    }

    private void addRows(Row input, Direction otherEnd, Page<?> page, List<Row> output) {
        context.chargeRows(page.items().size());
        for (Object item : page.items()) {
            output.add(input.moveTo(
                    item instanceof ElementId id ? new VertexValue(id) : new EdgeValue((EdgeRecord) item, otherEnd)));
        }
    }

    /** Emits each group's rows through its first unfinished list, then continues the lists that are still needed. */
    private CompletableFuture<Void> emitRows(List<PendingList> lists) {
        List<Row> output = new ArrayList<>();
        List<PendingList> remaining = new ArrayList<>(0);
        BitSet blockedGroups = new BitSet();
        for (PendingList list : lists) {
            boolean isBlocked = blockedGroups.get(list.input.group());
            if (!isBlocked) {
                output.addAll(list.rows);
                list.rows.clear();
            }
            if (isBlocked || list.page.hasNext()) {
                blockedGroups.set(list.input.group());
                remaining.add(list);
            }
        }
        CompletableFuture<Void> pushed = next.push(output);
        return remaining.isEmpty() ? pushed : pushed.thenCompose(done -> continueLists(remaining));
    }

    private CompletableFuture<Void> continueLists(List<PendingList> lists) {
        lists.removeIf(list -> next.getDemand(list.input.group()) == 0);
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (PendingList list : lists) {
            if (list.page.hasNext()) {
                reads.add(list.page.readNext().thenAccept(page -> addPage(list, page)));
            }
        }
        return Futures.collectAll(reads).thenCompose(read -> emitRows(lists));
    }
}
