package io.stratagraph.verification.simulator.cost;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** The costs per operation, by the name of a mix and an operation. Its text is also the format of the recorded values. */
record CostTable(Map<String, Map<Cost, Double>> rows) {
    private static final String NAME_FORMAT = "%-25s";
    private static final String NAME_HEADER = "operation";

    /** A value that differs from the recorded one by more than its margin. */
    record Change(String rowName, Cost cost, double recordedValue, double value) {
        boolean isGrowth() {
            return value > recordedValue;
        }

        @Override
        public String toString() {
            return "%s %s %s from %s to %s"
                    .formatted(
                            rowName,
                            cost,
                            isGrowth() ? "grew" : "fell",
                            cost.formatValue(recordedValue),
                            cost.formatValue(value));
        }
    }

    static CostTable parseText(String text) {
        List<List<String>> lines =
                text.lines().map(line -> List.of(line.strip().split(" +", -1))).toList();
        List<String> header = Stream.concat(
                        Stream.of(NAME_HEADER), Stream.of(Cost.values()).map(Cost::toString))
                .toList();
        if (lines.isEmpty()
                || !lines.getFirst().equals(header)
                || lines.stream().anyMatch(line -> line.size() != header.size())) {
            throw new IllegalArgumentException(
                    "Expected a table with columns=%s, but got:%n%s".formatted(header, text));
        }
        Map<String, Map<Cost, Double>> rows = new LinkedHashMap<>();
        for (List<String> line : lines.subList(1, lines.size())) {
            Map<Cost, Double> row = new EnumMap<>(Cost.class);
            for (Cost cost : Cost.values()) {
                row.put(cost, Double.parseDouble(line.get(header.indexOf(cost.toString()))));
            }
            rows.put(line.getFirst(), row);
        }
        return new CostTable(rows);
    }

    String formatText() {
        StringBuilder text = new StringBuilder(NAME_FORMAT.formatted(NAME_HEADER));
        Stream.of(Cost.values()).forEach(cost -> text.append("  ").append(cost));
        rows.forEach((name, row) -> {
            text.append('\n').append(NAME_FORMAT.formatted(name));
            row.forEach((cost, value) -> text.append(
                    StringUtils.leftPad(cost.formatValue(value), cost.toString().length() + 2)));
        });
        return text.append('\n').toString();
    }

    /** A row that {@code recorded} lacks counts as having grown from 0. */
    List<Change> listChanges(CostTable recorded) {
        List<Change> changes = new ArrayList<>();
        rows.forEach((name, row) -> row.forEach((cost, value) -> {
            double recordedValue = recorded.rows.getOrDefault(name, Map.of()).getOrDefault(cost, 0.0);
            if (Math.abs(value - recordedValue) > cost.computeMargin(recordedValue)) {
                changes.add(new Change(name, cost, recordedValue, value));
            }
        }));
        return changes;
    }
}
