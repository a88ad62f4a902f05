package io.stratagraph.front.plan;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link Transform}. Before a limit, it takes a large batch in growing windows, so that it can stop early. */
final class TransformOperator implements Operator {
    /** The least demand passed upstream, because a transform may reject most of its input. */
    private static final long MIN_DEMAND = 16;

    private static final int MIN_WINDOW_SIZE = 256;
    private static final int WINDOW_GROWTH = 4;

    private final QueryContext context;
    private final Transform transform;
    private final boolean hasOneGroup;
    private final Operator next;

    TransformOperator(QueryContext context, Transform transform, int groupCount, Operator next) {
        this.context = context;
        this.transform = transform;
        this.hasOneGroup = groupCount == 1;
        this.next = next;
    }

    @Override
    public CompletableFuture<Void> push(List<Row> rows) {
        if (rows.size() <= MIN_WINDOW_SIZE || !hasOneGroup) {
            return rows.isEmpty() ? DONE : applyTransform(rows);
        }
        return pushWindows(rows, Math.clamp(next.getDemand(0), MIN_WINDOW_SIZE, rows.size()));
    }

    @Override
    public CompletableFuture<Void> finish() {
        return next.finish();
    }

    @Override
    public long getDemand(int group) {
        long demand = next.getDemand(group);
        return demand == 0 ? 0 : Math.max(demand, MIN_DEMAND);
    }

    private CompletableFuture<Void> pushWindows(List<Row> rows, int windowSize) {
        if (rows.size() <= windowSize) {
            return applyTransform(rows);
        }
        return applyTransform(rows.subList(0, windowSize))
                .thenCompose(pushed -> next.getDemand(0) == 0
                        ? DONE
                        : pushWindows(rows.subList(windowSize, rows.size()), WINDOW_GROWTH * windowSize));
    }

    private CompletableFuture<Void> applyTransform(List<Row> rows) {
        return transform.apply(context, rows).thenCompose(output -> {
            context.chargeRows(output.size());
            return next.push(output);
        });
    }
}
