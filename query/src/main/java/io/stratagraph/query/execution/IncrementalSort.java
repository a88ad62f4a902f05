package io.stratagraph.query.execution;

import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.value.Extremum;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The results of an {@link OrderedRead} for one row. It cuts the rows into <b>segments</b>, and sorts one after another.
 *
 * <p>Invariant: every row of a segment sorts before every row of a later one. A segment therefore ends only at a position of the source,
 * and the rows that do not sort before that position are held back.
 */
final class IncrementalSort implements Operator {
    /** With more held rows, the remainder is one segment, whose sort keeps only the rows within its limit. */
    private static final int MAX_HELD_ROW_COUNT = 2 * TraverserBatch.MAX_SIZE;

    /** The chunks grow by at least this fraction of the elements so far, which keeps the round trips logarithmic. */
    private static final int GROWTH_DIVISOR = 4;

    private record HeldRow(Row row, @Nullable Object key) {}

    private final Scope scope;
    private final OrderedRead node;
    private final OrderedSource source;
    private final int invocation;
    private final TraverserBatch input;
    private final List<HeldRow> heldRows = new ArrayList<>();

    /** The rows of the current segment that its sort has yet to take. */
    private final ArrayDeque<TraverserBatch> releasedRows = new ArrayDeque<>();

    private @Nullable Operator segment;
    private boolean hasSegmentEnded;

    /** The value whose ties the current segment has begun to take; absent without one. */
    private Object tiedValue = Values.ABSENT;

    /** Before {@code min()} or {@code max()}, the first result other than NaN; absent without one. */
    private @Nullable Object extremum = Values.ABSENT;

    private boolean isLastSegment;
    private boolean hasSourceEnded;
    private @Nullable CompletableFuture<OrderedSource.Chunk> chunk;
    private @Nullable Operator chunkRows;
    private TraverserBatch batch = END;
    private @Nullable OperandColumn keys;
    private long elementCount;
    private long resultCount;
    private long firstMissingCount;
    private long missingCount;

    /** The results have the invocation of {@code input}. */
    IncrementalSort(Scope parent, OrderedRead node, OrderedSource source, Row input) {
        this.scope = parent.openChild(1);
        this.node = node;
        this.source = source;
        this.invocation = input.invocation();
        this.input = TraverserBatch.of(new Row(input.value(), 0, 1, input.path(), input.sack()));
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        while (segment != null || (!hasSourceEnded && resultCount < node.limit() && !demand.isSatisfied(invocation))) {
            missingCount = Math.clamp(
                    Math.min(node.limit() - resultCount, demand.getRowCount(invocation)), 1, Integer.MAX_VALUE);
            firstMissingCount = Math.max(firstMissingCount, missingCount);
            if (segment == null) {
                hasSegmentEnded = false;
                segment = Operators.createOperator(scope, node.sort(), _ -> pollSegmentInput());
            }
            TraverserBatch rows = segment.poll(Demand.ALL);
            if (rows == null) {
                return null;
            }
            if (!rows.isEmpty()) {
                return takeResults(rows);
            }
            segment = null;
        }
        scope.close();
        return END;
    }

    private TraverserBatch takeResults(TraverserBatch rows) {
        TraverserBatch results = new TraverserBatch(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            results.addCopy(rows, index, invocation, rows.getBulk(index));
            resultCount += !node.precedesExtremum() || completesExtremum(rows.getValue(index)) ? 1 : 0;
        }
        return results;
    }

    /** Takes the next result, and returns whether no later one can change the {@link Extremum}. */
    private boolean completesExtremum(@Nullable Object value) {
        if (Extremum.isNaN(value)) {
            return false;
        }
        if (Values.isAbsent(extremum)) {
            extremum = value;
        }
        return Extremum.hasHighestPrecedence(value) || compareKeys(value, extremum) != 0;
    }

    private @Nullable TraverserBatch pollSegmentInput() {
        while (releasedRows.isEmpty() && !hasSegmentEnded) {
            if (scope.context.mustYield()) {
                return null;
            }
            if (chunk == null) {
                chunk = scope.context.watchFuture(source.readChunk(estimateChunkSize()));
            }
            if (!chunk.isDone() || !holdRows(chunk.join().elements())) {
                return null;
            }
            releaseRows(chunk.join());
            chunk = null;
        }
        return releasedRows.isEmpty() ? END : releasedRows.remove();
    }

    /** Scales the missing rows by the elements that each of the others has taken. Without an order of ties, one more shows that they have ended. */
    private int estimateChunkSize() {
        long estimate = Math.ceilDiv(
                missingCount * Math.min(elementCount + 1, Integer.MAX_VALUE), firstMissingCount - missingCount + 1);
        long minSize = Math.max(missingCount, elementCount / GROWTH_DIVISOR);
        return (int) Math.min(
                Math.clamp(estimate, minSize, minSize + 2 * elementCount) + (source.ordersTies() ? 0 : 1),
                TraverserBatch.MAX_SIZE);
    }

    /** Passes {@code elements} through the steps, and returns false if the query must suspend. */
    private boolean holdRows(List<Object> elements) {
        if (elements.isEmpty()) {
            scope.context.recordWork(1);
            return true;
        }
        if (chunkRows == null) {
            TraverserBatch rows = new TraverserBatch(elements.size());
            rows.addMoves(input, 0, elements, 0, elements.size());
            elementCount += elements.size();
            scope.context.recordWork(elements.size());
            chunkRows = Operators.createPipeline(scope, node.steps(), Operator.emitBatch(rows));
        }
        while (true) {
            if (keys == null) {
                TraverserBatch rows = chunkRows.poll(Demand.ALL);
                if (rows == null) {
                    return false;
                }
                if (rows.isEmpty()) {
                    chunkRows = null;
                    return true;
                }
                batch = rows;
                keys = new OperandColumn(scope, node.sort().children().getFirst(), rows);
            }
            if (!keys.poll()) {
                return false;
            }
            for (int index = 0; index < batch.size(); index++) {
                if (keys.hasValue(index)) {
                    scope.retainValue(batch.getValue(index), Row.OVERHEAD_BYTES);
                    heldRows.add(new HeldRow(batch.getRow(index), keys.getValue(index)));
                }
            }
            keys = null;
        }
    }

    private void releaseRows(OrderedSource.Chunk lastChunk) {
        Object position = lastChunk.position();
        hasSourceEnded = lastChunk.isLast();
        isLastSegment |= hasSourceEnded || heldRows.size() > MAX_HELD_ROW_COUNT;
        if (isLastSegment) {
            releaseRowsIf(_ -> true);
            hasSegmentEnded = hasSourceEnded;
        } else if (!Values.isAbsent(position)) {
            boolean hasTies = !Values.isAbsent(tiedValue);
            if (lastChunk.includesTies() || !hasTies || compareKeys(position, tiedValue) != 0) {
                hasSegmentEnded = releaseRowsIf(key -> compareKeys(key, position) < (lastChunk.includesTies() ? 1 : 0))
                        || hasTies;
                tiedValue = Values.ABSENT;
            }
            if (!hasSegmentEnded && releaseRowsIf(key -> compareKeys(key, position) == 0)) {
                tiedValue = position;
            }
        }
    }

    private int compareKeys(@Nullable Object left, @Nullable Object right) {
        return node.order().descending()
                ? GremlinValues.compareForOrder(right, left)
                : GremlinValues.compareForOrder(left, right);
    }

    /** Returns whether the key of any held row passes {@code test}. */
    private boolean releaseRowsIf(Predicate<@Nullable Object> test) {
        scope.context.recordWork(heldRows.size());
        return heldRows.removeIf(held -> {
            boolean isReleased = test.test(held.key);
            if (isReleased) {
                scope.changeMemory(-Values.estimateBytes(held.row.value()) - Row.OVERHEAD_BYTES);
                if (releasedRows.isEmpty() || releasedRows.getLast().isFull()) {
                    releasedRows.add(new TraverserBatch(0));
                }
                releasedRows.getLast().addRow(held.row);
            }
            return isReleased;
        });
    }
}
