package io.stratagraph.front.plan;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** {@code dedup}: passes the first row of each value in each group. */
final class DedupOperator implements Operator {
    static final Stage STAGE = (context, groupCount, next) -> new DedupOperator(groupCount, next);

    private record GroupValue(int group, Object value) {}

    private Set<Object> seenValues = Set.of();
    private final boolean hasOneGroup;
    private final Operator next;

    private DedupOperator(int groupCount, Operator next) {
        this.hasOneGroup = groupCount == 1;
        this.next = next;
    }

    @Override
    public CompletableFuture<Void> push(List<Row> rows) {
        if (seenValues.isEmpty()) {
            seenValues = new ObjectOpenHashSet<>(rows.size(), Hash.FAST_LOAD_FACTOR);
        }
        return next.push(Transform.retainRows(rows, row -> {
            Object value = ValueSteps.canonicalize(row.value());
            return seenValues.add(hasOneGroup ? value : new GroupValue(row.group(), value));
        }));
    }

    @Override
    public CompletableFuture<Void> finish() {
        return next.finish();
    }

    @Override
    public long getDemand(int group) {
        return next.getDemand(group);
    }
}
