package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code group} and {@code groupCount}. Each distinct key becomes an invocation of the value plan, so all keys share its round
 * trips, and rows stream into it. A row without a key and a key without a result are left out.
 */
final class GroupOperator extends BarrierOperator {
    private static final int KEY_OVERHEAD_BYTES = 128;

    /** The keys in the order of their first rows. The index of a key is its invocation in the value plan. */
    private static final class KeyTable {
        final Scope scope;
        final Scope valueScope;
        final List<InvocationValue> keys = new ArrayList<>();
        final Map<InvocationValue, Integer> indexes = new HashMap<>();

        KeyTable(Scope scope) {
            this.scope = scope;
            this.valueScope = scope.openChild(0);
        }

        int getIndex(int invocation, @Nullable Object key) {
            scope.context.measureValue(key);
            return indexes.computeIfAbsent(new InvocationValue(invocation, Values.canonicalize(key)), _ -> {
                scope.retainValue(key, KEY_OVERHEAD_BYTES);
                keys.add(new InvocationValue(invocation, key));
                return valueScope.invocationCount++;
            });
        }

        /** Returns the operator that emits the first result of the value plan for each key. */
        Operator evaluateValues(GroupBy node, Operator input) {
            Operator keyed =
                    ScalarOperator.createOperator(scope, List.of(node.key()), input, (window, index, key, output) -> {
                        if (Values.areAllPresent(key)) {
                            output.addCopy(
                                    window,
                                    index,
                                    getIndex(window.getInvocation(index), key[0]),
                                    window.getBulk(index));
                        }
                    });
            return new RangeOperator(
                    valueScope,
                    new Range(0, 1),
                    Operators.createPipeline(valueScope, node.value(), _ -> keyed.poll(Demand.ALL)),
                    false);
        }
    }

    private final KeyTable table;
    private final Map<Integer, Map<@Nullable Object, @Nullable Object>> maps = new HashMap<>();

    GroupOperator(Scope scope, GroupBy node, Operator input) {
        this(new KeyTable(scope), node, input);
    }

    private GroupOperator(KeyTable table, GroupBy node, Operator input) {
        super(table.scope, List.of(), table.evaluateValues(node, input));
        this.table = table;
    }

    @Override
    void addRow(TraverserBatch rows, int index, @Nullable Object[] operands) {
        InvocationValue key = table.keys.get(rows.getInvocation(index));
        maps.computeIfAbsent(key.invocation(), _ -> new HashMap<>()).put(key.value(), rows.getValue(index));
    }

    @Override
    Operator finishInput() {
        return emitPerInvocation(invocation -> maps.computeIfAbsent(invocation, _ -> new HashMap<>()));
    }
}
