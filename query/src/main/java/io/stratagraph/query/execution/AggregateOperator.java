package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Aggregate;
import io.stratagraph.query.plan.value.Bulks;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayDeque;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/** {@code aggregate}. As in TinkerPop, the side effect changes only at the end of the input, so the steps before it see its earlier value. */
final class AggregateOperator extends BarrierOperator {
    private final Aggregate node;
    private final BulkSet<@Nullable Object> additions = new BulkSet<>();
    private final ArrayDeque<TraverserBatch> batches = new ArrayDeque<>();

    AggregateOperator(Scope scope, Aggregate node, Operator input) {
        super(scope, node.children(), input);
        this.node = node;
    }

    @Override
    void addRow(TraverserBatch rows, int index, @Nullable Object[] operands) {
        scope.retainValue(rows.getValue(index), Row.OVERHEAD_BYTES);
        rows.appendTo(batches, index);
        if (!Values.isAbsent(operands[0])) {
            // The side effect outlives the iteration of a loop.
            scope.getStateOwner().retainValue(operands[0], Row.OVERHEAD_BYTES);
            addMember(additions, operands[0], rows.getBulk(index));
        }
    }

    @Override
    Operator finishInput() {
        BulkSet<@Nullable Object> members = Objects.requireNonNull(scope.context.findAggregate(node.key()));
        additions.forEach((member, bulk) -> addMember(members, member, bulk));
        return Operator.emitBatches(batches);
    }

    /** A {@link BulkSet} does not check its sums for overflow. */
    private static void addMember(BulkSet<@Nullable Object> members, @Nullable Object member, long bulk) {
        Bulks.addBulks(members.get(member), bulk);
        members.add(member, bulk);
    }
}
