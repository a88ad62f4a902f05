package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * {@code repeat} with {@code until}, {@code times} and {@code emit}, breadth first: one iteration advances all rows in
 * the same round trips. A group leaves the loop as soon as the steps after it have no more demand.
 *
 * @param body has no barrier, since TinkerPop keeps a barrier's state across rows and iterations
 * @param until ends the loop for a row for which it has a result; null if {@code maxLoopCount} alone ends the loop
 * @param emit emits a row for which it has a result; null if nothing is emitted from inside the loop
 * @param isUntilFirst whether the end condition is tested before the body instead of after it
 */
record Repeat(
        Pipeline body,
        @Nullable Pipeline until,
        int maxLoopCount,
        boolean isUntilFirst,
        @Nullable Pipeline emit,
        boolean isEmitFirst)
        implements Stage {
    /** Bounds the depth of the future chain. A longer loop runs on the general path. */
    private static final int LOOP_COUNT_LIMIT = 64;

    @Override
    public Operator createOperator(QueryContext context, int groupCount, Operator next) {
        return new Operator() {
            @Override
            public CompletableFuture<Void> push(List<Row> rows) {
                return runLoop(context, rows, 0, next);
            }

            @Override
            public CompletableFuture<Void> finish() {
                return next.finish();
            }

            @Override
            public long getDemand(int group) {
                return next.getDemand(group);
            }
        };
    }

    private CompletableFuture<Void> runLoop(QueryContext context, List<Row> rows, int loopCount, Operator next) {
        if (rows.isEmpty()) {
            return Operator.DONE;
        }
        DeclinedException.declineUnless(loopCount < LOOP_COUNT_LIMIT, "A loop has too many iterations");
        return applyConditions(context, rows, loopCount, true, next)
                .thenCompose(inputs -> body.evaluateEach(context, inputs, Operator.UNBOUNDED)
                        .thenApply(results -> ChildSteps.restoreGroups(results, inputs)))
                .thenCompose(results -> applyConditions(context, results, loopCount + 1, false, next))
                .thenCompose(remaining -> runLoop(context, remaining, loopCount + 1, next));
    }

    /** Pushes the rows that end or are emitted at this point of the loop, and returns those that continue. */
    private CompletableFuture<List<Row>> applyConditions(
            QueryContext context, List<Row> rows, int loopCount, boolean isBeforeBody, Operator next) {
        boolean testsUntil = isUntilFirst == isBeforeBody;
        if (testsUntil && loopCount >= maxLoopCount) {
            return next.push(rows).thenApply(pushed -> List.of());
        }
        List<Row> output = new ArrayList<>();
        return collectMatches(context, testsUntil ? until : null, rows, output)
                .thenCompose(remaining -> collectMatches(
                                context, isEmitFirst == isBeforeBody ? emit : null, remaining, output)
                        .thenCompose(notEmitted -> next.push(output))
                        .thenApply(pushed -> Transform.retainRows(remaining, row -> next.getDemand(row.group()) > 0)));
    }

    /** Adds the rows that satisfy {@code condition} to {@code matches}, and returns the others. */
    private static CompletableFuture<List<Row>> collectMatches(
            QueryContext context, @Nullable Pipeline condition, List<Row> rows, List<Row> matches) {
        if (condition == null) {
            return CompletableFuture.completedFuture(rows);
        }
        return condition
                .evaluateEach(context, rows, 1)
                .thenApply(results -> ChildSteps.partitionByResult(rows, results, matches));
    }
}
