package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.value.Bulks;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/**
 * Replaces equal rows by the first of them, with their total bulk.
 *
 * <p>Unless it is complete, it passes the first rows before a limit unchanged, so that a small limit does not wait,
 * and then merges within chunks of growing size. Chunks depend only on the input and not on its batches, so the output
 * has one order whatever limit follows.
 */
final class MergeOperator implements Operator {
    private static final int UNMERGED_ROW_COUNT = 32;
    private static final int FIRST_CHUNK_SIZE = 512;
    private static final int CHUNK_GROWTH = 8;
    private static final int MAX_DISTINCT_ROW_COUNT = 65_536;

    private final Scope scope;
    private final MergeRows node;
    private final Operator input;
    /** The total bulk of each row of the chunk, whose own bulk is 1. */
    private Map<Row, Long> bulks = new LinkedHashMap<>();

    private TraverserBatch batch = END;
    private int position;
    private int unmergedCount;
    private long chunkSize = FIRST_CHUNK_SIZE;
    private long chunkRowCount;
    private long chunkBytes;
    private boolean hasInputEnded;
    private @Nullable Operator output;

    MergeOperator(Scope scope, MergeRows node, Operator input) {
        this.scope = scope;
        this.node = node;
        this.input = input;
        this.unmergedCount = node.isComplete() ? UNMERGED_ROW_COUNT : 0;
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        while (!scope.context.mustYield()) {
            if (output != null) {
                TraverserBatch rows = Objects.requireNonNull(output.poll(demand));
                if (!rows.isEmpty()) {
                    return rows;
                }
                output = null;
                scope.changeMemory(-chunkBytes);
                chunkBytes = 0;
            } else if (hasInputEnded) {
                return END;
            } else if (position == batch.size()) {
                TraverserBatch rows = input.poll(demand);
                if (rows == null) {
                    return null;
                }
                batch = rows;
                position = 0;
                hasInputEnded = rows.isEmpty();
                if (hasInputEnded) {
                    finishChunk();
                }
            } else if (unmergedCount < UNMERGED_ROW_COUNT && demand.isBounded(batch.getInvocation(position))) {
                return passRows();
            } else {
                mergeRows();
            }
        }
        return null;
    }

    private TraverserBatch passRows() {
        TraverserBatch rows = new TraverserBatch(UNMERGED_ROW_COUNT);
        for (; position < batch.size() && unmergedCount < UNMERGED_ROW_COUNT; unmergedCount++) {
            rows.addCopy(batch, position++);
        }
        return rows;
    }

    private void mergeRows() {
        for (; position < batch.size() && output == null; position++) {
            Row row = batch.getRow(position).withBulk(1);
            int distinctCount = bulks.size();
            scope.context.measureValue(row.value());
            scope.context.recordWork(1);
            bulks.merge(row, batch.getBulk(position), node.keepsBulks() ? Bulks::addBulks : Math::min);
            chunkBytes += bulks.size() > distinctCount ? scope.retainValue(row.value(), 2 * Row.OVERHEAD_BYTES) : 0;
            if (!node.isComplete() && (++chunkRowCount == chunkSize || bulks.size() == MAX_DISTINCT_ROW_COUNT)) {
                finishChunk();
            }
        }
    }

    private void finishChunk() {
        output = BarrierOperator.emitRows(IteratorUtils.map(
                bulks.entrySet().iterator(), entry -> entry.getKey().withBulk(entry.getValue())));
        bulks = new LinkedHashMap<>();
        chunkSize = Math.min(chunkSize * CHUNK_GROWTH, Integer.MAX_VALUE);
        chunkRowCount = 0;
    }
}
