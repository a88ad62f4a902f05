package io.stratagraph.query.execution;

import io.stratagraph.model.value.ExactPath;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.SortItems;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.jspecify.annotations.Nullable;

/** {@code path().by()} and {@code order(local)}, which apply operands to the items of a value. */
final class ItemSteps {
    private final PlanNode node;
    /** One per operand. With a path, each has only the items at its turn in the rotation. */
    private final List<OperandColumn> columns = new ArrayList<>();
    /** The next unread result of each column. */
    private final int[] positions;

    private ItemSteps(Scope scope, PlanNode node, TraverserBatch window) {
        this.node = node;
        this.positions = new int[node.children().size()];
        for (int operand = 0; operand < positions.length; operand++) {
            TraverserBatch inputs = new TraverserBatch(window.size());
            for (int index = 0; index < window.size(); index++) {
                int itemIndex = 0;
                Collection<?> items = getItems(window.getValue(index));
                scope.changeMemory((long) items.size() * Row.OVERHEAD_BYTES);
                for (Object item : items) {
                    if (node instanceof SortItems || itemIndex++ % positions.length == operand) {
                        inputs.addRow(scope.context.createRow(item, 0));
                    }
                }
            }
            scope.context.recordWork(inputs.size());
            columns.add(new OperandColumn(scope, node.children().get(operand), inputs));
        }
    }

    static Operator openWindow(Scope parent, PlanNode node, TraverserBatch window) {
        Scope scope = parent.openChild(1);
        ItemSteps step = new ItemSteps(scope, node, window);
        Operator rows = new RowOperator(parent, window, List.of(), (_, index, _, output) -> {
            Object value = window.getValue(index);
            parent.context.recordWork(Values.estimateWork(value));
            Object result = node instanceof SortItems sort
                    ? step.sortItems(value, sort.orders())
                    : step.mapPath((Path) Objects.requireNonNull(value));
            if (!Values.isAbsent(result)) {
                output.addMove(window, index, result);
            }
        });
        return demand -> {
            boolean isComplete = true;
            for (OperandColumn column : step.columns) {
                isComplete &= column.poll();
            }
            if (!isComplete) {
                return null;
            }
            scope.close();
            return rows.poll(demand);
        };
    }

    /** {@code order(local)} leaves a path or a scalar as it is. */
    private Collection<?> getItems(@Nullable Object value) {
        return node instanceof MapPath || isSortable(value) ? Values.getItems(value) : List.of();
    }

    private static boolean isSortable(@Nullable Object value) {
        return value instanceof Collection || value instanceof Map;
    }

    private @Nullable Object takeResult(int operand) {
        return columns.get(operand).getValue(positions[operand]++);
    }

    private Object mapPath(Path path) {
        Path mapped = new ExactPath();
        boolean isProductive = true;
        for (Set<String> labels : path.labels()) {
            Object result = takeResult(mapped.size() % positions.length);
            isProductive &= !Values.isAbsent(result);
            mapped.extend(result, labels);
        }
        return isProductive ? mapped : Values.ABSENT;
    }

    private @Nullable Object sortItems(@Nullable Object value, List<Order> orders) {
        record KeyedItem(@Nullable Object item, @Nullable Object[] keys) {}

        List<KeyedItem> entries = new ArrayList<>();
        @Nullable Object[] operands = new Object[positions.length];
        for (Object item : getItems(value)) {
            Arrays.setAll(operands, this::takeResult);
            if (Values.areAllPresent(operands)) {
                entries.add(new KeyedItem(item, SortOperator.toKeys(operands)));
            }
        }
        entries.sort((left, right) -> SortOperator.compareKeys(orders, left.keys, right.keys));
        if (value instanceof Map) {
            Map<Object, Object> sorted = new LinkedHashMap<>();
            for (KeyedItem keyed : entries) {
                Map.Entry<?, ?> entry = (Map.Entry<?, ?>) Objects.requireNonNull(keyed.item);
                sorted.put(entry.getKey(), entry.getValue());
            }
            return sorted;
        }
        return isSortable(value) ? entries.stream().map(KeyedItem::item).toList() : value;
    }
}
