package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanPrinter;
import io.stratagraph.query.plan.value.Bulks;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.transaction.read.ReadCounters;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.process.traversal.util.DefaultTraversalMetrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.MutableMetrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.jspecify.annotations.Nullable;

/** {@code explain()} and {@code profile()}. */
final class PlanReports {
    /** Counts the output of a top-level step, and the time that it and the steps before it spend on the loop. */
    private static final class MeasuredOperator implements Operator {
        private final Operator operator;
        private final EventLoop loop;
        long rowCount;
        long traverserCount;
        long nanos;

        MeasuredOperator(Operator operator, EventLoop loop) {
            this.operator = operator;
            this.loop = loop;
        }

        @Override
        public @Nullable TraverserBatch poll(Demand demand) {
            long startNanos = loop.getNanos();
            TraverserBatch rows = operator.poll(demand);
            nanos += loop.getNanos() - startNanos;
            for (int index = 0; rows != null && index < rows.size(); index++) {
                rowCount++;
                traverserCount = Bulks.addBulks(traverserCount, rows.getBulk(index));
            }
            return rows;
        }
    }

    private PlanReports() {}

    /** Returns the operator whose only result is the text of {@code plan}, which does not run. */
    static Operator explainPlan(QueryContext context, List<PlanNode> plan) {
        return Operator.emitBatch(TraverserBatch.of(
                context.createRow("Executor plan\n" + createPrinter(context).describePlan(plan), 0)));
    }

    /** Returns the operator that runs {@code plan} on {@code source}, and whose only result is the metrics of its steps. */
    static Operator profilePlan(Scope scope, List<PlanNode> plan, Operator source, EventLoop loop) {
        long startNanos = loop.getNanos();
        ReadCounters counters = scope.context.transaction.getCounters();
        long startRoundTripCount = counters.getRoundTripCount();
        long startKeyReadCount = counters.getKeyReadCount();
        List<MeasuredOperator> steps = new ArrayList<>();
        for (PlanNode node : plan) {
            steps.add(new MeasuredOperator(
                    Operators.createOperator(scope, node, steps.isEmpty() ? source : steps.getLast()), loop));
        }
        Operator end = Operators.createOperator(scope, new Discard(), steps.getLast());
        return Operator.emitOnce(() -> {
            if (end.poll(Demand.ALL) == null) {
                return null;
            }
            long totalNanos = loop.getNanos() - startNanos;
            List<MutableMetrics> rows = describeSteps(createPrinter(scope.context), plan, steps);
            MutableMetrics storage = new MutableMetrics("storage", "Storage");
            storage.setDuration(totalNanos - steps.getLast().nanos, TimeUnit.NANOSECONDS);
            storage.setAnnotation("roundTrips", counters.getRoundTripCount() - startRoundTripCount);
            storage.setAnnotation("keyReads", counters.getKeyReadCount() - startKeyReadCount);
            storage.setAnnotation("workUnits", scope.context.getTotalWorkUnits());
            rows.add(storage);
            rows.forEach(row -> row.setAnnotation(
                    TraversalMetrics.PERCENT_DURATION_KEY,
                    100.0 * row.getDuration(TimeUnit.NANOSECONDS) / Math.max(1, totalNanos)));
            return TraverserBatch.of(scope.context.createRow(new DefaultTraversalMetrics(totalNanos, rows), 0));
        });
    }

    private static List<MutableMetrics> describeSteps(
            PlanPrinter printer, List<PlanNode> plan, List<MeasuredOperator> steps) {
        List<MutableMetrics> rows = new ArrayList<>();
        for (int index = 0; index < plan.size(); index++) {
            MeasuredOperator step = steps.get(index);
            MutableMetrics row = new MutableMetrics(Integer.toString(index), printer.describeNode(plan.get(index)));
            row.setCount(TraversalMetrics.TRAVERSER_COUNT_ID, step.rowCount);
            row.setCount(TraversalMetrics.ELEMENT_COUNT_ID, step.traverserCount);
            row.setDuration(step.nanos - (index == 0 ? 0 : steps.get(index - 1).nanos), TimeUnit.NANOSECONDS);
            rows.add(row);
        }
        return rows;
    }

    private static PlanPrinter createPrinter(QueryContext context) {
        return new PlanPrinter(node -> switch (node) {
            case OrderedRead read -> new OrderedReadStep(new Scope(context), read).describeAccessPath();
            case PlanNode.EdgeScan scan -> new EdgeSearchStep(new Scope(context), scan).describeAccessPath();
            default -> new SearchStep(new Scope(context), (Search) node).describeAccessPath();
        });
    }
}
