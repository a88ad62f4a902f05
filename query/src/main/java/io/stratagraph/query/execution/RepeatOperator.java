package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.LoopTest;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.Plans;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Runs a loop breadth first: one iteration advances all rows in the same round trips, and results stream. */
final class RepeatOperator implements Operator {
    private final Scope scope;
    private final Repeat node;
    /** The rows that have left the loop or were emitted, and that the consumer has yet to take. */
    private final Queue<TraverserBatch> results = new ArrayDeque<>();

    private ArrayDeque<TraverserBatch> nextFrontier = new ArrayDeque<>();
    /** Its output is the next frontier. At first it is the loop's input. */
    private Operator iteration;

    private List<Scope> iterationScopes = List.of();
    private int loopCount;
    private long frontierBytes;
    private long nextFrontierBytes;
    /** A whole path keeps at least one entry of every iteration until the loop ends. */
    private long pathBytes;

    private RepeatOperator(Scope scope, Repeat node, Operator input) {
        this.scope = scope;
        this.node = node;
        this.iteration = _ -> input.poll(Demand.ALL);
    }

    static Operator createOperator(Scope scope, Repeat node, Operator input) {
        if (Plans.consumesAllInput(node)) {
            return new RepeatOperator(scope, node, input);
        }
        WindowOperator.Step step = window -> new RepeatOperator(scope, node, Operator.emitBatch(window));
        return new WindowOperator(scope, input, step.limitWindows(node::inputLimit));
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        while (results.isEmpty()) {
            TraverserBatch rows = scope.context.mustYield() ? null : iteration.poll(demand);
            if (rows == null) {
                break;
            }
            if (!rows.isEmpty()) {
                addToFrontier(rows, demand);
            } else if (!startIteration()) {
                return END;
            }
        }
        return results.poll();
    }

    /** Packs small batches together, so that the next iteration needs few round trips. */
    private void addToFrontier(TraverserBatch rows, Demand demand) {
        long byteCount = rows.estimateBytes();
        scope.changeMemory(byteCount);
        scope.context.recordWork(rows.size() + (byteCount >> 10));
        PathNode path = rows.getPath(0);
        long lastingBytes = (path != null && path.growsInLoops()) ? 2 * Row.OVERHEAD_BYTES : 0;
        pathBytes += lastingBytes;
        nextFrontierBytes += byteCount - lastingBytes;
        for (int index = 0; index < rows.size(); index++) {
            if (!demand.isSatisfied(rows.getInvocation(index))) {
                rows.appendTo(nextFrontier, index);
            }
        }
    }

    /** Returns false if no row remains in the loop. */
    private boolean startIteration() {
        iterationScopes.forEach(Scope::close);
        scope.changeMemory(-frontierBytes);
        frontierBytes = nextFrontierBytes;
        nextFrontierBytes = 0;
        if (nextFrontier.isEmpty()) {
            scope.changeMemory(-frontierBytes - pathBytes);
            return false;
        }
        Scope bodyScope = scope.openIteration(node.name(), loopCount);
        loopCount = Math.incrementExact(loopCount);
        Scope endScope = scope.openIteration(node.name(), loopCount);
        iterationScopes = List.of(bodyScope, endScope);
        Operator inputs = applyTest(bodyScope, node.before(), loopCount - 1, Operator.emitBatches(nextFrontier));
        iteration =
                applyTest(endScope, node.after(), loopCount, Operators.createPipeline(bodyScope, node.body(), inputs));
        nextFrontier = new ArrayDeque<>();
        return true;
    }

    /** Returns the operator that adds the rows that end or are emitted to the results, and passes those that continue. */
    private Operator applyTest(Scope testScope, LoopTest test, int count, Operator input) {
        List<PlanNode> until = count >= test.times() ? List.of() : test.until();
        return divertMatches(testScope, test.emit(), true, divertMatches(testScope, until, false, input));
    }

    private Operator divertMatches(
            Scope testScope, @Nullable List<PlanNode> condition, boolean passesMatches, Operator input) {
        if (condition == null) {
            return input;
        }
        return new WindowOperator(
                testScope,
                testScope.isInterleaved ? new UnbatchOperator(testScope, List.of(), input) : input,
                window -> Operator.emitOnce(new BatchTask() {
                    private final OperandColumn column = new OperandColumn(testScope, condition, window);
                    private boolean hasDiverted;

                    @Override
                    public @Nullable TraverserBatch pollBatch() {
                        if (!column.poll()) {
                            return null;
                        }
                        TraverserBatch matches = hasDiverted ? END : window.retainRows(column::hasValue);
                        hasDiverted = true;
                        if (!matches.isEmpty()) {
                            // Suspending the iteration makes the loop return the results, before it reads any further.
                            results.add(matches);
                            return null;
                        }
                        return passesMatches ? window : window.retainRows(index -> !column.hasValue(index));
                    }
                }));
    }
}
