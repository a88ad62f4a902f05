package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode.Dedup;
import io.stratagraph.front.plan.value.Values;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code dedup}: passes the first row of each key in each group, with a bulk of one. */
final class DedupStep implements WindowOperator.Step {
    private static final int KEY_OVERHEAD_BYTES = 32;

    private final Scope scope;
    private final Dedup node;
    private final Scope owner;
    private @Nullable Set<Object> seenKeys;

    DedupStep(Scope scope, Dedup node) {
        this.scope = scope;
        this.node = node;
        this.owner = node.spansIterations() ? scope.getStateOwner() : scope;
    }

    @Override
    public int getFirstWindowSize(long rowCount) {
        return TraverserBatch.MAX_SIZE;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        if (seenKeys == null) {
            seenKeys = new ObjectOpenHashSet<>(window.size(), Hash.FAST_LOAD_FACTOR);
            seenKeys = node.spansIterations() && scope.iteration != null ? owner.shareKeys(node, seenKeys) : seenKeys;
        }
        Set<Object> keys = seenKeys;
        return new RowOperator(scope, window, node.children(), (index, operands, output) -> {
            if (!Operands.areAllPresent(operands)) {
                return;
            }
            Object value = switch (operands.length) {
                case 0 -> window.getValue(index);
                case 1 -> operands[0];
                default -> Arrays.asList(operands.clone());
            };
            long byteCount = scope.context.measureValue(value);
            Object key = Values.canonicalize(value);
            if (keys.add(scope.hasOneGroup() && key != null ? key : new GroupedValue(window.getGroup(index), key))) {
                owner.changeMemory(byteCount + KEY_OVERHEAD_BYTES);
                output.addCopy(window, index, window.getGroup(index), 1);
            }
        });
    }
}
