package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.value.Values;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code dedup}: passes the first row of each key in each invocation, with a bulk of one. */
final class DedupAction implements RowOperator.Action {
    private static final int KEY_OVERHEAD_BYTES = 32;

    private final Scope scope;
    private final Dedup node;
    private final Scope owner;
    private @Nullable Set<Object> seenKeys;

    DedupAction(Scope scope, Dedup node) {
        this.scope = scope;
        this.node = node;
        this.owner = node.spansIterations() ? scope.getStateOwner() : scope;
    }

    @Override
    public void processRow(TraverserBatch rows, int index, @Nullable Object[] operands, TraverserBatch output) {
        if (!Values.areAllPresent(operands)) {
            return;
        }
        ElementId vertexId = operands.length == 0 ? rows.findVertexId(index) : null;
        Object value = switch (operands.length) {
            case 0 -> vertexId == null ? rows.getValue(index) : vertexId;
            case 1 -> operands[0];
            default -> Arrays.asList(operands.clone());
        };
        long byteCount = scope.context.measureValue(value);
        Object key = vertexId == null ? Values.canonicalize(value) : vertexId;
        if (getSeenKeys(rows.size(), vertexId != null)
                .add(
                        (scope.hasOneInvocation() && key != null)
                                ? key
                                : new InvocationValue(rows.getInvocation(index), key))) {
            owner.changeMemory(byteCount + KEY_OVERHEAD_BYTES);
            if (vertexId == null && owner.isRoot()) {
                Values.markCharged(value);
            }
            output.addCopy(rows, index, rows.getInvocation(index), 1);
        }
    }

    @Override
    public @Nullable TraverserBatch tryProcessBatch(TraverserBatch rows) {
        List<ElementId> ids = (node.children().isEmpty() && scope.hasOneInvocation() && !rows.hasBulks())
                ? rows.findVertexIds()
                : null;
        if (ids == null) {
            return null;
        }
        Set<Object> keys = getSeenKeys(ids.size(), true);
        TraverserBatch output = rows.retainRows(index -> keys.add(ids.get(index)));
        owner.changeMemory(output.size() * (Values.estimateBytes(ids.getFirst()) + KEY_OVERHEAD_BYTES));
        return output;
    }

    private Set<Object> getSeenKeys(int expectedCount, boolean holdsIds) {
        if (seenKeys == null) {
            // Open addressing allocates nothing per key, but compares keys at every probe.
            seenKeys = holdsIds
                    ? new ObjectOpenHashSet<>(expectedCount, Hash.FAST_LOAD_FACTOR)
                    : HashSet.newHashSet(expectedCount);
            seenKeys = (node.spansIterations() && scope.iteration != null) ? owner.shareKeys(node, seenKeys) : seenKeys;
        }
        return seenKeys;
    }
}
