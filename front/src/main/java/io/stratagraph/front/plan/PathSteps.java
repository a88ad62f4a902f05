package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;

import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The steps that read paths and step labels. */
final class PathSteps {
    /** The result of {@code path()}: the objects, each with its step labels. */
    record PathValue(List<Object> objects, List<List<String>> labels) implements CanonicalValues.Composite {
        @Override
        public List<Object> getMembers() {
            return objects;
        }

        @Override
        public PathValue withMembers(List<Object> members) {
            return new PathValue(members, labels);
        }
    }

    private PathSteps() {}

    /** {@code as}. */
    static Transform createLabeling(List<String> labels) {
        return (context, rows) -> {
            List<Row> output = new ArrayList<>(rows.size());
            for (Row row : rows) {
                output.add(new Row(row.value(), row.group(), row.requirePath().addLabels(labels)));
            }
            return CompletableFuture.completedFuture(output);
        };
    }

    /** {@code simplePath} and {@code cyclicPath}. */
    static Transform createPathFilter(boolean isSimple) {
        return Transform.filterRows(row -> row.requirePath().isSimple() == isSimple);
    }

    /** {@code where(eq(label))} and {@code where(neq(label))} on vertices. */
    static Transform createLabelComparison(String label, boolean isEqual) {
        return Transform.filterRows(row -> isEqual
                == castOrDecline(row.value(), VertexValue.class)
                        .equals(castOrDecline(findSelected(row, label), VertexValue.class)));
    }

    static Transform createPath(List<Pipeline> modulators) {
        return createModulated(
                modulators,
                row -> row.requirePath().getEntries().stream()
                        .map(entry -> entry.value)
                        .toList(),
                (row, objects) -> new PathValue(
                        objects,
                        row.requirePath().getEntries().stream()
                                .map(entry -> entry.labels)
                                .toList()));
    }

    /** {@code select}: drops a row that lacks one of {@code labels}. */
    static Transform createSelect(List<String> labels, List<Pipeline> modulators) {
        return createModulated(modulators, row -> selectAll(row, labels), (row, values) -> {
            if (labels.size() == 1) {
                return values.getFirst();
            }
            Map<String, Object> map = new LinkedHashMap<>();
            for (int index = 0; index < labels.size(); index++) {
                map.put(labels.get(index), values.get(index));
            }
            return map;
        });
    }

    /**
     * Applies {@code modulators} in rotation to the objects of each row, and combines the results. Drops a row that has
     * no objects, or for which a modulator has no result.
     */
    private static Transform createModulated(
            List<Pipeline> modulators,
            Function<Row, List<Object>> objectsOf,
            BiFunction<Row, List<Object>, Object> combine) {
        return (context, rows) -> {
            List<List<Object>> objectsByRow = rows.stream().map(objectsOf).toList();
            List<List<Row>> inputsByModulator = new ArrayList<>();
            modulators.forEach(modulator -> inputsByModulator.add(new ArrayList<>()));
            for (List<Object> objects : objectsByRow) {
                context.chargeRows(objects.size());
                for (int index = 0; index < objects.size(); index++) {
                    inputsByModulator
                            .get(index % modulators.size())
                            .add(context.createStartRow(0).moveTo(objects.get(index)));
                }
            }
            List<CompletableFuture<Object[]>> evaluations = new ArrayList<>();
            for (int index = 0; index < modulators.size(); index++) {
                evaluations.add(modulators.get(index).evaluateFirst(context, inputsByModulator.get(index)));
            }
            return Futures.collectAll(evaluations)
                    .thenApply(columns -> combineResults(rows, objectsByRow, columns, combine));
        };
    }

    private static List<Row> combineResults(
            List<Row> rows,
            List<List<Object>> objectsByRow,
            List<Object[]> columns,
            BiFunction<Row, List<Object>, Object> combine) {
        int[] positions = new int[columns.size()];
        List<Row> output = new ArrayList<>(rows.size());
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            List<Object> results = new ArrayList<>();
            for (int index = 0; index < objectsByRow.get(rowIndex).size(); index++) {
                int column = index % columns.size();
                results.add(columns.get(column)[positions[column]++]);
            }
            if (!results.isEmpty() && !results.contains(null)) {
                output.add(rows.get(rowIndex).moveTo(combine.apply(rows.get(rowIndex), results)));
            }
        }
        return output;
    }

    private static List<Object> selectAll(Row row, List<String> labels) {
        List<Object> values = new ArrayList<>(labels.size());
        for (String label : labels) {
            Object value = findSelected(row, label);
            if (value == null) {
                return List.of();
            }
            values.add(value);
        }
        return values;
    }

    /** As in TinkerPop, a key of the current map takes precedence over a step label. */
    private static @Nullable Object findSelected(Row row, String label) {
        return row.value() instanceof Map<?, ?> map && map.containsKey(label)
                ? castOrDecline(map.get(label), Object.class)
                : row.requirePath().findLast(label);
    }
}
