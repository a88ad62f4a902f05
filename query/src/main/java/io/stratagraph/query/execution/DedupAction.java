package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.IdSet;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.value.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code dedup}: passes the first row of each key in each invocation, with a bulk of one. */
final class DedupAction implements RowOperator.Action {
    private static final int KEY_OVERHEAD_BYTES = 32;

    private final Scope scope;
    private final Dedup node;
    private final Scope owner;
    private @Nullable SeenKeys seenKeys;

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
        boolean isNew = (vertexId != null && scope.hasOneInvocation())
                ? getSeenKeys().getIds(rows.size()).add(vertexId)
                : getSeenKeys()
                        .getValues(rows.size(), vertexId != null)
                        .add(
                                (scope.hasOneInvocation() && key != null)
                                        ? key
                                        : new InvocationValue(rows.getInvocation(index), key));
        if (isNew) {
            owner.changeMemory(byteCount + KEY_OVERHEAD_BYTES);
            if (vertexId == null && owner.isRoot()) {
                Values.markCharged(value);
            }
            output.addCopy(rows, index, rows.getInvocation(index), 1);
        }
    }

    @Override
    public @Nullable TraverserBatch tryProcessBatch(TraverserBatch rows) {
        IdList ids = (node.children().isEmpty() && scope.hasOneInvocation() && !rows.hasBulks())
                ? rows.findVertexIds()
                : null;
        if (ids == null) {
            return null;
        }
        IdSet seenIds = getSeenKeys().getIds(ids.size());
        IdList members = seenIds.getMembers();
        long startBytes = members.estimateBytes();
        int startCount = members.size();
        // Rows that are nothing but ids need no copy: the new members are the output.
        int[] newRows = (rows.hasOnlyValues() && rows.findBareIds() != null) ? null : new int[ids.size()];
        for (int index = 0; index < ids.size(); index++) {
            if (newRows != null) {
                newRows[members.size() - startCount] = index;
            }
            seenIds.addId(ids, index);
        }
        int newCount = members.size() - startCount;
        owner.changeMemory(members.estimateBytes() - startBytes + (long) newCount * KEY_OVERHEAD_BYTES);
        if (newCount == ids.size()) {
            return rows;
        }
        return newRows == null
                ? TraverserBatch.ofIds(members.selectRange(startCount, members.size()))
                : rows.selectRows(newRows, newCount);
    }

    private SeenKeys getSeenKeys() {
        if (seenKeys == null) {
            seenKeys = (node.spansIterations() && scope.iteration != null)
                    ? owner.shareKeys(node, new SeenKeys())
                    : new SeenKeys();
        }
        return seenKeys;
    }
}
