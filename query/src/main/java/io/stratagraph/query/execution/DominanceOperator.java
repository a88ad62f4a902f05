package io.stratagraph.query.execution;

import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link DropDominated}. Its operand is the bound of the row.
 *
 * <p>If the node may reorder rows, they wait until the end of a chunk, so that a later row with a weaker bound can replace them.
 * Chunks double in size: a limit gets its rows early, and about log n of n rows at one vertex pass, in whatever order they arrive.
 */
final class DominanceOperator implements Operator {
    /** Forgetting the bounds only passes further rows. */
    private static final int MAX_KEY_COUNT = 65_536;

    private final Scope scope;
    private final DropDominated node;

    /** Holds between a bound and one that admits no other edge. */
    private final Compare dominance;

    private final Map<RowKey, Object> weakestBounds = new HashMap<>();

    private final Operator rowFilter;
    private final SequencedMap<RowKey, Row> pendingRows = new LinkedHashMap<>();
    private int pendingInvocation;
    private long invocationRowCount;
    private boolean hasInputEnded;

    DominanceOperator(Scope scope, DropDominated node, Operator input) {
        this.scope = scope;
        this.node = node;
        Compare comparison = node.bound().comparison();
        this.dominance = comparison == Compare.gt || comparison == Compare.gte ? Compare.lte : Compare.gte;
        this.rowFilter = ScalarOperator.createOperator(scope, node.children(), input, this::processRow);
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        TraverserBatch rows = hasInputEnded ? END : rowFilter.poll(demand);
        if (rows != null && rows.isEmpty() && !pendingRows.isEmpty()) {
            hasInputEnded = true;
            rows = new TraverserBatch(pendingRows.size());
            flushRows(rows);
        }
        return rows;
    }

    private void processRow(TraverserBatch rows, int index, @Nullable Object[] operands, TraverserBatch output) {
        if (rows.getInvocation(index) != pendingInvocation) {
            flushRows(output);
            pendingInvocation = rows.getInvocation(index);
            invocationRowCount = 0;
        }
        Object bound = operands[0];
        RowKey key = RowKey.findKey(rows, index, node.history());
        if (key == null || bound == null || !isOrdered(bound)) {
            output.addCopy(rows, index);
        } else {
            Object weakest = weakestBounds.get(key);
            if (!dominates(weakest, bound)) {
                if (pendingRows.containsKey(key) && !dominates(bound, weakest)) {
                    flushRows(output);
                }
                putBound(key, bound);
                pendingRows.put(key, rows.getRow(index));
            }
        }
        if (!node.mayReorder() || Long.bitCount(++invocationRowCount) == 1 || pendingRows.size() == MAX_KEY_COUNT) {
            flushRows(output);
        }
    }

    private void flushRows(TraverserBatch output) {
        while (!pendingRows.isEmpty()) {
            output.addRow(pendingRows.pollFirstEntry().getValue());
        }
    }

    private static boolean isOrdered(Object bound) {
        return bound instanceof Number || bound instanceof OffsetDateTime || bound instanceof Date;
    }

    /** Returns whether {@code bound} admits all edges that {@code other} does. */
    private boolean dominates(@Nullable Object bound, @Nullable Object other) {
        // Gremlin rounds numbers of different types, so their order is not transitive.
        return bound != null
                && other != null
                && bound.getClass() == other.getClass()
                && GremlinValues.testComparison(dominance, bound, other);
    }

    private void putBound(RowKey key, Object bound) {
        if (weakestBounds.size() == MAX_KEY_COUNT) {
            weakestBounds.clear();
            scope.changeMemory(-(long) MAX_KEY_COUNT * RowKey.BYTE_COUNT);
        }
        if (weakestBounds.put(key, bound) == null) {
            scope.changeMemory(RowKey.BYTE_COUNT);
        }
    }
}
