package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the last {@code count} traversers of each invocation. */
final class TailOperator extends BarrierOperator {
    /** The last rows of one invocation, whose bulks total {@code bulk <= count}. */
    private static final class Suffix {
        final ArrayDeque<Row> rows = new ArrayDeque<>();
        long bulk;
    }

    private final long count;
    private final Map<Integer, Suffix> suffixes = new TreeMap<>();

    TailOperator(Scope scope, long count, Operator input) {
        super(scope, List.of(), input);
        this.count = count;
    }

    @Override
    void addRow(TraverserBatch rows, int index, @Nullable Object[] operands) {
        if (count == 0) {
            return;
        }
        Suffix suffix = suffixes.computeIfAbsent(rows.getInvocation(index), _ -> new Suffix());
        Row row = rows.getRow(index).withBulk(Math.min(count, rows.getBulk(index)));
        scope.retainValue(row.value(), Row.OVERHEAD_BYTES);
        suffix.rows.add(row);
        suffix.bulk += row.bulk();
        while (suffix.bulk > count) {
            Row first = suffix.rows.remove();
            long removedBulk = Math.min(first.bulk(), suffix.bulk - count);
            suffix.bulk -= removedBulk;
            if (removedBulk < first.bulk()) {
                suffix.rows.addFirst(first.withBulk(first.bulk() - removedBulk));
            } else {
                scope.changeMemory(-Values.estimateBytes(first.value()) - Row.OVERHEAD_BYTES);
            }
        }
    }

    @Override
    Operator finishInput() {
        List<Row> rows = new ArrayList<>();
        suffixes.values().forEach(suffix -> rows.addAll(suffix.rows));
        return emitRows(rows.iterator());
    }
}
